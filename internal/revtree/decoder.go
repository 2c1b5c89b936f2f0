package revtree

import (
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/portmere/coppice/internal/binread"
)

var errTruncated = fmt.Errorf("%w: truncated field or overflowing integer", ErrInvalidEncoding)

// decoder reads the fields of states. It retains the first error.
type decoder struct {
	binread.Decoder
	cause error
}

func newDecoder(data []byte) decoder { return decoder{Decoder: binread.Decoder{Data: data}} }

func (d *decoder) setError(err error) {
	if !d.HasFailed {
		d.cause = err
	}
	d.Fail()
}

func (d *decoder) reportInvalid(reason string) {
	if !d.HasFailed {
		d.setError(fmt.Errorf("%w: %s", ErrInvalidEncoding, reason))
	}
}

func (d *decoder) getError() error {
	if d.HasFailed && d.cause == nil {
		return errTruncated
	}
	return d.cause
}

// checkEnd returns the first error, and rejects unread bytes.
func (d *decoder) checkEnd() error {
	if len(d.Data) > 0 {
		d.reportInvalid("trailing bytes")
	}
	return d.getError()
}

// readCount reads a list length. It bounds allocation by rejecting more elements
// than the remaining bytes can hold at minElementBytes each.
func (d *decoder) readCount(name string, limit, minElementBytes int) int {
	count := d.ReadUvarint()
	if count > uint64(limit) {
		d.setError(fmt.Errorf("%w: %s count %d is above %d", ErrLimitExceeded, name, count, limit))
		return 0
	}
	if int(count)*minElementBytes > len(d.Data) {
		d.reportInvalid("truncated " + name + " list")
		return 0
	}
	return int(count)
}

func (d *decoder) readText() []byte {
	text := d.ReadField()
	if len(text) > MaxTextLength || !utf8.Valid(text) {
		d.reportInvalid("text is not UTF-8 or is longer than MaxTextLength")
		return nil
	}
	return text
}

// readEncodedHash accepts only the canonical encoding, so equal ids have equal bytes.
func (d *decoder) readEncodedHash() []byte {
	if len(d.Data) == 0 {
		d.reportInvalid("truncated revision hash")
		return nil
	}
	encodedHash := d.ReadBytes(uint64(getEncodedHashLength(d.Data[0])))
	if encodedHash != nil && encodedHash[0] != 0 && string(encodedHash[1:]) != emptyHashText {
		text := encodedHash[1:]
		if _, isBinary := parseBinaryHash(text); isBinary || len(text) > MaxHashLength || !utf8.Valid(text) {
			d.reportInvalid("revision hash is not canonical")
			return nil
		}
	}
	return encodedHash
}

func (d *decoder) readGeneration() uint64 {
	generation := d.ReadUvarint()
	if generation == 0 || generation > MaxGeneration {
		d.reportInvalid("generation is outside 1..MaxGeneration")
	}
	return generation
}

func (d *decoder) readRevisionID() RevisionID {
	generation, encodedHash := d.readGeneration(), d.readEncodedHash()
	if d.HasFailed {
		return RevisionID{}
	}
	return newDecodedRevisionID(generation, encodedHash)
}

// readDots appends a list of dots to dst, which must be empty.
func (d *decoder) readDots(dst []Dot) []Dot {
	count := d.readCount("version vector entry", MergeLimitFactor*MaxVersionVectorEntries, 9)
	dst = slices.Grow(dst, count)
	for index := range count {
		dot := Dot{WriterID(d.ReadUint64()), d.ReadUvarint()}
		if dot.Counter == 0 || dot.Counter > maxCounter || index > 0 && dst[index-1].Writer >= dot.Writer {
			d.reportInvalid("dots are unsorted or a counter is out of range")
			return nil
		}
		dst = append(dst, dot)
	}
	return dst
}
