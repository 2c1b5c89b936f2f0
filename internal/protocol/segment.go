package protocol

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/lzp"
)

// A batch of documents may travel as several frames, called segments. Each
// holds a Documents message, or each a Changes message, and together they form one compressed stream
// that is flushed after each. So any prefix of the batch can be merged, and the batch compresses almost
// as well as one frame.

// Level selects the compression of a batch.
type Level int

// The values of Level.
const (
	// LevelFast is zstd.
	LevelFast Level = iota
	// LevelDense is package lzp. It applies only to Changes.
	LevelDense
)

// MaxSegmentedBytes limits the segments of one batch together, both as sent and after decompression.
const MaxSegmentedBytes = 2 << 20

// Segment is a frame that only a SegmentDecoder can decode. Only AppendSegments encodes it.
type Segment struct {
	IsLast, HasChanges   bool
	isDense              bool
	verbatim, compressed []byte
	plainLength          int
}

func (*Segment) messageType() messageType { return typeSegment }
func (*Segment) transcode(*codec)         {}

// AppendSegments appends one segment for each of parts, which is not empty, to dst, and returns where each ends.
func (f *Framer) AppendSegments(dst []byte, parts []Message, level Level) (_ []byte, ends []int, err error) {
	if level == LevelDense {
		return f.appendDenseSegments(dst, parts)
	}
	encoder, err := f.getEncoder()
	if err != nil {
		return nil, nil, err
	}
	defer f.encoders.Put(encoder)
	var output bytes.Buffer
	encoder.Reset(&output)
	kind := typeSegment
	if _, isChanges := parts[0].(*Changes); isChanges {
		kind = typeChangesSegment
	}
	return f.appendSegments(dst, parts, kind, func(dst, plain []byte, index int) (_ []byte, err error) {
		output.Reset()
		textStart := findTextStart(plain, parts[index])
		for _, block := range [][]byte{plain[:textStart], plain[textStart:]} {
			_, writeError := encoder.Write(block)
			err = cmp.Or(err, writeError, encoder.Flush())
		}
		return append(dst, output.Bytes()...), err
	})
}

// appendDenseSegments encodes parts twice, because the compressor must see all of them before it writes the first.
func (f *Framer) appendDenseSegments(dst []byte, parts []Message) (_ []byte, ends []int, err error) {
	encoder, plain, verbatim := f.denseEncoders.takeValue(), f.GetBuffer(), f.GetBuffer()
	defer f.denseEncoders.returnValue(encoder)
	encoder.Reset()
	for _, part := range parts {
		c := codec{data: plain.Data[:0], verbatim: verbatim.Data[:0]}
		part.transcode(&c)
		plain.Data, verbatim.Data = c.data, c.verbatim
		encoder.AddSegment(plain.Data, findTextStart(plain.Data, part))
	}
	f.PutBuffer(verbatim)
	f.PutBuffer(plain)
	return f.appendSegments(dst, parts, typeDenseSegment, func(dst, _ []byte, index int) ([]byte, error) { return encoder.AppendSegment(dst, index), nil })
}

// findTextStart returns the index of Block.Text in plain, which encodes part, or else the length of plain.
func findTextStart(plain []byte, part Message) int {
	if changes, isChanges := part.(*Changes); isChanges {
		return len(plain) - len(changes.Block.Text)
	}
	return len(plain)
}

// appendSegments gives the last of parts the type that follows kind.
func (f *Framer) appendSegments(dst []byte, parts []Message, kind messageType, compress func(dst, plain []byte, index int) ([]byte, error)) (_ []byte, ends []int, err error) {
	for index, part := range parts {
		if index == len(parts)-1 {
			kind++
		}
		if dst, err = f.appendFrame(dst, kind, part, 0, func(dst, plain []byte) ([]byte, error) { return compress(dst, plain, index) }); err != nil {
			return nil, nil, err
		}
		ends = append(ends, len(dst))
	}
	return dst, ends, nil
}

// SegmentDecoder collects the segments of one direction. The zero value is ready.
type SegmentDecoder struct {
	// compressed is the batch's stream so far, which expands to plainLength bytes.
	compressed              []byte
	plainLength, batchBytes int
	pending                 []*Segment
	// isDense marks a batch of LevelDense, and dense has decoded its earlier segments.
	isDense bool
	dense   *lzp.Decoder
}

// AddSegment queues a segment for DecodePending, which must follow the last one of each batch.
func (d *SegmentDecoder) AddSegment(segment *Segment) error {
	if d.batchBytes == 0 {
		d.isDense = segment.isDense
	}
	if segment.isDense != d.isDense {
		return fmt.Errorf("%w: the segments of one batch differ in their compression", ErrMalformed)
	}
	d.batchBytes += headerBytes + len(segment.verbatim) + max(segment.plainLength, len(segment.compressed))
	if d.batchBytes > MaxSegmentedBytes {
		return fmt.Errorf("%w: the segments of one batch exceed %d bytes", ErrMalformed, MaxSegmentedBytes)
	}
	d.pending = append(d.pending, segment)
	return nil
}

// IsIncremental tells whether DecodePending decompresses only the pending segments, not their whole batch.
func (d *SegmentDecoder) IsIncremental() bool { return d.isDense }

// HasPending tells whether DecodePending has anything to return.
func (d *SegmentDecoder) HasPending() bool { return len(d.pending) > 0 }

// DecodePending returns the messages of the segments added since the last call, with Documents joined
// into one.
func (d *SegmentDecoder) DecodePending(f *Framer) ([]Message, error) {
	plain, err := d.decompressPending(f)
	pending := d.pending
	d.pending = nil
	if pending[len(pending)-1].IsLast {
		*d = SegmentDecoder{}
	}
	if err != nil {
		return nil, err
	}
	messages := make([]Message, len(pending))
	for index, segment := range pending {
		messages[index] = new(Documents)
		if segment.HasChanges {
			messages[index] = new(Changes)
		}
		if err := decode(plain[:segment.plainLength], segment.verbatim, messages[index].transcode); err != nil {
			return nil, err
		}
		plain = plain[segment.plainLength:]
	}
	return joinDocuments(messages)
}

// decompressPending decompresses a zstd batch from its start, so that a waiting session holds no decompressor.
func (d *SegmentDecoder) decompressPending(f *Framer) (plain []byte, err error) {
	if d.isDense {
		return d.decompressDense(f)
	}
	start, parts := d.plainLength, [][]byte{d.compressed}
	for _, segment := range d.pending {
		parts, d.plainLength = append(parts, segment.compressed), d.plainLength+segment.plainLength
	}
	// An empty raw block with Last_Block set ends the stream (RFC 8878, section 3.1.1.2).
	const finalBlock = "\x01\x00\x00"
	stream := slices.Concat(append(parts, []byte(finalBlock))...)
	d.compressed = stream[:len(stream)-len(finalBlock)]
	if plain, err = f.decompress(stream, d.plainLength); err != nil || len(plain) != d.plainLength {
		return nil, cmp.Or(err, fmt.Errorf("%w: segments expand to %d bytes, expected %d", ErrMalformed, len(plain), d.plainLength))
	}
	return plain[start:], nil
}

func (d *SegmentDecoder) decompressDense(f *Framer) (plain []byte, err error) {
	if d.dense == nil {
		d.dense = f.denseDecoders.takeValue()
		d.dense.Reset()
	}
	parts := make([][]byte, len(d.pending))
	for index, segment := range d.pending {
		if parts[index], err = d.dense.DecodeSegment(segment.compressed, segment.plainLength); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
	}
	plain = slices.Concat(parts...)
	if d.pending[len(d.pending)-1].IsLast {
		f.denseDecoders.returnValue(d.dense)
	}
	return plain, nil
}

// joinDocuments returns messages unchanged unless the first is Documents.
func joinDocuments(messages []Message) ([]Message, error) {
	joined, isDocuments := messages[0].(*Documents)
	if !isDocuments {
		return messages, nil
	}
	for _, message := range messages[1:] {
		part, isDocuments := message.(*Documents)
		if !isDocuments || part.Unsolicited != joined.Unsolicited || len(joined.Documents)+len(part.Documents) > MaxPageOffers {
			return nil, fmt.Errorf("%w: the segments of a batch do not form one Documents message", ErrMalformed)
		}
		joined.Documents = append(joined.Documents, part.Documents...)
	}
	return messages[:1], nil
}
