package revtree

import (
	"encoding/binary"
	"fmt"
	"slices"
	"unicode/utf8"
)

// decoder reads untrusted bytes. The first error is retained and empties data,
// so every later read returns a zero value.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) setError(err error) {
	if d.err == nil {
		d.err = err
	}
	d.data = nil
}

func (d *decoder) reportInvalid(reason string) {
	if d.err == nil {
		d.setError(fmt.Errorf("%w: %s", ErrInvalidEncoding, reason))
	}
}

// checkEnd returns the first error, and rejects unread bytes.
func (d *decoder) checkEnd() error {
	if len(d.data) > 0 {
		d.reportInvalid("trailing bytes")
	}
	return d.err
}

func (d *decoder) readUvarint() uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.reportInvalid("truncated or overflowing integer")
		return 0
	}
	d.data = d.data[length:]
	return value
}

// readBytes returns an alias of the next length bytes, or nil.
func (d *decoder) readBytes(length uint64) []byte {
	if length > uint64(len(d.data)) {
		d.reportInvalid("truncated field")
		return nil
	}
	field := d.data[:length:length]
	d.data = d.data[length:]
	return field
}

func (d *decoder) readByte() byte {
	if field := d.readBytes(1); field != nil {
		return field[0]
	}
	return 0
}

func (d *decoder) readUint64() uint64 {
	if field := d.readBytes(8); field != nil {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}

// readCount reads a list length. It bounds allocation by rejecting more elements
// than the remaining bytes can hold at minElementBytes each.
func (d *decoder) readCount(name string, limit, minElementBytes int) int {
	count := d.readUvarint()
	if count > uint64(limit) {
		d.setError(fmt.Errorf("%w: %s count %d is above %d", ErrLimitExceeded, name, count, limit))
		return 0
	}
	if int(count)*minElementBytes > len(d.data) {
		d.reportInvalid("truncated " + name + " list")
		return 0
	}
	return int(count)
}

func (d *decoder) readText() []byte {
	text := d.readBytes(d.readUvarint())
	if len(text) > MaxTextLength || !utf8.Valid(text) {
		d.reportInvalid("text is not UTF-8 or is longer than MaxTextLength")
		return nil
	}
	return text
}

// readEncodedHash accepts only the canonical encoding, so equal ids have equal bytes.
func (d *decoder) readEncodedHash() []byte {
	if len(d.data) == 0 {
		d.reportInvalid("truncated revision hash")
		return nil
	}
	encodedHash := d.readBytes(uint64(getEncodedHashLength(d.data[0])))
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
	generation := d.readUvarint()
	if generation == 0 || generation > MaxGeneration {
		d.reportInvalid("generation is outside 1..MaxGeneration")
	}
	return generation
}

func (d *decoder) readRevisionID() RevisionID {
	generation, encodedHash := d.readGeneration(), d.readEncodedHash()
	if d.err != nil {
		return RevisionID{}
	}
	return newDecodedRevisionID(generation, encodedHash)
}

// readDots appends a list of dots to dst, which must be empty.
func (d *decoder) readDots(dst []Dot) []Dot {
	count := d.readCount("version vector entry", MergeLimitFactor*MaxVersionVectorEntries, 9)
	dst = slices.Grow(dst, count)
	for index := range count {
		dot := Dot{WriterID(d.readUint64()), d.readUvarint()}
		if dot.Counter == 0 || dot.Counter > maxCounter || index > 0 && dst[index-1].Writer >= dot.Writer {
			d.reportInvalid("dots are unsorted or a counter is out of range")
			return nil
		}
		dst = append(dst, dot)
	}
	return dst
}
