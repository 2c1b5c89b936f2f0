package lzp

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// The tables of a stream are positive integers in the Elias gamma code, padded to a byte:
//
//	tables: a table for each kind, 1 + the number of further tables, for each its context - the previous one and a table
//	table:  1 + the number of symbols, for each the symbol - the previous one and its level
//
// The first context and the first symbol of a table follow -1.
const (
	// A probability is a multiple of 2^-probabilityBits, and is never 0.
	probabilityBits = 16
	maxTableCount   = 2048
	maxLevel        = 1<<12 - 1
)

// A tableEntry gives a symbol a probability in proportion to the square of level.
type tableEntry struct {
	symbol, level uint16
	// The interval of the symbol is [start, start+size).
	start, size uint16
}

// computeLevel rounds count by about its statistical error, so more precision would cost more bits than it saves.
func computeLevel(count uint32) uint16 {
	return uint16(min(maxLevel, math.Sqrt(float64(count))*0.7+0.5))
}

// assignIntervals uses only integers, so that both sides agree on every platform.
func assignIntervals(table []tableEntry) {
	const fractionBits = 32
	var totalWeight uint64
	for index := range table {
		totalWeight += uint64(table[index].level) * uint64(table[index].level)
	}
	scale, start := uint64(1<<probabilityBits-1-len(table))<<fractionBits/max(1, totalWeight), uint16(0)
	for index := range table {
		entry := &table[index]
		entry.start, entry.size = start, 1+uint16(uint64(entry.level)*uint64(entry.level)*scale>>fractionBits)
		start += entry.size
	}
}

// A gammaWriter appends to data, least significant bit first.
type gammaWriter struct {
	data        []byte
	pending     uint64
	pendingBits int
}

// write requires a value in [1, 65535].
func (w *gammaWriter) write(value int) {
	zeroCount := bits.Len(uint(value)) - 1
	w.pending |= uint64(2*(value-1<<zeroCount)+1) << (w.pendingBits + zeroCount)
	for w.pendingBits += 2*zeroCount + 1; w.pendingBits >= 8; w.pendingBits -= 8 {
		w.data, w.pending = append(w.data, byte(w.pending)), w.pending>>8
	}
}

func (w *gammaWriter) writeTable(table []tableEntry) {
	w.write(1 + len(table))
	previous := -1
	for _, entry := range table {
		w.write(int(entry.symbol) - previous)
		w.write(int(entry.level))
		previous = int(entry.symbol)
	}
}

func (w *gammaWriter) finish() []byte {
	if w.pendingBits > 0 {
		return append(w.data, byte(w.pending))
	}
	return w.data
}

// A gammaReader reads what a gammaWriter wrote.
type gammaReader struct {
	data      []byte
	bitOffset int
	hasFailed bool
}

// read returns 1 and sets hasFailed unless the next value is in [1, limit].
func (r *gammaReader) read(limit int) int {
	word := readPadded(r.data, r.bitOffset/8) >> (r.bitOffset % 8)
	zeroCount := bits.TrailingZeros16(uint16(word))
	value := 1<<zeroCount | int(word>>(zeroCount+1))&(1<<zeroCount-1)
	if r.bitOffset += 2*zeroCount + 1; value > limit || r.bitOffset > 8*len(r.data) {
		r.hasFailed = true
		return 1
	}
	return value
}

// readPadded returns eight bytes in little-endian order, with zeros past the end of data.
func readPadded(data []byte, offset int) uint64 {
	if offset+8 <= len(data) {
		return binary.LittleEndian.Uint64(data[offset:])
	}
	var padded [8]byte
	copy(padded[:], data[min(offset, len(data)):])
	return binary.LittleEndian.Uint64(padded[:])
}

// appendTable appends the entries of the next table.
func (r *gammaReader) appendTable(entries []tableEntry) []tableEntry {
	start, symbol := len(entries), -1
	for count := r.read(1+symbolCount) - 1; count > 0 && !r.hasFailed; count-- {
		symbol += r.read(symbolCount - 1 - symbol)
		entries = append(entries, tableEntry{symbol: uint16(symbol), level: uint16(r.read(maxLevel))})
	}
	assignIntervals(entries[start:])
	return entries
}
