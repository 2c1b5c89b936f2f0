package revtree

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// MaxExportedFingerprintBytes keeps _revisions within document.MaxBodyBytes.
const MaxExportedFingerprintBytes = 2 << 20

// Ancestry identifies the superseded revisions of an exported document, which its paths do not list once they are pruned.
// Its version vector is true only of a state that contains all of Leaves. Its numbers are binary, because JSON tools round 64-bit integers.
type Ancestry struct {
	DocumentID string       `json:"id"`
	Leaves     []RevisionID `json:"leaves"`
	// LeafDots has the result of AppendVersionVector for the dots of each of Leaves.
	LeafDots [][]byte `json:"dots"`
	// IsDeleted tells that every leaf is a tombstone.
	IsDeleted bool `json:"deleted,omitzero"`
	// IsPruned tells that a path of the document is incomplete.
	IsPruned bool `json:"pruned,omitzero"`
	// WriterEntries is the result of AppendVersionVector, without the reserved entries.
	WriterEntries []byte            `json:"writers"`
	Fingerprints  FingerprintBlocks `json:"fingerprints,omitempty"`
	// DeleteConflictCounter is set only in a discard file of release 0.4.0, whose Routing has none.
	DeleteConflictCounter uint64 `json:"delete_conflict,omitzero"`
}

// ExportAncestry returns the ancestry to export with leaf, without fingerprints, or nil.
// Of more than maxNarrowLeaves leaves, only the last in CompareLeaves order carries it, which keeps the export linear.
func (s *State) ExportAncestry(documentID string, leaf *Leaf, revsLimit int) *Ancestry {
	if len(s.branches) > maxNarrowLeaves {
		for _, b := range slices.Backward(s.branches) {
			if CompareLeaves(&b.Leaf, leaf) > 0 {
				return nil
			}
		}
	}
	isPruned := func(b *branch) bool { return uint64(len(s.CompletePath(b.ID, revsLimit))) < b.ID.generation }
	if s.omittedLeafCount > 0 {
		return nil
	}
	ancestry := &Ancestry{DocumentID: documentID, IsDeleted: s.liveLeafCount == 0, IsPruned: slices.ContainsFunc(s.branches, isPruned), WriterEntries: AppendVersionVector(nil, s.ListWriterEntries())}
	for _, b := range s.getSortedBranches() {
		ancestry.Leaves, ancestry.LeafDots = append(ancestry.Leaves, b.ID), append(ancestry.LeafDots, AppendVersionVector(nil, b.Dots))
	}
	return ancestry
}

// DecodeWriterEntries validates a, which may be nil, and returns its version vector.
func (a *Ancestry) DecodeWriterEntries() (VersionVector, error) {
	if a == nil {
		return nil, nil
	}
	entries, rest, err := DecodeVersionVector(a.WriterEntries)
	isValid := err == nil && len(rest) == 0 && len(a.Leaves) > 0 && len(a.LeafDots) == len(a.Leaves) && !slices.ContainsFunc(a.Leaves, RevisionID.IsZero)
	for _, encoded := range a.Fingerprints {
		isValid = isValid && len(encoded)%8 == 0
	}
	if !isValid {
		return nil, fmt.Errorf("%w: _revisions.routing.ancestry is malformed; it must be as it was exported", ErrInvalidRevision)
	}
	return slices.DeleteFunc(entries, func(entry Dot) bool { return classifyCounter(a.DocumentID, entry) == counterInvalid }), nil
}

// AppliesTo reports whether a, which may be nil, is true of the state s of documentID. Applied to any other
// state, its version vector would cover a leaf that s lacks, and so delete that from every peer.
func (a *Ancestry) AppliesTo(documentID string, s *State, wasPruned func(RevisionID) bool) bool {
	return a != nil && a.DocumentID == documentID && !slices.ContainsFunc(a.Leaves, func(id RevisionID) bool { return !s.Contains(id) && !wasPruned(id) })
}

// MergeWriterEntries merges entries, the version vector of an Ancestry that applies to s, and the dots of its leaves, by which
// a peer shows that it has seen one. It skips the entry of ownWriter, so that a merge still detects the reuse of that id.
func (s *State) MergeWriterEntries(a *Ancestry, entries VersionVector, ownWriter WriterID) {
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry Dot) bool { return entry.Writer == ownWriter })
	isNotOriginal := func(dot Dot) bool { return classifyCounter(a.DocumentID, dot) != counterOriginal }
	for index, id := range a.Leaves {
		dots, _, err := DecodeVersionVector(a.LeafDots[index])
		// A reissued dot outranks the others, which mergeSharedDots would discard.
		if b := s.findBranch(id); err == nil && b != nil && len(dots) > 0 && entries.Dominates(dots) && !s.versionVector.CoversAny(dots) &&
			!slices.ContainsFunc(dots, isNotOriginal) && !slices.ContainsFunc(b.Dots, isNotOriginal) {
			s.setDots(b, unionLeafDots(b.Dots, dots))
		}
	}
	s.raiseVersionVector(entries)
	s.buildIndexIfWide()
}

// hasFingerprint reports whether id had a descendant when a was exported.
func (a *Ancestry) hasFingerprint(id RevisionID) bool {
	var blockStart uint64
	for generation := range a.Fingerprints {
		if generation <= id.generation {
			blockStart = max(blockStart, generation)
		}
	}
	fingerprint := id.Fingerprint()
	for encoded := range slices.Chunk(a.Fingerprints[blockStart], 8) {
		if stored := binary.LittleEndian.Uint64(encoded); stored == fingerprint || stored == ToggleCovered(fingerprint) {
			return true
		}
	}
	return false
}

// omitWriters returns a without its version vector and dots.
func (a Ancestry) omitWriters() *Ancestry {
	a.WriterEntries = AppendVersionVector(nil, nil)
	a.LeafDots = slices.Repeat([][]byte{a.WriterEntries}, len(a.Leaves))
	return &a
}

// RemovePrunedLeaves removes the leaves that an Ancestry, which applies to s, shows to be superseded.
func (s *State) RemovePrunedLeaves(a *Ancestry) {
	var maxGeneration uint64
	for _, b := range s.branches {
		maxGeneration = max(maxGeneration, b.ID.generation)
	}
	for _, b := range slices.Clone(s.branches) {
		// A descendant has a higher generation, so even a malformed Ancestry leaves s a leaf.
		if b.ID.generation < maxGeneration && a.hasFingerprint(b.ID) && !slices.Contains(a.Leaves, b.ID) {
			s.removeBranch(b)
		}
	}
}
