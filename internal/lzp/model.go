// Package lzp compresses a stream of short JSON fragments by a quarter more than zstd.
// journal/delta-compression.md and journal/lzp-tables.md have the measurements.
//
// What followed the last occurrence of the preceding four bytes is the prediction (LZP). A range coder
// writes either a byte, or matchSymbol and the number of bytes that are as predicted. Unlike in LZ77,
// a repeated string costs no offset. The probabilities are counted over the whole stream, and lead its first segment.
package lzp

import (
	"encoding/binary"
	"slices"
)

const (
	// history starts with paddingBytes zeros, so that every byte has a context. It has as much spare capacity.
	paddingBytes   = 8
	positionBits   = 15
	hashMultiplier = 0x9e3779b1

	matchSymbol, symbolCount = 256, 257
	minMatchLength           = 2
	// The length symbol maxLengthSymbol is followed by another, which adds to it.
	maxLengthSymbol = 255
	// The range coder keeps an interval of at least minWidth before each symbol, and moves 32 bits at a time.
	minWidth = 1 << 32
	// The wrong prediction that ends a match of longMatchLength is a better context than the preceding bytes.
	longMatchLength = 4
)

// A model holds what the encoder and the decoder have learnt from the same bytes.
type model struct {
	history []byte
	// positions maps the hash of four bytes to their last occurrence.
	positions [1 << positionBits]position
}

type position struct {
	// index follows the four bytes. The low half of neighbors has the last two of them, which tell occurrences with
	// the same hash apart. In an encoder, the high half has the next two bytes, which spares most reads of history.
	index, neighbors uint32
}

// extendHistory makes room for a segment, and returns its index. An empty history starts a stream.
func (m *model) extendHistory(length int) (start int) {
	if len(m.history) == 0 {
		m.history = append(m.history, make([]byte, paddingBytes)...)
		clear(m.positions[:])
	}
	start = len(m.history)
	m.history = growByDoubling(m.history, length+paddingBytes)[:start+length]
	return start
}

// growByDoubling is slices.Grow, whose steps of a quarter would allocate five times the final size.
func growByDoubling[T any](list []T, count int) []T {
	if len(list)+count <= cap(list) {
		return list
	}
	return slices.Grow(list, max(count, len(list)))
}

// predict returns the context of the byte at index, the index of its prediction, and 0 if that may hold for
// two bytes. window has the four bytes before index, and in an encoder those from index on.
func (m *model) predict(c *column, window uint64, index int) (context uint32, source int, difference uint32) {
	entry, neighbors := &m.positions[uint32(window)*hashMultiplier>>(32-positionBits)], uint32(window>>16)
	source, difference = int(entry.index), entry.neighbors^neighbors
	*entry = position{uint32(index), neighbors}
	context = c.secondLast[uint8(neighbors)] | c.last[uint8(neighbors>>8)]
	return context | (uint32(uint16(difference))-1)>>16&(1<<hasPredictionShift), source, difference
}

func readWindow(history []byte, index int) uint64 {
	return binary.LittleEndian.Uint64(history[index-4 : index+4 : index+4])
}

// getLengthContext returns the context of the length of the match at index.
func getLengthContext(history []byte, index, source int) uint32 {
	return continuationContext + 1 + (uint32(history[index-1])<<8|uint32(history[source]))*hashMultiplier>>(32-lengthContextBits)
}

// endMatch returns the context of the byte at index, which differs from that at source.
func (m *model) endMatch(c *column, index, source, length int) uint32 {
	context, _, _ := m.predict(c, readWindow(m.history, index), index)
	if length >= longMatchLength {
		return wrongPredictionClass<<classShift + uint32(m.history[source])
	}
	return context &^ (1 << hasPredictionShift)
}
