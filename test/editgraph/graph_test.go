package editgraph

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

type testRevision struct {
	id     string
	parent *testRevision
}

func (r *testRevision) GetID() string            { return r.id }
func (r *testRevision) GetParent() *testRevision { return r.parent }
func (r *testRevision) GetGeneration() int       { return int(ParseGeneration(r.id)) }

type testFrontier = Frontier[*testRevision]

func generateForest(random *rand.Rand) (forest testFrontier) {
	for index := range 30 {
		revision := &testRevision{id: fmt.Sprint("1-", index)}
		if parentIndex := random.IntN(index + 1); parentIndex < index {
			revision.parent = forest[parentIndex]
			revision.id = fmt.Sprint(revision.parent.GetGeneration()+1, "-", index)
		}
		forest = append(forest, revision)
	}
	return forest
}

// listClosure returns the elements of f and all their ancestors.
func listClosure(f testFrontier) (closure []*testRevision) {
	for _, revision := range f {
		for ; revision != nil; revision = revision.parent {
			closure = append(closure, revision)
		}
	}
	return closure
}

func TestFrontierOperationsMatchSetsOfAncestors(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		forest := generateForest(random)
		var first, second testFrontier
		for range random.IntN(6) {
			first, second = append(first, forest[random.IntN(len(forest))]), append(second, forest[random.IntN(len(forest))])
		}
		union, intersection, uncovered := first.Union(second), first.Intersect(second), first.ListUncovered(forest)
		for _, r := range forest {
			isInFirst, isInSecond := slices.Contains(listClosure(first), r), slices.Contains(listClosure(second), r)
			actual := [...]bool{first.Covers(r), slices.Contains(uncovered, r), union.Covers(r), intersection.Covers(r)}
			if expected := [...]bool{isInFirst, !isInFirst, isInFirst || isInSecond, isInFirst && isInSecond}; actual != expected {
				t.Fatalf("seed %d, revision %s: covered, uncovered, in union, in intersection = %v, expected %v", seed, r.id, actual, expected)
			}
		}
		for _, f := range []testFrontier{union, intersection} {
			for index, r := range f {
				if slices.Delete(slices.Clone(f), index, index+1).Covers(r) {
					t.Fatalf("seed %d: revision %s is redundant in its frontier", seed, r.id)
				}
			}
		}
	}
}

func TestHasPath(t *testing.T) {
	child := &testRevision{"2-b", &testRevision{id: "1-a"}}
	for path, expected := range map[string]bool{"2-b": true, "2-b 1-a": true, "1-a": false, "2-b 1-c": false, "2-b 1-a 0-z": false} {
		if actual := HasPath(child, strings.Fields(path)); actual != expected {
			t.Errorf("HasPath(%q) = %t, expected %t", path, actual, expected)
		}
	}
}

func TestCompareWinners(t *testing.T) {
	zeros := strings.Repeat("0", 30)
	order := []Leaf{{ID: "10-a"}, {ID: "9-70" + zeros}, {ID: "9-a"}, {ID: "9-60" + zeros}, {ID: "11-a", IsDeleted: true}}
	for index, loser := range order[1:] {
		if winner := order[index]; CompareWinners(winner, loser) >= 0 || CompareWinners(loser, winner) <= 0 {
			t.Errorf("%v does not win over %v", winner, loser)
		}
	}
}
