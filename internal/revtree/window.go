package revtree

import (
	"encoding/binary"
	"maps"
	"slices"
)

// The window of a wide state has the encoding of a state. It holds the fields, the winner, every live leaf,
// and the tombstones and version vector entries that changed most recently. Its leaves use no omission flag.
// It is a copy from which package delta computes differences: the state itself is never trimmed.

const (
	// MaxWindowLeaves holds the tombstones of a month at two resolved conflicts a day.
	MaxWindowLeaves = 64
	// maxWindowLiveLeaves is the number of live leaves above which a state has no window.
	maxWindowLiveLeaves = 8
)

// WindowChanges is what a wide state contributes to its next window.
type WindowChanges struct {
	// Leaves are the winner, the live leaves, and the changed tombstones. A Body is nil unless it is loaded.
	Leaves []EncodedLeaf
	// VersionVector has the changed entries, and Fields is as in EncodedState.
	VersionVector VersionVector
	Fields        []byte
	// RemovedIDs are no longer leaves.
	RemovedIDs []RevisionID
	// IsIncomplete tells that the changes are unknown or too many. Only the winner and the live leaves are then listed.
	IsIncomplete bool
}

// ListWindowChanges returns the changes of the wide state s since FlushParts, or false if s can have no window.
// The result aliases s.
func (s *State) ListWindowChanges(maxChangedEntries int) (changes WindowChanges, hasWindow bool) {
	if s.liveLeafCount > maxWindowLiveLeaves || len(s.branches) == 0 {
		return changes, false
	}
	w, branches := s.index, s.listWinnerAndLiveBranches()
	liveCount := len(branches)
	for id := range w.dirtyLeaves {
		if b := w.branchesByID[id]; b == nil {
			changes.RemovedIDs = append(changes.RemovedIDs, id)
		} else if b.isUnflushed && b.Deleted && b != s.branches[0] {
			branches = append(branches, b)
		}
	}
	if w.dirtyLeaves == nil || len(branches) > MaxWindowLeaves || len(w.dirtyWriters) > maxChangedEntries {
		changes, branches = WindowChanges{IsIncomplete: true}, branches[:liveCount]
	} else {
		for _, writer := range slices.Sorted(maps.Keys(w.dirtyWriters)) {
			changes.VersionVector = append(changes.VersionVector, Dot{writer, s.versionVector.Counter(writer)})
		}
	}
	changes.Fields, changes.Leaves = s.appendFields(nil), make([]EncodedLeaf, len(branches))
	for index, b := range branches {
		leaf, d := &changes.Leaves[index], newDecoder(appendLeafPayload(appendLeafHeader(nil, &b.Leaf, 0), ancestorList{}, nil))
		d.readEncodedLeaf(leaf)
		leaf.Ancestors, leaf.AncestorCount, leaf.Body = b.ancestors.data, b.ancestors.count, b.Body
	}
	return changes, true
}

// listWinnerAndLiveBranches visits no subtree of a tombstone in the heap, because live leaves sort first.
func (s *State) listWinnerAndLiveBranches() []*branch {
	branches := []*branch{s.branches[0]}
	for index := 0; index < len(branches); index++ {
		firstChild := 2*branches[index].heapIndex + 1
		for child := firstChild; child < min(firstChild+2, len(s.branches)); child++ {
			if !s.branches[child].Deleted {
				branches = append(branches, s.branches[child])
			}
		}
	}
	return branches
}

// SplitHead returns what follows the output of FlushParts in payload, or nil.
func SplitHead(payload []byte) (trailer []byte) {
	d := newDecoder(payload)
	d.readEncodedRouting()
	d.skipChannels()
	if d.ReadBytes(2 * 8); d.HasFailed {
		return nil
	}
	return d.Data
}

// elementSet holds leaves and version vector entries that replace those of a state. A nil leaf and a counter of 0 are absent.
type elementSet struct {
	leaves   map[RevisionID]*EncodedLeaf
	counters map[WriterID]uint64
}

// addWindow adds the elements of window, or marks them as absent.
func (e *elementSet) addWindow(window *EncodedState, isPresent bool) {
	entries, _ := DecodeDots(nil, window.VersionVector) // A malformed list gives a wrong digest.
	for _, entry := range entries {
		if e.counters[entry.Writer] = 0; isPresent {
			e.counters[entry.Writer] = entry.Counter
		}
	}
	for index := range window.Leaves {
		if leaf := &window.Leaves[index]; isPresent {
			e.leaves[leaf.ID] = leaf
		} else {
			e.leaves[leaf.ID] = nil
		}
	}
}

// A WindowFork is the window of a receiver before and after edits that the sender may lack.
type WindowFork struct{ Before, After *EncodedState }

// BuildWindowTransfer returns the difference between the wide state s and a sender's state with digest, as a transfer.
// It assumes that sent has the sender's live leaves, and everything else by which the sender differs from s, or from s
// before fork if that is not nil. It returns nil unless digest confirms this. removedIDs are the leaves that only s has.
func (s *State) BuildWindowTransfer(sent *EncodedState, fork *WindowFork, digest Digest) (transfer []byte, removedIDs []RevisionID) {
	if s.index == nil || s.liveLeafCount > maxWindowLiveLeaves {
		return nil, nil
	}
	sender := s.inferSenderElements(sent, fork)
	var removedKeys []uint64
	var addedEntries VersionVector
	for _, writer := range slices.Sorted(maps.Keys(sender.counters)) {
		held, entry := Dot{writer, s.versionVector.Counter(writer)}, Dot{writer, sender.counters[writer]}
		if held != entry && held.Counter > 0 {
			removedKeys = append(removedKeys, computeVersionVectorKey(held))
		}
		if held != entry && entry.Counter > 0 {
			addedEntries = append(addedEntries, entry)
		}
	}
	added := EncodedState{VersionVector: AppendVersionVector(nil, addedEntries), Fields: sent.Fields}
	for _, id := range slices.Backward(slices.SortedFunc(maps.Keys(sender.leaves), RevisionID.Compare)) {
		held, leaf := s.index.branchesByID[id], sender.leaves[id]
		if held != nil && leaf != nil && slices.Equal(AppendVersionVector(nil, held.Dots), leaf.Dots) {
			continue
		}
		if held != nil {
			removedKeys = append(removedKeys, held.key)
		}
		if leaf != nil {
			added.Leaves = append(added.Leaves, *leaf)
		} else if held != nil {
			removedIDs = append(removedIDs, id)
		}
	}
	transfer = added.AppendTo(appendDifferenceHeader(nil, s.elementSum, removedKeys))
	if decoded, err := DecodeTransfer(transfer); err != nil || decoded.Digest() != digest {
		return nil, nil
	}
	return transfer, removedIDs
}

// inferSenderElements returns the elements in which the sender of BuildWindowTransfer may differ from s.
func (s *State) inferSenderElements(sent *EncodedState, fork *WindowFork) elementSet {
	sender := elementSet{make(map[RevisionID]*EncodedLeaf), make(map[WriterID]uint64)}
	for _, b := range s.listWinnerAndLiveBranches() {
		if !b.Deleted {
			sender.leaves[b.ID] = nil
		}
	}
	if fork != nil {
		sender.addWindow(fork.After, false)
		sender.addWindow(fork.Before, true)
		for id, leaf := range sender.leaves {
			if leaf != nil && !leaf.IsDeleted() {
				sender.leaves[id] = nil
			}
		}
	}
	for index := range sent.Leaves {
		leaf := &sent.Leaves[index]
		d := newDecoder(append(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(leaf.AncestorCount)), uint64(len(leaf.Ancestors))), leaf.Ancestors...))
		for generation, encodedHash := range (path{leaf.ID, d.readAncestors(leaf.ID.generation)}).iterateAncestors() {
			if b := s.findBranch(newDecodedRevisionID(generation, encodedHash)); b != nil {
				sender.leaves[b.ID] = nil
			}
		}
	}
	sender.addWindow(sent, true)
	return sender
}
