package routing

import "slices"

// Leaf describes a leaf of a revision tree.
type Leaf struct {
	Revision  Revision
	Channels  []string
	IsDeleted bool
	// HasFormerChannels tells that the copy from a stock peer has found that another branch holds, so the leaf is no move.
	HasFormerChannels bool
	// ParentChannels is empty, or the channels to which the parent of a tombstone has moved the document. The copy has skipped that parent.
	ParentChannels []string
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

// descendsFrom reports whether l is known to follow the write that asked for a. A migrated move names no revision, so nothing does.
func (l Leaf) descendsFrom(a Assignment) bool {
	return (a.Number == 0 || a.Revision.Generation > 0) && l.hasOnPath(a.Revision)
}

// isDescendant reports whether the member of p.NewLeaves with the revision descendant descends from assignment.
func (p Push) isDescendant(descendant Revision, assignment Assignment) bool {
	return slices.ContainsFunc(p.NewLeaves, func(leaf Leaf) bool { return leaf.Revision == descendant && leaf.descendsFrom(assignment) })
}

// inferRequests returns the creation, or the first move, that the new leaves of a stock push prove.
func inferRequests(stored State, push Push) []Assignment {
	current := stored.Current()
	for _, leaf := range push.NewLeaves {
		if len(leaf.ParentChannels) > 0 {
			leaf.Channels = leaf.ParentChannels
		}
		if !stored.IsAssigned() {
			return []Assignment{{Channels: leaf.Channels, Revision: leaf.Revision}}
		}
		if len(leaf.ParentChannels) > 0 || isStockMove(stored, push.StoredLeaves, leaf) {
			return []Assignment{{Number: current.Number + 1, Source: current.Channels, Channels: leaf.Channels, Revision: leaf.Revision}}
		}
	}
	return nil
}

// isStockMove reports whether leaf is live and changes the channels of the stored leaf that it extends. If it extends none,
// no stored leaf may have its channels, and it must name a new channel or descend from the current assignment's revision.
func isStockMove(stored State, storedLeaves []Leaf, leaf Leaf) bool {
	if leaf.IsDeleted || leaf.HasFormerChannels {
		return false
	}
	hasEqualChannels := func(other Leaf) bool { return !other.IsDeleted && slices.Equal(other.Channels, leaf.Channels) }
	if index := slices.IndexFunc(storedLeaves, func(other Leaf) bool { return leaf.hasOnPath(other.Revision) }); index >= 0 {
		return !hasEqualChannels(storedLeaves[index])
	}
	isRecent := leaf.descendsFrom(stored.Current()) || !isSubset(leaf.Channels, stored.History)
	return isRecent && !slices.ContainsFunc(storedLeaves, hasEqualChannels)
}

// addFormerChannel returns stored with a channel of sender in its history, if push forks before the revision with which
// an administrator has copied the document from a stock peer. That peer did not tell the former channels, and only a former
// holder has such a revision id, or a reader, which gains nothing. The history grants no read of a body.
// An administrator's copy adds the channels of a leaf with HasFormerChannels, whose readers may continue that branch.
func addFormerChannel(stored State, sender Access, push Push) State {
	if stored.IsAssigned() && len(push.NewLeaves) > 0 && push.NewLeaves[0].HasFormerChannels && sender.isFull() {
		stored.History = uniteChannels(stored.History, push.NewLeaves[0].Channels)
	}
	if !stored.IsAssigned() || len(push.NewLeaves) == 0 || sender.isReaderOrCreator(stored) {
		return stored
	}
	if creation := stored.Assignments[0]; !creation.isUnrestricted() || push.SharedGeneration == 0 || push.SharedGeneration >= creation.Revision.Generation {
		return stored
	}
	leaf := push.NewLeaves[0]
	candidates := leaf.Channels
	if leaf.IsDeleted && len(candidates) == 0 {
		candidates = sender.Write
	}
	if index := slices.IndexFunc(candidates, func(channel string) bool { return sender.IsHolder([]string{channel}) }); index >= 0 {
		stored.History = uniteChannels(stored.History, []string{candidates[index]})
	}
	return stored
}

// IsCopiedWithoutChannels reports whether an administrator has copied the document from a stock peer at a revision that has ancestors
// and names no channel, and nobody has moved it. While that revision is a leaf, and every leaf is a tombstone without channels,
// the document is a copied deletion. The readers of its history read it, because they may still hold an ancestor.
func (s State) IsCopiedWithoutChannels() bool {
	latest := s.getLatest()
	return latest.Number == 0 && len(latest.Channels) == 0 && latest.Revision.Generation > 1 && latest.isUnrestricted()
}

// addAncestorChannels returns stored with the members of push.AncestorChannels that sender reads in its history.
// It ignores the assignments of push, because a depot takes an ancestor of generation 1 for a new document.
func addAncestorChannels(server Server, sender Access, stored State, push Push) (_ State, isAdmitted bool) {
	channels := slices.DeleteFunc(slices.Clone(push.AncestorChannels), func(channel string) bool { return !sender.mayRead(channel) })
	if !server.IsHub || len(channels) == 0 || push.State.getBase().IsFinal {
		return stored, false
	}
	stored.History = uniteChannels(stored.History, channels)
	return stored, !stored.exceedsLimits(1)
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
