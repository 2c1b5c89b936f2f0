package lzp

import "math/bits"

// A lookup finds the interval that contains a value, in the table of a context.
type lookup struct {
	// tables has an index in slots × 32 + the shift that turns a value into an offset from it.
	tables [contextCount]uint32
	// A slot has the index of the first of entries that overlaps its values.
	slots []uint32
	// Each table ends with an entry for invalidSymbol, which covers the remaining values.
	entries []tableEntry
}

const invalidSymbol, shiftLimit = symbolCount, 32

// readTables returns the rest of data. Its time and memory are linear in the length of data.
func (l *lookup) readTables(data []byte) (rest []byte, isValid bool) {
	r := gammaReader{data: data}
	l.slots, l.entries = l.slots[:0], l.entries[:0]
	var kindTables [kindCount]uint32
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

func (l *lookup) readTable(r *gammaReader) uint32 {
	// With four to eight slots for each symbol, the first candidate is mostly right.
	const extraSlotBits, maxSlotBits = 2, 8
	index := len(l.entries)
	l.entries = r.appendTable(l.entries)
	shift, end := probabilityBits-min(bits.Len(uint(len(l.entries)-index))+extraSlotBits, maxSlotBits), uint16(0)
	if len(l.entries) > index {
		end = l.entries[len(l.entries)-1].start + l.entries[len(l.entries)-1].size
	}
	l.entries = append(l.entries, tableEntry{symbol: invalidSymbol, start: end, size: maxValue + 1 - end})
	table := uint32(len(l.slots)*shiftLimit + shift)
	for value := 0; value <= maxValue; index++ {
		for entry := l.entries[index]; value < int(entry.start)+int(entry.size); value += 1 << shift {
			l.slots = append(l.slots, uint32(index))
		}
	}
	return table
}

const maxValue = 1<<probabilityBits - 2

// findEntry requires a value up to maxValue.
func (l *lookup) findEntry(context uint32, value uint16) *tableEntry {
	table := l.tables[context]
	for index := l.slots[table/shiftLimit+uint32(value)>>(table%shiftLimit)]; ; index++ {
		if entry := &l.entries[index]; value-entry.start < entry.size {
			return entry
		}
	}
}
