package delta

import (
	"fmt"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/revtree"
)

// An Entry is the decoded change of one document. It aliases its Block.
type Entry struct {
	// ID is empty if the entry has a Reference instead.
	ID        string
	Reference Reference

	flags  int
	dots   []abridgedDot
	fields []byte
	leaves []entryLeaf
	// check is set only if no leaf is sent.
	check uint64
	// digest is set only for a wide state.
	digest revtree.Digest
	// inheritedStamps is set only for a standalone entry.
	inheritedStamps []byte
}

type abridgedDot struct {
	writer revtree.WriterID
	code   uint64
}

type entryLeaf struct {
	flags int
	// generation and fingerprint identify a leaf that is not sent. For another, fingerprint identifies the held end of its path.
	generation  uint64
	fingerprint uint16

	// encoded lacks the dots, the body, and what the flags omit.
	encoded revtree.EncodedLeaf
	dots    []abridgedDot
	patch   patch
	check   uint64
}

type blockDecoder struct {
	structure, ids, text, verbatim     binread.Decoder
	writers                            []revtree.WriterID
	referenceBytes, remainingCopyCount int
	// ancestors holds the unpacked paths.
	ancestors []byte
}

// A Decoder decodes the blocks of one sender in order. The zero value is ready.
type Decoder struct{ writers []revtree.WriterID }

// Decode parses an untrusted block, in time and memory proportional to its length.
func (decoder *Decoder) Decode(block Block) (entries []Entry, err error) {
	d := blockDecoder{structure: binread.Decoder{Data: block.Structure}, text: binread.Decoder{Data: block.Text}, verbatim: binread.Decoder{Data: block.Verbatim}, remainingCopyCount: maxBlockCopyCount}
	header := d.structure.ReadCount(2*maxReferenceBytes + 1)
	d.referenceBytes = header / 2
	if header%2 != 0 {
		d.writers = decoder.writers
	}
	d.ids.Data = d.text.ReadBytes(d.structure.ReadUvarint())
	for len(d.structure.Data) > 0 && len(entries) < maxEntryCount {
		entries = append(entries, d.readEntry())
	}
	decoder.writers = nil
	if len(d.writers) <= maxSharedWriterCount {
		decoder.writers = d.writers
	}
	if !d.structure.IsConsumed() || !d.ids.IsConsumed() || !d.text.IsConsumed() || !d.verbatim.IsConsumed() {
		return nil, fmt.Errorf("%w: a column is truncated, too long or past a limit at entry %d", ErrMalformed, len(entries))
	}
	return entries, nil
}

func (d *blockDecoder) readEntry() (e Entry) {
	header := d.structure.ReadCount((maxLeafCount+1)*entryLeafUnit - 1)
	switch header {
	case stampsMarker:
		e.inheritedStamps, header = d.structure.ReadField(), d.structure.ReadCount((maxLeafCount+1)*entryLeafUnit-1)
		if !isInherited(e.inheritedStamps) || len(e.inheritedStamps) > maxInheritedBytes || header&entryIsStandalone == 0 {
			d.structure.Fail()
		}
	case windowMarker:
		e.digest, header = revtree.Digest(d.verbatim.ReadFixed(checkBytes)), d.structure.ReadCount((min(revtree.MaxWindowLeaves, len(d.structure.Data))+1)*entryLeafUnit-1)
	}
	e.flags, e.leaves = header%entryLeafUnit, make([]entryLeaf, header/entryLeafUnit)
	if e.flags&entryHasID != 0 {
		e.ID = string(d.ids.ReadBytes(d.structure.ReadUvarint()))
	} else {
		e.Reference = Reference{uint32(d.verbatim.ReadFixed(d.referenceBytes)), d.referenceBytes}
	}
	e.dots = make([]abridgedDot, d.structure.ReadCount(min(maxDotCount, len(d.structure.Data))))
	for index := range e.dots {
		e.dots[index] = d.readDot()
	}
	if e.flags&entryHasFields != 0 {
		e.fields = d.structure.ReadField()
	}
	hasSentLeaf := false
	for index := range e.leaves {
		d.readLeaf(&e, &e.leaves[index])
		hasSentLeaf = hasSentLeaf || e.leaves[index].flags&leafIsSent != 0
	}
	if !hasSentLeaf {
		e.check = d.verbatim.ReadFixed(checkBytes)
	}
	const standaloneFlags = entryIsStandalone | entryHasID | entryHasWholeVersionVector | entryHasFields
	if len(e.leaves) == 0 || e.ID == "" && e.Reference.byteCount == 0 || e.isStandalone() && (e.flags != standaloneFlags || e.IsWindow()) {
		d.structure.Fail()
	}
	return e
}

func (e *Entry) isStandalone() bool { return e.flags&entryIsStandalone != 0 }

func (d *blockDecoder) readDot() abridgedDot {
	number := d.structure.ReadCount(len(d.writers))
	if number == 0 {
		d.writers = append(d.writers, revtree.WriterID(d.structure.ReadFixed(writerBytes)))
		number = len(d.writers)
	}
	return abridgedDot{d.writers[number-1], d.structure.ReadUvarint()}
}

func (d *blockDecoder) readLeaf(e *Entry, l *entryLeaf) {
	l.flags, l.generation = int(d.structure.ReadFixed(1)), d.structure.ReadUvarint()
	if l.flags&leafIsSent == 0 {
		l.fingerprint = uint16(d.verbatim.ReadFixed(fingerprintBytes))
	} else {
		d.readSentLeaf(e, l)
	}
	if e.isStandalone() && (l.flags&(leafIsSent|leafPathEndsAtHeld) != leafIsSent || l.needsSource()) {
		d.structure.Fail()
	}
}

func (l *entryLeaf) needsSource() bool { return l.flags&leafHasFields == 0 || len(l.patch.copies) > 0 }

func (d *blockDecoder) readSentLeaf(e *Entry, l *entryLeaf) {
	l.encoded.ID, l.encoded.Flags = d.readRevisionID(l), byte(d.structure.ReadFixed(1))
	l.dots = make([]abridgedDot, d.structure.ReadCount(min(maxDotCount, len(d.structure.Data))))
	for index := range l.dots {
		if number := d.structure.ReadCount(len(e.dots)); number > 0 {
			l.dots[index] = e.dots[number-1]
		} else {
			l.dots[index] = d.readDot()
		}
	}
	if l.flags&leafHasFields != 0 {
		l.encoded.Fields = d.structure.ReadField()
	}
	d.readPath(l)
	l.patch = d.readPatch()
	if !e.isStandalone() {
		l.check = d.verbatim.ReadFixed(checkBytes)
	}
}

func (d *blockDecoder) readRevisionID(l *entryLeaf) revtree.RevisionID {
	if l.flags&leafHashIsOpaque == 0 {
		var hash [hashBytes]byte
		if l.flags&leafIDIsDerived == 0 {
			copy(hash[:], d.verbatim.ReadBytes(hashBytes))
		}
		return revtree.NewHashedRevisionID(l.generation, hash)
	}
	id, err := revtree.NewRevisionID(l.generation, string(d.verbatim.ReadField()))
	if err != nil {
		d.verbatim.Fail()
	}
	return id
}
