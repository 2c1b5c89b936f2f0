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
	// DeleteConflictCounter is set only for NewFingerprintRouting, whose Routing has none.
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
func (a *Ancestry) AppliesTo(documentID string, s *State) bool {
	return a != nil && a.DocumentID == documentID && !slices.ContainsFunc(a.Leaves, func(id RevisionID) bool { return !s.Contains(id) })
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

// NewFingerprintRouting returns a Routing that only has the fingerprints and the delete conflict counter of a.
func NewFingerprintRouting(a Ancestry) *Routing {
	a.WriterEntries = AppendVersionVector(nil, nil)
	a.LeafDots = slices.Repeat([][]byte{a.WriterEntries}, len(a.Leaves))
	return &Routing{Ancestry: &a}
}

// HasOnlyFingerprints reports whether r is a result of NewFingerprintRouting.
func (r *Routing) HasOnlyFingerprints() bool {
	return r.Ancestry != nil && len(r.ChannelNumbers) == 0 && slices.Equal(r.Ancestry.WriterEntries, AppendVersionVector(nil, nil))
}

// ListPrunedAncestors returns the leaves of s that a has superseded and that id may descend from, if id is the winner of a.
func (a *Ancestry) ListPrunedAncestors(documentID string, s *State, id RevisionID) (ancestors []RevisionID) {
	for _, b := range s.branches {
		if a.DocumentID == documentID && slices.Index(a.Leaves, id) == 0 && b.ID.generation < id.generation && a.hasFingerprint(b.ID) {
			ancestors = append(ancestors, b.ID)
		}
	}
	return ancestors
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

// HasSeenRivals reports whether the export of a, which may be nil, has seen each leaf of s with which the leaf id could
// form a delete conflict: the winner or an ancestor of it if id is a tombstone, and otherwise every tombstone.
func (a *Ancestry) HasSeenRivals(s *State, id RevisionID) bool {
	leaf := s.Leaf(id)
	if a == nil || leaf == nil {
		return false
	}
	isLeaf := func(id RevisionID) bool { return slices.Contains(a.Leaves, id) }
	if leaf.Deleted {
		return a.hasFingerprint(s.Winner().ID) || slices.ContainsFunc(s.Path(s.Winner().ID), isLeaf)
	}
	return !slices.ContainsFunc(s.branches, func(b *branch) bool { return b.Deleted && !isLeaf(b.ID) && !a.hasFingerprint(b.ID) })
}

// LacksTombstone reports whether s has a tombstone that the export of a has not seen. It is false if a is nil or malformed.
func (a *Ancestry) LacksTombstone(s *State) bool {
	entries, err := a.DecodeWriterEntries()
	return a != nil && err == nil && slices.ContainsFunc(s.branches, func(b *branch) bool {
		return b.Deleted && !slices.Contains(a.Leaves, b.ID) && !a.hasFingerprint(b.ID) && !entries.CoversAny(b.Dots)
	})
}
