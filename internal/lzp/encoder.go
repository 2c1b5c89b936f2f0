package lzp

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// An Encoder compresses the segments of one stream below 2 GiB, and retains them.
// A stream is a call of Reset, then of AddSegment for each segment, then of AppendSegment for each.
type Encoder struct {
	history   []byte
	positions [1 << positionBits]position
	histogram histogram
	// tokens has a context and a symbol for each step of the parse, until the histogram replaces both with a cell.
	tokens   []uint32
	segments []parsedSegment
}

// A position is the last occurrence of four bytes, which index follows. The low half of neighbors has the
// last two of them, and the high half the next two bytes, which spares most reads of history.
type position struct{ index, neighbors uint32 }

type parsedSegment struct{ textStart, firstToken, endToken int }

const tokenSymbolBits = 16

// Reset starts a stream.
func (e *Encoder) Reset() {
	e.history, e.tokens, e.segments = e.history[:0], e.tokens[:0], e.segments[:0]
	clear(e.positions[:])
	e.histogram.reset()
}

// AddSegment copies and parses plain, which should consist of uvarints up to textStart.
func (e *Encoder) AddSegment(plain []byte, textStart int) {
	var start int
	e.history, start = extendHistory(e.history, len(plain))
	copy(e.history[start:], plain)
	firstToken := len(e.tokens)
	e.parse(&structureColumn, start, start+textStart)
	e.parse(&textColumn, start+textStart, start+len(plain))
	e.histogram.countTokens(e.tokens[firstToken:])
	e.segments = append(e.segments, parsedSegment{textStart, firstToken, len(e.tokens)})
}

// AppendSegment appends the compressed form of the segment with index, which a Decoder expands after all earlier ones.
func (e *Encoder) AppendSegment(dst []byte, index int) []byte {
	if index == 0 {
		dst = e.histogram.appendTables(dst)
	}
	segment := e.segments[index]
	return e.appendTokens(binary.AppendUvarint(dst, uint64(segment.textStart)), e.tokens[segment.firstToken:segment.endToken])
}

// parse appends at most one token for each byte.
func (e *Encoder) parse(c *column, index, end int) {
	count := len(e.tokens)
	history, tokens := e.history[:end+paddingBytes], growByDoubling(e.tokens, end-index)[:count+end-index]
	for index < end {
		literalCount, source := e.parseLiterals(c, history[index-4:], index, tokens[count:count+end-index])
		if index, count = index+literalCount, count+literalCount; index == end {
			break
		}
		length := measureMatch(history, index, source, end)
		if length < minMatchLength {
			index, count = index+1, count+1
			continue
		}
		tokens[count], count = tokens[count]&^0xff|matchSymbol, count+1
		context := getLengthContext(history, index, source)
		for rest := length - minMatchLength; rest >= 0; rest -= maxLengthSymbol {
			tokens[count], count, context = context<<tokenSymbolBits|uint32(min(rest, maxLengthSymbol)), count+1, continuationContext
		}
		if index += length; index < end {
			context, _, _ = e.predict(c, readWindow(history, index), index)
			tokens[count] = getContextAfterMatch(context, history[source+length], length)<<tokenSymbolBits | uint32(history[index])
			index, count = index+1, count+1
		}
	}
	e.tokens = tokens[:count]
}

// parseLiterals fills tokens with the bytes from index on. It returns the number before the first whose
// prediction may hold for minMatchLength bytes, and the index of that prediction.
func (e *Encoder) parseLiterals(c *column, windows []byte, index int, tokens []uint32) (count, source int) {
	for count := range tokens {
		window := binary.LittleEndian.Uint64(windows[count : count+8 : count+8])
		context, source, difference := e.predict(c, window, index+count)
		tokens[count] = context<<tokenSymbolBits | uint32(uint8(window>>32))
		if difference == 0 {
			return count, source
		}
	}
	return len(tokens), 0
}

// predict returns the context of the byte at index, the index of its prediction, and 0 if that may hold for
// two bytes. window has the four bytes before index, and the four from index on.
func (e *Encoder) predict(c *column, window uint64, index int) (context uint32, source int, difference uint32) {
	entry, neighbors := &e.positions[hashWindow(uint32(window))], uint32(window>>16)
	source, difference = int(entry.index), entry.neighbors^neighbors
	*entry = position{uint32(index), neighbors}
	return c.computeContext(uint16(neighbors), uint16(difference)), source, difference
}

// measureMatch reads up to paddingBytes past end.
func measureMatch(history []byte, index, source, end int) (length int) {
	for ; index+length < end; length += 8 {
		if difference := binary.LittleEndian.Uint64(history[index+length:]) ^ binary.LittleEndian.Uint64(history[source+length:]); difference != 0 {
			length += bits.TrailingZeros64(difference) / 8
			break
		}
	}
	return min(length, end-index)
}

func (e *Encoder) appendTokens(dst []byte, cellIndexes []uint32) []byte {
	cells, low, width := e.histogram.cells, uint64(0), uint64(math.MaxUint64)
	for _, cellIndex := range cellIndexes {
		interval, unit := uint64(cells[cellIndex]), width>>probabilityBits
		if low, width = addOffset(dst, low, interval>>16*unit), interval&0xffff*unit; width < minWidth {
			dst, low, width = binary.BigEndian.AppendUint32(dst, uint32(low>>32)), low<<32, width<<32
		}
	}
	// The decoder reads zeros after the segment, so a multiple of minWidth inside the interval ends it.
	return binary.BigEndian.AppendUint32(dst, uint32(addOffset(dst, low, minWidth-1)>>32))
}

// addOffset carries into output. A carry never passes the start of the segment, whose value is below 1.
func addOffset(output []byte, low, offset uint64) uint64 {
	low += offset
	if low < offset {
		for index := len(output) - 1; ; index-- {
			output[index]++
			if output[index] != 0 {
				break
			}
		}
	}
	return low
}
