package codebook

import "math"

const refinementCount = 3

// symbolCounts is the frequency of each symbol in one context.
type symbolCounts struct {
	bySymbol [escapeSymbol]uint32
	total    uint32
}

func (c *symbolCounts) add(p pair) {
	c.bySymbol[p.second] += p.count
	c.total += p.count
}

// log2 interpolates between powers of two, with an error below 0.09.
func log2(value float32) float32 { return float32(math.Float32bits(value))/(1<<23) - 127 }

// estimateBits returns the size of the second symbols of pairs in this context.
func (c *symbolCounts) estimateBits(pairs []pair) (bits float32) {
	totalBits := log2(float32(c.total + 1))
	for _, p := range pairs {
		bits += float32(p.count) * (totalBits - log2(float32(c.bySymbol[p.second])+1.0/(1<<symbolBits)))
	}
	return bits
}

// chooseContexts clusters the symbols by what follows them (k-means with the coded size as the
// distance). It returns the context that each symbol selects, and the frequencies in each context.
func chooseContexts(symbolCount int, pairs []pair) ([]uint8, *[contextCount]symbolCounts) {
	successors := make([][]pair, symbolCount)
	counts := new([contextCount]symbolCounts)
	for _, p := range pairs {
		successors[p.first] = append(successors[p.first], p)
		counts[0].add(p)
	}
	contexts, bits, ownBits := make([]uint8, symbolCount), make([]float32, symbolCount), make([]float32, symbolCount)
	for symbol, following := range successors {
		bits[symbol], ownBits[symbol] = counts[0].estimateBits(following), estimateOwnBits(following)
	}
	assignCheaperSymbols := func(context int) {
		for symbol, following := range successors {
			if estimate := counts[context].estimateBits(following); estimate < bits[symbol] {
				contexts[symbol], bits[symbol] = uint8(context), estimate
			}
		}
	}
	recount := func() {
		clear(counts[:])
		for _, p := range pairs {
			counts[contexts[p.first]].add(p)
		}
	}

	// Each context starts from the symbol that would gain the most from having its own.
	for context := 1; context < contextCount; context++ {
		seed := 0
		for symbol := range successors {
			if bits[symbol]-ownBits[symbol] > bits[seed]-ownBits[seed] {
				seed = symbol
			}
		}
		for _, p := range successors[seed] {
			counts[context].add(p)
		}
		assignCheaperSymbols(context)
	}
	recount()
	for range refinementCount {
		for symbol := range bits {
			bits[symbol] = math.MaxFloat32
		}
		for context := range counts {
			assignCheaperSymbols(context)
		}
		recount()
	}
	return contexts, counts
}

// estimateOwnBits is estimateBits for a context of pairs alone, with a byte for each of its codes.
func estimateOwnBits(pairs []pair) (bits float32) {
	var total float32
	for _, p := range pairs {
		total += float32(p.count)
		bits += 8 - float32(p.count)*log2(float32(p.count))
	}
	return bits + total*log2(total+1)
}
