package revtree

import (
	"errors"
	"fmt"
	"slices"
	"testing"
)

func TestLeafChannels(t *testing.T) {
	for _, padding := range []int{0, maxNarrowLeaves} {
		s := new(State)
		addLeaf := func(label string, deleted bool, channels ...string) RevisionID {
			leaf := newTestLeaf(newTestID(1, label), deleted, channels...)
			if _, err := s.AddPath(leaf, []RevisionID{leaf.ID}, Options{}); err != nil {
				t.Fatal(err)
			}
			return leaf.ID
		}
		deleteLeaf := func(parent RevisionID, channels ...string) {
			if err := s.Edit(parent, newTestLeaf(newTestID(parent.generation+1, parent.Hash()), true, channels...), Options{}); err != nil {
				t.Fatal(err)
			}
		}
		checkLeafChannels := func(expected ...string) {
			t.Helper()
			if !slices.Equal(s.LeafChannels(), expected) {
				t.Errorf("with %d more tombstones, LeafChannels() = %v, expected %v", padding, s.LeafChannels(), expected)
			}
		}
		for index := range 1 + padding {
			addLeaf(fmt.Sprint(index), true, "t")
		}
		first, second := addLeaf("first", false, "a", "b"), addLeaf("second", false, "b", "c")
		checkLeafChannels("a", "b", "c")
		deleteLeaf(first, "d")
		checkLeafChannels("b", "c")
		deleteLeaf(second, "c")
		checkLeafChannels("c", "d", "t")
		deleteLeaf(s.Winner().ID)
		checkLeafChannels("a", "b", "c", "d", "t")
	}
}

func TestDescendantLeaves(t *testing.T) {
	s := buildWideState(t, 30, branchShapes[1].getPath)
	if leaves := s.DescendantLeaves(newTestID(100, "trunk")); len(leaves) != 6 || !slices.IsSortedFunc(leaves, CompareLeaves) {
		t.Errorf("generation 100 has %d descendant leaves, expected the 6 whose paths retain it, in order", len(leaves))
	}
	if leaves := s.DescendantLeaves(s.Winner().ID); len(leaves) != 1 || s.DescendantLeaves(newTestID(100, "other")) != nil {
		t.Errorf("the winner has %d descendant leaves, expected itself; or an unknown id has some", len(leaves))
	}
}

func TestDescendantLeavesOfManyIDsIsTheUnion(t *testing.T) {
	s := buildWideState(t, 30, branchShapes[1].getPath)
	ids := []RevisionID{s.Winner().ID, newTestID(100, "trunk"), newTestID(110, "trunk"), newTestID(400, "trunk"), newTestID(250, "other")}
	expected := slices.DeleteFunc(s.Leaves(), func(leaf *Leaf) bool {
		return !slices.ContainsFunc(s.Path(leaf.ID), func(id RevisionID) bool { return slices.Contains(ids, id) })
	})
	if leaves := s.DescendantLeaves(ids...); !slices.Equal(leaves, expected) {
		t.Errorf("DescendantLeaves() returned %d leaves, expected the %d whose paths include an id, in order", len(leaves), len(expected))
	}
}

func TestRefusedMutationChangesNothing(t *testing.T) {
	s := buildWideState(t, 3, branchShapes[0].getPath)
	original, parent := AppendState(nil, s), s.Winner().ID
	child := newTestID(902, "child")
	errDenied := errors.New("denied")
	for name, test := range map[string]struct {
		leaf     Leaf
		admit    func([]*Leaf, []string) error
		expected error
	}{
		"generation gap":    {leaf: newTestLeaf(newTestID(903, "child"), false), expected: ErrInvalidRevision},
		"unsorted channels": {leaf: newTestLeaf(child, false, "b", "a"), expected: ErrInvalidRevision},
		"too many channels": {leaf: newTestLeaf(child, false, make([]string, MaxLeafChannels+1)...), expected: ErrLimitExceeded},
		"no body":           {leaf: Leaf{ID: child}, expected: ErrMissingBody},
		"not admitted":      {newTestLeaf(child, false, "a"), func([]*Leaf, []string) error { return errDenied }, errDenied},
	} {
		if err := s.Edit(parent, test.leaf, Options{Admit: test.admit}); !errors.Is(err, test.expected) || !slices.Equal(AppendState(nil, s), original) {
			t.Errorf("%s: Edit = %v, expected %v and no change", name, err, test.expected)
		}
	}
	// A refused edit must leave no mark on its parent for the next merge.
	addTestPath(t, s, branchShapes[0].getPath(3), Options{})
	if s.LeafCount() != 4 {
		t.Errorf("LeafCount() = %d, expected 4", s.LeafCount())
	}
}

// Two replicas that each reached the limit alone still converge, and can still edit and delete.
func TestLeafLimitRefusesWritesButNotMerges(t *testing.T) {
	t.Parallel()
	var states [2]State
	for writer := range states {
		options := Options{Writer: WriterID(writer), MaxSize: ScaleLimits(1)}
		for index := range MaxLeaves + 1 {
			id := RevisionID{generation: 1, text: fmt.Sprint(writer, "-", index)}
			_, err := states[writer].AddPath(Leaf{ID: id, Body: []byte("{}")}, []RevisionID{id}, options)
			if isLast := index == MaxLeaves; isLast != errors.Is(err, ErrLimitExceeded) || !isLast && err != nil {
				t.Fatalf("AddPath of leaf %d: %v", index+1, err)
			}
		}
	}
	if _, err := states[0].Merge(&states[1], Options{}); err != nil || states[0].LeafCount() != 2*MaxLeaves {
		t.Fatalf("Merge = %v with %d leaves, expected %d", err, states[0].LeafCount(), 2*MaxLeaves)
	}
	extendLeaf(t, &states[0], states[0].Winner().ID, "edit", Options{MaxSize: ScaleLimits(1)})
}

func TestShortPathsDoNotExpandWithoutBound(t *testing.T) {
	t.Parallel()
	var s, remote State
	addTestPath(t, &s, newTestPath("trunk", 1000, 0, 1), Options{})
	for index := range 5000 {
		addTestPath(t, &remote, newTestPath(fmt.Sprint(index), 1000, 999, 999), Options{Writer: 1})
	}
	if _, err := s.Merge(&remote, Options{}); err != nil || s.LeafCount() != 5001 || s.index.pathBytes > maxJoinedPathBytes+1<<20 {
		t.Fatalf("Merge = %v with %d leaves and %d path bytes, expected 5001 leaves and about %d bytes", err, s.LeafCount(), s.index.pathBytes, maxJoinedPathBytes)
	}
	if child := extendLeaf(t, &s, newTestID(1000, "trunk"), "trunk", Options{}); len(s.Path(child)) != DefaultRevsLimit {
		t.Errorf("path length after an edit = %d, expected %d", len(s.Path(child)), DefaultRevsLimit)
	}
}

func TestVersionVectorLimit(t *testing.T) {
	t.Parallel()
	buildState := func(firstWriter, writerCount int) *State {
		versionVector := make(VersionVector, writerCount)
		for index := range versionVector {
			versionVector[index] = Dot{WriterID(firstWriter + index), 1}
		}
		leaf := newTestLeaf(newTestID(1, fmt.Sprint(firstWriter)), false)
		leaf.Dots = slices.Clone(versionVector[:1])
		return newState([]branch{{Leaf: leaf}}, versionVector, nil)
	}
	s := buildState(1, MaxVersionVectorEntries)
	extendLeaf(t, s, s.Winner().ID, "new writer", Options{Writer: 0, MaxSize: ScaleLimits(1)})
	if _, err := s.Merge(buildState(1e6, MaxVersionVectorEntries), Options{MaxSize: ScaleLimits(2)}); !errors.Is(err, ErrLimitExceeded) || s.LeafCount() != 1 {
		t.Errorf("Merge = %v with %d leaves, expected ErrLimitExceeded and no change", err, s.LeafCount())
	}
}

func TestMetadataDoesNotGrowWithEdits(t *testing.T) {
	t.Parallel()
	s, sizes := new(State), make(map[uint64]int)
	for parent := (RevisionID{}); parent.generation < 100_000; {
		leaf := Leaf{ID: newTestID(parent.generation+1, "trunk"), Body: []byte{}}
		if err := s.Edit(parent, leaf, Options{Writer: WriterID(parent.generation % 3), RevsLimit: 100}); err != nil {
			t.Fatal(err)
		}
		if parent = leaf.ID; parent.generation%1000 == 0 {
			sizes[parent.generation] = len(AppendState(nil, s))
		}
	}
	t.Logf("metadata: %d bytes after 1,000 edits, %d after 100,000", sizes[1000], sizes[100_000])
	if sizes[100_000]*100 > sizes[1000]*105 {
		t.Error("metadata grew by more than 5%")
	}
}

func BenchmarkWideState(b *testing.B) {
	options := Options{Writer: 1, RevsLimit: 100}
	for _, shape := range branchShapes {
		for _, branchCount := range []int{1, 2000, 20_000} {
			s := buildWideState(b, branchCount, shape.getPath)
			b.Run(fmt.Sprintf("%s/branches=%d/edit", shape.name, branchCount), func(b *testing.B) {
				for b.Loop() {
					extendLeaf(b, s, s.Winner().ID, "edit", options)
				}
			})
			b.Run(fmt.Sprintf("%s/branches=%d/first-lookup", shape.name, branchCount), func(b *testing.B) {
				for b.Loop() {
					if s.Clone().Contains(newTestID(1, "absent")) {
						b.Fatal("Contains() = true for an absent id")
					}
				}
			})
			b.Run(fmt.Sprintf("%s/branches=%d/replicate", shape.name, branchCount), func(b *testing.B) {
				for b.Loop() {
					pullState(b, new(State), s, options)
				}
			})
		}
	}
}
