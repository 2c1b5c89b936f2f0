package revtree

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// The winners are those that CouchDB 3.3.1 returns.
func TestWinnerIsThatOfCouchDB(t *testing.T) {
	zeros := strings.Repeat("0", 30)
	for _, test := range []struct {
		winner, loser string
		isAmbiguous   bool
	}{
		{strings.Repeat("f", 32), "g", true},
		{"70" + zeros, "a", true},
		{"a", "60" + zeros, false},
		{"2", "31" + zeros, true},
		{strings.Repeat("F", 32), "a0" + zeros, true},
	} {
		var s State
		for _, hash := range []string{test.loser, test.winner} {
			id, err := NewRevisionID(1, hash)
			if err != nil {
				t.Fatal(err)
			}
			addTestPath(t, &s, []RevisionID{id}, Options{})
		}
		checkValid(t, &s)
		if s.Winner().ID.Hash() != test.winner || s.HasAmbiguousWinner() != test.isAmbiguous {
			t.Errorf("Winner() = %s and HasAmbiguousWinner() = %t, expected %+v", s.Winner().ID, s.HasAmbiguousWinner(), test)
		}
	}
}

func TestAmbiguousWinnerMatchesFullScan(t *testing.T) {
	runSeeds(t, 100, func(t *testing.T, seed uint64) {
		var s State
		random := rand.New(rand.NewPCG(seed, 0))
		for range 40 {
			hash := fmt.Sprintf([]string{"%x%x-", "%016x%016x", "%016X%016X"}[random.IntN(3)], random.Uint64(), random.Uint64())
			id, err := NewRevisionID(1+random.Uint64N(3), hash)
			if err == nil {
				_, err = s.AddPath(newTestLeaf(id, random.IntN(3) == 0), []RevisionID{id}, Options{})
			}
			if err != nil {
				t.Fatal(err)
			}
			expected := slices.ContainsFunc(s.Leaves(), func(leaf *Leaf) bool { return leaf.Deleted == s.Winner().Deleted && leaf.ID.Compare(s.Winner().ID) > 0 })
			if s.HasAmbiguousWinner() != expected {
				t.Fatalf("HasAmbiguousWinner() = %t for the leaves %v", !expected, listLeafIDs(&s))
			}
		}
	})
}

func BenchmarkHasAmbiguousWinner(b *testing.B) {
	s := buildWideState(b, 20_000, func(index int) []RevisionID { return []RevisionID{{generation: 1, text: fmt.Sprint("b", index)}} })
	for b.Loop() {
		s.HasAmbiguousWinner()
	}
}
