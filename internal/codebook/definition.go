package codebook

import (
	"encoding/binary"
	"fmt"
)

// A definition is a parsed codebook. Its encoding consists of uvarints and bytes:
//
//	string count; for each string, the length shared with the previous one, the remaining length, those bytes
//	for each symbol, the context that it selects
//	for each context and each of its codes, 16 × the symbols skipped + the code's length
type definition struct {
	// symbols starts with the 256 bytes. The other symbols are sorted.
	symbols      []string
	nextContexts []uint8
	// codeLengths is sorted by symbol, so each list ends with escapeSymbol.
	codeLengths [contextCount][]codeLength
}

type codeLength struct {
	symbol   uint16
	bitCount uint8
}

func listByteSymbols() []string {
	symbols := make([]string, byteSymbolCount, escapeSymbol)
	for value := range symbols {
		symbols[value] = string([]byte{byte(value)})
	}
	return symbols
}

func (d *definition) countCodes() (count int) {
	for _, lengths := range d.codeLengths {
		count += len(lengths)
	}
	return count
}

// A parser returns zeros after its first error.
type parser struct {
	data []byte
	err  error
}

func (p *parser) require(condition bool, violation string) bool {
	if !condition && p.err == nil {
		p.data, p.err = nil, fmt.Errorf("%w: codebook has %s", ErrMalformed, violation)
	}
	return p.err == nil
}

func (p *parser) readInteger(maximum int) int {
	value, length := binary.Uvarint(p.data)
	if !p.require(length > 0 && value <= uint64(maximum), "a truncated or out-of-range integer") {
		return 0
	}
	p.data = p.data[length:]
	return int(value)
}

func parseDefinition(encoding []byte) (*definition, error) {
	p := parser{data: encoding}
	d := &definition{symbols: listByteSymbols()}
	previous := ""
	for range p.readInteger(escapeSymbol - byteSymbolCount) {
		shared := p.readInteger(len(previous))
		length := p.readInteger(maxSymbolBytes - shared)
		if !p.require(length <= len(p.data), "a truncated string") {
			break
		}
		symbol := previous[:shared] + string(p.data[:length])
		p.data = p.data[length:]
		p.require(len(symbol) > 1 && symbol > previous, "a string that is out of order or shorter than 2 bytes")
		d.symbols, previous = append(d.symbols, symbol), symbol
	}
	d.nextContexts = make([]uint8, len(d.symbols))
	for symbol := range d.nextContexts {
		d.nextContexts[symbol] = uint8(p.readInteger(contextCount - 1))
	}
	for context := range d.codeLengths {
		d.codeLengths[context] = p.readCodeLengths(len(d.symbols))
	}
	p.require(len(p.data) == 0, "bytes after its last code")
	return d, p.err
}

func (p *parser) readCodeLengths(symbolCount int) (lengths []codeLength) {
	freeSlots := 1 << maxCodeBits
	for symbol := 0; symbol <= escapeSymbol; symbol++ {
		value := p.readInteger(escapeSymbol<<4 | maxCodeBits)
		bitCount := value & 15
		symbol += value >> 4
		if !p.require(bitCount >= 1 && bitCount <= maxCodeBits && (symbol < symbolCount || symbol == escapeSymbol), "an invalid code") {
			return nil
		}
		freeSlots -= 1 << (maxCodeBits - bitCount)
		lengths = append(lengths, codeLength{uint16(symbol), uint8(bitCount)})
	}
	p.require(freeSlots >= 0, "code lengths that no prefix code has")
	return lengths
}
