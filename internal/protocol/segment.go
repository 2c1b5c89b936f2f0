package protocol

import (
	"bytes"
	"cmp"
	"fmt"
)

// With CapabilityResume, a batch of documents may travel as several frames, called segments. Each
// holds a Documents message, or each a Changes message, and together they form one zstd stream that is flushed after each. So
// any prefix of the batch can be merged, and the batch compresses almost as well as one frame.

// MaxSegmentedBytes limits the segments of one batch together, both as sent and after decompression.
const MaxSegmentedBytes = 2 << 20

// Segment is a frame that only a SegmentDecoder can decode. Only AppendSegments encodes it.
type Segment struct {
	IsLast, HasChanges   bool
	verbatim, compressed []byte
	plainLength          int
}

func (*Segment) messageType() messageType { return typeSegment }
func (*Segment) transcode(*codec)         {}

// AppendSegments appends one segment for each of parts to dst, and returns where each ends.
func (f *Framer) AppendSegments(dst []byte, parts []Message, level Level) (_ []byte, ends []int, err error) {
	encoder, err := f.getEncoder(level)
	if err != nil {
		return nil, nil, err
	}
	defer f.encoders[level].Put(encoder)
	var output bytes.Buffer
	encoder.Reset(&output)
	for index, part := range parts {
		kind, textBytes := typeSegment, 0
		if changes, isChanges := part.(*Changes); isChanges {
			kind, textBytes = typeChangesSegment, len(changes.Block.Text)
		}
		if index == len(parts)-1 {
			kind++
		}
		compress := func(dst, plain []byte) (_ []byte, err error) {
			output.Reset()
			for _, block := range [][]byte{plain[:len(plain)-textBytes], plain[len(plain)-textBytes:]} {
				_, writeError := encoder.Write(block)
				err = cmp.Or(err, writeError, encoder.Flush())
			}
			return append(dst, output.Bytes()...), err
		}
		if dst, err = f.appendFrame(dst, kind, part, 0, compress); err != nil {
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
}

// AddSegment queues a segment for DecodePending, which must follow the last one of each batch.
func (d *SegmentDecoder) AddSegment(segment *Segment) error {
	if d.batchBytes += headerBytes + len(segment.verbatim) + max(segment.plainLength, len(segment.compressed)); d.batchBytes > MaxSegmentedBytes {
		return fmt.Errorf("%w: the segments of one batch exceed %d bytes", ErrMalformed, MaxSegmentedBytes)
	}
	d.compressed, d.pending = append(d.compressed, segment.compressed...), append(d.pending, segment)
	d.plainLength += segment.plainLength
	return nil
}

// HasPending tells whether DecodePending has anything to return.
func (d *SegmentDecoder) HasPending() bool { return len(d.pending) > 0 }

// DecodePending returns the messages of the segments added since the last call, with Documents joined
// into one. It decompresses the batch from its start, so that a waiting session holds no decompressor.
func (d *SegmentDecoder) DecodePending(f *Framer) ([]Message, error) {
	// An empty raw block with Last_Block set ends the stream (RFC 8878, section 3.1.1.2).
	const finalBlock = "\x01\x00\x00"
	plain, err := f.decompress(append(d.compressed, finalBlock...), d.plainLength)
	pending, offset := d.pending, d.plainLength
	if d.pending = nil; pending[len(pending)-1].IsLast {
		*d = SegmentDecoder{}
	}
	if err != nil || len(plain) != offset {
		return nil, cmp.Or(err, fmt.Errorf("%w: segments expand to %d bytes, expected %d", ErrMalformed, len(plain), offset))
	}
	for _, segment := range pending {
		offset -= segment.plainLength
	}
	messages := make([]Message, len(pending))
	for index, segment := range pending {
		if messages[index] = new(Documents); segment.HasChanges {
			messages[index] = new(Changes)
		}
		if err := decode(plain[offset:][:segment.plainLength], segment.verbatim, messages[index].transcode); err != nil {
			return nil, err
		}
		offset += segment.plainLength
	}
	return joinDocuments(messages)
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
