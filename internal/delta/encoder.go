package delta

import (
	"encoding/binary"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// Options describe the receiver of an entry. Wrong values cost bytes or make the entry fail.
type Options struct {
	// Base is a sequence of the sender, at which the receiver held what the sender held. 0 assumes nothing.
	// A path reaches the revision that was held then.
	Base uint64
	// HeldGeneration, unless 0, is that of the receiver's winner, and replaces Base.
	HeldGeneration uint64
	// OmitAfter, unless 0, tells that the leaves which arrived after this sequence came from the
	// receiver. The other leaves are then compared with those.
	OmitAfter uint64
	// PeerHoldsLeaves tells that the receiver has the body of every leaf, whatever the stamps say.
	PeerHoldsLeaves bool
	// PeerDocumentCount, unless 0, replaces the id of a document that the receiver holds with a
	// Reference. The first entry of a block decides.
	PeerDocumentCount uint64
	// MaxEntryBytes, unless 0, limits the entry before compression.
	MaxEntryBytes int
	// OmitsRouting tells that the receiver runs release 0.4.0.
	OmitsRouting bool
	// AbbreviatesPaths sends a tablet the ancestors after the parent as fingerprints.
	AbbreviatesPaths bool
	// SendsStamps lets a server inherit the stamps of a standalone entry.
	SendsStamps bool
}

// An Encoder builds one Block at a time. The zero value is ready.
type Encoder struct {
	columns                                           Block
	ids                                               []byte
	writers                                           []revtree.WriterID
	writerIndexes                                     map[revtree.WriterID]int
	referenceBytes, entryCount, copyCount, stateBytes int
	// sharedWriterCount counts the writers of earlier blocks.
	sharedWriterCount int
	// wasHeld belongs to the last entry.
	wasHeld bool

	// finished holds the latest blocks since Reset.
	finished []byte

	// The remaining fields are scratch space.
	state, inherited       stampedState
	sentDots, leafDots     []revtree.Dot
	encodedID, encodedDots []byte
	encodedStamps          []byte
	patch                  patch
	checker                checker
	differ                 differ
}

// Len returns the size of the unfinished block before compression. It is 0 only without entries.
func (e *Encoder) Len() int {
	return len(e.columns.Structure) + len(e.columns.Text) + len(e.columns.Verbatim) + len(e.ids)
}

// IsFull reports whether the block must be finished before the next entry.
func (e *Encoder) IsFull() bool {
	return e.entryCount >= maxEntryCount || e.copyCount >= fullCopyCount || e.stateBytes >= fullStateBytes
}

// Finish returns the block, which is valid until Reset, and starts another.
func (e *Encoder) Finish() Block {
	if size := e.Len() + 2*binary.MaxVarintLen32; size > cap(e.finished)-len(e.finished) {
		// The earlier blocks stay in the old array, so nothing is copied.
		e.finished = make([]byte, 0, max(size, 2*cap(e.finished)))
	}
	start := len(e.finished)
	e.finished = append(appendCount(appendCount(e.finished, 2*e.referenceBytes+min(e.sharedWriterCount, 1)), len(e.ids)), e.columns.Structure...)
	textStart := len(e.finished)
	e.finished = append(append(e.finished, e.ids...), e.columns.Text...)
	verbatimStart := len(e.finished)
	e.finished = append(e.finished, e.columns.Verbatim...)
	if len(e.writers) > maxSharedWriterCount {
		e.startBlock(0)
	} else {
		e.startBlock(len(e.writers))
	}
	return Block{slices.Clip(e.finished[start:textStart]), slices.Clip(e.finished[textStart:verbatimStart]), slices.Clip(e.finished[verbatimStart:])}
}

// Reset discards all blocks and entries. The next block depends on no earlier one.
func (e *Encoder) Reset() {
	e.finished = e.finished[:0]
	e.startBlock(0)
}

func (e *Encoder) startBlock(sharedWriterCount int) {
	e.truncate(position{writers: sharedWriterCount})
	e.entryCount, e.stateBytes, e.sharedWriterCount = 0, 0, sharedWriterCount
}

// A position holds the lengths of what an entry appends to.
type position struct{ structure, text, verbatim, ids, writers, copies int }

func (e *Encoder) truncate(p position) {
	for _, writer := range e.writers[p.writers:] {
		delete(e.writerIndexes, writer)
	}
	e.columns = Block{e.columns.Structure[:p.structure], e.columns.Text[:p.text], e.columns.Verbatim[:p.verbatim]}
	e.ids, e.writers, e.copyCount = e.ids[:p.ids], e.writers[:p.writers], p.copies
}

// AppendEntry adds document to the block. It adds nothing and returns false if the block is full,
// the entry is too large, the receiver cannot use the window of a wide state, or no leaf has reached options.HeldGeneration.
func (e *Encoder) AppendEntry(document *Document, options *Options) bool {
	if e.IsFull() || e.state.load(document) != nil || len(e.state.Leaves) > maxLeafCount && document.WindowDigest == 0 || len(e.state.versionVector) > maxDotCount {
		return false
	}
	converted, isNewer := e.state.convertOptions(options, document.Sequence)
	if options = &converted; !isNewer || document.WindowDigest != 0 && !e.restrictWindow(document, options) {
		return false
	}
	if options.OmitsRouting {
		e.state.OmitRouting()
	}
	if e.entryCount == 0 {
		e.referenceBytes = selectReferenceBytes(options.PeerDocumentCount)
	}
	start := position{len(e.columns.Structure), len(e.columns.Text), len(e.columns.Verbatim), len(e.ids), len(e.writers), e.copyCount}
	maxLength := e.Len() + options.MaxEntryBytes
	if !e.appendState(document, options) || options.MaxEntryBytes > 0 && e.Len() > maxLength {
		e.truncate(start)
		return false
	}
	e.entryCount, e.stateBytes, e.wasHeld = e.entryCount+1, e.stateBytes+len(document.State), options.Base > 0
	return true
}

// convertOptions returns options whose Base and OmitAfter are stamps of s, which has sequence. Base is 0 unless the receiver
// holds the document. isNewer is false if the receiver's state is probably the newer one.
func (s *stampedState) convertOptions(options *Options, sequence uint64) (converted Options, isNewer bool) {
	converted, isNewer = *options, true
	if options.OmitAfter > 0 {
		converted.OmitAfter += s.shift
	}
	if options.HeldGeneration > 0 {
		// A state is sent only if it differs, so the receiver lacks at least its last change.
		if converted.Base, isNewer = s.findHeldStamp(options.HeldGeneration); converted.Base == sequence+s.shift {
			converted.Base = 0
		}
	} else if converted.Base += s.shift; options.Base == 0 || converted.Base < s.floor {
		converted.Base = 0
	}
	return converted, isNewer
}

// WasHeld reports whether the receiver held the document of the last entry.
func (e *Encoder) WasHeld() bool { return e.wasHeld }

func (e *Encoder) appendState(document *Document, options *Options) bool {
	s, columns, id := &e.state, &e.columns, document.ID
	// No stamp is 0, so with that base everything is sent.
	base := options.Base
	if options.PeerHoldsLeaves {
		base = max(base, 1)
		e.markBodiesHeld(base)
	}
	if base > 0 && options.OmitAfter > 0 {
		e.rebaseStamps(base, options.OmitAfter)
	}
	e.sentDots = e.sentDots[:0]
	for index, entry := range s.versionVector {
		if s.versionVectorStamps[index] > base {
			e.sentDots = append(e.sentDots, entry)
		}
	}
	flags := selectFlag(entryIsStandalone, base == 0) | selectFlag(entryHasID, base == 0 || e.referenceBytes == 0) |
		selectFlag(entryHasWholeVersionVector, len(e.sentDots) == len(s.versionVector)) | selectFlag(entryHasFields, s.fieldsStamp > base)
	if document.WindowDigest != 0 {
		columns.Structure, columns.Verbatim = append(columns.Structure, windowMarker), appendFixed(columns.Verbatim, uint64(document.WindowDigest), checkBytes)
	} else if base == 0 && options.SendsStamps && len(document.Stamps) > 0 && e.inherited.load(document) == nil {
		e.encodedStamps = e.inherited.appendInheritedStamps(e.encodedStamps[:0])
		columns.Structure = appendField(append(columns.Structure, stampsMarker), e.encodedStamps)
	}
	columns.Structure = appendCount(columns.Structure, flags+len(s.Leaves)*entryLeafUnit)
	if flags&entryHasID != 0 {
		columns.Structure, e.ids = appendCount(columns.Structure, len(id)), append(e.ids, id...)
	} else {
		columns.Verbatim = appendFixed(columns.Verbatim, uint64(HashID(id)>>(8*(maxReferenceBytes-e.referenceBytes))), e.referenceBytes)
	}
	columns.Structure = appendCount(columns.Structure, len(e.sentDots))
	for _, dot := range e.sentDots {
		e.appendDot(id, dot)
	}
	if flags&entryHasFields != 0 {
		columns.Structure = appendField(columns.Structure, s.Fields)
	}

	e.checker.start(id, &s.EncodedState)
	heldCount := 0
	for index := range s.Leaves {
		if s.leafStamps[index].header <= base {
			e.checker.addHeldLeaf(&s.Leaves[index])
			heldCount++
		}
	}
	for index := range s.Leaves {
		if leaf := &s.Leaves[index]; s.leafStamps[index].header <= base {
			columns.Structure = binary.AppendUvarint(append(columns.Structure, 0), leaf.ID.Generation())
			columns.Verbatim = appendFixed(columns.Verbatim, leaf.ID.Fingerprint(), fingerprintBytes)
		} else if !e.appendLeaf(id, leaf, &s.leafStamps[index], base, options) {
			return false
		}
	}
	if heldCount == len(s.Leaves) {
		columns.Verbatim = appendFixed(columns.Verbatim, e.checker.stateCheck, checkBytes)
	}
	return true
}

func selectFlag(flag int, isSet bool) int {
	if isSet {
		return flag
	}
	return 0
}

func (e *Encoder) appendDot(id string, dot revtree.Dot) {
	index, isKnown := e.writerIndexes[dot.Writer]
	if isKnown {
		e.columns.Structure = appendCount(e.columns.Structure, index+1)
	} else {
		if e.writerIndexes == nil {
			e.writerIndexes = make(map[revtree.WriterID]int)
		}
		e.writerIndexes[dot.Writer], e.writers = len(e.writers), append(e.writers, dot.Writer)
		e.columns.Structure = appendFixed(append(e.columns.Structure, 0), uint64(dot.Writer), writerBytes)
	}
	e.columns.Structure = binary.AppendUvarint(e.columns.Structure, revtree.AbridgeCounter(id, dot))
}

func (e *Encoder) appendLeaf(id string, leaf *revtree.EncodedLeaf, stamps *leafStamps, base uint64, options *Options) bool {
	columns, flagsOffset, hashOffset := &e.columns, len(e.columns.Structure), len(e.columns.Verbatim)
	columns.Structure = binary.AppendUvarint(append(columns.Structure, 0), leaf.ID.Generation())
	flags := leafIsSent | selectFlag(leafHasFields, stamps.fields > base) | selectFlag(leafHashIsOpaque, leaf.ID.IsOpaque())
	columns.Structure = append(columns.Structure, leaf.Flags)
	if !e.appendLeafDots(id, leaf) {
		return false
	}
	if flags&leafHasFields != 0 {
		columns.Structure = appendField(columns.Structure, leaf.Fields)
	}
	pathFlags, heldFingerprint := e.appendPath(leaf, stamps, base == 0, options)
	switch {
	case leaf.ID.IsOpaque():
		columns.Verbatim = slices.Insert(columns.Verbatim, hashOffset, appendField(nil, []byte(leaf.ID.Hash()))...)
	case pathFlags&leafPathIsPacked != 0 && canOmitID(leaf, stamps, base == 0):
		flags |= leafIDIsDerived
	default:
		e.encodedID = revtree.AppendRevisionID(e.encodedID[:0], leaf.ID)
		columns.Verbatim = slices.Insert(columns.Verbatim, hashOffset, e.encodedID[len(e.encodedID)-hashBytes:]...)
	}
	columns.Structure[flagsOffset] = byte(flags | pathFlags)
	e.patch.build(leaf.Body, stamps.runs, base)
	e.copyCount += len(e.patch.copies)
	isValid := e.patch.appendTo(columns)
	if base > 0 {
		columns.Verbatim = appendFixed(columns.Verbatim, computeLeafCheck(e.checker.computeHeaderCheck(leaf)^heldFingerprint, leaf.Body), checkBytes)
	}
	return isValid
}

func (e *Encoder) appendLeafDots(id string, leaf *revtree.EncodedLeaf) bool {
	var err error
	e.leafDots = e.leafDots[:0]
	if leaf.Dots != nil {
		e.leafDots, err = revtree.DecodeDots(e.leafDots, leaf.Dots)
	}
	e.columns.Structure = appendCount(e.columns.Structure, len(e.leafDots))
	for _, dot := range e.leafDots {
		index := slices.Index(e.sentDots, dot)
		e.columns.Structure = appendCount(e.columns.Structure, index+1)
		if index < 0 {
			e.appendDot(id, dot)
		}
	}
	return err == nil && len(e.leafDots) <= maxDotCount
}

// markHeaderPending makes the entry carry the fields and the whole version vector of the state.
func (e *Encoder) markHeaderPending() {
	s := &e.state
	s.fieldsStamp = pendingSequence
	for index := range s.versionVectorStamps {
		s.versionVectorStamps[index] = pendingSequence
	}
}

// markBodiesHeld implements Options.PeerHoldsLeaves.
func (e *Encoder) markBodiesHeld(base uint64) {
	e.markHeaderPending()
	for index := range e.state.Leaves {
		stamps := &e.state.leafStamps[index]
		stamps.header, stamps.fields = pendingSequence, pendingSequence
		stamps.runs = append(stamps.runs[:0], run{len(e.state.Leaves[index].Body), base, 0})
	}
}

// rebaseStamps implements Options.OmitAfter. The receiver has replaced the state that it held at
// base, so only the bodies that it has sent are known to be there.
func (e *Encoder) rebaseStamps(base, omitAfter uint64) {
	s := &e.state
	var source []byte
	var received []*revtree.EncodedLeaf
	for index := range s.Leaves {
		if leaf := &s.Leaves[index]; s.leafStamps[index].getArrival() > omitAfter {
			if received = append(received, leaf); len(leaf.Body) > len(source) {
				source = leaf.Body
			}
		}
	}
	if source == nil || len(received) == len(s.Leaves) {
		return
	}
	e.markHeaderPending()
	for index := range s.Leaves {
		leaf, stamps := &s.Leaves[index], &s.leafStamps[index]
		switch arrival := stamps.getArrival(); {
		case arrival > omitAfter:
			stamps.runs, stamps.marks = append(stamps.runs[:0], run{len(leaf.Body), base, 0}), append(stamps.marks[:0], mark{base, leaf.ID.Generation()})
		case arrival > base:
			stamps.runs = spliceRuns(stamps.runs[:0], []run{{len(source), base, 0}}, e.differ.findMatches(source, leaf.Body), pendingSequence)
			// A receiver that has pruned the fork needs the whole path.
			if !slices.ContainsFunc(received, func(other *revtree.EncodedLeaf) bool { return leaf.FindForkGeneration(other) > 0 }) {
				stamps.marks = append(stamps.marks[:0], mark{arrival, leaf.ID.Generation()})
			}
		default:
			continue
		}
		stamps.fields = pendingSequence
	}
}
