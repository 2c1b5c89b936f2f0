package fieldmerge

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
)

func TestBodiesMergeByTheirRules(t *testing.T) {
	const conflict = ""
	policy := parseTestPolicy(t)
	for _, c := range []struct{ name, base, winner, loser, expected string }{
		{"disjoint members keep their order", `{"z":1,"a":1,"d":1}`, `{"z":2,"a":1,"d":1}`, `{"n":1.50,"a":2,"z":1}`, `{"z":2,"a":2,"n":1.50}`},
		{"respelling is no change", `{"a":["x",{"p":1,"q":2}]}`, `{"a":3}`, `{"\u0061":["\u0078",{"q":2,"p":1}]}`, `{"a":3}`},
		{"removal against change", `{"a":1}`, `{}`, `{"a":2}`, conflict},
		{"null is not absent", `{"a":1}`, `{}`, `{"a":null}`, conflict},
		{"two new objects", `{}`, `{"o":{"a":1}}`, `{"o":{"b":1}}`, conflict},
		{"atomic object", `{"atomic":{}}`, `{"atomic":{"a":1}}`, `{"atomic":{"b":1}}`, conflict},
		{"max beyond float64", `{}`, `{"max":9007199254740992}`, `{"max":9007199254740993}`, `{"max":9007199254740993}`},
		{"max of decoded strings", `{}`, `{"max":"a"}`, `{"max":"\u007a"}`, `{"max":"\u007a"}`},
		{"max of mixed types", `{}`, `{"max":"1"}`, `{"max":2}`, conflict},
		{"max with an exponent out of range", `{}`, `{"max":1e99999999999}`, `{"max":2}`, conflict},
		{"one side lowers a max", `{"max":5}`, `{"max":5}`, `{"max":1}`, `{"max":1}`},
		{"precedence at an escaped path", `{}`, `{"a/b~":null}`, `{"a/b~":{"y":2,"x":1}}`, `{"a/b~":{"y":2,"x":1}}`},
		{"union", `{"union":[1,2,3]}`, `{"union":[5,3,2,6]}`, `{"union":[1,4,2,6]}`, `{"union":[5,2,6,4]}`},
		{"union with duplicates", `{"union":[]}`, `{"union":[1,1]}`, `{"union":[2]}`, conflict},
		{"by_index", `{"list":[0,{"rank":0}]}`, `{"list":[1,{"rank":1}]}`, `{"list":[0,{"rank":2}]}`, `{"list":[1,{"rank":2}]}`},
		{"by_index with unequal lengths", `{"list":[0]}`, `{"list":[1]}`, `{"list":[0,0]}`, conflict},
	} {
		merger := policy.NewMerger(Content{Body: []byte(c.winner)})
		actual := conflict
		if merger.MergeLoser(Content{Body: []byte(c.base)}, Content{Body: []byte(c.loser)}) {
			actual = string(merger.BuildContent().Body)
		}
		if actual != c.expected {
			t.Errorf("%s: merged %q, expected %q", c.name, actual, c.expected)
		}
	}
}

func TestChangesAreListedInPathOrder(t *testing.T) {
	photo := []revtree.Attachment{{Name: "a/b", ContentType: "image/png"}}
	base := Content{Body: []byte(`{"z":1,"list":[0,0,0,0,0,0,0,0,0,0,0],"max":1,"same":1}`)}
	winner := Content{Body: []byte(`{"z":2,"list":[0,0,0,0,0,0,0,0,0,0,1],"max":2,"same":1}`)}
	loser := Content{Body: []byte(`{"list":[0,0,1,0,0,0,0,0,0,0,0],"max":3,"same":1}`), Attachments: photo}
	var actual []string
	for _, c := range parseTestPolicy(t).ListChanges(base, winner, loser) {
		actual = append(actual, fmt.Sprint(c.Path, " ", c.IsWinnerChanged, c.IsLoserChanged, c.IsConflict))
		if !NewLookup(base).HasValue(c.Path, c.Base) || !NewLookup(loser).HasValue(c.Path, c.Loser) {
			t.Errorf("the values of %s are not those at that path", c.Path)
		}
	}
	expected := []string{"/_attachments/a~1b false true false", "/list/2 false true false", "/list/10 true false false", "/max true true false", "/z true true true"}
	if !slices.Equal(actual, expected) {
		t.Errorf("changes = %q, expected %q", actual, expected)
	}
}

func TestNumbersCompareByExactValue(t *testing.T) {
	numbers := strings.Fields("0 -0 0.0e5 1 1.0 10e-1 0.1E+1 -1 -1.5 -15e-1 -2 0.001 0.01 9 10 100 101 99.9 1e400 -1e400 1e-400")
	for _, left := range numbers {
		for _, right := range numbers {
			leftValue, _ := new(big.Rat).SetString(left)
			rightValue, _ := new(big.Rat).SetString(right)
			if order, ok := compareNumbers(left, right); !ok || order != leftValue.Cmp(rightValue) {
				t.Errorf("compareNumbers(%s, %s) = %d, %t", left, right, order, ok)
			}
		}
	}
}
