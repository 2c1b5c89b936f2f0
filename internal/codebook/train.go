package codebook

import (
	"cmp"
	"slices"
)

// MinSampleFrequency is the number of samples in which a string must occur to become a symbol.
const MinSampleFrequency = 8

const maxNewSymbols = 220

// Each round joins adjacent symbols. The early ones find only the most frequent strings, for which
// a part of the samples suffices.
var sampleCountsByRound = [...]int{32, 32, 32, 32, 32, 64, 128, 128}

// A pair counts how often one symbol follows another.
type pair struct {
	first, second uint16
	count         uint32
	// sampleCount is the number of samples with the pair, of which lastSample is the latest, from 1.
	sampleCount, lastSample int32
}

// Train returns a codebook for bodies like samples. It is deterministic, and its time is linear in
// the size of the samples.
func Train(samples [][]byte) *Codebook {
	symbols := listByteSymbols()
	counter := pairCounter{indexes: make([]uint32, 1<<(2*symbolBits))}
	for _, sampleCount := range sampleCountsByRound {
		symbols = chooseSymbols(symbols, counter.countPairs(symbols, samples[:min(len(samples), sampleCount)]))
	}
	d := definition{symbols: symbols}
	var counts *[contextCount]symbolCounts
	d.nextContexts, counts = chooseContexts(len(symbols), counter.countPairs(symbols, samples))
	for context := range counts {
		d.codeLengths[context] = chooseCodeLengths(&counts[context])
	}
	return newCodebook(d.encode())
}

type pairCounter struct {
	pairs []pair
	// indexes maps two symbols to their index in pairs, from 1.
	indexes []uint32
}

// countPairs splits samples into symbols. The result is valid until the next call.
func (c *pairCounter) countPairs(symbols []string, samples [][]byte) []pair {
	for _, p := range c.pairs {
		c.indexes[int(p.first)<<symbolBits|int(p.second)] = 0
	}
	c.pairs = c.pairs[:0]
	t := newTrie(symbols)
	for sampleIndex, sample := range samples {
		for first, offset := uint16(startSymbol), 0; offset < len(sample); {
			second, end := t.findSymbol(sample, offset)
			index := &c.indexes[int(first)<<symbolBits|int(second)]
			if *index == 0 {
				c.pairs = append(c.pairs, pair{first: first, second: second})
				*index = uint32(len(c.pairs))
			}
			p := &c.pairs[*index-1]
			p.count++
			p.sampleCount += min(1, int32(sampleIndex+1)-p.lastSample)
			p.lastSample = int32(sampleIndex + 1)
			first, offset = second, end
		}
	}
	return c.pairs
}

type candidate struct {
	text  string
	score float32
}

// chooseSymbols returns the most useful of symbols and of the concatenations of pairs.
func chooseSymbols(symbols []string, pairs []pair) []string {
	var counts symbolCounts
	for _, p := range pairs {
		counts.add(p)
	}
	var joined, kept []candidate
	for _, p := range pairs {
		first, second := symbols[p.first], symbols[p.second]
		firstCount, secondCount := counts.bySymbol[p.first], counts.bySymbol[p.second]
		// Contexts predict a loosely associated pair at less cost than a symbol for it.
		isAssociated := 10*p.count >= min(firstCount, secondCount)
		if isAssociated && p.sampleCount >= MinSampleFrequency && p.first != startSymbol && len(first)+len(second) <= maxSymbolBytes {
			savedBits := log2(float32(p.count) * float32(counts.total) / float32(firstCount) / float32(secondCount))
			joined = append(joined, candidate{first + second, float32(p.count) * savedBits})
		}
	}
	for symbol := byteSymbolCount; symbol < len(symbols); symbol++ {
		if count := counts.bySymbol[symbol]; count >= MinSampleFrequency/2 {
			kept = append(kept, candidate{symbols[symbol], float32(count) * float32(len(symbols[symbol])-1)})
		}
	}
	chosen := appendBestCandidates(listByteSymbols(), joined, maxNewSymbols)
	chosen = appendBestCandidates(chosen, kept, escapeSymbol-len(chosen))
	slices.Sort(chosen[byteSymbolCount:])
	return slices.Compact(chosen)
}

func appendBestCandidates(dst []string, candidates []candidate, limit int) []string {
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.score, a.score) })
	for _, c := range candidates[:min(len(candidates), limit)] {
		dst = append(dst, c.text)
	}
	return dst
}
