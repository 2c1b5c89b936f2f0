package codebook

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
)

// A decoder computes a code's length instead of looking it up, which makes its tables a quarter
// of the size. A server uses thousands of decoders in turn, so their tables are rarely in a cache.
type decoder struct {
	contexts [contextCount]contextDecoder
	// symbols holds the symbols by number, and then those of each context in the order of their codes.
	symbols     []decodedSymbol
	symbolCount uint64
	// text holds the symbols, and ends with maxSymbolBytes of padding.
	text []byte
}

// A contextDecoder decodes a window: the next maxCodeBits bits.
type contextDecoder struct {
	// biases has a lane for each code length. Adding a window to a lane sets its carry bit if the
	// window's code is longer.
	biases [2]uint64
	// offsets[n] plus a code of n bits is the code's index in symbols, modulo 2^16.
	offsets [16]uint16
}

const (
	laneBits     = 12
	lanesPerWord = maxCodeBits / 2
	laneOnes     = (1<<(laneBits*lanesPerWord) - 1) / (1<<laneBits - 1)
	laneCarries  = laneOnes << maxCodeBits
)

// A decodedSymbol of length 0 is escapeSymbol.
type decodedSymbol struct {
	offset              uint16
	length, nextContext uint8
}

func newDecoder(definition *definition) *decoder {
	d := &decoder{symbolCount: uint64(len(definition.symbols))}
	var byNumber [1 << symbolBits]decodedSymbol
	for symbol, text := range definition.symbols {
		byNumber[symbol] = decodedSymbol{uint16(len(d.text)), uint8(len(text)), definition.nextContexts[symbol]}
		d.text = append(d.text, text...)
	}
	d.text = append(d.text, make([]byte, maxSymbolBytes)...)
	d.symbols = make([]decodedSymbol, len(definition.symbols)+definition.countCodes())
	start := uint16(copy(d.symbols, byNumber[:d.symbolCount]))
	for index, lengths := range definition.codeLengths {
		context := &d.contexts[index]
		firstCodes, codeCounts := findFirstCodes(lengths)
		for lane := range maxCodeBits {
			bitCount := lane + 1
			context.offsets[bitCount] = start - firstCodes[bitCount]
			start += codeCounts[bitCount]
			windowCount := uint64(firstCodes[bitCount]+codeCounts[bitCount]) << (maxCodeBits - bitCount)
			context.biases[lane/lanesPerWord] |= (1<<maxCodeBits - windowCount) << (lane % lanesPerWord * laneBits)
		}
		visitCodes(lengths, func(length codeLength, code uint16) {
			d.symbols[context.offsets[length.bitCount]+code] = byNumber[length.symbol]
		})
	}
	return d
}

func (d *decoder) appendBody(dst, codes []byte, length int) ([]byte, error) {
	index, end := len(dst), len(dst)+length
	dst = slices.Grow(dst, length+maxSymbolBytes)[:end+maxSymbolBytes]
	var bitOffset uint
	symbol := d.symbols[startSymbol]
	for index < end {
		word := loadWord(codes, bitOffset/8) << (bitOffset % 8)
		context := &d.contexts[symbol.nextContext%contextCount]
		windows := word >> (64 - maxCodeBits) * laneOnes
		bitCount := uint(1+bits.OnesCount64((windows+context.biases[0])&laneCarries)+bits.OnesCount64((windows+context.biases[1])&laneCarries)) % 16
		if bitCount > maxCodeBits {
			break
		}
		symbol = d.symbols[context.offsets[bitCount]+uint16(word>>((64-bitCount)%64))]
		bitOffset += bitCount
		if symbol.length == 0 {
			number := word << bitCount >> (64 - symbolBits)
			if number >= d.symbolCount {
				break
			}
			symbol, bitOffset = d.symbols[number], bitOffset+symbolBits
		}
		text := [maxSymbolBytes]byte(d.text[symbol.offset:])
		*(*[maxSymbolBytes]byte)(dst[index:]) = text
		index += int(symbol.length)
	}
	if index != end || (bitOffset+7)/8 != uint(len(codes)) {
		return nil, fmt.Errorf("%w: %d bytes of codes do not decode to %d bytes", ErrMalformed, len(codes), length)
	}
	return dst[:end], nil
}

// loadWord returns the eight bytes at offset, with zeros past the end of data.
func loadWord(data []byte, offset uint) uint64 {
	if offset+8 <= uint(len(data)) {
		return binary.BigEndian.Uint64(data[offset : offset+8])
	}
	var padded [8]byte
	copy(padded[:], data[min(offset, uint(len(data))):])
	return binary.BigEndian.Uint64(padded[:])
}
