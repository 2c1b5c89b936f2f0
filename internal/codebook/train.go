package codebook

import (
	"cmp"
	"slices"
	"sync"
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
	counter := pairCounters.Get().(*pairCounter)
	defer pairCounters.Put(counter)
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

// A pairCounter groups pairs by a counting sort. A table of all pairs would not fit a processor's cache.
type pairCounter struct {
	pairs               []pair
	occurrences, sorted []occurrence
}

var pairCounters = sync.Pool{New: func() any { return new(pairCounter) }}

// An occurrence is a pair in the sample with the given number, from 1.
type occurrence struct {
	first, second uint16
	sampleNumber  int32
}

// countPairs splits samples into symbols. The result is sorted by first symbol, and valid until the next call.
func (c *pairCounter) countPairs(symbols []string, samples [][]byte) []pair {
	c.pairs = c.pairs[:0]
	// indexes maps a second symbol to the length of c.pairs after its latest pair was added.
	var indexes [1 << symbolBits]int
	for _, group := range c.groupOccurrences(newTrie(symbols), samples) {
		groupStart := len(c.pairs)
		for _, o := range group {
			if indexes[o.second] <= groupStart {
				c.pairs = append(c.pairs, pair{first: o.first, second: o.second})
				indexes[o.second] = len(c.pairs)
			}
			p := &c.pairs[indexes[o.second]-1]
			p.count++
			p.sampleCount += min(1, o.sampleNumber-p.lastSample)
			p.lastSample = o.sampleNumber
		}
	}
	return c.pairs
}

// groupOccurrences returns the occurrences by first symbol, each group in sample order.
func (c *pairCounter) groupOccurrences(t trie, samples [][]byte) [][]occurrence {
	var counts [1 << symbolBits]int
	occurrences := c.occurrences[:0]
	for sampleIndex, sample := range samples {
		for first, offset := uint16(startSymbol), 0; offset < len(sample); {
			second, end := t.findSymbol(sample, offset)
			occurrences = append(occurrences, occurrence{first, second, int32(sampleIndex + 1)})
			counts[first]++
			first, offset = second, end
		}
	}
	c.occurrences, c.sorted = occurrences, slices.Grow(c.sorted, len(occurrences))
	groups, start := make([][]occurrence, len(counts)), 0
	for symbol, count := range counts {
		groups[symbol], counts[symbol], start = c.sorted[start:start+count], start, start+count
	}
	sorted := c.sorted[:len(occurrences)]
	for _, o := range occurrences {
		sorted[counts[o.first]] = o
		counts[o.first]++
	}
	return groups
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
