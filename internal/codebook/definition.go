package codebook

import (
	"fmt"

	"github.com/portmere/coppice/internal/binread"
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
type parser struct{ binread.Decoder }

func (p *parser) require(condition bool) bool {
	if !condition {
		p.Fail()
	}
	return !p.HasFailed
}

func parseDefinition(encoding []byte) (*definition, error) {
	p := parser{binread.Decoder{Data: encoding}}
	d := &definition{symbols: listByteSymbols()}
	previous := ""
	for range p.ReadCount(escapeSymbol - byteSymbolCount) {
		shared := p.ReadCount(len(previous))
		symbol := previous[:shared] + string(p.ReadBytes(uint64(p.ReadCount(maxSymbolBytes-shared))))
		p.require(len(symbol) > 1 && symbol > previous)
		d.symbols, previous = append(d.symbols, symbol), symbol
	}
	d.nextContexts = make([]uint8, len(d.symbols))
	for symbol := range d.nextContexts {
		d.nextContexts[symbol] = uint8(p.ReadCount(contextCount - 1))
	}
	for context := range d.codeLengths {
		d.codeLengths[context] = p.readCodeLengths(len(d.symbols))
	}
	if !p.IsConsumed() {
		return nil, fmt.Errorf("%w: codebook of %d bytes has an invalid string, code or length", ErrMalformed, len(encoding))
	}
	return d, nil
}

func (p *parser) readCodeLengths(symbolCount int) (lengths []codeLength) {
	freeSlots := 1 << maxCodeBits
	for symbol := 0; symbol <= escapeSymbol; symbol++ {
		value := p.ReadCount(escapeSymbol<<4 | maxCodeBits)
		bitCount := value & 15
		symbol += value >> 4
		if !p.require(bitCount >= 1 && bitCount <= maxCodeBits && (symbol < symbolCount || symbol == escapeSymbol)) {
			return nil
		}
		freeSlots -= 1 << (maxCodeBits - bitCount)
		lengths = append(lengths, codeLength{uint16(symbol), uint8(bitCount)})
	}
	p.require(freeSlots >= 0)
	return lengths
}
