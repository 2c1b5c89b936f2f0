package model

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/test/editgraph"
)

// Leaf is a leaf as a node returned it.
type Leaf struct {
	Content
	Path []string // the leaf's id, then its retained ancestors
}

// CheckLeaves checks one node's leaves of d, given in the node's winner order, and returns them as revisions.
func (d *Document) CheckLeaves(leaves []Leaf) (Frontier, error) {
	var revisions Frontier
	for _, leaf := range leaves {
		revision, err := d.checkLeaf(leaf)
		if err != nil {
			return nil, err
		}
		if slices.Contains(revisions, revision) {
			return nil, fmt.Errorf("duplicate leaf %v", revision)
		}
		revisions = append(revisions, revision)
	}
	if !slices.IsSortedFunc(revisions, compareWinners) {
		return nil, fmt.Errorf("wrong winner order: %v", revisions)
	}
	for _, revision := range revisions {
		if descendant := revision.FindSuperseding(revisions); descendant != nil {
			return nil, fmt.Errorf("false conflict: leaf %v is an ancestor of leaf %v", revision, descendant)
		}
		for _, leaf := range leaves {
			if distance := d.byID[leaf.Path[0]].Generation - revision.Generation; distance > 0 && distance < len(leaf.Path) && leaf.Path[distance] == revision.ID {
				return nil, fmt.Errorf("false conflict: leaf %v is on the retained path of leaf %s", revision, leaf.Path[0])
			}
		}
		revision.IsShown = true
	}
	return revisions, nil
}

func (d *Document) checkLeaf(leaf Leaf) (*Revision, error) {
	revision := d.byID[leaf.Path[0]]
	if revision == nil || revision.AttemptCount == 0 {
		return nil, fmt.Errorf("leaf %s was never written, or its write was refused", leaf.Path[0])
	}
	if leaf.Deleted != revision.Deleted || leaf.Body != revision.Body && !slices.Contains(revision.AlternativeBodies, leaf.Body) ||
		!slices.Equal(leaf.Channels, revision.Channels) || !slices.Equal(leaf.Attachments, revision.Attachments) {
		return nil, fmt.Errorf("wrong content of leaf %v: %.200v, expected %.200v", revision, leaf.Content, revision.Content)
	}
	if !editgraph.HasPath(revision, leaf.Path) {
		return nil, fmt.Errorf("wrong path of leaf %v: %.10s", revision, leaf.Path)
	}
	return revision, nil
}

func compareWinners(first, second *Revision) int {
	return editgraph.CompareWinners(first.toLeaf(), second.toLeaf())
}

// CheckConvergedLeaves requires that no leaf is an ancestor of another, however often it has entered the fleet.
// The exception is a chain with a revision for which mayHaveUnknownParent is true.
func CheckConvergedLeaves(leaves Frontier, mayHaveUnknownParent func(*Revision) bool) error {
	for _, leaf := range leaves {
		for r := leaf; r.Parent != nil && !mayHaveUnknownParent(r); r = r.Parent {
			if slices.Contains(leaves, r.Parent) {
				return fmt.Errorf("false conflict after convergence: leaf %v is an ancestor of leaf %v", r.Parent, leaf)
			}
		}
	}
	return nil
}
