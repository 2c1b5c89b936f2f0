package model

import (
	"fmt"
	"slices"
)

// Assignment is a creation (Number 0), a move or a request, as a node stores it.
type Assignment struct {
	Number, Time uint64
	// Author is empty for full access.
	Author string
	// Generation and Fingerprint identify the write that has asked for a move.
	Generation, Fingerprint uint64
	Source, Channels        []string
	IsFinal                 bool
	// IsMigrated marks an assignment of release 0.4.0, which may skip numbers, and yields to another of its own.
	IsMigrated bool
	// IsOverruled marks a correction that a hub has rejected. It follows no assignment.
	IsOverruled bool
}

// Routing is what a node stores about a document's channels, and what it derives from that.
type Routing struct {
	Assignments, Requests                 []Assignment
	History, Channels                     []string
	HasDeleteConflict, HasChannelConflict bool
	// IsCurrentRevisionALeaf tells that the revision of the current assignment is a leaf.
	IsCurrentRevisionALeaf bool
	// IsDamaged is set on a damaged disk, where a deletion mark may outlast its tombstone, and a lost creation is derived from the history.
	IsDamaged bool
}

// deriveChannels applies the definition of the current channels in docs/dropping.md.
func (r Routing) deriveChannels(leaves Frontier) []string {
	findBest := func(isCandidate func(Assignment) bool) (best *Assignment) {
		for _, a := range r.Assignments {
			isEarlier := func() bool {
				return best.IsMigrated && !a.IsMigrated || best.IsMigrated == a.IsMigrated && a.Time < best.Time
			}
			if isCandidate(a) && (best == nil || a.Number > best.Number || a.Number == best.Number && isEarlier()) {
				best = &a
			}
		}
		return best
	}
	next := findBest(func(a Assignment) bool { return a.IsFinal })
	if next == nil {
		next = findBest(func(a Assignment) bool { return a.Number == 0 })
	}
	var current Assignment
	// A provisional migrated move that names its author leaves only channels that the author holds.
	followsAsMigrated := func(a Assignment) bool {
		isHeld := Intersects(a.Source, current.Channels) || len(a.Source) == 0 && len(current.Channels) == 0
		return a.IsMigrated && a.Number > current.Number && (a.IsFinal || a.Author == "" || isHeld)
	}
	for next != nil {
		current = *next
		next = findBest(func(a Assignment) bool {
			return a.Number == current.Number+1 && !a.IsOverruled && (followsAsMigrated(a) || !a.IsMigrated && slices.Equal(a.Source, current.Channels))
		})
		if index := slices.IndexFunc(r.Assignments, followsAsMigrated); next == nil && index >= 0 {
			next = findBest(func(a Assignment) bool { return followsAsMigrated(a) && a.Number == r.Assignments[index].Number })
		}
	}
	// The readers of its history read a tombstone that an administrator has copied without channels.
	if current.Number == 0 && len(current.Channels) == 0 && current.Generation > 1 && current.Author == "" && !current.IsMigrated && r.IsCurrentRevisionALeaf &&
		!slices.ContainsFunc(leaves, func(leaf *Revision) bool { return !leaf.Deleted || len(leaf.Channels) > 0 }) {
		return r.History
	}
	continuesCurrent := func(request Assignment) bool {
		return request.Number == current.Number+1 && slices.Equal(request.Source, current.Channels)
	}
	if len(r.Requests) > 0 && (len(r.Assignments) == 0 || slices.ContainsFunc(r.Requests, continuesCurrent)) {
		return r.Requests[len(r.Requests)-1].Channels
	}
	return current.Channels
}

// Covers reports whether r has every channel of the history of other, and has issued or overruled each of its assignments.
func (r Routing) Covers(other Routing) bool {
	isUnknown := func(a Assignment) bool {
		return !slices.ContainsFunc(r.Assignments, func(known Assignment) bool {
			return a.Number == known.Number && slices.Equal(a.Channels, known.Channels) || a.Number > 0 && known.IsFinal && known.Number >= a.Number
		})
	}
	return !slices.ContainsFunc(slices.Concat(other.Assignments, other.Requests), isUnknown) &&
		!slices.ContainsFunc(other.History, func(channel string) bool { return !slices.Contains(r.History, channel) })
}

// SetsChannels reports whether the author of r asked for its channels: r creates or re-creates the document, moves it, or resolves a conflict.
func (r *Revision) SetsChannels() bool {
	return r.AttemptCount > 0 && !r.Deleted && (r.Parent == nil || r.Parent.Deleted || r.IsResolution || !slices.Equal(r.Channels, r.Parent.Channels))
}

// GetRoot returns the oldest ancestor of r.
func (r *Revision) GetRoot() *Revision {
	for r.Parent != nil {
		r = r.Parent
	}
	return r
}

// IsNative reports whether every revision of d has travelled with its assignments, and been admitted by their rules.
func (d *Document) IsNative() bool {
	return !d.HasDefectiveWriter && !d.IsReleased && !slices.ContainsFunc(d.Revisions, func(r *Revision) bool { return r.IsImported })
}

// CheckRouting checks the routing of a state with leaves, as far as that does not depend on grants or on the order of events.
// A server may have created the document in one of substituteChannels.
func (d *Document) CheckRouting(leaves Frontier, r Routing, substituteChannels []string) error {
	if expected := r.deriveChannels(leaves); !slices.Equal(r.Channels, expected) {
		return fmt.Errorf("wrong channels: %+v, expected %v", r, expected)
	}
	for _, a := range slices.Concat(r.Assignments, r.Requests) {
		isCause := func(revision *Revision) bool {
			return slices.Equal(revision.Channels, a.Channels) && (revision.SetsChannels() || !d.IsNative())
		}
		// Release 0.4.0 did not record the creation of a moved document, for which its history stands.
		isUnrecorded := a.IsMigrated && a.Number == 0 && (d.IsSalvagedOnServer || r.IsDamaged || slices.ContainsFunc(r.Assignments, func(move Assignment) bool { return move.Number > 0 }))
		// A release creates an absent document without a channel.
		isSubstitute := len(a.Channels) == 1 && Intersects(a.Channels, substituteChannels) || len(a.Channels) == 0 && d.IsReleased
		if !isUnrecorded && !slices.ContainsFunc(d.Revisions, isCause) && (!isSubstitute || a.Number > 0 && !d.IsReleased) {
			return fmt.Errorf("wrong channels: no write has asked for %+v", a)
		}
	}
	live := slices.DeleteFunc(slices.Clone(leaves), func(leaf *Revision) bool { return leaf.Deleted })
	isNamed := slices.ContainsFunc(live, func(leaf *Revision) bool { return slices.Equal(leaf.Channels, r.Channels) })
	switch {
	case r.HasChannelConflict != (len(live) > 0 && !isNamed):
		return fmt.Errorf("wrong channel conflict: it is %v for the leaves %v in %v", r.HasChannelConflict, leaves, r.Channels)
	case r.HasDeleteConflict && (len(live) == 0 || !r.IsDamaged && !slices.ContainsFunc(leaves, (*Revision).mayBeDeletion)):
		return fmt.Errorf("false delete conflict: the leaves are %v", leaves)
	case !r.HasDeleteConflict && len(live) > 0 && d.IsNative() && slices.ContainsFunc(leaves, func(leaf *Revision) bool { return leaf.isOpenDeletion(leaves) }):
		return fmt.Errorf("lost deletion: the leaves %v have no delete conflict", leaves)
	}
	return nil
}

func (r *Revision) mayBeDeletion() bool {
	return r.Deleted && (r.IsImported || r.IsWrittenAlone && (!r.IsBranchDeletion || r.AttemptCount > 1))
}

// isOpenDeletion reports whether r has deleted the document, and leaves cover no resolution or re-creation that may have seen it.
func (r *Revision) isOpenDeletion(leaves Frontier) bool {
	return r.IsDeletion && !r.MayHaveUnrelatedDots() && !slices.ContainsFunc(r.document.Revisions, func(other *Revision) bool {
		mayOverride := other.IsResolution || other.Parent != nil && other.Parent.Deleted && !other.Deleted
		return mayOverride && leaves.Covers(other) && !r.DescendsFrom(other)
	})
}

// FindLastMove returns the revision that set the channels last among those that leaves cover,
// or nil unless each of those descends from the previous one.
func (d *Document) FindLastMove(leaves Frontier) (last *Revision) {
	for _, r := range d.Revisions {
		if r.SetsChannels() {
			if last != nil && !r.DescendsFrom(last) {
				return nil
			}
			last = r
		}
	}
	for last != nil && (!last.SetsChannels() || !leaves.Covers(last)) {
		last = last.Parent
	}
	return last
}
