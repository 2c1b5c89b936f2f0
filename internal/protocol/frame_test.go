package protocol

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/revtree"
)

func buildSampleMessages() []Message {
	body := bytes.Repeat([]byte(`{"reading":12.50}`), 100)
	return []Message{
		&Hello{
			Name: "tablet-1", Role: "tablet", ReplicaID: 7, Epochs: []Epoch{{1, 1}, {2, 90}}, DocumentCount: 3000, Capabilities: AllCapabilities | 1<<24, NeedsWholeIDs: true, SessionNumber: MaxSessionNumber,
			Sends: true, Continuous: true, Subscribed: true, RequestedChannels: []string{"crew-1"}, HeldChannels: []string{},
		},
		&Subscribe{Cursors: []Cursor{{"crew-1", 5}, {"", 9}}, Buckets: []uint64{1, 1 << 63}},
		&Offers{Offers: []Offer{{"a", 1}, {"b", 0}}, Through: 10, HighWatermark: 12, Complete: true},
		&Request{ForPage: true, Items: []RequestItem{{Index: 1, HaveSet: []byte{1, 2}}, {Index: 4}}},
		&Request{Items: []RequestItem{{ID: "a"}}},
		&Documents{Documents: []Document{
			{Kind: KindTransfer, Data: body},
			{Kind: KindRemoval, VersionVector: revtree.VersionVector{{Writer: 3, Counter: 4}}, Channels: []string{"crew-1"}, Confirmed: true},
			{Kind: KindAbsent},
			{Kind: KindFailure, Data: []byte("corrupt")},
		}},
		&Documents{Unsolicited: true, Documents: []Document{{ID: "a", Data: body}}},
		&Acknowledgement{PageCount: 2, Through: 10, ChangedCount: 3, Settled: true, Deferred: []Deferral{{"a", "forbidden", ReasonRefused}}, DeferredCount: 1},
		&Fetch{ID: "a", Revisions: []revtree.RevisionID{revtree.NewHashedRevisionID(3, [16]byte{9})}, SHA256: [32]byte{1}, Offset: 5},
		&Chunk{Data: body, Bodies: [][]byte{body, nil}, Last: true, Failure: "gone", FailureCode: ReasonHeldByHub},
		&Offers{Offers: []Offer{{"a", 1}, {"b", 0}}, Sequences: []uint64{4, 9}, RemainingCount: 70},
		&Documents{Documents: []Document{{Kind: KindOversized, Length: 7_000_000}}},
		&Acknowledgement{Counts: &Counts{Done: 1, Total: 2}},
		&Receipt{ByteCount: 9, Counts: Counts{DoneBytes: 3, TotalBytes: 4, HasTotal: true}},
		&Fetch{ID: "a", Stream: 1, SHA256: [32]byte{1}, SoughtLength: 300},
		&Fetch{ID: "a", Stream: 2, SHA256: [32]byte{1}, IsCancellation: true},
		&Fetch{ID: "a", Stream: 3, IsState: true, HaveSet: []byte{1}, HaveSetRange: &ContentRange{[32]byte{2}, 9, 8}},
		&Chunk{Data: body, Stream: 3, StagedTransfer: &ContentRange{[32]byte{2}, 9000, 8}, IsRetained: true},
		&Chunk{Last: true, Stream: 1, NeedsHaveSet: true, HaveSetOffset: 4096},
		&Changes{
			Block: delta.Block{Structure: []byte{1}, Text: body, Verbatim: []byte{2}}, Offers: []Offer{{"a", 1}}, Through: 4, HighWatermark: 5, RemainingCount: 6,
			EndsPage: true, Complete: true, Conflicts: []uint64{3, 1 << 31}, RemovalHashes: []uint64{2, 1 << 35}, SkippedSum: 7, Hints: []Source{{8, 9, 9}},
		},
		&Resend{EntryNumbers: []uint64{0, 70}},
		&Subscribe{Push: &PushRequest{Base: 1, Hint: 2, Edits: []uint64{3, 4}, AcceptsReferences: true}},
		&Proposal{Request: PushRequest{AcceptsReferences: true}, Positions: []ProposedPosition{{Source{1, 2, 3}, 4, []Cursor{{"crew-1", 4}}}}},
		&Subscribe{Push: &PushRequest{Hint: 1}, Manifest: []ManifestEntry{{3, 1}, {1<<24 + 5, 700}, {1<<41 - 1, 2}}},
		&Hello{Name: "hub-1", Epochs: []Epoch{{1, 1}}, RequestsManifest: true, RecentStateHashes: []uint32{1<<32 - 1, 7}},
		&Hello{Name: "hub-1", Epochs: []Epoch{{1, 1}}, HasSeenOtherDisk: true},
		&Hello{Name: "hub-1", Epochs: []Epoch{{1, 1}}, RestoreTime: 1<<32 - 1},
		&Attestations{Signed: [][]byte{body}},
		&Heartbeat{IntervalSeconds: 20},
		&Heartbeat{IsBusy: true},
		&Heartbeat{ReconnectMilliseconds: 8000},
		&SequenceProof{Sequence: 300, Time: 1 << 40, MAC: [16]byte{1, 15: 2}},
		&Notice{Refused: []Deferral{{"a", "forbidden", ReasonRefused}}, UnlistedRefusalCount: 2, RelayPath: []uint64{7}, UnsubscribedChannels: []string{"b"}, UnsubscribedCount: 3},
		&Close{Code: CloseNotReady, Reason: "catching up"},
	}
}

func encodeFrame(t testing.TB, message Message, compress bool) []byte {
	t.Helper()
	frame, err := new(Framer).AppendFrame(nil, message, compress)
	if err != nil {
		t.Fatal(err)
	}
	return frame
}

func decodeFrame(framer *Framer, frame []byte) (Message, error) {
	reader := bytes.NewReader(frame)
	header, err := ReadHeader(reader)
	if err != nil {
		return nil, err
	}
	message, err := framer.ReadMessage(reader, header)
	if chunk, isChunk := message.(*Chunk); isChunk {
		chunk.buffer = nil // not part of the message
	}
	return message, err
}

// sealFrame returns a frame with valid checksums around any payload.
func sealFrame(kind byte, payload []byte, messageBytes uint32) []byte {
	frame := binary.LittleEndian.AppendUint32([]byte{kind}, uint32(len(payload)))
	frame = binary.LittleEndian.AppendUint32(frame, messageBytes)
	frame = binary.LittleEndian.AppendUint32(frame, computeChecksum(payload))
	frame = binary.LittleEndian.AppendUint32(frame, computeChecksum(frame))
	return append(frame, payload...)
}

func TestMessagesRoundTrip(t *testing.T) {
	for _, expected := range buildSampleMessages() {
		for _, compress := range []bool{false, true} {
			actual, err := decodeFrame(new(Framer), encodeFrame(t, expected, compress))
			if err != nil || !reflect.DeepEqual(actual, expected) {
				t.Errorf("compress %v: decoded %+v, %v; expected %+v", compress, actual, err, expected)
			}
		}
	}
}

func TestCheckpointRoundTrips(t *testing.T) {
	expected := &Checkpoint{HighWatermark: 9, Cursors: []Cursor{{"crew-1", 8}}, Deferred: []Deferral{{"a", "too large", ReasonDiskFull}}}
	if actual, err := DecodeCheckpoint(expected.Encode()); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v, %v; expected %+v", actual, err, expected)
	}
}

func TestEveryTruncationAndBitFlipIsRefused(t *testing.T) {
	framer := new(Framer)
	for _, message := range buildSampleMessages() {
		frame := encodeFrame(t, message, true)
		for i := range frame {
			if _, err := decodeFrame(framer, frame[:i]); i > 0 && !errors.Is(err, ErrMalformed) {
				t.Fatalf("%T truncated to %d bytes: error %v, expected ErrMalformed", message, i, err)
			}
			damaged := bytes.Clone(frame)
			damaged[i] ^= 1 << (i % 8)
			if _, err := decodeFrame(framer, damaged); !errors.Is(err, ErrMalformed) {
				t.Fatalf("%T with byte %d damaged: error %v, expected ErrMalformed", message, i, err)
			}
		}
	}
}

func TestOtherVersionIsNamed(t *testing.T) {
	_, err := decodeFrame(new(Framer), sealFrame(byte(typeHello), []byte{Version + 1}, 1))
	if err == nil || !strings.Contains(err.Error(), "protocol version 2, expected 1") {
		t.Errorf("error %v, expected one that names both versions", err)
	}
}

func TestOversizedFramesAreRefusedWithoutAllocating(t *testing.T) {
	compressed := encodeFrame(t, &Chunk{Data: make([]byte, 64<<20)}, true)[headerBytes:]
	for name, frame := range map[string][]byte{
		"declared size past the limit": sealFrame(byte(typeChunk)|flagCompressed, compressed, MaxMessageBytes+1),
		"content past the declaration": sealFrame(byte(typeChunk)|flagCompressed, compressed, 1024),
		"list longer than its message": sealFrame(byte(typeSubscribe), []byte{0, 0xff, 0xff, 0x3f}, 4),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := decodeFrame(new(Framer), frame)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, ErrMalformed) || allocated > 2<<20 {
			t.Errorf("%s: error %v after allocating %d bytes, expected ErrMalformed and at most 2 MiB", name, err, allocated)
		}
	}
}

// FuzzReadMessage seals its input, so that the checksums do not hide the decoder from it.
func FuzzReadMessage(f *testing.F) {
	for _, message := range buildSampleMessages() {
		for _, compress := range []bool{false, true} {
			frame := encodeFrame(f, message, compress)
			f.Add(frame[0], frame[headerBytes:])
		}
	}
	f.Add(byte(typeSegment), []byte("0"))
	framer := new(Framer)
	f.Fuzz(func(t *testing.T, kind byte, payload []byte) {
		message, err := decodeFrame(framer, sealFrame(kind, payload, 1<<16))
		if segment, ok := message.(*Segment); ok && err == nil {
			var decoder SegmentDecoder
			if err = decoder.AddSegment(segment); err == nil {
				var messages []Message
				if messages, err = decoder.DecodePending(framer); err == nil {
					message = messages[0]
				}
			}
		}
		if err != nil {
			if !errors.Is(err, ErrMalformed) && !errors.Is(err, ErrIncompatible) {
				t.Fatalf("error %v, expected ErrMalformed or ErrIncompatible", err)
			}
			return
		}
		again, err := decodeFrame(framer, encodeFrame(t, message, false))
		if err != nil || !reflect.DeepEqual(again, message) {
			t.Fatalf("decoded %+v, %v after encoding %+v", again, err, message)
		}
	})
}

func TestTextWithoutRepeatsIsCompressed(t *testing.T) {
	content := make([]byte, 4000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // never fails
	text := hex.AppendEncode(nil, content)
	if size, limit := len(encodeFrame(t, &Documents{Documents: []Document{{Data: text}}}, true)), len(text)*6/10; size > limit {
		t.Errorf("%d hexadecimal digits take %d bytes, expected at most %d", len(text), size, limit)
	}
}
