package codebook

import (
	"encoding/binary"
	"fmt"
	"slices"
)

type decoder struct {
	// text holds the symbols, and ends with maxSymbolBytes of padding.
	text    []byte
	symbols [1 << symbolBits]decodedSymbol
	// matches is indexed by the next maxCodeBits bits. It holds 16 × the symbol + the length of its
	// code, or 0 if no code starts those bits.
	matches [contextCount][1 << maxCodeBits]uint16
}

type decodedSymbol struct {
	offset              uint16
	length, nextContext uint8
}

func newDecoder(definition *definition) *decoder {
	d := new(decoder)
	for symbol, text := range definition.symbols {
		d.symbols[symbol] = decodedSymbol{uint16(len(d.text)), uint8(len(text)), definition.nextContexts[symbol]}
		d.text = append(d.text, text...)
	}
	d.text = append(d.text, make([]byte, maxSymbolBytes)...)
	for context, lengths := range definition.codeLengths {
		matches := &d.matches[context]
		visitCodes(lengths, func(length codeLength, code uint16) {
			for index := int(code); index < len(matches); index += 1 << length.bitCount {
				matches[index] = length.symbol<<4 | uint16(length.bitCount)
			}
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
		bits := loadWord(codes, bitOffset/8) >> (bitOffset % 8)
		match := d.matches[symbol.nextContext%contextCount][bits%(1<<maxCodeBits)]
		number := uint32(match >> 4)
		if bitOffset += uint(match & 15); number == escapeSymbol {
			number, bitOffset = bits>>(match&15), bitOffset+symbolBits
		}
		if symbol = d.symbols[number&escapeSymbol]; match == 0 || symbol.length == 0 {
			return nil, fmt.Errorf("%w: undefined code before bit %d", ErrMalformed, bitOffset)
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

// loadWord returns the four bytes at offset, with zeros past the end of data.
func loadWord(data []byte, offset uint) uint32 {
	if offset+4 <= uint(len(data)) {
		return binary.LittleEndian.Uint32(data[offset:])
	}
	var padded [4]byte
	copy(padded[:], data[min(offset, uint(len(data))):])
	return binary.LittleEndian.Uint32(padded[:])
}
