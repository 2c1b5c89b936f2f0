// Package lzp compresses a stream of short JSON fragments by a quarter more than zstd, in about
// three times its time. journal/delta-compression.md has the measurements.
//
// The byte that followed the last occurrence of the preceding four bytes is the prediction (LZP).
// A range coder writes whether it is right, and otherwise the byte as two nibbles, with adaptive
// probabilities. Unlike in LZ77, a repeated string costs no offset and no length.
package lzp

import (
	"encoding/binary"
	"math/bits"
)

const (
	// history starts with paddingBytes zeros, so that every byte has a context.
	paddingBytes     = 4
	tableBits        = 14
	tagBits, tagMask = 8, 1<<8 - 1
	// A match of longMatchLength is trusted: its positions are not indexed, and its end is a context.
	longMatchLength = 4
	hashMultiplier  = 0x9e3779b1
)

// A model holds what the encoder and the decoder have learnt from the same bytes.
type model struct {
	history []byte
	// match is the index in history of the predicted byte, or 0. matchLength counts its right predictions.
	match, matchLength int
	// positions maps the hash of four bytes to the index that last followed them, and further bits of the hash.
	positions [1 << tableBits]uint32
	flags     [1 << tableBits]flagModel
	// literals is indexed by the preceding byte, or by 256 plus the wrong prediction that ended a long match.
	literals [512]literalModel
}

type literalModel struct {
	high nibbleModel
	low  [16]nibbleModel
}

func (m *model) reset() {
	m.history, m.match, m.matchLength = append(m.history[:0], make([]byte, paddingBytes)...), 0, 0
	clear(m.positions[:])
	for index := range m.flags {
		m.flags[index] = flagModel{probability: 1 << (probabilityBits - 1)}
	}
	uniform := newUniformNibbleModel()
	first := &m.literals[0]
	first.high = uniform
	for index := range first.low {
		first.low[index] = uniform
	}
	for index := range m.literals {
		m.literals[index] = *first
	}
}

// predict returns the model of whether history[index] is history[m.match], or nil without a prediction.
func (m *model) predict(index int) *flagModel {
	context := binary.LittleEndian.Uint32(m.history[index-paddingBytes:])
	if m.matchLength < longMatchLength {
		hash := context * hashMultiplier
		position, tag := &m.positions[hash>>(32-tableBits)], hash>>(32-tableBits-tagBits)&tagMask
		candidate := *position
		*position = uint32(index)<<tagBits | tag
		if m.match == 0 && candidate&tagMask == tag {
			m.match = int(candidate >> tagBits)
		}
		if m.match == 0 {
			return nil
		}
	}
	key := context>>16<<10 | uint32(m.history[m.match])<<2 | uint32(min((m.matchLength+3)/4, 3))
	return &m.flags[key*hashMultiplier>>(32-tableBits)]
}

func (m *model) extendMatch() { m.match, m.matchLength = m.match+1, m.matchLength+1 }

// endMatch returns the model of history[index], which was not predicted.
func (m *model) endMatch(index int) *literalModel {
	context := int(m.history[index-1])
	if m.matchLength >= longMatchLength {
		context = 256 + int(m.history[m.match])
	}
	m.match, m.matchLength = 0, 0
	return &m.literals[context]
}

// A probability is a multiple of 2^-probabilityBits, and is never 0.
const probabilityBits = 16

const maxShift, maxCount = 6, 63

// computeShift returns s such that an observation moves a model with count earlier ones by 2^-s, about 1/count.
func computeShift(count uint8) uint8 { return uint8(bits.Len8(count+3)-1) & 7 }

type flagModel struct {
	// probability is that of a right prediction.
	probability uint16
	count       uint8
}

func (f *flagModel) update(isRight bool) {
	shift := computeShift(f.count)
	f.count = min(f.count+1, maxCount)
	if isRight {
		f.probability += ^f.probability >> shift
	} else {
		f.probability -= f.probability >> shift
	}
}

// A nibbleModel holds the cumulative probability up to and including each value, in four 16-bit
// lanes of each word. They ascend strictly.
type nibbleModel struct {
	words [4]uint64
	count uint8
}

const laneOnes = 0x0001_0001_0001_0001

func packLanes(getLane func(value int) int) (words [4]uint64) {
	for value := range 16 {
		words[value/4] |= uint64(getLane(value)) << (value % 4 * 16)
	}
	return words
}

func newUniformNibbleModel() nibbleModel {
	return nibbleModel{words: packLanes(func(value int) int { return (value+1)<<(probabilityBits-4) - 1 })}
}

// increments holds, by shift and observed value, the cumulative probability that an update redistributes.
var increments = func() (table [8][16][4]uint64) {
	for shift := 1; shift <= maxShift; shift++ {
		for observed := range 16 {
			table[shift][observed] = packLanes(func(value int) int {
				if value < observed {
					return value + 1
				}
				return 1<<(probabilityBits-shift) - 16 + value
			})
		}
	}
	return table
}()

func (n *nibbleModel) getEnd(value uint8) uint64 {
	return n.words[value/4%4] >> (value % 4 * 16) & 0xffff
}

func (n *nibbleModel) getInterval(value uint8) (start, size uint64) {
	if value > 0 {
		start = n.getEnd(value - 1)
	}
	return start, n.getEnd(value) - start
}

func (n *nibbleModel) update(value uint8) {
	shift := computeShift(n.count)
	n.count = min(n.count+1, maxCount)
	increment, mask := &increments[shift][value%16], laneOnes*(uint64(0xffff)>>shift)
	n.words[0] += increment[0] - n.words[0]>>shift&mask
	n.words[1] += increment[1] - n.words[1]>>shift&mask
	n.words[2] += increment[2] - n.words[2]>>shift&mask
	n.words[3] += increment[3] - n.words[3]>>shift&mask
}
