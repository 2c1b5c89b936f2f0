package model

import (
	"strings"
	"testing"
)

// buildGraph returns the graph 1-a <- 2-b <- 3-c, with a second branch 1-a <- 2-d.
func buildGraph() *Document {
	d := NewDocument("doc")
	root := d.AddAttempt("1-a", nil, Content{Body: "1-a"})
	d.AddAttempt("3-c", d.AddAttempt("2-b", root, Content{Body: "2-b"}), Content{Body: "3-c"})
	d.AddAttempt("2-d", root, Content{Body: "2-d"})
	return d
}

func buildLeaf(path ...string) Leaf { return Leaf{Content: Content{Body: path[0]}, Path: path} }

func TestCheckLeaves(t *testing.T) {
	for _, test := range []struct {
		name          string
		prepare       func(*Document)
		leaves        []Leaf
		expectedError string
	}{
		{name: "true conflict", leaves: []Leaf{buildLeaf("3-c", "2-b"), buildLeaf("2-d")}},
		{name: "pruned ancestor", leaves: []Leaf{buildLeaf("3-c"), buildLeaf("1-a")}, expectedError: "false conflict"},
		{
			name: "ancestor written twice", leaves: []Leaf{buildLeaf("3-c"), buildLeaf("1-a")},
			prepare: func(d *Document) { d.GetRevision("1-a").AttemptCount++ },
		},
		{
			name: "chain through a stock peer", leaves: []Leaf{buildLeaf("3-c"), buildLeaf("1-a")},
			prepare: func(d *Document) { d.GetRevision("2-b").IsImported = true },
		},
		{
			name: "ancestor on a retained path", leaves: []Leaf{buildLeaf("3-c", "2-b", "1-a"), buildLeaf("1-a")},
			prepare: func(d *Document) { d.GetRevision("1-a").AttemptCount++ }, expectedError: "retained path",
		},
		{
			name: "refused write", leaves: []Leaf{buildLeaf("2-d")},
			prepare: func(d *Document) { d.GetRevision("2-d").AttemptCount-- }, expectedError: "refused",
		},
		{name: "unknown leaf", leaves: []Leaf{buildLeaf("4-e")}, expectedError: "never written"},
		{name: "duplicate", leaves: []Leaf{buildLeaf("3-c"), buildLeaf("3-c")}, expectedError: "duplicate"},
		{name: "wrong winner", leaves: []Leaf{buildLeaf("2-b"), buildLeaf("2-d")}, expectedError: "winner"},
		{name: "wrong path", leaves: []Leaf{buildLeaf("3-c", "2-d")}, expectedError: "wrong path"},
		{name: "no body", leaves: []Leaf{{Path: []string{"3-c"}}}, expectedError: "wrong content"},
	} {
		t.Run(test.name, func(t *testing.T) {
			d := buildGraph()
			if test.prepare != nil {
				test.prepare(d)
			}
			_, err := d.CheckLeaves(test.leaves)
			if (err != nil) != (test.expectedError != "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("CheckLeaves() = %v, expected error %q", err, test.expectedError)
			}
		})
	}
}
