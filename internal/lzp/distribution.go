package lzp

import "encoding/binary"

const (
	// A probability is a multiple of 2^-probabilityBits, and is never 0.
	probabilityBits = 16
	// A distribution is first updated after minPeriod symbols, and then after twice as many each time.
	minPeriod, maxPeriod = 2, 512

	// An update works on four 16-bit lanes at a time.
	laneBytes, wordLanes, laneOnes = 2, 4, 0x0001_0001_0001_0001
	maxWordCount                   = (byteSymbolCount + wordLanes - 1) / wordLanes
)

// A distribution holds the probabilities of the symbols in one context. Coding a symbol only counts it.
type distribution struct {
	// remainingCount is the number of symbols until the next update.
	remainingCount, period, wordCount uint16
	// bounds has the lane 0, and then the cumulative probability up to and including each symbol.
	bounds [laneBytes + 8*maxWordCount]byte
	// counts has a lane for each symbol, with its occurrences since the last update.
	counts [8 * maxWordCount]byte
}

// newDistribution gives the symbols in [first, last] 7/8 of the probability, and spreads the rest over all symbolCount.
func newDistribution(symbolCount, first, last int) distribution {
	const eighth = 1<<(probabilityBits-3) - 1
	d := distribution{remainingCount: minPeriod, period: minPeriod, wordCount: uint16(symbolCount+wordLanes-1) / wordLanes}
	laneCount, likelyCount := wordLanes*int(d.wordCount), last+1-first
	for lane := range laneCount + 1 {
		bound := eighth*lane/laneCount + 7*eighth*min(max(0, lane-first), likelyCount)/likelyCount
		binary.LittleEndian.PutUint16(d.bounds[laneBytes*lane:], uint16(bound))
	}
	return d
}

// countAbove returns 1 if the interval of symbol starts above value, and otherwise 0.
func (d *distribution) countAbove(symbol uint, value uint64) uint {
	offset := laneBytes * symbol
	return uint((value - uint64(binary.LittleEndian.Uint16(d.bounds[offset:offset+2]))) >> 63)
}

// takeInterval returns the interval of symbol, and counts it. remainingCount must not be 0.
func (d *distribution) takeInterval(symbol uint) (start, size uint64) {
	offset := laneBytes * symbol
	bounds, count := binary.LittleEndian.Uint32(d.bounds[offset:offset+4]), d.counts[offset:offset+2]
	binary.LittleEndian.PutUint16(count, binary.LittleEndian.Uint16(count)+1)
	d.remainingCount--
	return uint64(bounds & 0xffff), uint64(bounds>>16 - bounds&0xffff)
}

// update gives half of the probability to the counts. While the period doubles, all symbols so far weigh the same.
func (d *distribution) update() {
	const lowBits = laneOnes * 0x7fff
	weight := uint64((1<<(probabilityBits-1) - 1 - wordLanes*d.wordCount) / d.period)
	// Every symbol gets 1, which keeps the bounds strictly ascending.
	floors, total := uint64(0x0004_0003_0002_0001), uint64(0)
	for index := range min(int(d.wordCount), maxWordCount) {
		bounds, counts := d.bounds[laneBytes+8*index:][:8], d.counts[8*index:][:8]
		sums := (binary.LittleEndian.Uint64(counts) + total) * laneOnes
		binary.LittleEndian.PutUint64(bounds, binary.LittleEndian.Uint64(bounds)>>1&lowBits+sums*weight+floors)
		binary.LittleEndian.PutUint64(counts, 0)
		floors, total = floors+wordLanes*laneOnes, sums>>48
	}
	d.period = min(2*d.period, maxPeriod)
	d.remainingCount = d.period
}
