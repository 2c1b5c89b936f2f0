package codebook

import (
	"encoding/binary"
	"math/bits"
)

type encoder struct {
	trie    trie
	symbols [1 << symbolBits]encodedSymbol
	// codes holds 16 × a code + its length, by symbol and then by context. A full matrix would be
	// ten times larger, and a hub keeps thousands of encoders.
	codes []uint16
}

type encodedSymbol struct {
	// contextMask has a bit for each context in which the symbol has a code.
	contextMask uint32
	firstCode   uint16
	nextContext uint8
}

func (s *encodedSymbol) getCodeIndex(contextBit uint32) int {
	return int(s.firstCode) + bits.OnesCount32(s.contextMask&(contextBit-1))
}

func newEncoder(d *definition) *encoder {
	e := &encoder{trie: newTrie(d.symbols)}
	for symbol, context := range d.nextContexts {
		e.symbols[symbol].nextContext = context
	}
	for context, lengths := range d.codeLengths {
		for _, length := range lengths {
			e.symbols[length.symbol].contextMask |= 1 << context
		}
	}
	codeCount := 0
	for symbol := range e.symbols {
		e.symbols[symbol].firstCode = uint16(codeCount)
		codeCount += bits.OnesCount32(e.symbols[symbol].contextMask)
	}
	e.codes = make([]uint16, codeCount)
	for context, lengths := range d.codeLengths {
		visitCodes(lengths, func(length codeLength, code uint16) {
			e.codes[e.symbols[length.symbol].getCodeIndex(1<<context)] = code<<4 | uint16(length.bitCount)
		})
	}
	return e
}

func (e *encoder) appendCodes(dst, body []byte) []byte {
	if len(body) >= minPrefetchBytes {
		prefetch(e.trie)
		prefetch(e.symbols[:])
		prefetch(e.codes)
	}
	var pending uint64
	var pendingBits, number uint16
	symbol := &e.symbols[startSymbol]
	for index := 0; index < len(body); {
		contextBit := uint32(1) << (symbol.nextContext % contextCount)
		number, index = e.trie.findSymbol(body, index)
		var code uint64
		var bitCount uint16
		if symbol = &e.symbols[number]; symbol.contextMask&contextBit != 0 {
			entry := e.codes[symbol.getCodeIndex(contextBit)]
			code, bitCount = uint64(entry>>4), entry&15
		} else {
			entry := e.codes[e.symbols[escapeSymbol].getCodeIndex(contextBit)]
			code, bitCount = uint64(entry>>4)<<symbolBits|uint64(number), entry&15+symbolBits
		}
		pendingBits += bitCount
		pending |= code << ((64 - pendingBits) % 64)
		// Writing 8 bytes and keeping the complete ones avoids an unpredictable branch.
		dst = binary.BigEndian.AppendUint64(dst, pending)[:len(dst)+int(pendingBits/8)]
		pending <<= pendingBits & 56
		pendingBits &= 7
	}
	if pendingBits > 0 {
		dst = append(dst, byte(pending>>56))
	}
	return dst
}
