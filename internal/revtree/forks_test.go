package revtree

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// withFingerprints returns options that remember every pruned id of one state.
func withFingerprints(options Options) Options {
	pruned := make(map[uint64]bool)
	options.OnPrune = func(_, fingerprint uint64) { pruned[fingerprint] = true }
	options.HasFingerprint = func(_, fingerprint uint64) bool { return pruned[fingerprint] }
	return options
}

// enableFingerprints keeps the fingerprints of each state, so that they go with it on a restore.
func (f *fleet) enableFingerprints() {
	optionsByState := make(map[*State]Options)
	for _, r := range f.replicas {
		getOptions := func() Options {
			if _, found := optionsByState[r.state]; !found {
				optionsByState[r.state] = withFingerprints(Options{})
			}
			return optionsByState[r.state]
		}
		r.options.HasFingerprint = func(generation, fingerprint uint64) bool { return getOptions().HasFingerprint(generation, fingerprint) }
		r.options.OnPrune = func(generation, fingerprint uint64) { getOptions().OnPrune(generation, fingerprint) }
	}
}

func deleteLeaf(t testing.TB, s *State, parent RevisionID, options Options) RevisionID {
	t.Helper()
	id := newTestID(parent.generation+1, fmt.Sprint("deletion of ", parent, " by ", options.Writer))
	if err := s.Edit(parent, newTestLeaf(id, true), options); err != nil {
		t.Fatalf("Edit(%s): %v", parent, err)
	}
	return id
}

func extendTrunk(t testing.TB, s *State, generation uint64, options Options) {
	t.Helper()
	for id := newTestID(s.Winner().ID.generation, "trunk"); id.generation < generation; {
		id = extendLeaf(t, s, id, "trunk", options)
	}
}

func TestLosingTombstoneEndsAtFork(t *testing.T) {
	for _, test := range []struct {
		name                          string
		trunkGeneration, expectedRoot uint64
		hasFingerprints               bool
	}{
		{"the winner retains the fork", 250, 200, false},
		{"the fork has a fingerprint", 900, 200, true},
		{"no fork is evident", 900, 107, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			s, options := new(State), Options{Writer: 1, RevsLimit: 100}
			if test.hasFingerprints {
				options = withFingerprints(options)
			}
			extendLeaf(t, s, RevisionID{}, "trunk", options)
			extendTrunk(t, s, test.trunkGeneration, options)
			addTestPath(t, s, newTestPath("branch", 205, 200, 106), options)
			tombstone := deleteLeaf(t, s, newTestID(205, "branch"), options)
			expected := append([]RevisionID{tombstone}, newTestPath("branch", 205, 200, test.expectedRoot)...)
			for range 2 {
				if actual := s.Path(tombstone); !slices.Equal(actual, expected) {
					t.Fatalf("Path = %v, expected %v", actual, expected)
				}
				// A later edit of the winner does not extend the path again.
				extendTrunk(t, s, s.Winner().ID.generation+1, options)
			}
			checkValid(t, s)
		})
	}
}

func TestCompletePathRestoresTrunk(t *testing.T) {
	s, options := new(State), Options{Writer: 1, RevsLimit: 100}
	addTestPath(t, s, newTestPath("trunk", 90, 90, 1), options)
	addTestPath(t, s, newTestPath("branch", 120, 80, 80), options)
	tombstone := deleteLeaf(t, s, newTestID(120, "branch"), options)
	expected := append([]RevisionID{tombstone}, newTestPath("branch", 120, 80, 22)...)
	if storedCount, actual := len(s.Path(tombstone)), s.CompletePath(tombstone, 100); storedCount != 42 || !slices.Equal(actual, expected) {
		t.Errorf("%d ids are stored and CompletePath = %v; expected 42 and %v", storedCount, actual, expected)
	}
	if leaves := s.DescendantLeaves(newTestID(50, "trunk")); len(leaves) != 2 {
		t.Errorf("DescendantLeaves of a trunk revision = %v, expected both leaves", leaves)
	}
}

// The winner of the deleted document is the shortened tombstone, so the other one must keep the trunk.
func TestDeletedDocumentKeepsTrunk(t *testing.T) {
	s, options := new(State), Options{Writer: 1, RevsLimit: 100}
	addTestPath(t, s, newTestPath("trunk", 55, 55, 1), options)
	addTestPath(t, s, newTestPath("branch", 70, 50, 50), options)
	deleteLeaf(t, s, newTestID(70, "branch"), options)
	tombstone := deleteLeaf(t, s, newTestID(55, "trunk"), options)
	s.Prune(options)
	if len(s.Path(tombstone)) != 56 {
		t.Errorf("path of the last tombstone has %d ids, expected 56", len(s.Path(tombstone)))
	}
}

// buildUnprunedTombstones returns a state as releases up to 0.2.0 store it, with one tombstone at each fork.
func buildUnprunedTombstones(trunkGeneration uint64, forks ...uint64) *State {
	paths := [][]RevisionID{newTestPath("trunk", trunkGeneration, trunkGeneration, trunkGeneration-99)}
	for _, fork := range forks {
		paths = append(paths, newTestPath(fmt.Sprint("branch", fork), fork+6, fork, fork-93))
	}
	branches := make([]branch, len(paths))
	for index, revisions := range paths {
		branches[index].Leaf = newTestLeaf(revisions[0], index > 0)
		branches[index].Dots = []Dot{{9, uint64(index + 1)}}
		branches[index].ancestors, _ = newAncestorList(revisions[0], revisions)
	}
	return newState(branches, VersionVector{{9, uint64(len(paths))}}, nil)
}

func TestStoredTombstonesShrinkLazily(t *testing.T) {
	options := withFingerprints(Options{Writer: 1, RevsLimit: 100})
	for generation := range uint64(900) {
		options.OnPrune(generation+1, newTestID(generation+1, "trunk").Fingerprint())
	}
	for name, trigger := range map[string]func(*State){
		"Prune": func(s *State) { s.Prune(options) },
		"the next resolution": func(s *State) {
			addTestPath(t, s, newTestPath("new", 995, 990, 990), options)
			deleteLeaf(t, s, newTestID(995, "new"), options)
		},
	} {
		s := buildUnprunedTombstones(1000, 200, 500, 950)
		trigger(s)
		for _, leaf := range s.Leaves()[1:] {
			if idCount := len(s.Path(leaf.ID)); idCount != 7 {
				t.Errorf("after %s, the path of %s has %d ids, expected 7", name, leaf.ID, idCount)
			}
		}
	}
}

// A shortened path must not disable the guard that refutes a wrong counter by the paths.
func TestGuardSeesTrunkBelowFork(t *testing.T) {
	s, options := new(State), Options{Writer: 1, RevsLimit: 100}
	addTestPath(t, s, newTestPath("trunk", 50, 50, 1), options)
	other := s.Clone()
	addTestPath(t, s, newTestPath("branch", 45, 40, 40), options)
	deleteLeaf(t, s, newTestID(45, "branch"), options)
	addTestPath(t, other, newTestPath("lost", 21, 20, 20), options) // reuses a counter that s covers
	if result, err := s.Merge(other, options); err != nil || result.ReissuedLeaves != 1 || s.Leaf(newTestID(21, "lost")) == nil {
		t.Errorf("Merge = %+v, %v with leaves %v; expected the leaf of generation 21 to be reissued", result, err, listLeafIDs(s))
	}
}

// resolveConflicts deletes each live leaf of r but a random one.
func (f *fleet) resolveConflicts(r *replica) {
	live := slices.Clone(listLeafIDs(r.state)[:r.state.LiveLeafCount()])
	f.random.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
	for _, parent := range live[min(1, len(live)):] {
		id := deleteLeaf(f.t, r.state, parent, r.options)
		f.graph.parents[id], f.graph.leaves[id], r.known[id] = parent, *r.state.Leaf(id), true
	}
}

// A peer that merges only stored paths, at random times and from random replicas, gets the exact leaves.
func TestPathsOnlyPeerLinksShortenedTombstones(t *testing.T) {
	runSeeds(t, *historyCount, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed, func(*rand.Rand) int { return DefaultRevsLimit })
		peer := &replica{state: new(State), known: make(map[RevisionID]bool), options: Options{Writer: 1, RevsLimit: DefaultRevsLimit}}
		f.runHistory(80, syncByRandomMethod, func(r *replica) {
			if f.random.IntN(3) == 0 {
				f.resolveConflicts(r)
			}
			f.checkExactLeaves(r)
			for _, leaf := range r.state.Leaves() {
				if idCount := len(r.state.CompletePath(leaf.ID, DefaultRevsLimit)); idCount != int(leaf.ID.generation) {
					t.Fatalf("CompletePath(%s) has %d ids, expected all", leaf.ID, idCount)
				}
			}
			if f.random.IntN(4) > 0 {
				return
			}
			for _, leaf := range r.state.Leaves() {
				if _, err := peer.state.AddPath(*leaf, r.state.Path(leaf.ID), peer.options); err != nil {
					t.Fatalf("AddPath(%s): %v", leaf.ID, err)
				}
			}
			for id := range r.known {
				peer.known[id] = true
			}
			f.checkExactLeaves(peer)
		})
	})
}

// With pruning and fingerprints, a path is full, or reaches the first revision or one with another child.
func TestShortenedPathIncludesOwnBranch(t *testing.T) {
	runSeeds(t, *historyCount, func(t *testing.T, seed uint64) {
		revsLimit := 3 + int(seed%10)
		f := newFleet(t, seed, func(*rand.Rand) int { return revsLimit })
		f.enableFingerprints()
		f.runHistory(120, syncByRandomMethod, func(r *replica) {
			if f.random.IntN(3) == 0 {
				f.resolveConflicts(r)
			}
			f.checkExactLeaves(r)
			childCounts := make(map[RevisionID]int)
			for id := range r.known {
				childCounts[f.graph.parents[id]]++
			}
			for _, leaf := range r.state.Leaves() {
				ids := r.state.Path(leaf.ID)
				if len(ids) < min(revsLimit, int(leaf.ID.generation)) && !slices.ContainsFunc(ids, func(id RevisionID) bool { return childCounts[id] > 1 }) {
					t.Fatalf("path %v ends within its own branch", ids)
				}
			}
		})
		f.checkConvergence(syncByRandomMethod)
	})
}

func TestResolutionOfAWideStateShortensEachTombstoneOnce(t *testing.T) {
	const siblingCount, maxLookupsPerSibling = 200, 20
	s, options := new(State), withFingerprints(Options{Writer: 1, RevsLimit: 100})
	extendLeaf(t, s, RevisionID{}, "trunk", options)
	extendTrunk(t, s, 900, options)
	for index := range siblingCount {
		addTestPath(t, s, newTestPath(fmt.Sprint("sibling", index), 201, 200, 102), options)
	}
	lookupCount, hasFingerprint := 0, options.HasFingerprint
	options.HasFingerprint = func(generation, fingerprint uint64) bool {
		lookupCount++
		return hasFingerprint(generation, fingerprint)
	}
	for index := range siblingCount {
		if path := s.Path(deleteLeaf(t, s, newTestID(201, fmt.Sprint("sibling", index)), options)); len(path) != 3 {
			t.Fatalf("tombstone %d has a path of %d ids, expected 3", index, len(path))
		}
	}
	if lookupCount > siblingCount*maxLookupsPerSibling {
		t.Errorf("%d calls of HasFingerprint, expected at most %d", lookupCount, siblingCount*maxLookupsPerSibling)
	}
	checkValid(t, s)
}

// Bug 1120: the first branch with the root of the incoming path is a tombstone whose own path ends there.
func TestSuccessorKeepsThePathOfALosingLeaf(t *testing.T) {
	s, options := new(State), Options{Writer: 1, RevsLimit: 100}
	addTestPath(t, s, newTestPath("live", 11, 10, 1), options)
	addTestPath(t, s, newTestPath("resolved", 11, 10, 1), options)
	deleteLeaf(t, s, newTestID(11, "resolved"), options)
	addTestPath(t, s, newTestPath("winner", 14, 1, 1), options)
	s = reloadState(t, s)
	addTestPath(t, s, newTestPath("live", 12, 10, 10), options)
	checkValid(t, s)
	if actual, expected := s.Path(newTestID(12, "live")), newTestPath("live", 12, 10, 1); !slices.Equal(actual, expected) {
		t.Fatalf("Path = %v, expected %v", actual, expected)
	}
}
