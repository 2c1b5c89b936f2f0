package codebook

import (
	"math/bits"
	"slices"
)

// chooseCodeLengths returns the lengths of a prefix code for the symbol frequencies of one context.
// A rare symbol gets no code. The others start at maxCodeBits and lose one bit at a time, in order
// of bits saved per share of the code space.
func chooseCodeLengths(counts *symbolCounts) []codeLength {
	var lengths []codeLength
	var steps []uint64 // benefit, then index in lengths
	addCode := func(symbol int, count uint32) {
		for bitCount := 2; bitCount <= maxCodeBits; bitCount++ {
			if benefit := uint64(count) << bitCount; 4*benefit >= uint64(counts.total) {
				steps = append(steps, benefit<<symbolBits|uint64(len(lengths)))
			}
		}
		lengths = append(lengths, codeLength{uint16(symbol), maxCodeBits})
	}
	escapeCount := uint32(1)
	for symbol, count := range counts.bySymbol {
		if count > 1 && uint64(count)<<(maxCodeBits+2) >= uint64(counts.total) {
			addCode(symbol, count)
		} else {
			escapeCount += count
		}
	}
	addCode(escapeSymbol, escapeCount)

	slices.Sort(steps)
	freeSlots := 1<<maxCodeBits - len(lengths)
	for _, step := range slices.Backward(steps) {
		length := &lengths[step&escapeSymbol]
		if slots := 1 << (maxCodeBits - length.bitCount); slots <= freeSlots {
			freeSlots -= slots
			length.bitCount--
		}
	}
	return lengths
}

// visitCodes assigns the canonical prefix code. The first bit of a code is its least significant.
func visitCodes(lengths []codeLength, visit func(length codeLength, code uint16)) {
	var nextSlots [maxCodeBits + 2]uint16
	for _, length := range lengths {
		nextSlots[length.bitCount+1] += 1 << (maxCodeBits - length.bitCount)
	}
	for bitCount := 1; bitCount <= maxCodeBits; bitCount++ {
		nextSlots[bitCount] += nextSlots[bitCount-1]
	}
	for _, length := range lengths {
		visit(length, bits.Reverse16(nextSlots[length.bitCount])>>(16-maxCodeBits))
		nextSlots[length.bitCount] += 1 << (maxCodeBits - length.bitCount)
	}
}
