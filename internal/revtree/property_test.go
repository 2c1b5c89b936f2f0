package revtree

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

var historyCount = flag.Int("histories", 40, "number of random histories per property")

// runSeeds runs one subtest per seed, so a failure names its seed.
func runSeeds(t *testing.T, seedCount int, run func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := range uint64(seedCount) {
		if !t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { run(t, seed) }) {
			return
		}
	}
}

// syncByRandomMethod merges directly or through a transfer, once or twice, and requires no alarm.
func syncByRandomMethod(f *fleet, target, source *replica) {
	previousDigest := target.state.Digest()
	var result Result
	if f.random.IntN(3) == 0 {
		var err error
		if result, err = target.state.Merge(source.state, target.options); err != nil {
			f.t.Fatalf("Merge: %v", err)
		}
	} else {
		result, _ = pullState(f.t, target.state, source.state, target.options)
	}
	if result.ReissuedLeaves > 0 || result.WriterReused || result.Changed != (target.state.Digest() != previousDigest) {
		f.t.Fatalf("merge result %+v, digest %x to %x", result, previousDigest, target.state.Digest())
	}
	if f.random.IntN(4) == 0 && !f.repeatsEdits {
		if result, _ := pullState(f.t, target.state, source.state, target.options); result.Changed {
			f.t.Fatal("a repeated merge changed the state")
		}
	}
}

func (f *fleet) checkExactLeaves(r *replica) {
	checkValid(f.t, r.state)
	expected := f.graph.listLeaves(r.known)
	if actual := listLeafIDs(r.state); !slices.Equal(actual, expected) {
		f.t.Fatalf("leaves = %v, expected %v", actual, expected)
	}
	for id, parent := range r.state.Revisions() {
		if !r.known[id] || !parent.IsZero() && parent != f.graph.parents[id] {
			f.t.Fatalf("revision %s with parent %s is not in the edit graph", id, parent)
		}
	}
	for _, id := range expected {
		if length := len(r.state.Path(id)); length > r.options.RevsLimit {
			f.t.Fatalf("path length of %s = %d, above revs_limit %d", id, length, r.options.RevsLimit)
		}
	}
}

func (f *fleet) checkConvergence(syncStates syncFunc) {
	if !f.syncAllPairs(syncStates) {
		f.t.Fatal("leaf sets differ after all pairs synced")
	}
	for _, r := range f.replicas {
		if first := f.replicas[0].state; r.state.Digest() != first.Digest() || !slices.Equal(r.state.CurrentChannels(), first.CurrentChannels()) {
			f.t.Fatalf("digest %x and current channel set %v, expected %x and %v", r.state.Digest(), r.state.CurrentChannels(), first.Digest(), first.CurrentChannels())
		}
	}
}

// widenDocument gives every replica more leaves than a narrow state holds.
func (f *fleet) widenDocument() {
	first := f.replicas[0]
	for range 2*maxNarrowLeaves + f.random.IntN(100) {
		f.editRandomLeaf(first)
		f.addBranch(first)
	}
	for _, r := range f.replicas[1:] {
		maps.Copy(r.known, first.known)
		pullState(f.t, r.state, first.state, r.options)
	}
}

func TestLeavesMatchUnprunedGraph(t *testing.T) {
	runSeeds(t, *historyCount, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed, selectSmallRevsLimit)
		f.runHistory(80, syncByRandomMethod, f.checkExactLeaves)
		f.checkConvergence(syncByRandomMethod)
		f.checkExactLeaves(f.replicas[0])
	})
}

func TestWideLeavesMatchUnprunedGraph(t *testing.T) {
	runSeeds(t, *historyCount/10, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed, selectSmallRevsLimit)
		f.widenDocument()
		f.runHistory(80, syncByRandomMethod, func(r *replica) {
			f.addBranch(r)
			f.checkExactLeaves(r)
		})
		f.checkConvergence(syncByRandomMethod)
		f.checkExactLeaves(f.replicas[0])
	})
}

// The receiver keeps changing between its have set and the reply. The result must
// equal a merge of the sender's whole state.
func TestDelayedTransferEqualsWholeMerge(t *testing.T) {
	runSeeds(t, *historyCount/5, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed, selectSmallRevsLimit)
		f.repeatsEdits = seed%4 >= 2
		if seed%2 == 0 {
			f.widenDocument()
		}
		appliedCount := 0
		f.runHistory(80, func(f *fleet, target, source *replica) {
			encoded := encodeTransfer(t, source.state, AppendHaveSet(nil, target.state))
			for range f.random.IntN(3) {
				f.editRandomLeaf(target)
				if other := f.selectReplica(); other != target {
					pullState(t, target.state, other.state, target.options)
				}
			}
			expected := target.state.Clone()
			if _, err := expected.Merge(source.state, target.options); err != nil {
				t.Fatalf("Merge: %v", err)
			}
			_, err := mergeEncoded(t, target.state, encoded, target.options)
			if errors.Is(err, ErrStaleHaveSet) || f.repeatsEdits && errors.Is(err, ErrMissingBody) {
				pullState(t, target.state, source.state, target.options)
				return
			}
			appliedCount++
			if transfer, _ := DecodeTransfer(encoded); err != nil || transfer.Digest() != source.state.Digest() {
				t.Fatalf("MergeTransfer: %v; transfer digest %x, expected %x", err, transfer.Digest(), source.state.Digest())
			}
			// With repeated edits, a path that the transfer omitted can prove more than the version vectors do.
			for _, leaf := range expected.Leaves() {
				if target.state.Leaf(leaf.ID) == nil {
					t.Fatalf("leaves = %v, expected %v", listLeafIDs(target.state), listLeafIDs(expected))
				}
			}
			if !f.repeatsEdits && target.state.Digest() != expected.Digest() {
				t.Fatalf("leaves = %v, expected %v", listLeafIDs(target.state), listLeafIDs(expected))
			}
		}, func(r *replica) { checkValid(t, r.state) })
		if appliedCount < 10 {
			t.Fatalf("only %d delayed transfers were applied", appliedCount)
		}
	})
}

// A revision with unrelated dots may become a conflict, but is never lost, and replicas converge.
func TestRepeatedEditsLoseNothing(t *testing.T) {
	runSeeds(t, *historyCount, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed, selectSmallRevsLimit)
		f.repeatsEdits = true
		if seed%20 == 0 {
			f.widenDocument()
		}
		if seed%2 == 1 {
			f.enableFingerprints()
		}
		checkNoLoss := func(r *replica) {
			checkValid(t, r.state)
			if lostEdit, _ := f.compareWithGraph(r); lostEdit {
				t.Fatalf("leaves = %v, expected at least %v", listLeafIDs(r.state), f.graph.listLeaves(r.known))
			}
		}
		f.runHistory(80, syncByRandomMethod, checkNoLoss)
		f.checkConvergence(syncByRandomMethod)
		checkNoLoss(f.replicas[0])
	})
}

// Without pruning, overlapping path fragments in any order rebuild the whole graph.
func TestPathFragmentsJoinInAnyOrder(t *testing.T) {
	runSeeds(t, *historyCount/2, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed, func(*rand.Rand) int { return DefaultRevsLimit })
		source, target := f.replicas[0], f.replicas[1]
		for range 10 + f.random.IntN(60) {
			f.editRandomLeaf(source)
			if f.random.IntN(2) == 0 {
				f.addBranch(source)
			}
		}
		var fragments [][]RevisionID
		for id := range source.state.Revisions() {
			revisions := source.state.CompletePath(id, DefaultRevsLimit)
			fragments = append(fragments, revisions[:min(len(revisions), 2+f.random.IntN(3))], revisions[:1])
		}
		f.random.Shuffle(len(fragments), func(i, j int) { fragments[i], fragments[j] = fragments[j], fragments[i] })
		for _, revisions := range fragments {
			if _, err := target.state.AddPath(f.graph.leaves[revisions[0]], revisions, target.options); err != nil {
				t.Fatalf("AddPath(%v): %v", revisions, err)
			}
		}
		target.known = source.known
		f.checkExactLeaves(target)
		for id := range source.known {
			if actual, expected := target.state.CompletePath(id, DefaultRevsLimit), source.state.CompletePath(id, DefaultRevsLimit); !slices.Equal(actual, expected) || len(actual) != int(id.generation) {
				t.Fatalf("Path(%s) = %v, expected %v", id, actual, expected)
			}
		}
	})
}
