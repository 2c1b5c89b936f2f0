package codebook

import "slices"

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

// findFirstCodes returns the first code and the number of codes of each length in the canonical prefix code.
func findFirstCodes(lengths []codeLength) (firstCodes, codeCounts [maxCodeBits + 1]uint16) {
	for _, length := range lengths {
		codeCounts[length.bitCount]++
	}
	for bitCount := range maxCodeBits {
		firstCodes[bitCount+1] = 2 * (firstCodes[bitCount] + codeCounts[bitCount])
	}
	return firstCodes, codeCounts
}

func visitCodes(lengths []codeLength, visit func(length codeLength, code uint16)) {
	nextCodes, _ := findFirstCodes(lengths)
	for _, length := range lengths {
		visit(length, nextCodes[length.bitCount])
		nextCodes[length.bitCount]++
	}
}
