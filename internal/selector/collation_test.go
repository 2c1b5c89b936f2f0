package selector

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"strings"
	"testing"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"

	"github.com/portmere/coppice/internal/document"
)

// Each element holds equal values, in the order of CouchDB's documentation of view collation, except that the order of members does not count.
var ascendingValues = [][]string{
	{`null`}, {`false`}, {`true`},
	{`-1e999`}, {`-9007199254740993`}, {`-9007199254740992`, `-9007199254740992.0`}, {`-2.5`}, {`-1`}, {`0`, `-0`, `0.0`, `1e-999`},
	{`1`, `1.0`, `10e-1`}, {`256`}, {`9007199254740992`}, {`9007199254740993`}, {`99999999999999999999`}, {`1e20`, `100000000000000000000`},
	{`""`}, {`"_"`}, {`"1"`}, {`"a"`, `"\u0061"`}, {`"A"`}, {`"á"`, `"a\u0301"`}, {`"aa"`}, {`"b"`}, {`"B"`}, {`"ba"`}, {`"漢"`},
	{`[]`}, {`[null]`}, {`["a"]`, `[ "a" ]`}, {`["a",1]`}, {`["aa"]`}, {`["b","c"]`}, {`["b","c","a"]`}, {`[[]]`}, {`[[],1]`}, {`[[1]]`},
	{`{}`}, {`{"a":1}`}, {`{"a":1,"b":2}`, `{"b":2,"a":1}`}, {`{"a":2}`}, {`{"b":1}`}, {`{"b":2}`}, {`{"b":2,"c":2}`},
}

func checkKeyOrder(t *testing.T, left, right []byte, expected int) {
	t.Helper()
	leftKey, rightKey := AppendSortKey(nil, left), AppendSortKey(nil, right)
	if actual := bytes.Compare(leftKey, rightKey); actual != expected || expected != 0 && bytes.HasPrefix(leftKey, rightKey) {
		t.Errorf("keys %x of %s and %x of %s compare as %d, expected %d and no prefix", leftKey, left, rightKey, right, actual, expected)
	}
}

func TestSortKeysFollowCollation(t *testing.T) {
	for leftRank, leftValues := range ascendingValues {
		for rightRank, rightValues := range ascendingValues {
			for _, left := range leftValues {
				for _, right := range rightValues {
					checkKeyOrder(t, []byte(left), []byte(right), cmp.Compare(leftRank, rightRank))
				}
			}
		}
	}
}

func TestStringKeysAgreeWithCollator(t *testing.T) {
	random, collator := rand.New(rand.NewPCG(1, 1)), collate.New(language.Und)
	alphabet := []rune("aAbB -_0\x00\u0301áßsяЯ漢한\U0001F600\uffff")
	generateText := func() string {
		var text strings.Builder
		for range random.IntN(5) {
			text.WriteRune(alphabet[random.IntN(len(alphabet))])
		}
		return text.String()
	}
	for range 20000 {
		left, right := generateText(), generateText()
		checkKeyOrder(t, document.AppendString(nil, left), document.AppendString(nil, right), collator.CompareString(left, right))
	}
}

// FuzzMatches requires termination without a panic, also on a body that a trusted peer has not validated.
func FuzzMatches(f *testing.F) {
	for index, testCase := range matchCases {
		f.Add(testCase.selector, testDocuments[index%len(testDocuments)])
		f.Add(testCase.selector, testDocuments[0][:index])
	}
	f.Fuzz(func(t *testing.T, text, document string) {
		parsed, err := Parse([]byte(text))
		if err != nil {
			return
		}
		negated, err := Parse([]byte(`{"$not":{"$not":` + text + `}}`))
		if err == nil && parsed.Matches([]byte(document)) != negated.Matches([]byte(document)) {
			t.Errorf("%s and its double negation differ on %s", text, document)
		}
	})
}
