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

// symbolCosts is the estimated code length of each symbol in one context, in fixed point.
type symbolCosts [1 << symbolBits]uint32

const costsPerBit = 1 << 16

func (c *symbolCounts) estimateCosts(costs *symbolCosts) {
	totalBits := log2(float32(c.total + 1))
	for symbol, count := range &c.bySymbol {
		costs[symbol] = uint32(costsPerBit * (totalBits - log2(float32(count)+1.0/(1<<symbolBits))))
	}
}

// estimateBits returns the size of the second symbols of pairs in this context.
func (c *symbolCosts) estimateBits(pairs []pair) float32 {
	var sum uint64
	for index := range pairs {
		sum += uint64(pairs[index].count) * uint64(c[pairs[index].second&escapeSymbol])
	}
	return float32(int64(sum)) / costsPerBit
}

// chooseContexts clusters the symbols by what follows them (k-means with the coded size as the
// distance). It returns the context that each symbol selects, and the frequencies in each context.
// pairs must be sorted by first symbol.
func chooseContexts(symbolCount int, pairs []pair) ([]uint8, *[contextCount]symbolCounts) {
	successors := make([][]pair, symbolCount)
	counts := new([contextCount]symbolCounts)
	for index, p := range pairs {
		successors[p.first] = pairs[index-len(successors[p.first]) : index+1]
		counts[0].add(p)
	}
	contexts, bits, ownBits := make([]uint8, symbolCount), make([]float32, symbolCount), make([]float32, symbolCount)
	var costs symbolCosts
	counts[0].estimateCosts(&costs)
	for symbol, following := range successors {
		bits[symbol], ownBits[symbol] = costs.estimateBits(following), estimateOwnBits(following)
	}
	assignCheaperSymbols := func(context int) {
		counts[context].estimateCosts(&costs)
		for symbol, following := range successors {
			if estimate := costs.estimateBits(following); estimate < bits[symbol] {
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
