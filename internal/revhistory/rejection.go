package revhistory

import (
	"slices"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// A rejection is an unmarked tombstone on a parent of an automatic merge. That parent was a leaf only until the merge,
// so the tombstone's author has resolved the same conflict concurrently, by deleting the leaf.
// See journal/bug-770-merge-overrides-stock-resolution.md.

// MayHaveRejection is a necessary condition for a result of PlanResolution, which needs no records and no bodies.
func MayHaveRejection(state *revtree.State) bool {
	isUnmarked := func(leaf *revtree.Leaf) bool { return leaf.Deleted && !IsMergeTombstone(leaf) }
	if state.LiveLeafCount() == 0 || !slices.ContainsFunc(state.Leaves(), isUnmarked) {
		return false
	}
	// A merge's first parent has the merge as a child, and each other parent has a tombstone.
	childCounts, unmarkedParents := make(map[revtree.RevisionID]int), []revtree.RevisionID(nil)
	for id, parent := range state.Revisions() {
		leaf := state.Leaf(id)
		if GetMergeKind(id).isAutomatic() || leaf != nil && leaf.Deleted {
			childCounts[parent]++
		}
		if leaf != nil && isUnmarked(leaf) && !parent.IsZero() {
			unmarkedParents = append(unmarkedParents, parent)
		}
	}
	// The merge itself may have been pruned.
	return slices.ContainsFunc(unmarkedParents, func(parent revtree.RevisionID) bool {
		return childCounts[parent] > 1 || parent.Generation() < getRootGeneration(state)
	})
}

// getRootGeneration returns the generation of the oldest id on the winner's path.
func getRootGeneration(state *revtree.State) uint64 {
	path := state.Path(state.Winner().ID)
	return path[len(path)-1].Generation()
}

// PlanResolution returns the manual merge that the rejections stand for, or nil. Its content is that of the parents that they
// have left, and its Winner is one of those, so no leaf. PlanMerge then treats it like any concurrent resolution.
//
// completeAttachment sets the fields that a record omits, or returns false to leave the attachment out.
func (g *Graph) PlanResolution(conditions Conditions, completeAttachment func(*revtree.Attachment) bool) *Merge {
	// A client that deletes several leaves marks only the last, so any other tombstone may belong to an overridden deletion.
	if !g.policy.AutoMerge || conditions.HasDeleteConflict || len(conditions.OverriddenDeletions) > 0 {
		return nil
	}
	var liveLeaves, rejections []*vertex
	for _, leaf := range g.leaves {
		if v := g.vertices[leaf.ID]; !leaf.Deleted {
			liveLeaves = append(liveLeaves, v)
		} else if v.isRejection() && !slices.Contains(conditions.Deletions, leaf.ID) {
			rejections = append(rejections, v)
		}
	}
	// Opposite rejections leave no parent. They become one resolution each, and so a conflict.
	for count := len(rejections); count > 0; count-- {
		if survivors := g.findSurvivors(liveLeaves, rejections[:count]); len(survivors) > 0 {
			return g.buildResolution(liveLeaves, rejections[:count], survivors, completeAttachment)
		}
	}
	return nil
}

func (v *vertex) isUnmarkedTombstone() bool {
	return v.leaf != nil && v.leaf.Deleted && !IsMergeTombstone(v.leaf)
}

func (v *vertex) isRejection() bool {
	return v.isUnmarkedTombstone() && v.leaf.Body != nil && len(v.parents) > 0 && slices.ContainsFunc(v.parents[0].children, (*vertex).isAutomatic)
}

func getParents(v *vertex) []*vertex { return v.parents }

func collectVertices(vertices []*vertex) map[*vertex]bool {
	set := make(map[*vertex]bool, len(vertices))
	for _, v := range vertices {
		set[v] = true
	}
	return set
}

func listRejected(rejections []*vertex) (rejected []*vertex) {
	for _, v := range rejections {
		rejected = append(rejected, v.parents[0])
	}
	return rejected
}

// findSurvivors returns, by descending id, the revisions that would have stayed leaves without the automatic merges of the rejected ones.
// It returns nil if one is unknown.
func (g *Graph) findSurvivors(liveLeaves, rejections []*vertex) (survivors []*vertex) {
	rejected, isLive := listRejected(rejections), collectVertices(g.traverse(liveLeaves, getParents))
	isRejected := collectVertices(rejected)
	// A resolution that has kept a rejected revision is no survivor. It will conflict with the new one.
	affected := g.traverse(rejected, func(v *vertex) []*vertex {
		return slices.DeleteFunc(slices.Clone(v.children), func(child *vertex) bool {
			return !isLive[child] || !child.isAutomatic() && (!child.isResolution() || !isRejected[child.parents[0]])
		})
	})
	isAffected := collectVertices(affected)
	for _, merge := range affected {
		if isRejected[merge] || merge.isResolution() {
			continue
		} else if !merge.hasAllParents {
			return nil
		}
		survivors = append(survivors, slices.DeleteFunc(slices.Clone(merge.parents), func(v *vertex) bool { return isAffected[v] })...)
	}
	slices.SortFunc(survivors, func(left, right *vertex) int { return right.id.Compare(left.id) })
	return slices.Compact(survivors)
}

// hasOwnDecision reports whether a client has continued one of survivors without an automatic merge. Its branch may have
// copied the rejected values, so it is either a listed conflict, or a client has resolved that.
func (g *Graph) hasOwnDecision(survivors []*vertex, isRejected map[*vertex]bool) bool {
	successors := g.traverse(survivors, func(v *vertex) []*vertex {
		return slices.DeleteFunc(slices.Clone(v.children), func(child *vertex) bool { return child.isAutomatic() || isRejected[child.parents[0]] })
	})
	return slices.ContainsFunc(successors[len(survivors):], func(v *vertex) bool {
		return v.isResolution() || v.leaf != nil && !v.leaf.Deleted || v.isUnmarkedTombstone() && !v.isRejection()
	})
}

func (g *Graph) buildResolution(liveLeaves, rejections, survivors []*vertex, completeAttachment func(*revtree.Attachment) bool) *Merge {
	isRejected := collectVertices(listRejected(rejections))
	if g.hasOwnDecision(survivors, isRejected) || survivors[0].id.Generation() >= revtree.MaxGeneration-1 {
		return nil
	}
	// The edits that another live branch contains stay, as they would without the merges.
	isKept := collectVertices(g.traverse(liveLeaves, func(v *vertex) []*vertex {
		return slices.DeleteFunc(slices.Clone(v.parents), func(parent *vertex) bool { return v.kind != NoMerge && isRejected[parent] })
	}))
	surviving := &ancestry{graph: g, members: collectVertices(g.traverse(survivors, getParents))}
	merge := &Merge{Winner: survivors[0].id}
	for _, v := range rejections {
		if undone := surviving.findBranch(v.parents[0]).exclusive; len(undone) > 0 && !slices.ContainsFunc(undone, func(v *vertex) bool { return isKept[v] }) {
			merge.Losers = append(merge.Losers, v.id)
		}
	}
	if len(merge.Losers) == 0 {
		return nil
	}
	// The survivors precede the rejections, so those hide no parent of theirs.
	defer func(hash uint64) { g.tombstoneHash = hash }(g.tombstoneHash)
	g.tombstoneHash = HashUnmarkedTombstones(slices.DeleteFunc(slices.Clone(g.leaves), func(leaf *revtree.Leaf) bool {
		return slices.Contains(rejections, g.vertices[leaf.ID])
	}))
	content, ok := g.mergeBases(survivors, 1, new(len(survivors)+maxBaseCount))
	channels, err := document.ValidateBody(content.Body)
	if !ok || err != nil || len(content.Attachments) > document.MaxAttachmentCount {
		return nil
	}
	merge.Leaf = revtree.Leaf{Channels: channels, Body: content.Body}
	for _, attachment := range content.Attachments {
		if completeAttachment(&attachment) {
			attachment.RevisionPosition = merge.Winner.Generation() + 1
			merge.Leaf.Attachments = append(merge.Leaf.Attachments, attachment)
		}
	}
	for _, v := range survivors[1:] {
		merge.Losers = append(merge.Losers, v.id)
	}
	merge.Leaf.ID = MarkRevisionID(document.ComputeRevisionID(merge.Winner, false, content.Body, merge.Leaf.Attachments), ManualMerge, merge.Losers)
	for _, loser := range merge.Losers {
		merge.Tombstones = append(merge.Tombstones, BuildTombstone(loser, merge.Leaf.ID))
	}
	return merge
}
