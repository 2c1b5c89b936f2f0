package revtree

import (
	"fmt"
	"slices"
)

// A Cancellation identifies a state directly after a stock peer's tombstone has deleted its last routing leaf. That
// peer's next request may show that the tombstone resolved a conflict. Any other new leaf or resolution changes one of the fields.
type Cancellation struct {
	LeafCount             int
	DeleteConflictCounter uint64
}

func (c Cancellation) formatName() string {
	return fmt.Sprint(auxiliaryPrefix, "cancellation/", c.LeafCount, "/", c.DeleteConflictCounter, "/")
}

func hashTombstone(id RevisionID) uint64 { return id.Fingerprint()%(maxReservedCounter-1) + 1 }

// RecordOfferedRevisions records the revisions that were offered together with tombstone, which has just cancelled s, and that s lacks.
func (s *State) RecordOfferedRevisions(tombstone RevisionID, offered []RevisionID) {
	name := Cancellation{s.LeafCount(), s.DeleteConflictCounter()}.formatName()
	for _, id := range offered {
		if !s.Contains(id) {
			s.raiseReservedNumber(name, hashTombstone(tombstone))
			s.raiseReservedNumber(name+id.String(), hashTombstone(tombstone))
		}
	}
}

// FindOfferedTombstone returns the tombstone of cancellation if it is still a leaf, and was offered together with the leaf id or
// a retained ancestor of it. It returns the zero RevisionID otherwise.
func (s *State) FindOfferedTombstone(cancellation Cancellation, id RevisionID) RevisionID {
	name := cancellation.formatName()
	hash := s.versionVector.getReservedNumber(name)
	if hash == 0 || !slices.ContainsFunc(s.Path(id), func(id RevisionID) bool { return s.versionVector.getReservedNumber(name+id.String()) == hash }) {
		return RevisionID{}
	}
	for _, b := range s.branches {
		if b.Deleted && hashTombstone(b.ID) == hash {
			return b.ID
		}
	}
	return RevisionID{}
}

// GetCancellation returns the Cancellation that the sender's state would be. It requires State.CompleteTransfer.
func (t *Transfer) GetCancellation() Cancellation {
	return Cancellation{len(t.branches) + len(t.sharedLeaves), t.VersionVector().getReservedNumber(entryDeleteConflict)}
}

// MarkReplicatedDot records that dot was issued for a stock peer's revision, and not for an edit on that node.
func (s *State) MarkReplicatedDot(dot Dot) { s.raiseReservedNumber(formatReplicatedName(dot), 1) }

// IsReplicatedDot reports whether s has the record of State.MarkReplicatedDot.
func (s VersionVector) IsReplicatedDot(dot Dot) bool {
	return s.getReservedNumber(formatReplicatedName(dot)) > 0
}

func formatReplicatedName(dot Dot) string {
	return fmt.Sprint(auxiliaryPrefix, "replicated/", uint64(dot.Writer), "/", dot.Counter)
}
