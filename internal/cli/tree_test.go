package cli

import (
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
)

func TestGenerateTree(t *testing.T) {
	var tree revisionTree
	if err := json.Unmarshal([]byte(`{
		"leaves": [{"rev":"9-z"}, {"rev":"5-a"}, {"rev":"3-c"}, {"rev":"2-b","deleted":true}],
		"revisions": [
			{"rev":"1-a"}, {"rev":"2-a","parent":"1-a"}, {"rev":"2-b","parent":"1-a"}, {"rev":"3-a","parent":"2-a"},
			{"rev":"3-c","parent":"2-a"}, {"rev":"4-a","parent":"3-a"}, {"rev":"5-a","parent":"4-a"},
			{"rev":"8-z"}, {"rev":"9-z","parent":"8-z"}]}`), &tree); err != nil {
		t.Fatal(err)
	}
	const expected = `* 1-a
|-* 2-b  (deleted)
* 2-a
|-* 3-a
| * 4-a
| * 5-a  (conflict)
* 3-c  (conflict)

~ pruned below generation 8
* 8-z
* 9-z  (winner)
`
	var output strings.Builder
	tree.draw(&output, false)
	if output.String() != expected {
		t.Errorf("draw() =\n%s\nexpected\n%s", &output, expected)
	}
}
