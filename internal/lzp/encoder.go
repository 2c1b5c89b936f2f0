package lzp

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// The range coder keeps an interval of at least minWidth before each symbol, and moves 32 bits at a time.
const minWidth = 1 << 32

// An Encoder compresses the segments of one stream of up to 16 MiB, and retains them. A longer one compresses worse.
// The zero value is ready.
type Encoder struct {
	model model
	// tokens is the scratch space between the parse and the range coder.
	tokens []token
}

// A token is a context and a symbol.
type token uint32

const tokenSymbolBits = 16

// Reset starts another stream.
func (e *Encoder) Reset() { e.model.history = e.model.history[:0] }

// AppendSegment appends the compressed form of plain, which a Decoder expands after all earlier segments.
// plain should consist of uvarints up to textStart.
func (e *Encoder) AppendSegment(dst, plain []byte, textStart int) []byte {
	start := e.model.extendHistory(len(plain))
	copy(e.model.history[start:], plain)
	e.tokens = e.tokens[:0]
	e.parse(&structureColumn, start, start+textStart)
	e.parse(&textColumn, start+textStart, start+len(plain))
	return e.appendTokens(binary.AppendUvarint(dst, uint64(textStart)))
}

func (e *Encoder) parse(c *column, index, end int) {
	m, tokens := &e.model, e.tokens
	history := m.history[:end+paddingBytes]
	for index < end {
		recent := binary.LittleEndian.Uint64(history[index-4 : index+4 : index+4])
		context, source := m.predict(c, uint32(recent), index)
		difference := uint32(binary.LittleEndian.Uint16(history[source:source+2:source+2])^uint16(recent>>32)) | (context>>hasPredictionShift ^ 1)
		if difference != 0 || index+minMatchLength > end {
			tokens = append(tokens, token(context<<tokenSymbolBits|uint32(uint8(recent>>32))))
			index++
			continue
		}
		length := measureMatch(history, index, source, end)
		tokens = append(tokens, token(context<<tokenSymbolBits|matchSymbol))
		context = getLengthContext(history, index, source)
		for rest := length - minMatchLength; rest >= 0; rest -= maxLengthSymbol {
			tokens, context = append(tokens, token(context<<tokenSymbolBits|uint32(min(rest, maxLengthSymbol)))), continuationContext
		}
		index += length
		if index < end {
			tokens = append(tokens, token(m.endMatch(c, index, source+length, length)<<tokenSymbolBits|uint32(history[index])))
			index++
		}
	}
	e.tokens = tokens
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

func (e *Encoder) appendTokens(dst []byte) []byte {
	contexts, low, width := &e.model.contexts, uint64(0), uint64(math.MaxUint64)
	for _, t := range e.tokens {
		d := contexts.findDistribution(uint32(t >> tokenSymbolBits))
		if d.remainingCount == 0 {
			d = contexts.prepareDistribution(uint32(t >> tokenSymbolBits))
		}
		start, size := d.takeInterval(min(uint(uint16(t)), matchSymbol))
		unit := width >> probabilityBits
		if low, width = addOffset(dst, low, start*unit), size*unit; width < minWidth {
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
