package delta

import (
	"encoding/binary"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/revtree"
)

// A Document is a stored narrow state, or the window of a wide one.
type Document struct {
	ID string
	// Sequence is that of the last change.
	Sequence uint64
	// State is the output of revtree.AppendState.
	State []byte
	// Stamps is the output of Stamper.AppendStamps. If it is empty or invalid, everything is stamped with Sequence.
	Stamps []byte
	// WindowDigest is that of the wide state if State is its window, and otherwise 0. MinBase is as in Window.
	WindowDigest revtree.Digest
	MinBase      uint64
}

// A stampedState is a parsed Document. A stamp is the sequence at which a part last changed.
type stampedState struct {
	revtree.EncodedState
	versionVector revtree.VersionVector

	// shift is inheritedShift if the state has inherited stamps, and otherwise 0.
	shift uint64
	// floor is the lowest stamp of a local sequence. A receiver that is older may not hold the document.
	floor, fieldsStamp  uint64
	versionVectorStamps []uint64
	leafStamps          []leafStamps
}

type leafStamps struct {
	// header covers the id, flags, dots, fields and body.
	header, fields uint64
	// marks ascend, and the last is the arrival of the leaf.
	marks []mark
	runs  []run
	// hasDerivedID tells that the id is the result of deriveID.
	hasDerivedID bool
}

// A mark tells that a receiver which has sequence holds the leaf's ancestor of generation.
type mark struct{ sequence, generation uint64 }

const maxMarkCount = 8

func (l *leafStamps) getArrival() uint64 { return l.marks[len(l.marks)-1].sequence }

// parse replaces s with a state whose stamps are unset.
func (s *stampedState) parse(encodedState []byte) (err error) {
	if s.EncodedState, err = revtree.ParseWindow(s.Leaves, encodedState); err != nil {
		return err
	}
	s.versionVector, err = revtree.DecodeDots(s.versionVector, s.VersionVector)
	s.versionVectorStamps, s.leafStamps = resize(s.versionVectorStamps, len(s.versionVector)), resize(s.leafStamps, len(s.Leaves))
	return err
}

func (s *stampedState) load(document *Document) error {
	if err := s.parse(document.State); err != nil || s.readStamps(document) {
		return err
	}
	sequence := document.Sequence
	s.shift, s.floor, s.fieldsStamp = 0, sequence, sequence
	for index := range s.versionVectorStamps {
		s.versionVectorStamps[index] = sequence
	}
	for index := range s.leafStamps {
		l, leaf := &s.leafStamps[index], &s.Leaves[index]
		*l = leafStamps{sequence, sequence, append(l.marks[:0], mark{sequence, leaf.ID.Generation()}), append(l.runs[:0], run{len(leaf.Body), sequence, 0}), false}
	}
	return nil
}

// The encoding of stamps, in uvarints. The state gives the number of version vector entries and leaves.
//
//	stamps: reference, reference - floor, or else inheritedMarker, reference and the floor as a stamp;
//	        fields stamp, a stamp per version vector entry, leaves, and a bit for each leaf with a derived id, unless there is none
//	leaf:   header stamp, fields stamp, mark count, marks, runs up to the length of the body
//	mark:   stamp, leaf generation - generation
//	run:    2 × length + 1 if a cut follows, stamp, [cut]
//
// A stamp is one of these codes, or codeOffset plus its distance below the reference.
const (
	// codeCurrent is Document.Sequence, which is assigned only after the stamps are encoded.
	codeCurrent = iota
	codeFloor
	codeRepeated // the last stamp that had an offset
	codeOffset
)

// A stampCodec converts between stamps and codes. reference is the highest stamp below current, and floor the lowest.
type stampCodec struct{ current, reference, floor, repeated uint64 }

func (c *stampCodec) appendStamp(dst []byte, stamp uint64) []byte {
	switch stamp {
	case c.current:
		return append(dst, codeCurrent)
	case c.floor:
		return append(dst, codeFloor)
	case c.repeated:
		return append(dst, codeRepeated)
	}
	c.repeated = stamp
	return binary.AppendUvarint(dst, codeOffset+c.reference-stamp)
}

func (c *stampCodec) readStamp(r *binread.Decoder) uint64 {
	switch code := r.ReadUvarint(); {
	case code == codeCurrent:
		return c.current
	case code == codeFloor:
		return c.floor
	case code == codeRepeated:
	case code-codeOffset <= c.reference-c.floor:
		c.repeated = c.reference - (code - codeOffset)
	default:
		r.Fail()
	}
	return max(c.repeated, c.floor)
}

// appendStamps encodes pendingSequence as codeCurrent. reference is as in stampCodec.
func (s *stampedState) appendStamps(dst []byte, reference uint64) []byte {
	c := stampCodec{current: pendingSequence, reference: reference, floor: s.floor}
	if s.shift == 0 {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, reference), reference-s.floor)
	} else {
		c.floor = 1
		dst = c.appendStamp(binary.AppendUvarint(append(dst, inheritedMarker...), reference), s.floor)
	}
	dst = c.appendStamp(dst, s.fieldsStamp)
	for _, stamp := range s.versionVectorStamps {
		dst = c.appendStamp(dst, stamp)
	}
	var derivedBits uint64
	for index := range s.leafStamps {
		l := &s.leafStamps[index]
		if l.hasDerivedID {
			derivedBits |= 1 << index
		}
		dst = appendCount(c.appendStamp(c.appendStamp(dst, l.header), l.fields), len(l.marks))
		for _, m := range l.marks {
			dst = binary.AppendUvarint(c.appendStamp(dst, m.sequence), s.Leaves[index].ID.Generation()-m.generation)
		}
		for _, r := range l.runs {
			dst = c.appendStamp(appendCount(dst, 2*r.length+int(min(r.cut, 1))), r.stamp)
			if r.cut != 0 {
				dst = c.appendStamp(dst, r.cut)
			}
		}
	}
	if derivedBits != 0 {
		dst = binary.AppendUvarint(dst, derivedBits)
	}
	return dst
}

// readStamps returns false unless document.Stamps fit the parsed state.
func (s *stampedState) readStamps(document *Document) bool {
	r := binread.Decoder{Data: document.Stamps}
	if s.shift = 0; isInherited(r.Data) {
		s.shift, r.Data = inheritedShift, r.Data[len(inheritedMarker):]
	}
	c := stampCodec{current: document.Sequence + s.shift, reference: r.ReadUvarint(), floor: 1}
	if s.shift == 0 {
		c.floor = c.reference - r.ReadUvarint()
	}
	if r.HasFailed || c.reference >= c.current || c.floor > c.reference || c.floor == 0 {
		return false
	}
	if s.floor = c.floor; s.shift != 0 {
		s.floor = c.readStamp(&r)
	}
	s.fieldsStamp = c.readStamp(&r)
	for index := range s.versionVectorStamps {
		s.versionVectorStamps[index] = c.readStamp(&r)
	}
	for index := range s.leafStamps {
		l, leaf := &s.leafStamps[index], &s.Leaves[index]
		l.header, l.fields, l.runs = c.readStamp(&r), c.readStamp(&r), l.runs[:0]
		l.marks = resize(l.marks, r.ReadCount(maxMarkCount))
		for markIndex := range l.marks {
			l.marks[markIndex] = mark{c.readStamp(&r), leaf.ID.Generation() - min(r.ReadUvarint(), leaf.ID.Generation())}
		}
		for remainingBytes := len(leaf.Body); remainingBytes > 0; {
			code := r.ReadCount(2*remainingBytes + 1)
			next := run{length: code / 2, stamp: c.readStamp(&r)}
			if code%2 != 0 {
				next.cut = c.readStamp(&r)
			}
			if next.length == 0 || len(l.runs) == maxRunCount {
				return false
			}
			l.runs, remainingBytes = append(l.runs, next), remainingBytes-next.length
		}
		if len(l.marks) == 0 {
			return false
		}
	}
	var derivedBits uint64
	if len(r.Data) > 0 {
		derivedBits = r.ReadUvarint()
	}
	for index := range s.leafStamps {
		s.leafStamps[index].hasDerivedID = derivedBits>>index&1 != 0
	}
	return r.IsConsumed()
}
