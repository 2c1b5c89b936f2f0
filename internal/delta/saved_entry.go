package delta

import (
	"encoding/binary"
	"math"

	"github.com/portmere/coppice/internal/revtree"
)

// A saved entry lets another block repeat an entry without reading its document. It never leaves the process.
//
//	saved entry: lowest base, highest base, reference width, state bytes, copy count, text, verbatim,
//	             writer count; for each writer, the structure before its code, and the writer; the rest of the structure

// A writerCode locates the bytes that name a writer in Block.Structure, which depend on the block's table.
type writerCode struct {
	start, end int
	writer     revtree.WriterID
}

// IsSavable reports whether entries with o depend only on the document, the base and the width of references.
func (o *Options) IsSavable() bool {
	return o.OmitsPaths && !o.IsConflict && o.OmitAfter == 0 && selectReferenceBytes(o.PeerDocumentCount) > 0
}

// SaveEntry appends the entry that the last call of e added with options, which are savable. It appends
// nothing if the receiver did not hold the document.
func (e *Encoder) SaveEntry(dst []byte, options *Options) []byte {
	if !e.WasHeld(options.Base) {
		return dst
	}
	start, columns := e.entryStart, &e.columns
	minBase, maxBase := e.state.findEquivalentBases(options.Base)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, minBase), maxBase)
	dst = appendCount(appendCount(appendCount(dst, e.referenceBytes), e.stateBytes-start.stateBytes), e.copyCount-start.copies)
	dst = appendCount(appendField(appendField(dst, columns.Text[start.text:]), columns.Verbatim[start.verbatim:]), len(e.writerCodes))
	offset := start.structure
	for _, code := range e.writerCodes {
		dst, offset = appendFixed(appendField(dst, columns.Structure[offset:code.start]), uint64(code.writer), writerBytes), code.end
	}
	return append(dst, columns.Structure[offset:]...)
}

// AppendSavedEntry is AppendEntry for the document of saved. It also returns false if options, which are
// savable, would give another entry.
func (e *Encoder) AppendSavedEntry(saved []byte, options *Options) bool {
	r := reader{data: saved}
	minBase, maxBase := r.readUvarint(), r.readUvarint()
	if options.Base < minBase || options.Base > maxBase || !e.beginEntry(options) || r.readUvarint() != uint64(e.referenceBytes) {
		return false
	}
	stateBytes, columns := int(r.readUvarint()), &e.columns
	e.copyCount += int(r.readUvarint())
	columns.Text = append(columns.Text, r.readField()...)
	columns.Verbatim = append(columns.Verbatim, r.readField()...)
	for range r.readUvarint() {
		columns.Structure = append(columns.Structure, r.readField()...)
		e.appendWriter(revtree.WriterID(r.readFixed(writerBytes)))
	}
	columns.Structure, e.state.floor = append(columns.Structure, r.data...), minBase
	return e.endEntry(true, stateBytes, options)
}

// findEquivalentBases returns the bases, both included, that compare with every stamp as base does. Marks are left out.
func (s *stampedState) findEquivalentBases(base uint64) (minBase, maxBase uint64) {
	maxBase = math.MaxUint64
	addStamp := func(stamp uint64) {
		if stamp <= base {
			minBase = max(minBase, stamp)
		} else {
			maxBase = min(maxBase, stamp-1)
		}
	}
	addStamp(s.floor)
	addStamp(s.fieldsStamp)
	for _, stamp := range s.versionVectorStamps {
		addStamp(stamp)
	}
	for index := range s.leafStamps {
		l := &s.leafStamps[index]
		addStamp(l.header)
		addStamp(l.fields)
		for _, r := range l.runs {
			addStamp(r.stamp)
			addStamp(r.cut)
		}
	}
	return minBase, maxBase
}
