// Package lzp compresses a stream of short JSON fragments by a quarter more than zstd.
// journal/delta-compression.md and journal/hub-cpu.md have the measurements.
//
// What followed the last occurrence of the preceding four bytes is the prediction (LZP). A range coder
// writes either a byte, or matchSymbol and the number of bytes that are as predicted. Unlike in LZ77,
// a repeated string costs no offset.
package lzp

import (
	"encoding/binary"
	"slices"
)

const (
	// history starts with paddingBytes zeros, so that every byte has a context. It has as much spare capacity.
	paddingBytes     = 8
	positionBits     = 15
	tagBits, tagMask = 8, 1<<8 - 1
	hashMultiplier   = 0x9e3779b1

	matchSymbol, byteSymbolCount = 256, 257
	minMatchLength               = 2
	// The length symbol maxLengthSymbol is followed by another, which adds to it.
	maxLengthSymbol, lengthSymbolCount = 63, 64
	// The wrong prediction that ends a match of longMatchLength is a better context than the preceding bytes.
	longMatchLength = 4
)

// A model holds what the encoder and the decoder have learnt from the same bytes.
type model struct {
	history []byte
	// positions maps the hash of four bytes to the index that last followed them, and further bits of the hash.
	positions [1 << positionBits]uint32
	contexts  contextSet
}

// extendHistory makes room for a segment, and returns its index. An empty history starts a stream.
func (m *model) extendHistory(length int) (start int) {
	if len(m.history) == 0 {
		m.history = append(m.history, make([]byte, paddingBytes)...)
		clear(m.positions[:])
		m.contexts.reset()
	}
	start = len(m.history)
	m.history = slices.Grow(m.history, length+paddingBytes)[:start+length]
	return start
}

// predict returns the context of the byte at index, which follows recent, and the index of its prediction.
func (m *model) predict(c *column, recent uint32, index int) (context uint32, source int) {
	hash := recent * hashMultiplier
	position, tag := &m.positions[hash>>(32-positionBits)], hash>>(32-positionBits-tagBits)&tagMask
	candidate := *position
	*position = uint32(index)<<tagBits | tag
	hasPrediction := (candidate&tagMask ^ tag - 1) >> 31
	return uint32(c.last[recent>>24]|c.secondLast[uint8(recent>>16)]) | hasPrediction<<hasPredictionShift, int(candidate >> tagBits)
}

func getRecentBytes(history []byte, index int) uint32 {
	return binary.LittleEndian.Uint32(history[index-4 : index])
}

// getLengthContext returns the context of the length of the match at index.
func getLengthContext(history []byte, index, source int) uint32 {
	return continuationContext + 1 + (uint32(history[index-1])<<8|uint32(history[source]))*hashMultiplier>>(32-lengthContextBits)
}

// endMatch returns the context of the byte at index, which differs from that at source.
func (m *model) endMatch(c *column, index, source, length int) uint32 {
	context, _ := m.predict(c, getRecentBytes(m.history, index), index)
	if length >= longMatchLength {
		return wrongPredictionClass<<classShift + uint32(m.history[source])
	}
	return context &^ (1 << hasPredictionShift)
}
