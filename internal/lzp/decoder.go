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
	history []byte
	// indexes and neighbors are the halves of each position. Every byte waits for neighbors, and only a match for indexes.
	indexes   [1 << positionBits]uint32
	neighbors [1 << positionBits]uint16
	lookup    lookup
	// code is the offset of the input's value in an interval of width.
	code, width uint64
	input       []byte
	readCount   int
}

// Reset starts another stream.
func (d *Decoder) Reset() { d.history = d.history[:0] }

// DecodeSegment returns the plainLength bytes of an untrusted segment, in time linear in plainLength.
// The result is valid until Reset, and must not be modified. An error ends the stream.
func (d *Decoder) DecodeSegment(compressed []byte, plainLength int) ([]byte, error) {
	if len(d.history) == 0 {
		clear(d.indexes[:])
		clear(d.neighbors[:])
		var isValid bool
		if compressed, isValid = d.lookup.readTables(compressed); !isValid {
			return nil, fmt.Errorf("%w: the tables are invalid", ErrMalformed)
		}
	} else {
		d.prefetchTables(plainLength)
	}
	textStart, prefixBytes := binary.Uvarint(compressed)
	if prefixBytes <= 0 || textStart > uint64(plainLength) {
		return nil, fmt.Errorf("%w: the text starts outside the segment of %d bytes", ErrMalformed, plainLength)
	}
	var start int
	d.history, start = extendHistory(d.history, plainLength)
	d.input, d.readCount = compressed, prefixBytes
	d.code, d.width = d.readWord()<<32|d.readWord(), math.MaxUint64
	isValid := d.decodeColumn(&structureColumn, start, start+int(textStart)) && d.decodeColumn(&textColumn, start+int(textStart), start+plainLength)
	if !isValid || d.readCount != d.getExpectedReadCount() {
		return nil, fmt.Errorf("%w: %d bytes do not decode to %d bytes", ErrMalformed, len(compressed), plainLength)
	}
	return slices.Clip(d.history[start:]), nil
}

// decodeColumn returns false if a match passes end, or a symbol is invalid.
func (d *Decoder) decodeColumn(c *column, index, end int) bool {
	for recent := uint32(readWindow(d.history, index)); index < end; index++ {
		context, source := d.predict(c, recent, index)
		symbol := d.decodeSymbol(context)
		if symbol == matchSymbol {
			length := d.decodeLength(getLengthContext(d.history, index, source), end-index)
			if length > end-index {
				return false
			}
			// A match may overlap its source.
			for matchEnd := index + length; index < matchEnd; {
				index += copy(d.history[index:matchEnd], d.history[source:index])
			}
			if index == end {
				break
			}
			recent = uint32(readWindow(d.history, index))
			context, _ = d.predict(c, recent, index)
			symbol = d.decodeSymbol(getContextAfterMatch(context, d.history[source+length], length))
		}
		if symbol >= matchSymbol {
			return false
		}
		d.history[index], recent = byte(symbol), recent>>8|symbol<<24
	}
	return true
}

// predict is Encoder.predict, with only the four bytes before index in window.
func (d *Decoder) predict(c *column, window uint32, index int) (context uint32, source int) {
	hash, neighbors := hashWindow(window), uint16(window>>16)
	context, source = c.computeContext(neighbors, neighbors^d.neighbors[hash]), int(d.indexes[hash])
	d.indexes[hash], d.neighbors[hash] = uint32(index), neighbors
	return context, source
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
