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
	model model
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

// decodeColumn returns false if a match passes end.
func (d *Decoder) decodeColumn(c *column, index, end int) bool {
	m := &d.model
	for ; index < end && d.readCount <= d.getExpectedReadCount(); index++ {
		context, source := m.predict(c, getRecentBytes(m.history, index), index)
		symbol := d.decodeSymbol(context, matchSymbol)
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
			symbol = d.decodeSymbol(m.endMatch(c, index, source+length, length), matchSymbol)
		}
		m.history[index] = byte(symbol)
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
	for symbol := uint(maxLengthSymbol); symbol == maxLengthSymbol && length <= limit; context = continuationContext {
		symbol = d.decodeSymbol(context, lengthSymbolCount)
		length += int(symbol)
	}
	return length
}

// decodeSymbol returns a symbol below searchedCount, which is a power of four, or matchSymbol if it is that.
func (d *Decoder) decodeSymbol(context uint32, searchedCount uint) (symbol uint) {
	distribution := d.model.contexts.findDistribution(context)
	if distribution.remainingCount == 0 {
		distribution = d.model.contexts.prepareDistribution(context)
	}
	unit := d.width >> probabilityBits
	value := min(d.code/unit, 1<<probabilityBits)
	if searchedCount == matchSymbol && distribution.countAbove(matchSymbol, value) == 0 {
		symbol = matchSymbol
	} else {
		// Branches would be mispredicted, and the three loads of a step do not wait for each other.
		for step := searchedCount / 4; step > 0; step /= 4 {
			symbol += step * (3 - distribution.countAbove(symbol+step, value) - distribution.countAbove(symbol+2*step, value) - distribution.countAbove(symbol+3*step, value))
		}
	}
	start, size := distribution.takeInterval(symbol)
	d.code, d.width = d.code-start*unit, size*unit
	if d.width < minWidth {
		d.code, d.width = d.code<<32|d.readWord(), d.width<<32
	}
	return symbol
}
