package revtree

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/portmere/coppice/test/editgraph"
)

// editGraph holds every revision ever written, never pruned.
type editGraph struct {
	parents map[RevisionID]RevisionID
	leaves  map[RevisionID]Leaf
}

// graphRevision implements editgraph.Revision.
type graphRevision struct {
	graph *editGraph
	id    RevisionID
}

func (r graphRevision) GetID() string      { return r.id.String() }
func (r graphRevision) GetGeneration() int { return int(r.id.generation) }

func (r graphRevision) GetParent() (parent graphRevision) {
	if id := r.graph.parents[r.id]; !id.IsZero() {
		parent = graphRevision{r.graph, id}
	}
	return parent
}

// listLeaves returns, winner first, the members of known without a descendant in known.
func (g *editGraph) listLeaves(known map[RevisionID]bool) []RevisionID {
	var revisions editgraph.Frontier[graphRevision]
	for id := range known {
		revisions = append(revisions, graphRevision{g, id})
	}
	leaves := make(map[RevisionID]editgraph.Leaf)
	for _, r := range revisions.Union(nil) {
		leaves[r.id] = editgraph.Leaf{ID: r.GetID(), IsDeleted: g.leaves[r.id].Deleted}
	}
	return slices.SortedFunc(maps.Keys(leaves), func(left, right RevisionID) int { return editgraph.CompareWinners(leaves[left], leaves[right]) })
}

// replica pairs a State with the revisions that an unpruned replica would know.
type replica struct {
	state   *State
	known   map[RevisionID]bool
	options Options
	backup  *replica
}

func (r *replica) takeSnapshot() *replica {
	return &replica{state: r.state.Clone(), known: maps.Clone(r.known)}
}

// fleet runs one random history of one document.
type fleet struct {
	t        testing.TB
	random   *rand.Rand
	graph    editGraph
	replicas []*replica
	// repeatsEdits lets two replicas write the same revision under different dots.
	repeatsEdits bool
	// keepsWriterOnRestore is the defect of a writer id stored on disk.
	keepsWriterOnRestore bool
}

func newFleet(t testing.TB, seed uint64, selectRevsLimit func(*rand.Rand) int) *fleet {
	f := &fleet{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	f.graph = editGraph{make(map[RevisionID]RevisionID), make(map[RevisionID]Leaf)}
	for range 3 + f.random.IntN(4) {
		options := Options{Writer: WriterID(f.random.Uint64()), RevsLimit: selectRevsLimit(f.random)}
		f.replicas = append(f.replicas, &replica{state: new(State), known: make(map[RevisionID]bool), options: options})
	}
	return f
}

func selectSmallRevsLimit(random *rand.Rand) int { return 1 + random.IntN(6) }

func (f *fleet) selectReplica() *replica { return f.replicas[f.random.IntN(len(f.replicas))] }

func (f *fleet) createRevision(parent RevisionID) Leaf {
	variant := len(f.graph.parents)
	if f.repeatsEdits {
		variant = f.random.IntN(3)
	}
	id := newTestID(parent.generation+1, fmt.Sprint(parent, variant))
	if id.hash[0]%4 == 0 {
		id = RevisionID{generation: id.generation, text: id.Hash()[:10+id.hash[1]%10]}
	}
	var channels []string
	if channel := id.Fingerprint() % 5; channel > 0 {
		channels = []string{fmt.Sprint("channel-", channel)}
	}
	f.graph.parents[id], f.graph.leaves[id] = parent, newTestLeaf(id, id.Fingerprint()%7 == 0, channels...)
	return f.graph.leaves[id]
}

func (f *fleet) editRandomLeaf(r *replica) {
	var parent RevisionID
	if leaves := r.state.Leaves(); len(leaves) > 0 {
		parent = leaves[f.random.IntN(len(leaves))].ID
	}
	leaf := f.createRevision(parent)
	if err := r.state.Edit(parent, leaf, r.options); err != nil {
		f.t.Fatalf("Edit(%s): %v", parent, err)
	}
	r.known[leaf.ID] = true
}

// addBranch writes a new child of a retained ancestor, as a stock peer would, and restarts.
func (f *fleet) addBranch(r *replica) {
	var revisions []RevisionID
	if leaves := r.state.Leaves(); len(leaves) > 0 {
		revisions = r.state.Path(leaves[f.random.IntN(len(leaves))].ID)[1:]
	}
	var parent RevisionID
	if len(revisions) > 0 {
		revisions = revisions[f.random.IntN(len(revisions)):]
		parent = revisions[0]
	}
	leaf := f.createRevision(parent)
	if _, err := r.state.AddPath(leaf, slices.Insert(revisions, 0, leaf.ID), r.options); err != nil {
		f.t.Fatalf("AddPath(%s): %v", leaf.ID, err)
	}
	r.known[leaf.ID] = true
	r.options.Writer = WriterID(f.random.Uint64())
}

// restartReplica reopens r from its current disk, an old disk or an empty one.
func (f *fleet) restartReplica(r *replica) {
	switch choice := f.random.IntN(6); {
	case choice == 0:
		r.state, r.known = new(State), make(map[RevisionID]bool)
	case choice == 1 && r.backup != nil:
		restored := r.backup.takeSnapshot()
		r.state, r.known = restored.state, restored.known
	default:
		r.state, r.backup = reloadState(f.t, r.state), r.takeSnapshot()
	}
	if !f.keepsWriterOnRestore {
		r.options.Writer = WriterID(f.random.Uint64())
	}
}

// syncFunc merges source.state into target.state.
type syncFunc func(f *fleet, target, source *replica)

// runHistory calls checkReplica after each step.
func (f *fleet) runHistory(stepCount int, syncStates syncFunc, checkReplica func(*replica)) {
	for range stepCount {
		r := f.selectReplica()
		switch choice := f.random.IntN(10); {
		case choice < 4:
			for range 1 + f.random.IntN(4) {
				f.editRandomLeaf(r)
			}
		case choice < 9:
			source := f.selectReplica()
			maps.Copy(r.known, source.known)
			syncStates(f, r, source.takeSnapshot())
		default:
			f.restartReplica(r)
		}
		checkReplica(r)
	}
}

// syncAllPairs reports whether the replicas reach one leaf set.
func (f *fleet) syncAllPairs(syncStates syncFunc) (converged bool) {
	for range 4 {
		for _, target := range f.replicas {
			for _, source := range f.replicas {
				if target != source {
					maps.Copy(target.known, source.known)
					syncStates(f, target, source)
				}
			}
		}
	}
	return !slices.ContainsFunc(f.replicas, func(r *replica) bool {
		return !slices.Equal(listLeafIDs(r.state), listLeafIDs(f.replicas[0].state))
	})
}

// compareWithGraph reports a missing true leaf and a present superseded one.
func (f *fleet) compareWithGraph(r *replica) (lostEdit, falseConflict bool) {
	expected, actual := f.graph.listLeaves(r.known), listLeafIDs(r.state)
	return slices.ContainsFunc(expected, func(id RevisionID) bool { return !slices.Contains(actual, id) }),
		slices.ContainsFunc(actual, func(id RevisionID) bool { return !slices.Contains(expected, id) })
}
