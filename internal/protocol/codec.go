package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed marks a frame or message that is corrupt, truncated or past a limit.
var ErrMalformed = errors.New("malformed sync message")

// codec appends fields to data or, when decoding, consumes them from it, so that one
// description of a message serves both directions. Encoding never modifies a field. After the
// first decoding error, data is empty and every later field keeps its zero value.
type codec struct {
	data []byte
	// verbatim holds the incompressible parts of the fields.
	verbatim []byte
	decoding bool
	err      error
}

func (c *codec) fail(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	c.data, c.verbatim = nil, nil
}

func (c *codec) take(length uint64) []byte {
	if length > uint64(len(c.data)) {
		c.fail("field of %d bytes, but %d remain", length, len(c.data))
		return nil
	}
	field := c.data[:length:length]
	c.data = c.data[length:]
	return field
}

func (c *codec) transcodeVarint(value *uint64) {
	if !c.decoding {
		c.data = binary.AppendUvarint(c.data, *value)
		return
	}
	decoded, length := binary.Uvarint(c.data)
	if length <= 0 {
		c.fail("truncated or overlong integer")
		return
	}
	*value, c.data = decoded, c.data[length:]
}

func (c *codec) transcodeFixed64(value *uint64) {
	if !c.decoding {
		c.data = binary.LittleEndian.AppendUint64(c.data, *value)
	} else if field := c.take(8); field != nil {
		*value = binary.LittleEndian.Uint64(field)
	}
}

func (c *codec) transcodeArray(value []byte) {
	if c.decoding {
		copy(value, c.take(uint64(len(value))))
	} else {
		c.data = append(c.data, value...)
	}
}

func (c *codec) transcodeFlags(values ...*bool) { c.transcodeBits(0, values...) }

// transcodeBits encodes values in the low bits of one integer, joined with bits, and returns the
// whole integer. Decoding accepts bits that have no value.
func (c *codec) transcodeBits(bits uint64, values ...*bool) uint64 {
	for i, value := range values {
		if *value {
			bits |= 1 << i
		}
	}
	c.transcodeVarint(&bits)
	if c.decoding {
		for i, value := range values {
			*value = bits&(1<<i) != 0
		}
	}
	return bits
}

// transcodeBytes decodes to a slice that aliases the message, or to nil if it is empty.
func (c *codec) transcodeBytes(value *[]byte) {
	length := uint64(len(*value))
	c.transcodeVarint(&length)
	c.transcodeContent(value, length)
}

func (c *codec) transcodeContent(value *[]byte, length uint64) {
	if !c.decoding {
		c.data = append(c.data, *value...)
	} else if length > 0 {
		*value = c.take(length)
	}
}

// useVerbatim directs the fields that transcode visits to the verbatim section.
func (c *codec) useVerbatim(transcode func()) {
	c.data, c.verbatim = c.verbatim, c.data
	transcode()
	c.data, c.verbatim = c.verbatim, c.data
}

// transcodeText encodes at most maxTextBytes, which exceeds every valid identifier and truncates only
// error messages.
func (c *codec) transcodeText(value *string) {
	length := uint64(min(len(*value), maxTextBytes))
	c.transcodeVarint(&length)
	switch {
	case !c.decoding:
		c.data = append(c.data, (*value)[:length]...)
	case length > maxTextBytes:
		c.fail("text of %d bytes exceeds the limit of %d", length, maxTextBytes)
	default:
		*value = string(c.take(length))
	}
}

// transcodeChannels preserves the difference between nil (all channels) and an empty list.
func (c *codec) transcodeChannels(value *[]string) {
	present := *value != nil
	c.transcodeFlags(&present)
	if !present {
		return
	}
	if c.decoding {
		*value = []string{}
	}
	transcodeList(c, value, MaxChannels, (*codec).transcodeText)
}

// transcodeList requires that every element occupies at least one byte.
func transcodeList[T any](c *codec, list *[]T, limit uint64, transcodeElement func(*codec, *T)) {
	count := uint64(len(*list))
	c.transcodeVarint(&count)
	if c.decoding && count > 0 {
		if limit = min(limit, uint64(len(c.data))); count > limit {
			c.fail("list of %d elements, expected at most %d", count, limit)
			return
		}
		*list = make([]T, count)
	}
	for i := 0; i < len(*list) && c.err == nil; i++ {
		transcodeElement(c, &(*list)[i])
	}
}

// transcodeWith handles a value whose encoding belongs to another package.
func transcodeWith[T any](c *codec, value *T, appendValue func([]byte, T) []byte, decodeValue func([]byte) (T, []byte, error)) {
	if !c.decoding {
		c.data = appendValue(c.data, *value)
		return
	}
	var err error
	if *value, c.data, err = decodeValue(c.data); err != nil {
		c.fail("%v", err)
	}
}
