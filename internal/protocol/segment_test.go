package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/test/require"
)

func encodeSegments(t *testing.T, framer *Framer, parts []Message, level Level) (segments []*Segment) {
	t.Helper()
	frames, ends, err := framer.AppendSegments(nil, parts, level)
	require.NoError(t, err)
	start := 0
	for _, end := range ends {
		message, err := decodeFrame(framer, frames[start:end])
		require.NoError(t, err)
		segments, start = append(segments, message.(*Segment)), end
	}
	return segments
}

func TestEveryPrefixOfABatchDecodes(t *testing.T) {
	var parts []Message
	var expected []Document
	for index := range 7 {
		data := bytes.Repeat(fmt.Appendf(nil, `{"reading":%d}`, index), 1+index*index*300)
		expected = append(expected, Document{Kind: KindTransfer, Data: data})
		parts = append(parts, &Documents{Documents: expected[index:]})
	}
	var framer Framer
	var decoder SegmentDecoder
	for interval := 1; interval <= len(parts); interval++ {
		var actual []Document
		for index, segment := range encodeSegments(t, &framer, parts, LevelFast) {
			require.NoError(t, decoder.AddSegment(segment))
			if (index+1)%interval == 0 || segment.IsLast {
				messages, err := decoder.DecodePending(&framer)
				require.NoError(t, err)
				if actual = append(actual, messages[0].(*Documents).Documents...); !reflect.DeepEqual(actual, expected[:index+1]) {
					t.Fatalf("decoding every %d segments, the first %d differ from what was encoded", interval, index+1)
				}
			}
		}
	}
}

func TestSegmentsOfChangesStaySeparateMessages(t *testing.T) {
	t.Run("fast", func(t *testing.T) { checkSegmentsOfChanges(t, LevelFast) })
	t.Run("dense", func(t *testing.T) { checkSegmentsOfChanges(t, LevelDense) })
}

func TestBatchOfMixedLevelsIsRefused(t *testing.T) {
	for _, levels := range [][2]Level{{LevelFast, LevelDense}, {LevelDense, LevelFast}} {
		var decoder SegmentDecoder
		parts := []Message{new(Changes), new(Changes)}
		require.NoError(t, decoder.AddSegment(encodeSegments(t, new(Framer), parts, levels[0])[0]))
		require.ErrorIs(t, decoder.AddSegment(encodeSegments(t, new(Framer), parts, levels[1])[1]), ErrMalformed)
	}
}

func checkSegmentsOfChanges(t *testing.T, level Level) {
	var expected, actual []Message
	for index := range uint64(5) {
		text := bytes.Repeat(fmt.Appendf(nil, `"reading":%d`, index), int(index*200))
		expected = append(expected, &Changes{Block: delta.Block{Structure: []byte{1}, Text: append([]byte(nil), text...), Verbatim: []byte{2}}, Through: index})
	}
	var framer Framer
	var decoder SegmentDecoder
	for index, segment := range encodeSegments(t, &framer, expected, level) {
		require.NoError(t, decoder.AddSegment(segment))
		if index%2 == 0 {
			messages, err := decoder.DecodePending(&framer)
			require.NoError(t, err)
			actual = append(actual, messages...)
		}
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v, expected %+v", actual, expected)
	}
}

func TestEndlessBatchIsRefused(t *testing.T) {
	segment := encodeSegments(t, new(Framer), []Message{new(Documents), new(Documents)}, LevelFast)[0]
	var decoder SegmentDecoder
	for range MaxSegmentedBytes / headerBytes {
		if err := decoder.AddSegment(segment); errors.Is(err, ErrMalformed) {
			return
		}
	}
	t.Error("AddSegment accepted every segment, expected ErrMalformed")
}
