package delta

import (
	"cmp"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// A wide state is sent as the part of its window (see revtree.WindowChanges) that changed after the base, with its live
// leaves and its digest. The receiver expands that against its own window, and takes the rest from its own state.

const (
	maxWindowDotCount = 96
	// maxWindowBodyBytes bounds what each change of a wide state writes a second time.
	maxWindowBodyBytes = 256 << 10
)

// A Window is the result of BuildWindow.
type Window struct {
	// State is nil if the state has no window.
	State []byte
	// MinBase is the highest stamp of an element that has left the window, or 0.
	MinBase uint64
	// IsContinued tells that State has every change since the previous window, and so inherits its stamps.
	IsContinued bool
}

// BuildWindow returns the window of the wide state, before its FlushParts. readPrevious returns the stored window, whose
// State may be nil. loadBody returns a stored body, or nil if it is unreadable.
func (s *Stamper) BuildWindow(state *revtree.State, readPrevious func() Document, loadBody func(revtree.RevisionID) []byte) Window {
	changes, hasWindow := state.ListWindowChanges(maxWindowDotCount)
	if !hasWindow {
		return Window{}
	}
	old, previous := &s.previous, readPrevious()
	if previous.State == nil || old.load(&previous) != nil {
		old.Leaves, changes.IsIncomplete = old.Leaves[:0], true
	}
	window := Window{IsContinued: !changes.IsIncomplete}
	if window.IsContinued {
		window.MinBase = max(previous.MinBase, old.inheritTombstones(&changes), old.inheritDots(&changes))
	}
	bodyBytes := 0
	for index := range changes.Leaves {
		leaf := &changes.Leaves[index]
		if oldIndex := findLeaf(old.Leaves, leaf.ID); leaf.Body == nil && oldIndex >= 0 {
			leaf.Body = old.Leaves[oldIndex].Body
		} else if leaf.Body == nil {
			leaf.Body = loadBody(leaf.ID)
		}
		if bodyBytes += len(leaf.Body); leaf.Body == nil || bodyBytes > maxWindowBodyBytes {
			return Window{}
		}
	}
	slices.SortFunc(changes.Leaves, func(left, right revtree.EncodedLeaf) int { return right.ID.Compare(left.ID) })
	next := revtree.EncodedState{VersionVector: revtree.AppendVersionVector(nil, changes.VersionVector), Fields: changes.Fields, Leaves: changes.Leaves}
	window.State = next.AppendTo(make([]byte, 0, max(len(previous.State), bodyBytes)+256))
	return window
}

// selectNewest returns the indexes of the count highest stamps that are not 0, and the highest of the other stamps.
func selectNewest(stamps []uint64, count int) (indexes []int, maxOmitted uint64) {
	for index, stamp := range stamps {
		if stamp != 0 {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) <= count {
		return indexes, 0
	}
	slices.SortStableFunc(indexes, func(left, right int) int { return cmp.Compare(stamps[right], stamps[left]) })
	return indexes[:count], stamps[indexes[count]]
}

// inheritTombstones adds to changes the newest unchanged tombstones of s that fit, and returns the highest stamp of the others.
func (s *stampedState) inheritTombstones(changes *revtree.WindowChanges) (maxOmitted uint64) {
	stamps := make([]uint64, len(s.Leaves))
	for index := range s.Leaves {
		if leaf := &s.Leaves[index]; leaf.IsDeleted() && findLeaf(changes.Leaves, leaf.ID) < 0 && !slices.Contains(changes.RemovedIDs, leaf.ID) {
			stamps[index] = s.leafStamps[index].header
		}
	}
	indexes, maxOmitted := selectNewest(stamps, revtree.MaxWindowLeaves-len(changes.Leaves))
	for _, index := range indexes {
		changes.Leaves = append(changes.Leaves, s.Leaves[index])
	}
	return maxOmitted
}

// inheritDots is inheritTombstones for the version vector.
func (s *stampedState) inheritDots(changes *revtree.WindowChanges) (maxOmitted uint64) {
	stamps := make([]uint64, len(s.versionVector))
	for index, entry := range s.versionVector {
		if changes.VersionVector.Counter(entry.Writer) == 0 {
			stamps[index] = s.versionVectorStamps[index]
		}
	}
	indexes, maxOmitted := selectNewest(stamps, maxWindowDotCount-len(changes.VersionVector))
	for _, index := range indexes {
		changes.VersionVector = append(changes.VersionVector, s.versionVector[index])
	}
	slices.SortFunc(changes.VersionVector, func(left, right revtree.Dot) int { return cmp.Compare(left.Writer, right.Writer) })
	return maxOmitted
}

// restrictWindow removes the tombstones and version vector entries that the receiver held at options.Base.
// It returns false if the receiver cannot use the rest.
func (e *Encoder) restrictWindow(document *Document, options *Options) bool {
	s, base := &e.state, options.Base
	if options.OmitsRouting || base < max(1, document.MinBase) {
		return false
	}
	leafCount, dotCount := 0, 0
	for index := range s.Leaves {
		if !s.Leaves[index].IsDeleted() || s.leafStamps[index].header > base {
			// The swap leaves each buffer of stamps with one owner.
			s.Leaves[leafCount], s.leafStamps[leafCount], s.leafStamps[index] = s.Leaves[index], s.leafStamps[index], s.leafStamps[leafCount]
			leafCount++
		}
	}
	for index, stamp := range s.versionVectorStamps {
		if stamp > base {
			s.versionVector[dotCount], s.versionVectorStamps[dotCount] = s.versionVector[index], stamp
			dotCount++
		}
	}
	s.Leaves, s.leafStamps = s.Leaves[:leafCount], s.leafStamps[:leafCount]
	s.versionVector, s.versionVectorStamps = s.versionVector[:dotCount], s.versionVectorStamps[:dotCount]
	e.encodedDots = revtree.AppendVersionVector(e.encodedDots[:0], s.versionVector)
	s.VersionVector = e.encodedDots
	return leafCount > 0
}

// IsWindow reports whether the entry describes a wide state, and so needs ExpandWindow.
func (e *Entry) IsWindow() bool { return e.digest != 0 }

// ExpandWindow is Expand for an entry that IsWindow. local holds the receiver's window. viewState visits the wide state
// of that window, unless it has changed or is unreadable.
func (x *Expander) ExpandWindow(entry *Entry, id string, local Local, viewState func(visit func(*revtree.State))) (transfer []byte) {
	window, err := revtree.ParseWindow(nil, local.State)
	if err != nil {
		return nil
	}
	expand := func(source []byte, fork *revtree.WindowFork) {
		if transfer != nil || !x.buildResult(entry, id, source) {
			return
		}
		var removedIDs []revtree.RevisionID
		viewState(func(state *revtree.State) {
			transfer, removedIDs = state.BuildWindowTransfer(&x.result, fork, entry.digest)
		})
		x.local.Leaves = append(x.local.Leaves[:0], window.Leaves...)
		isDetached := x.hasDetachedPath(entry)
		// A leaf that the sender also holds is on none of its paths.
		x.local.Leaves = slices.DeleteFunc(x.local.Leaves, func(leaf revtree.EncodedLeaf) bool { return !slices.Contains(removedIDs, leaf.ID) })
		if isDetached || x.mayOmitLocalAncestor(entry) {
			transfer = nil
		}
	}
	if before, err := revtree.ParseWindow(nil, local.Fork); err == nil {
		expand(local.Fork, &revtree.WindowFork{Before: &before, After: &window})
	}
	expand(local.State, nil)
	return transfer
}
