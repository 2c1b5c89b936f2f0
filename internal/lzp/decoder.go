package lzp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

// ErrMalformed marks a segment whose length disagrees with its content. Other damage goes undetected.
var ErrMalformed = errors.New("malformed compressed segment")

// A Decoder expands the segments of one stream in order, and retains them. The zero value is ready.
type Decoder struct {
	model  model
	lookup lookup
	// code is the offset of the input's value in an interval of width.
	code, width uint64
	input       []byte
	readCount   int
}

// Reset starts another stream.
func (d *Decoder) Reset() { d.model.history = d.model.history[:0] }

// DecodeSegment returns the plainLength bytes of an untrusted segment, in time linear in plainLength.
// The result is valid until Reset, and must not be modified. An error ends the stream.
func (d *Decoder) DecodeSegment(compressed []byte, plainLength int) ([]byte, error) {
	if len(d.model.history) == 0 {
		var isValid bool
		if compressed, isValid = d.lookup.readTables(compressed); !isValid {
			return nil, fmt.Errorf("%w: the tables are invalid", ErrMalformed)
		}
	}
	textStart, prefixBytes := binary.Uvarint(compressed)
	if prefixBytes <= 0 || textStart > uint64(plainLength) {
		return nil, fmt.Errorf("%w: the text starts outside the segment of %d bytes", ErrMalformed, plainLength)
	}
	m := &d.model
	start := m.extendHistory(plainLength)
	d.input, d.readCount = compressed, prefixBytes
	d.code, d.width = d.readWord()<<32|d.readWord(), math.MaxUint64
	isValid := d.decodeColumn(&structureColumn, start, start+int(textStart)) && d.decodeColumn(&textColumn, start+int(textStart), start+plainLength)
	if !isValid || d.readCount != d.getExpectedReadCount() {
		return nil, fmt.Errorf("%w: %d bytes do not decode to %d bytes", ErrMalformed, len(compressed), plainLength)
	}
	return slices.Clip(m.history[start:]), nil
}

// decodeColumn returns false if a match passes end, or a symbol is invalid.
func (d *Decoder) decodeColumn(c *column, index, end int) bool {
	m := &d.model
	for recent := uint32(readWindow(m.history, index)); index < end; index++ {
		context, source, _ := m.predict(c, uint64(recent), index)
		symbol := d.decodeSymbol(context)
		if symbol == matchSymbol {
			length := d.decodeLength(getLengthContext(m.history, index, source), end-index)
			if length > end-index {
				return false
			}
			// A match may overlap its source.
			for matchEnd := index + length; index < matchEnd; {
				index += copy(m.history[index:matchEnd], m.history[source:index])
			}
			if index == end {
				break
			}
			recent, symbol = uint32(readWindow(m.history, index)), d.decodeSymbol(m.endMatch(c, index, source+length, length))
		}
		if symbol >= matchSymbol {
			return false
		}
		m.history[index], recent = byte(symbol), recent>>8|symbol<<24
	}
	return true
}

const wordBytes = 4

// getExpectedReadCount includes the word by which the decoder is ahead of the encoder.
func (d *Decoder) getExpectedReadCount() int { return len(d.input) + wordBytes }

func (d *Decoder) readWord() uint64 {
	d.readCount += wordBytes
	if d.readCount > len(d.input) {
		return 0
	}
	return uint64(binary.BigEndian.Uint32(d.input[d.readCount-wordBytes:]))
}

// decodeLength stops once the length exceeds limit.
func (d *Decoder) decodeLength(context uint32, limit int) int {
	length := minMatchLength
	for symbol := uint32(maxLengthSymbol); symbol == maxLengthSymbol && length <= limit; context = continuationContext {
		symbol = d.decodeSymbol(context)
		length += int(symbol)
	}
	return length
}

func (d *Decoder) decodeSymbol(context uint32) uint32 {
	unit := d.width >> probabilityBits
	entry := d.lookup.findEntry(context, uint16(min(d.code/unit, maxValue)))
	d.code, d.width = d.code-uint64(entry.start)*unit, uint64(entry.size)*unit
	if d.width < minWidth {
		d.code, d.width = d.code<<32|d.readWord(), d.width<<32
	}
	return uint32(entry.symbol)
}
