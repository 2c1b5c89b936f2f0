package codebook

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
