package revhistory

import (
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/revtree"
)

// A ConflictState tells why a loser does not merge, or that it does.
type ConflictState string

// The values of ConflictState. The first that applies counts.
const (
	StateUnknownBase    ConflictState = "unknown_base"
	StateDeleteConflict ConflictState = "delete_conflict"
	StateChannelsDiffer ConflictState = "channels_differ"
	StateMemberConflict ConflictState = "member_conflict"
	StateMergeable      ConflictState = "mergeable"
)

// A DiffRow compares one live loser with the winner.
type DiffRow struct {
	Revision revtree.RevisionID
	State    ConflictState
	// Changes is empty for StateUnknownBase.
	Changes []Change
}

// A Change is a changed value with the revision that last changed it on each side, or nil for an unchanged side.
type Change struct {
	fieldmerge.Change
	WinnerEdit, LoserEdit *Edit
}

// An Edit is the revision that set a value. If the contents of its parents are unknown, it stands for all
// revisions since the last known content, and has no author or time.
type Edit struct {
	Revision revtree.RevisionID
	Provenance
}

// ListDiffRows returns a row for each live loser, in leaf order. The live leaves must have their bodies.
func (g *Graph) ListDiffRows(conditions Conditions) []DiffRow {
	return g.compareLosers(conditions, false)
}

// ListMergeSteps is ListDiffRows, but compares each loser with the merge of the leaves before it, as PlanMerge does.
// A conflicting value stays as it was. So the loser's changes of all rows, applied in order to the winner, give the merge.
// A value that an earlier loser has supplied has no WinnerEdit, and is listed only if this loser has changed it too.
func (g *Graph) ListMergeSteps(conditions Conditions) []DiffRow {
	return g.compareLosers(conditions, true)
}

func (g *Graph) compareLosers(conditions Conditions, mergesLosers bool) (rows []DiffRow) {
	winner := g.leaves[0]
	winnerVertex, content := g.vertices[winner.ID], getContent(winner)
	merged, merger := g.newAncestry(winnerVertex), g.policy.NewMerger(content)
	merger.SkipsConflicts = true
	finder := editFinder{graph: g, lookups: make(map[*vertex]*fieldmerge.Lookup), edits: make(map[editKey]*Edit)}
	for _, loser := range g.listLosers() {
		row, b := DiffRow{Revision: loser.ID, State: StateUnknownBase}, merged.findBranch(g.vertices[loser.ID])
		base, ok := merged.buildBase(b)
		if mergesLosers && b.isRedundant() {
			base, ok = getContent(loser), true
		}
		if !ok {
			rows = append(rows, row)
			continue
		}
		if len(finder.mergedLosers) > 0 {
			content = merger.BuildProjection(base, getContent(winner), getContent(loser))
		}
		for _, c := range g.policy.ListChanges(base, content, getContent(loser)) {
			change := Change{Change: c}
			if c.IsWinnerChanged && (!mergesLosers || finder.loadLookup(winnerVertex).HasValue(c.Path, c.Winner)) {
				change.WinnerEdit = finder.findMergedEdit(winnerVertex, c.Path, c.Winner)
			}
			if c.IsLoserChanged {
				change.LoserEdit = finder.findEdit(g.vertices[loser.ID], c.Path, c.Loser)
			}
			if change.WinnerEdit != nil || change.LoserEdit != nil {
				row.Changes = append(row.Changes, change)
			}
		}
		row.State = conditions.classifyConflict(winner, loser, row.Changes)
		if rows = append(rows, row); mergesLosers {
			merger.MergeLoser(base, getContent(loser))
			merged.addBranch(b)
			finder.mergedLosers = append(finder.mergedLosers, g.vertices[loser.ID])
		}
	}
	return rows
}

func getContent(leaf *revtree.Leaf) fieldmerge.Content {
	return fieldmerge.Content{Body: leaf.Body, Attachments: leaf.Attachments}
}

func (c Conditions) classifyConflict(winner, loser *revtree.Leaf, changes []Change) ConflictState {
	switch {
	case c.HasDeleteConflict:
		return StateDeleteConflict
	case !slices.Equal(winner.Channels, c.Channels) || !slices.Equal(loser.Channels, c.Channels):
		return StateChannelsDiffer
	case slices.ContainsFunc(changes, func(change Change) bool { return change.IsConflict }):
		return StateMemberConflict
	}
	return StateMergeable
}

// An editFinder caches the searches of one diff.
type editFinder struct {
	graph *Graph
	// lookups has nil for a revision whose content is unknown.
	lookups     map[*vertex]*fieldmerge.Lookup
	edits       map[editKey]*Edit
	cachedBytes int
	// mergedLosers are those of the earlier rows of ListMergeSteps.
	mergedLosers []*vertex
}

type editKey struct {
	leaf *vertex
	path jsontext.Pointer
}

func (f *editFinder) loadLookup(v *vertex) *fieldmerge.Lookup {
	lookup, isCached := f.lookups[v]
	if !isCached {
		content, ok := f.graph.rebuildContent(v)
		if ok {
			lookup = new(fieldmerge.NewLookup(content))
		}
		if f.cachedBytes += len(content.Body); f.cachedBytes > maxCachedBytes {
			clear(f.lookups)
			f.cachedBytes = len(content.Body)
		}
		f.lookups[v] = lookup
	}
	return lookup
}

// findEdit follows value, which leaf has at path, through the ancestors that have it too. Of several revisions
// that have set it, it returns the latest: a merged branch may have kept the value from before a change and its reversal.
func (f *editFinder) findEdit(leaf *vertex, path jsontext.Pointer, value jsontext.Value) *Edit {
	key := editKey{leaf, path}
	if edit := f.edits[key]; edit != nil {
		return edit
	}
	var latest *Edit
	isVisited := map[*vertex]bool{leaf: true}
	for queue := []*vertex{leaf}; len(queue) > 0; queue = queue[1:] {
		v := queue[0]
		sources, isExact := f.listSources(v, path, value)
		for _, source := range sources {
			if !isVisited[source] {
				isVisited[source], queue = true, append(queue, source)
			}
		}
		// Wrong records may form a cycle, in which every revision has a source.
		if len(sources) == 0 && (latest == nil || v.id.Compare(latest.Revision) > 0) || latest == nil && len(queue) == 1 {
			if latest = (&Edit{v.id, v.provenance}); !isExact {
				latest.Author, latest.TimeMillis = "", 0
			}
		}
	}
	f.edits[key] = latest
	return latest
}

// maxAttributedLosers bounds the search of findMergedEdit. The console proposes no merge of more.
const maxAttributedLosers = 8

// findMergedEdit is findEdit for winner, unless one of f.mergedLosers has set value later, as by undoing a change that winner lacks.
func (f *editFinder) findMergedEdit(winner *vertex, path jsontext.Pointer, value jsontext.Value) *Edit {
	latest := f.findEdit(winner, path, value)
	for _, loser := range f.mergedLosers[:min(len(f.mergedLosers), maxAttributedLosers)] {
		if !f.loadLookup(loser).HasValue(path, value) {
			continue
		}
		if edit := f.findEdit(loser, path, value); edit.Revision.Compare(latest.Revision) > 0 {
			latest = edit
		}
	}
	return latest
}

// listSources returns, for each parent of v, its nearest ancestor with a known content, if that has value at path.
// isExact tells that the contents of all parents are known.
func (f *editFinder) listSources(v *vertex, path jsontext.Pointer, value jsontext.Value) (sources []*vertex, isExact bool) {
	isExact = v.hasAllParents
	for _, ancestor := range v.parents {
		for f.loadLookup(ancestor) == nil && len(ancestor.parents) > 0 {
			ancestor, isExact = ancestor.parents[0], false
		}
		if lookup := f.loadLookup(ancestor); lookup == nil {
			isExact = false
		} else if lookup.HasValue(path, value) {
			sources = append(sources, ancestor)
		}
	}
	return sources, isExact
}
