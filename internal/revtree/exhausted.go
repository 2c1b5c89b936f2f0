package revtree

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// A revision of MaxGeneration can have no child. So a write to a branch that has reached the limit
// terminates that branch with a tombstone of MaxGeneration, and continues on a new root.

// IsExhausted reports whether id can have no child that could itself be extended.
func (id RevisionID) IsExhausted() bool { return id.generation >= MaxGeneration-1 }

// IsTerminal reports whether l is the tombstone of a terminated branch. Nothing can replace it, so
// the store discards its body.
func (l *Leaf) IsTerminal() bool {
	return l.ID.generation == MaxGeneration && l.Deleted && len(l.Channels)+len(l.Attachments) == 0
}

// RestartBranch is Edit for an exhausted parent that ResolveParent has returned. It returns the
// id of the new root: the hash of leaf.ID, with a generation that wins over every ordinary leaf.
func (s *State) RestartBranch(parent RevisionID, leaf Leaf, options Options) (RevisionID, error) {
	leaf.ID.generation = 1
	for _, b := range s.branches {
		if b.ID.generation < MaxGeneration/2 {
			leaf.ID.generation = max(leaf.ID.generation, b.ID.generation+1)
		}
	}
	for s.Contains(leaf.ID) {
		leaf.ID.generation++
	}
	options.HasFingerprint = nil
	if _, err := s.AddPath(leaf, []RevisionID{leaf.ID}, options); err != nil {
		return RevisionID{}, err
	}
	s.terminateBranch(parent, options)
	return leaf.ID, nil
}

// terminateBranch replaces the exhausted leaf id by a terminal tombstone.
func (s *State) terminateBranch(id RevisionID, options Options) {
	if id.generation < MaxGeneration {
		s.addGeneratedLeaf(newTerminalLeaf(NewSplitChildID(id, xxh3.Hash128(id.appendEncodedHash(nil)).Bytes())), id, options)
	} else if b := s.findBranch(id); !b.IsTerminal() {
		s.setTerminal(b, s.issueDot(&options, counterOriginal))
	}
}

func newTerminalLeaf(id RevisionID) Leaf { return Leaf{ID: id, Deleted: true, Body: []byte("{}")} }

// mergeTerminal merges a shared leaf that is terminal on exactly one side. That side wins, with its
// dots, so that the digest tells the two versions apart.
func (m *merger) mergeTerminal(local, incoming *branch) {
	switch s := m.state; {
	case m.isWrite:
	case slices.Equal(local.Dots, incoming.Dots):
		s.setTerminal(local, s.issueDot(&m.options, counterOriginal))
	case incoming.IsTerminal():
		s.setTerminal(local, incoming.Dots)
	}
}
