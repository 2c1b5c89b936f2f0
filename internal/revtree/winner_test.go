package revtree

import (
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
		if checkValid(t, &s); s.Winner().ID.Hash() != test.winner || s.HasAmbiguousWinner() != test.isAmbiguous {
			t.Errorf("Winner() = %s and HasAmbiguousWinner() = %t, expected %+v", s.Winner().ID, s.HasAmbiguousWinner(), test)
		}
	}
}
