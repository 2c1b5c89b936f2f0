package revtree

import (
	"fmt"
	"slices"
)

// Ancestry identifies the superseded revisions of an exported document that its paths no longer list.
// It is true only of a state that contains all of Leaves. Its numbers are binary, because JSON tools round 64-bit integers.
type Ancestry struct {
	DocumentID string       `json:"id"`
	Leaves     []RevisionID `json:"leaves"`
	// WriterEntries is the result of AppendVersionVector, without the reserved entries.
	WriterEntries []byte `json:"writers"`
	// Fingerprints has the little-endian fingerprints of each block of generations, by its first generation.
	Fingerprints map[uint64][]byte `json:"fingerprints,omitempty"`
}

// ExportAncestry returns the ancestry to export with leaf, without fingerprints, or nil if every path is complete.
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
	if !slices.ContainsFunc(s.branches, isPruned) || s.omittedLeafCount > 0 {
		return nil
	}
	ancestry := &Ancestry{DocumentID: documentID, WriterEntries: AppendVersionVector(nil, s.ListWriterEntries())}
	for _, b := range s.getSortedBranches() {
		ancestry.Leaves = append(ancestry.Leaves, b.ID)
	}
	return ancestry
}

// DecodeWriterEntries validates a, which may be nil, and returns its version vector.
func (a *Ancestry) DecodeWriterEntries() (VersionVector, error) {
	if a == nil {
		return nil, nil
	}
	entries, rest, err := DecodeVersionVector(a.WriterEntries)
	isValid := err == nil && len(rest) == 0 && len(a.Leaves) > 0 && !slices.ContainsFunc(a.Leaves, RevisionID.IsZero)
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

// MergeWriterEntries merges the version vector of an Ancestry that applies to s. It skips the entry
// of ownWriter, so that a merge still detects the reuse of that id.
func (s *State) MergeWriterEntries(entries VersionVector, ownWriter WriterID) {
	s.raiseVersionVector(slices.DeleteFunc(slices.Clone(entries), func(entry Dot) bool { return entry.Writer == ownWriter }))
	s.buildIndexIfWide()
}
