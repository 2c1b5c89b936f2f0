package lzp

import (
	"math"
	"math/bits"
)

// rowLength is no power of two, so that the same symbol of different rows uses different cache sets.
const rowLength = symbolCount + 15

// A histogram counts the symbols of each context in a row. Its work is proportional to the cells in use.
type histogram struct {
	// rowIndexes is 0 for an unused context. The first rows are those of the kinds, and row 0 is unused.
	// Once all rows are taken, the further contexts count in that of their kind.
	rowIndexes [contextCount]uint16
	rowCount   int
	// cells holds counts, which appendTables replaces with the start and the size of an interval, 16 bits each.
	cells []uint32
	// usedCells has a bit for each cell that is not 0.
	usedCells [maxTableCount]symbolSet

	// The remaining fields are scratch space.
	table                       []tableEntry
	ownContexts, sharedContexts []uint32
}

type symbolSet [(symbolCount + 63) / 64]uint64

// all yields the symbols in ascending order.
func (s *symbolSet) all(yield func(symbol int) bool) {
	for index, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(64*index + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}

const firstKindRow, firstContextRow = 1, 1 + kindCount

func (h *histogram) getRow(rowIndex int) *[rowLength]uint32 {
	return (*[rowLength]uint32)(h.cells[rowIndex*rowLength:])
}

func (h *histogram) reset() {
	for rowIndex := range h.rowCount {
		row := h.getRow(rowIndex)
		for symbol := range h.usedCells[rowIndex].all {
			row[symbol] = 0
		}
	}
	clear(h.usedCells[:h.rowCount])
	clear(h.rowIndexes[:])
	h.setRowCount(firstContextRow)
}

func (h *histogram) setRowCount(rowCount int) {
	const addedRowCount = maxTableCount * 3 / 8 // A usual push needs one step, and a pull two.
	if h.rowCount = rowCount; len(h.cells) < rowCount*rowLength {
		h.cells = append(make([]uint32, 0, len(h.cells)+addedRowCount*rowLength), h.cells...)
		h.cells = h.cells[:cap(h.cells)]
	}
}

// countTokens replaces each of tokens with the index of its cell.
func (h *histogram) countTokens(tokens []uint32) {
	cells := h.cells
	for index, token := range tokens {
		context, symbol := token>>tokenSymbolBits, uint32(uint16(token))
		cell := uint32(h.rowIndexes[context])*rowLength + symbol
		if cells[cell] == 0 {
			cell = h.addCell(context, symbol)
			cells = h.cells
		}
		cells[cell]++
		tokens[index] = cell
	}
}

// addCell returns the index of a cell that may not be in use yet.
func (h *histogram) addCell(context, symbol uint32) uint32 {
	rowIndex := &h.rowIndexes[context]
	if *rowIndex == 0 && h.rowCount < maxTableCount {
		*rowIndex = uint16(h.rowCount)
		h.setRowCount(h.rowCount + 1)
	} else if *rowIndex == 0 {
		*rowIndex = uint16(firstKindRow + getKind(context))
	}
	h.usedCells[*rowIndex][symbol/64] |= 1 << (symbol % 64)
	return uint32(*rowIndex)*rowLength + symbol
}

// appendTables ends the counting. A context gets a table if that saves more bits than it takes.
func (h *histogram) appendTables(dst []byte) []byte {
	h.divideContexts()
	for _, context := range h.sharedContexts {
		rowIndex, kindRowIndex := int(h.rowIndexes[context]), firstKindRow+getKind(context)
		row, kindRow := h.getRow(rowIndex), h.getRow(kindRowIndex)
		for symbol := range h.usedCells[rowIndex].all {
			kindRow[symbol] += row[symbol]
			h.usedCells[kindRowIndex][symbol/64] |= 1 << (symbol % 64)
		}
	}
	w := gammaWriter{data: dst}
	for kind := range kindCount {
		w.writeTable(h.convertRow(firstKindRow + kind))
	}
	w.write(1 + len(h.ownContexts))
	previous := -1
	for _, context := range h.ownContexts {
		w.write(int(context) - previous)
		w.writeTable(h.convertRow(int(h.rowIndexes[context])))
		previous = int(context)
	}
	for _, context := range h.sharedContexts {
		rowIndex := int(h.rowIndexes[context])
		row, kindRow := h.getRow(rowIndex), h.getRow(firstKindRow+getKind(context))
		for symbol := range h.usedCells[rowIndex].all {
			row[symbol] = kindRow[symbol]
		}
	}
	return w.finish()
}

// convertRow replaces the counts of a row with intervals. The result is valid until the next call.
func (h *histogram) convertRow(rowIndex int) []tableEntry {
	row, table := h.getRow(rowIndex), h.table[:0]
	for symbol := range h.usedCells[rowIndex].all {
		table = append(table, tableEntry{symbol: uint16(symbol), level: computeLevel(row[symbol])})
	}
	assignIntervals(table)
	for _, entry := range table {
		row[entry.symbol] = uint32(entry.start)<<16 | uint32(entry.size)
	}
	h.table = table
	return table
}

// divideContexts lists each context that has a row in ownContexts or in sharedContexts, in ascending order.
func (h *histogram) divideContexts() {
	// These are the mean sizes of a table's header and of an entry.
	const tableBits, entryBits = 10, 6
	var kindCounts [kindCount][symbolCount]uint32
	var kindTotals [kindCount]uint32
	contexts := h.sharedContexts[:0]
	for context, rowIndex := range h.rowIndexes[:] {
		if rowIndex >= firstContextRow {
			contexts = append(contexts, uint32(context))
			row, kind := h.getRow(int(rowIndex)), getKind(uint32(context))
			for symbol := range h.usedCells[rowIndex].all {
				kindCounts[kind][symbol] += row[symbol]
				kindTotals[kind] += row[symbol]
			}
		}
	}
	h.ownContexts, h.sharedContexts = h.ownContexts[:0], contexts[:0]
	for _, context := range contexts {
		rowIndex, kind := int(h.rowIndexes[context]), getKind(context)
		row, total, savedBits := h.getRow(rowIndex), uint32(0), float32(-tableBits)
		for symbol := range h.usedCells[rowIndex].all {
			total += row[symbol]
			savedBits += float32(row[symbol])*estimateLog2(float32(row[symbol])/float32(kindCounts[kind][symbol])) - entryBits
		}
		if savedBits > float32(total)*estimateLog2(float32(total)/float32(kindTotals[kind])) {
			h.ownContexts = append(h.ownContexts, context)
		} else {
			h.sharedContexts = append(h.sharedContexts, context)
		}
	}
}

// estimateLog2 interpolates linearly between powers of two.
func estimateLog2(value float32) float32 { return float32(math.Float32bits(value))/(1<<23) - 127 }
