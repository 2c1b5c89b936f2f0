package revhistory

import (
	"slices"

	"github.com/portmere/coppice/internal/fieldmerge"
)

const (
	// maxBaseDepth bounds the recursion that merges several latest common ancestors into one base.
	maxBaseDepth = 8
	// maxBaseCount bounds the revisions that this recursion reads for one loser, which could grow exponentially.
	maxBaseCount = 256
)

// An ancestry is a set of revisions with all their known ancestors. It grows as losers are merged.
type ancestry struct {
	graph   *Graph
	heads   []*vertex
	members map[*vertex]bool
	// gaps are the members with an unknown parent.
	gaps []*vertex
	// resolutions are the members that a client has merged.
	resolutions []*vertex
}

func (g *Graph) newAncestry(head *vertex) *ancestry {
	a := &ancestry{graph: g, members: make(map[*vertex]bool)}
	a.addBranch(a.findBranch(head))
	return a
}

// A branch is what a head adds to an ancestry.
type branch struct {
	head *vertex
	// exclusive are the head and its ancestors outside the ancestry, and forks are the members at which they end.
	exclusive, forks []*vertex
}

func (a *ancestry) findBranch(head *vertex) branch {
	b := branch{head: head}
	a.graph.traverse([]*vertex{head}, func(v *vertex) []*vertex {
		if a.members[v] {
			b.forks = append(b.forks, v)
			return nil
		}
		b.exclusive = append(b.exclusive, v)
		return v.parents
	})
	return b
}

func (a *ancestry) addBranch(b branch) {
	a.heads = append(a.heads, b.head)
	for _, v := range b.exclusive {
		a.members[v] = true
		if !v.hasAllParents {
			a.gaps = append(a.gaps, v)
		}
		if v.isResolution() {
			a.resolutions = append(a.resolutions, v)
		}
	}
}

func (v *vertex) isAutomatic() bool  { return v.kind.isAutomatic() }
func (v *vertex) isResolution() bool { return v.kind == ManualMerge }

// isRedundant reports whether b adds only automatic merges, and so no edit.
func (b branch) isRedundant() bool {
	return !slices.ContainsFunc(b.exclusive, func(v *vertex) bool { return !v.kind.isAutomatic() || !v.hasAllParents })
}

// findBases returns the latest common ancestors of a and b by descending id, or nil if they are not certain.
// An unknown parent of an unshared revision may hide a later one.
func (a *ancestry) findBases(b branch) []*vertex {
	g := a.graph
	if slices.ContainsFunc(b.exclusive, func(v *vertex) bool { return !v.hasAllParents }) {
		return nil
	}
	// This marks the common ancestors that have a common child. The other common ancestors are the bases.
	var parents []*vertex
	for _, fork := range b.forks {
		parents = append(parents, fork.parents...)
	}
	common := g.traverse(parents, func(v *vertex) []*vertex { return v.parents })
	bases := slices.DeleteFunc(slices.Clone(b.forks), func(v *vertex) bool { return v.mark == g.lastMark })
	for _, base := range bases {
		base.mark, common = g.lastMark, append(common, base)
	}
	isUnshared := func(v *vertex) bool { return v.mark != g.lastMark }
	if slices.ContainsFunc(a.gaps, isUnshared) {
		return nil
	}
	// An unmarked tombstone may be a hidden parent of any revision that did not follow its resolution.
	if g.tombstoneHash != 0 && slices.ContainsFunc(common, func(v *vertex) bool {
		return !v.followsResolution && (slices.Contains(b.forks, v) || slices.Contains(a.heads, v) ||
			slices.ContainsFunc(v.children, func(child *vertex) bool { return isUnshared(child) && a.members[child] }))
	}) {
		return nil
	}
	// A resolution on each side may have decided the same conflict. Against a base that has both edits, each would remove the other's.
	if slices.ContainsFunc(b.exclusive, (*vertex).isResolution) && slices.ContainsFunc(a.resolutions, isUnshared) {
		return nil
	}
	slices.SortFunc(bases, func(left, right *vertex) int { return right.id.Compare(left.id) })
	return bases
}

// buildBase returns the content against which b merges into a. ok is false if it is unknown, or if several bases conflict.
func (a *ancestry) buildBase(b branch) (base fieldmerge.Content, ok bool) {
	remainingCount := maxBaseCount
	return a.graph.mergeBases(a.findBases(b), 1, &remainingCount)
}

func (g *Graph) mergeBases(bases []*vertex, depth int, remainingCount *int) (content fieldmerge.Content, ok bool) {
	if *remainingCount -= len(bases); len(bases) == 0 || depth > maxBaseDepth || *remainingCount < 0 {
		return content, false
	}
	if content, ok = g.rebuildContent(bases[0]); !ok || len(bases) == 1 {
		return content, ok
	}
	merged, merger := g.newAncestry(bases[0]), g.policy.NewMerger(content)
	for _, v := range bases[1:] {
		b := merged.findBranch(v)
		base, hasBase := g.mergeBases(merged.findBases(b), depth+1, remainingCount)
		if content, ok = g.rebuildContent(v); !ok || !hasBase || !merger.MergeLoser(base, content) {
			return content, false
		}
		merged.addBranch(b)
	}
	return merger.BuildContent(), true
}
