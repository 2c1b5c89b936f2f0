package revtree

import (
	"cmp"
	"fmt"
	"slices"
)

// difference is the difference between a sender's state and a receiver's sketch.
type difference struct {
	leaves        []outgoingLeaf // elements that only the sender has
	versionVector VersionVector
	removedKeys   []uint64 // elements that only the receiver has
}

// computeDifference fails if the difference cannot be listed or does not add up to the element sum.
func (s *State) computeDifference(receiver *haveSet) (result difference, ok bool) {
	index := s.index
	if index == nil {
		index = newWideIndex(s)
	}
	keys, ok := index.listDifference(receiver.sketch)
	if !ok {
		return difference{}, false
	}
	slices.Sort(keys)
	elementSum := receiver.elementSum
	receiverLeafIDs := make(map[uint64]bool) // masked by leafIDMask
	for _, key := range slices.Compact(keys) {
		switch held, found := index.elements[key]; {
		case !found:
			result.removedKeys = append(result.removedKeys, key)
			receiverLeafIDs[key&leafIDMask] = true
			elementSum -= key
			continue
		case held.branch != nil:
			result.leaves = append(result.leaves, outgoingLeaf{branch: held.branch})
		default:
			result.versionVector = append(result.versionVector, Dot{held.writer, s.versionVector.Counter(held.writer)})
		}
		elementSum += key
	}
	slices.SortFunc(result.versionVector, func(left, right Dot) int { return cmp.Compare(left.Writer, right.Writer) })
	slices.SortFunc(result.leaves, func(left, right outgoingLeaf) int { return compareBranchIDs(left.branch, right.branch) })
	for leafIndex := range result.leaves {
		leaf := &result.leaves[leafIndex]
		b := leaf.branch
		if receiverLeafIDs[b.key&leafIDMask] {
			// The dots differ. If one is new to the receiver, it compares the contents.
			leaf.needsBody = result.versionVector.CoversAny(b.Dots) && !receiver.staged.CoversAny(b.Dots)
			continue
		}
		ancestorCount := b.ancestors.count
		for generation, fingerprint := range b.getPath().iterateFingerprints() {
			if receiverLeafIDs[fingerprint&leafIDMask] {
				ancestorCount = int(b.ID.generation - generation)
			}
		}
		leaf.ancestors, leaf.needsBody = b.ancestors.takeNewest(ancestorCount), !receiver.staged.CoversAny(b.Dots)
	}
	return result, elementSum == s.elementSum
}

// differenceView describes the rest of a sender's state: the elements that the receiver
// had when it produced its sketch (the base), less the removed keys. The receiver
// may have changed since; its undo log restores the base.
type differenceView struct {
	state        *State
	removedKeys  map[uint64]bool
	baseCounters map[WriterID]uint64       // of the entries changed since the base
	baseLeaves   map[RevisionID]undoRecord // of the leaves changed since the base
	// unsharedBranches are the local leaves that the sender does not hold with the dots of the base.
	unsharedBranches []*branch
}

func (s *State) newDifferenceView(transfer *Transfer) (*differenceView, error) {
	if transfer.kind == transferRefused {
		return nil, fmt.Errorf("%w: the states differ by more than a sketch can list", ErrStaleHaveSet)
	}
	if s.index == nil {
		return nil, fmt.Errorf("%w: the transfer answers a sketch of another state", ErrStaleHaveSet)
	}
	view := &differenceView{state: s, removedKeys: make(map[uint64]bool), baseCounters: make(map[WriterID]uint64)}
	view.baseLeaves = make(map[RevisionID]undoRecord)
	undoLog := s.index.undoLog
	for elementSum := s.elementSum; elementSum != transfer.baseSum; {
		if len(undoLog) == 0 {
			return nil, fmt.Errorf("%w: the state changed after its sketch was sent", ErrStaleHaveSet)
		}
		record := undoLog[len(undoLog)-1]
		undoLog, elementSum = undoLog[:len(undoLog)-1], record.elementSum
		if record.leaf.IsZero() {
			view.baseCounters[record.entry.Writer] = record.entry.Counter
		} else {
			view.baseLeaves[record.leaf] = record
		}
	}
	for _, key := range transfer.removedKeys {
		view.removedKeys[key] = true
		if b := s.index.elements[key].branch; b != nil {
			view.unsharedBranches = append(view.unsharedBranches, b)
		}
	}
	for id, record := range view.baseLeaves {
		if b := s.findBranch(id); b != nil && (record.leafKey == 0 || view.removedKeys[record.leafKey]) {
			view.unsharedBranches = append(view.unsharedBranches, b)
		}
	}
	slices.SortFunc(view.unsharedBranches, compareBranchIDs)
	for index := range transfer.branches {
		for _, dot := range transfer.branches[index].Dots {
			if !transfer.versionVector.Covers(dot) && !s.versionVector.Covers(dot) {
				return nil, fmt.Errorf("%w: no version vector covers a dot of leaf %s", ErrInvalidEncoding, transfer.branches[index].ID)
			}
		}
	}
	return view, nil
}

// getSharedCounter returns the sender's counter for a writer that the transfer does not list.
func (v *differenceView) getSharedCounter(writer WriterID) uint64 {
	counter, changed := v.baseCounters[writer]
	if !changed {
		counter = v.state.versionVector.Counter(writer)
	}
	if v.removedKeys[computeVersionVectorKey(Dot{writer, counter})] {
		return 0
	}
	return counter
}

// CompleteTransfer adds to the reply to a sketch of s what it omits, so that the methods of transfer describe
// the sender's whole state, also after the merge. It costs O(leaves + writers), and does not affect MergeTransfer.
// Its error is that of MergeTransfer; a caller that skips the merge calls RecordFailedSketch.
func (s *State) CompleteTransfer(transfer *Transfer) error {
	if !transfer.answersSketch() {
		return nil
	}
	view, err := s.newDifferenceView(transfer)
	if err != nil {
		return err
	}
	shared := make(VersionVector, 0, len(s.versionVector))
	for _, entry := range s.versionVector {
		if entry.Counter = view.getSharedCounter(entry.Writer); entry.Counter > 0 {
			shared = append(shared, entry)
		}
	}
	transfer.completeVersionVector, transfer.sharedLeaves = shared.Union(transfer.versionVector), view.listSharedLeaves()
	return nil
}

// listSharedLeaves returns the leaves of the base that the sender holds with the same dots, in no defined order.
func (v *differenceView) listSharedLeaves() []*Leaf {
	leaves := make([]*Leaf, 0, len(v.state.branches))
	for _, b := range v.state.branches {
		if _, isChanged := v.baseLeaves[b.ID]; !isChanged && !v.removedKeys[b.key] {
			leaves = append(leaves, &b.Leaf)
		}
	}
	for _, record := range v.baseLeaves {
		if record.header != nil && !v.removedKeys[record.leafKey] {
			leaves = append(leaves, record.header)
		}
	}
	return leaves
}

// RecordFailedSketch makes the next have set list every leaf, unless this is the first failure and repeatsSketch
// is set; see Options.RepeatsSketch.
func (s *State) RecordFailedSketch(repeatsSketch bool) {
	s.needsLeafHaveSet = s.needsLeafHaveSet || s.hasFailedSketch || !repeatsSketch
	s.hasFailedSketch = true
}
