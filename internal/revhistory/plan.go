package revhistory

import (
	"slices"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// maxEmptyMergeCount bounds consecutive empty merges. Every other automatic merge adds an edit to the ancestors
// of its branch, so merges end when edits do, even if servers keep merging different pairs.
const maxEmptyMergeCount = 8

// Conditions are the facts about a document that its revisions do not show.
type Conditions struct {
	// Channels are the current channels, sorted. A merge never moves a document, so each leaf that adds an edit to it must name exactly these.
	Channels          []string
	HasDeleteConflict bool
	// Deletions are the tombstones that left their authors no live leaf, and that no resolution has seen.
	Deletions []revtree.RevisionID
	// OverriddenDeletions are those that a resolution has seen, or that presumably end a false conflict.
	OverriddenDeletions []revtree.RevisionID
}

// A Merge is the revisions of one automatic merge, which must be committed together.
type Merge struct {
	// Leaf is a child of Winner.
	Leaf   revtree.Leaf
	Winner revtree.RevisionID
	// Tombstones has a child of each of Losers.
	Losers     []revtree.RevisionID
	Tombstones []revtree.Leaf
}

// AddTo adds the revisions of m to state. Their parents need not be leaves.
func (m *Merge) AddTo(state *revtree.State, options revtree.Options) error {
	err := addChild(state, m.Winner, m.Leaf, options)
	for index := 0; index < len(m.Losers) && err == nil; index++ {
		err = addChild(state, m.Losers[index], m.Tombstones[index], options)
	}
	return err
}

func addChild(state *revtree.State, parent revtree.RevisionID, leaf revtree.Leaf, options revtree.Options) error {
	if parent.IsZero() || state.Leaf(parent) != nil {
		return state.Edit(parent, leaf, options)
	}
	path := []revtree.RevisionID{leaf.ID, parent}
	if ancestors := state.Path(parent); ancestors != nil {
		path = append(path[:1], ancestors...)
	}
	_, err := state.AddPath(leaf, path, options)
	return err
}

// PlanMerge merges into the winner every live loser that isEligible accepts and that merges with certainty,
// in leaf order and as one revision. It returns nil if there is none, or if the result would exceed a limit.
// In a delete conflict it returns the result of planDeletion.
func (g *Graph) PlanMerge(conditions Conditions, isEligible func(loser *revtree.Leaf) bool) *Merge {
	winner, losers := g.selectWinner(conditions.Channels, isEligible)
	switch {
	case !g.policy.AutoMerge || winner.ID.Generation() >= revtree.MaxGeneration-1:
		return nil
	case conditions.HasDeleteConflict:
		return g.planDeletion(conditions.Deletions)
	case !slices.Equal(winner.Channels, conditions.Channels) || winner.Body == nil:
		return nil
	}
	winnerVertex := g.vertices[winner.ID]
	merged, merger := g.newAncestry(winnerVertex), g.policy.NewMerger(getContent(winner))
	merge, kind := &Merge{Winner: winner.ID}, EmptyMerge
	for _, loser := range losers {
		if loser.Body == nil || !isEligible(loser) {
			continue
		}
		b := merged.findBranch(g.vertices[loser.ID])
		if !b.isRedundant() {
			if !slices.Equal(loser.Channels, conditions.Channels) {
				continue
			}
			if base, ok := merged.buildBase(b); !ok || !merger.MergeLoser(base, getContent(loser)) {
				continue
			}
			kind = AutomaticMerge
		}
		merged.addBranch(b)
		merge.Losers = append(merge.Losers, loser.ID)
	}
	if len(merge.Losers) == 0 || kind == EmptyMerge && !winnerVertex.allowsEmptyMerge() {
		return nil
	}
	content := merger.BuildContent()
	channels, err := document.ValidateBody(content.Body)
	if err != nil || !slices.Equal(channels, conditions.Channels) || len(content.Attachments) > document.MaxAttachmentCount {
		return nil
	}
	id := MarkRevisionID(document.ComputeRevisionID(winner.ID, false, content.Body, content.Attachments), kind, merge.Losers)
	// A stock peer that has the winner's branch skips the content of attachments with an earlier position.
	for index, attachment := range content.Attachments {
		if !slices.Contains(winner.Attachments, attachment) {
			content.Attachments[index].RevisionPosition = id.Generation()
		}
	}
	merge.Leaf = revtree.Leaf{ID: id, Channels: channels, Attachments: content.Attachments, Body: content.Body}
	for _, loser := range merge.Losers {
		merge.Tombstones = append(merge.Tombstones, BuildTombstone(loser, id))
	}
	return merge
}

// selectWinner returns the leaf that a merge extends, and the other live leaves. That is the first leaf, unless it is
// an automatic merge from before the move to channels, and adds no edit to the first leaf that names them.
func (g *Graph) selectWinner(channels []string, isEligible func(*revtree.Leaf) bool) (winner *revtree.Leaf, losers []*revtree.Leaf) {
	winner, losers = g.leaves[0], g.listLosers()
	index := slices.IndexFunc(losers, func(leaf *revtree.Leaf) bool { return slices.Equal(leaf.Channels, channels) })
	if index >= 0 && !slices.Equal(winner.Channels, channels) && isEligible(losers[index]) &&
		g.newAncestry(g.vertices[losers[index].ID]).findBranch(g.vertices[winner.ID]).isRedundant() {
		winner, losers[index] = losers[index], winner
	}
	return winner, losers
}

// planDeletion deletes the live leaves if they add only automatic merges to the branches that clients have deleted.
// Without those merges the document would have no live leaf. Otherwise it returns nil.
func (g *Graph) planDeletion(deletions []revtree.RevisionID) *Merge {
	deleted := &ancestry{graph: g, members: make(map[*vertex]bool)}
	for _, id := range deletions {
		deleted.addBranch(deleted.findBranch(g.vertices[id]))
	}
	// A client that deletes several leaves marks only the last. The author of any other tombstone may have chosen to keep
	// a merge, unless it has deleted a merge's own parent, which was a leaf only until then, and has seen no further merge.
	for _, leaf := range g.leaves {
		v := g.vertices[leaf.ID]
		if !leaf.Deleted || leaf.Body == nil || IsMergeTombstone(leaf) || len(v.parents) == 0 || !slices.ContainsFunc(v.parents[0].children, (*vertex).isAutomatic) {
			continue
		}
		if b := deleted.findBranch(v); !slices.ContainsFunc(b.exclusive, (*vertex).isAutomatic) {
			deleted.addBranch(b)
		}
	}
	var parents []revtree.RevisionID
	var tombstones []revtree.Leaf
	for _, leaf := range append(g.leaves[:1:1], g.listLosers()...) {
		if !deleted.findBranch(g.vertices[leaf.ID]).isRedundant() {
			return nil
		}
		body := []byte("{}")
		parents = append(parents, leaf.ID)
		tombstones = append(tombstones, revtree.Leaf{ID: document.ComputeRevisionID(leaf.ID, true, body, nil), Deleted: true, Body: body})
	}
	return &Merge{Leaf: tombstones[0], Winner: parents[0], Losers: parents[1:], Tombstones: tombstones[1:]}
}

// listLosers returns the live leaves after the winner.
func (g *Graph) listLosers() []*revtree.Leaf {
	return slices.DeleteFunc(slices.Clone(g.leaves[1:]), func(leaf *revtree.Leaf) bool { return leaf.Deleted })
}

// allowsEmptyMerge reports whether v is known to end fewer than maxEmptyMergeCount consecutive empty merges.
func (v *vertex) allowsEmptyMerge() bool {
	for count := 1; count < maxEmptyMergeCount && v.kind == EmptyMerge && len(v.parents) > 0; count++ {
		v = v.parents[0]
	}
	return v.kind != EmptyMerge
}
