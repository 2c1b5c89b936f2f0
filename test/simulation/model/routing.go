package model

import (
	"fmt"
	"slices"
)

// Assignment is a creation (Number 0), a move or a request, as a node stores it.
type Assignment struct {
	Number, Time     uint64
	Source, Channels []string
	IsFinal          bool
}

// Routing is what a node stores about a document's channels, and what it derives from that.
type Routing struct {
	Assignments, Requests                 []Assignment
	History, Channels                     []string
	HasDeleteConflict, HasChannelConflict bool
}

// deriveChannels applies the definition of the current channels in docs/dropping.md.
func (r Routing) deriveChannels() []string {
	if len(r.Requests) > 0 {
		return r.Requests[len(r.Requests)-1].Channels
	}
	findBest := func(isCandidate func(Assignment) bool) (best *Assignment) {
		for _, a := range r.Assignments {
			if isCandidate(a) && (best == nil || a.Number > best.Number || a.Number == best.Number && a.Time < best.Time) {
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
	for next != nil {
		current = *next
		next = findBest(func(a Assignment) bool {
			return a.Number == current.Number+1 && slices.Equal(a.Source, current.Channels)
		})
	}
	return current.Channels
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

// IsNative reports whether every revision of d has travelled with its assignments.
func (d *Document) IsNative() bool {
	return !d.HasDefectiveWriter && !slices.ContainsFunc(d.Revisions, func(r *Revision) bool { return r.IsImported })
}

// CheckRouting checks the routing of a state with leaves, as far as that does not depend on grants or on the order of events.
func (d *Document) CheckRouting(leaves Frontier, r Routing) error {
	if expected := r.deriveChannels(); !slices.Equal(r.Channels, expected) {
		return fmt.Errorf("wrong channels: %+v, expected %v", r, expected)
	}
	for _, a := range slices.Concat(r.Assignments, r.Requests) {
		isCause := func(revision *Revision) bool {
			return slices.Equal(revision.Channels, a.Channels) && (revision.SetsChannels() || !d.IsNative())
		}
		if !slices.ContainsFunc(d.Revisions, isCause) {
			return fmt.Errorf("wrong channels: no write has asked for %+v", a)
		}
	}
	live := slices.DeleteFunc(slices.Clone(leaves), func(leaf *Revision) bool { return leaf.Deleted })
	isNamed := slices.ContainsFunc(live, func(leaf *Revision) bool { return slices.Equal(leaf.Channels, r.Channels) })
	switch {
	case r.HasChannelConflict != (len(live) > 0 && !isNamed):
		return fmt.Errorf("wrong channel conflict: it is %v for the leaves %v in %v", r.HasChannelConflict, leaves, r.Channels)
	case r.HasDeleteConflict && (len(live) == 0 || !slices.ContainsFunc(leaves, (*Revision).mayBeDeletion)):
		return fmt.Errorf("false delete conflict: the leaves are %v", leaves)
	case !r.HasDeleteConflict && len(live) > 0 && d.IsNative() && slices.ContainsFunc(leaves, func(leaf *Revision) bool { return leaf.isOpenDeletion(leaves) }):
		return fmt.Errorf("lost deletion: the leaves %v have no delete conflict", leaves)
	}
	return nil
}

func (r *Revision) mayBeDeletion() bool { return r.Deleted && (r.IsWrittenAlone || r.IsImported) }

// isOpenDeletion reports whether r has deleted the document, and leaves cover no resolution or re-creation that may have seen it.
func (r *Revision) isOpenDeletion(leaves Frontier) bool {
	return r.IsDeletion && !r.HasSeveralOrigins() && !slices.ContainsFunc(r.document.Revisions, func(other *Revision) bool {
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
