package workload

import (
	"slices"
	"testing"
)

var staggeredFleet = Fleet{Seed: 1, HubCount: 2, CrewCount: 1, MeanDocumentCount: 3000, HasEqualCrews: true, HasStaggeredCheckpoints: true}

func TestStaggeredTabletsForkFromTheServerRevisionOfTheirPeriod(t *testing.T) {
	crew := staggeredFleet.BuildCrew(0)
	generations := map[*Document]int{}
	getGeneration := func(document *Document) int { return max(generations[document], document.BaseGeneration) }
	for period := range staggeredFleet.CountPeriods() {
		serverEdits := crew.ListServerEdits(period)
		if len(serverEdits) < hotDocumentCount {
			t.Errorf("period %d has %d server edits, expected at least %d", period, len(serverEdits), hotDocumentCount)
		}
		for _, edit := range slices.Concat(crew.ListEdits(Author{AuthorTablet, period}), serverEdits) {
			if expected := getGeneration(edit.Document); edit.GetForkGeneration() != expected {
				t.Fatalf("%+v in period %d forks at generation %d, expected %d", edit.Branch, period, edit.GetForkGeneration(), expected)
			}
			if edit.Author.Kind == AuthorServer {
				generations[edit.Document] = edit.Generation
			}
		}
	}
	for _, edit := range crew.ListEdits(Author{Kind: AuthorServer}) {
		if generations[edit.Document] != edit.Generation {
			t.Errorf("the periods end %s at generation %d, expected %d", edit.Document.ID, generations[edit.Document], edit.Generation)
		}
	}
}

func TestCheckRequiresTheServerLeafUnlessATabletExtendsIt(t *testing.T) {
	crew := staggeredFleet.BuildCrew(0)
	server := Branch{Author: Author{Kind: AuthorServer}, Generation: 3}
	extension, conflict := Branch{Author{AuthorTablet, 9}, 4, 2}, Branch{Author{AuthorTablet, 5}, 3, 1}
	document := &Document{BaseGeneration: 1, Branches: []Branch{server, extension, conflict}}
	getPresence := func(author Author) Presence {
		if author.Kind == AuthorServer {
			return Required
		}
		return Optional
	}
	for _, test := range []struct {
		branches []Branch
		expected []string
	}{
		{[]Branch{server, conflict}, nil},
		{[]Branch{extension, conflict}, nil},
		{[]Branch{extension, server}, []string{FalseConflict}},
		{[]Branch{conflict}, []string{LostEdit}},
	} {
		var leaves []Leaf
		for _, branch := range test.branches {
			leaves = append(leaves, newLeaf(crew, document, branch))
		}
		slices.SortFunc(leaves, func(a, b Leaf) int { return b.Compare(a) })
		if kinds := crew.checkDocument(document, leaves, getPresence); !slices.Equal(kinds, test.expected) {
			t.Errorf("leaves of %v have the violations %v, expected %v", test.branches, kinds, test.expected)
		}
	}
}
