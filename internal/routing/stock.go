package routing

import "slices"

// Leaf describes a leaf of a revision tree.
type Leaf struct {
	Revision  Revision
	Channels  []string
	IsDeleted bool
	// Ancestors is the known path of the leaf, parent first, with consecutive generations. Push.StoredLeaves need none.
	Ancestors []Revision
}

// hasOnPath reports whether revision is l, a known ancestor of l, or the zero value.
func (l Leaf) hasOnPath(revision Revision) bool {
	if revision.Generation == 0 || revision == l.Revision {
		return true
	}
	index := l.Revision.Generation - revision.Generation - 1
	return revision.Generation < l.Revision.Generation && index < uint64(len(l.Ancestors)) && l.Ancestors[index] == revision
}

// isDescendant reports whether the member of p.NewLeaves with the revision descendant has ancestor on its path.
func (p Push) isDescendant(descendant, ancestor Revision) bool {
	return slices.ContainsFunc(p.NewLeaves, func(leaf Leaf) bool { return leaf.Revision == descendant && leaf.hasOnPath(ancestor) })
}

// inferRequests returns the creation, or the first move, that the new leaves of a stock push prove.
func inferRequests(stored State, push Push) []Assignment {
	current := stored.Current()
	for _, leaf := range push.NewLeaves {
		if !stored.IsAssigned() {
			return []Assignment{{Channels: leaf.Channels, Revision: leaf.Revision}}
		}
		if isStockMove(stored, push.StoredLeaves, leaf) {
			return []Assignment{{Number: current.Number + 1, Source: current.Channels, Channels: leaf.Channels, Revision: leaf.Revision}}
		}
	}
	return nil
}

// isStockMove reports whether leaf is live and changes the channels of the stored leaf that it extends. If it extends none,
// no stored leaf may have its channels, and it must name a new channel or descend from the current assignment's revision.
func isStockMove(stored State, storedLeaves []Leaf, leaf Leaf) bool {
	if leaf.IsDeleted {
		return false
	}
	hasEqualChannels := func(other Leaf) bool { return !other.IsDeleted && slices.Equal(other.Channels, leaf.Channels) }
	if index := slices.IndexFunc(storedLeaves, func(other Leaf) bool { return leaf.hasOnPath(other.Revision) }); index >= 0 {
		return !hasEqualChannels(storedLeaves[index])
	}
	isRecent := leaf.hasOnPath(stored.Current().Revision) || !isSubset(leaf.Channels, stored.History)
	return isRecent && !slices.ContainsFunc(storedLeaves, hasEqualChannels)
}

// isStockRecreation reports whether a new live leaf extends a stored tombstone.
func isStockRecreation(push Push) bool {
	return slices.ContainsFunc(push.StoredLeaves, func(stored Leaf) bool {
		return stored.IsDeleted && slices.ContainsFunc(push.NewLeaves, func(leaf Leaf) bool { return !leaf.IsDeleted && leaf.hasOnPath(stored.Revision) })
	})
}

// isBareTombstone reports whether the winner of a stock push is a tombstone that names no channel.
func isBareTombstone(push Push) bool {
	return len(push.NewLeaves) > 0 && push.NewLeaves[0].IsDeleted && len(push.NewLeaves[0].Channels) == 0
}

// InferDeletions returns the marks for the new tombstones of a stock device: one is a deletion if its parent is on the path
// of each of liveLeaves. The caller waits until every leaf that the device offered in its _revs_diff has arrived, so that the
// split into requests does not matter. liveLeaves are the offered revisions that are live or superseded here or,
// if the offer is unknown, the live leaves after the merge.
func InferDeletions(tombstones, liveLeaves []Leaf) []Deletion {
	var deletions []Deletion
	for _, tombstone := range tombstones {
		var parent Revision
		if len(tombstone.Ancestors) > 0 {
			parent = tombstone.Ancestors[0]
		}
		if !slices.ContainsFunc(liveLeaves, func(leaf Leaf) bool { return !leaf.hasOnPath(parent) }) {
			deletions = append(deletions, Deletion{Revision: tombstone.Revision})
		}
	}
	return joinDeletions(deletions, nil)
}

// ApplyStockPush is Admit for a tablet, which keeps the inferred request for a server.
func ApplyStockPush(stored State, push Push) State {
	merged, assumed := stored, stored
	merged.Deletions = joinDeletions(stored.Deletions, push.State.Deletions)
	if isStockRecreation(push) {
		merged = merged.overrideDeletions(nil)
	}
	if len(stored.Requests) > 0 {
		latest := stored.getLatest()
		assumed = State{History: uniteChannels(stored.History, latest.Channels), Assignments: []Assignment{latest}}
	}
	for _, request := range inferRequests(assumed, push) {
		if request.Number == 0 || request.Number <= MaxNumber && !slices.Equal(request.Channels, request.Source) {
			merged.Requests = append(slices.Clip(stored.Requests), request)
		}
	}
	if merged.exceedsLimits(1) {
		merged.Requests = stored.Requests // The leaf is then a listed conflict.
	}
	return merged
}
