package lzp

import (
	"math"
	"math/bits"
)

// A lookup finds the interval that contains a value, in the table of a context.
type lookup struct {
	tables [contextCount]tableHeader
	// A slot has the offset, in its table, of the first entry that overlaps its values. One byte keeps the slots in the processor's cache.
	slots []uint8
	// Each table ends with an entry for invalidSymbol, which covers the remaining values.
	entries []tableEntry
}

type tableHeader struct {
	// slots has an index in lookup.slots × shiftLimit + the shift that turns a value into an offset from it.
	slots, firstEntry uint32
}

const invalidSymbol, shiftLimit = symbolCount, 32

// readTables returns the rest of data. Its time and memory are linear in the length of data.
func (l *lookup) readTables(data []byte) (rest []byte, isValid bool) {
	r := gammaReader{data: data}
	l.slots, l.entries = l.slots[:0], l.entries[:0]
	var kindTables [kindCount]tableHeader
	for kind := range kindTables {
		kindTables[kind] = l.readTable(&r)
	}
	for context := range l.tables {
		l.tables[context] = kindTables[getKind(uint32(context))]
	}
	context := -1
	for count := r.read(maxTableCount) - 1; count > 0; count-- {
		if context += r.read(contextCount - 1 - context); r.hasFailed {
			break
		}
		l.tables[context] = l.readTable(&r)
	}
	if r.hasFailed {
		return nil, false
	}
	return data[(r.bitOffset+7)/8:], true
}

func (l *lookup) readTable(r *gammaReader) tableHeader {
	// With four to eight slots for each symbol, the first candidate is mostly right.
	const extraSlotBits, maxSlotBits = 2, 8
	index := len(l.entries)
	l.entries = r.appendTable(growByDoubling(l.entries, symbolCount+1))
	shift, end := probabilityBits-min(bits.Len(uint(len(l.entries)-index))+extraSlotBits, maxSlotBits), uint16(0)
	if len(l.entries) > index {
		end = l.entries[len(l.entries)-1].start + l.entries[len(l.entries)-1].size
	}
	l.entries = append(l.entries, tableEntry{symbol: invalidSymbol, start: end, size: maxValue + 1 - end})
	table := tableHeader{uint32(len(l.slots)*shiftLimit + shift), uint32(index)}
	l.slots = growByDoubling(l.slots, 1<<maxSlotBits)
	for offset, value := 0, 0; value <= maxValue; offset++ {
		for entry := l.entries[index+offset]; value < int(entry.start)+int(entry.size); value += 1 << shift {
			l.slots = append(l.slots, uint8(min(offset, math.MaxUint8)))
		}
	}
	return table
}

const maxValue = 1<<probabilityBits - 2

// findEntry requires a value up to maxValue.
func (l *lookup) findEntry(context uint32, value uint16) *tableEntry {
	table := l.tables[context]
	for index := table.firstEntry + uint32(l.slots[table.slots/shiftLimit+uint32(value)>>(table.slots%shiftLimit)]); ; index++ {
		if entry := &l.entries[index]; value-entry.start < entry.size {
			return entry
		}
	}
}
