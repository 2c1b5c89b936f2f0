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

// extendHistory makes room for a segment, and returns its index. An empty history starts a stream.
func extendHistory(history []byte, length int) (_ []byte, start int) {
	if len(history) == 0 {
		history = append(history, make([]byte, paddingBytes)...)
	}
	return growByDoubling(history, length+paddingBytes)[:len(history)+length], len(history)
}

// growByDoubling is slices.Grow, whose steps of a quarter would allocate five times the final size.
func growByDoubling[T any](list []T, count int) []T {
	if len(list)+count <= cap(list) {
		return list
	}
	return slices.Grow(list, max(count, len(list)))
}

// hashWindow selects the position that records the last occurrence of four bytes.
func hashWindow(window uint32) uint32 { return window * hashMultiplier >> (32 - positionBits) }

// computeContext takes the two preceding bytes, which tell occurrences with the same hash apart, and their
// exclusive or with those of the last occurrence.
func (c *column) computeContext(neighbors, difference uint16) uint32 {
	return c.secondLast[uint8(neighbors)] | c.last[neighbors>>8] | (uint32(difference)-1)>>16&(1<<hasPredictionShift)
}

func readWindow(history []byte, index int) uint64 {
	return binary.LittleEndian.Uint64(history[index-4 : index+4 : index+4])
}

// getLengthContext returns the context of the length of the match at index.
func getLengthContext(history []byte, index, source int) uint32 {
	return continuationContext + 1 + (uint32(history[index-1])<<8|uint32(history[source]))*hashMultiplier>>(32-lengthContextBits)
}

// getContextAfterMatch replaces the context of the byte that ends a match of length, and differs from predicted.
func getContextAfterMatch(context uint32, predicted byte, length int) uint32 {
	if length >= longMatchLength {
		return wrongPredictionClass<<classShift + uint32(predicted)
	}
	return context &^ (1 << hasPredictionShift)
}
