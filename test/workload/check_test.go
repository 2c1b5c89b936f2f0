package workload

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"testing"
)

var fullFleet = Fleet{Seed: 1, HubCount: 2, DepotCount: 300, CrewCount: 4000, MeanDocumentCount: 3000, NewFraction: 0.01, RoamingFraction: 0.1, PhotoFraction: 0.05}

func TestFullFleetHasTheConfiguredProportions(t *testing.T) {
	counts := map[string]int{}
	for crew := range fullFleet.CrewCount {
		documentCount := fullFleet.CountDocuments(crew)
		if documentCount < 1000 || documentCount > 6000 {
			t.Fatalf("crew %d has %d documents, expected 1000 to 6000", crew, documentCount)
		}
		counts["documents"] += documentCount
	}
	for index := range fullFleet.CrewCount * TabletsPerCrew {
		tablet := fullFleet.GetTablet(index)
		for name, isSet := range map[string]bool{"new": tablet.IsNew, "roaming": tablet.IsRoaming, "photos": tablet.HasPhotos} {
			if isSet {
				counts[name]++
			}
		}
	}
	for name, expected := range map[string]float64{"documents": 12e6, "new": 400, "roaming": 4000, "photos": 2000} {
		if math.Abs(float64(counts[name])/expected-1) > 0.02 {
			t.Errorf("%s count = %d, expected %.0f within 2%%", name, counts[name], expected)
		}
	}
}

func TestCrewHasTheConfiguredEdits(t *testing.T) {
	crew := fullFleet.BuildCrew(7)
	edits := crew.ListEdits(Author{Kind: AuthorServer})
	if expected := fullFleet.CountDocuments(7) * 30 / 100; len(edits) != expected {
		t.Errorf("server edit count = %d, expected %d", len(edits), expected)
	}
	prunedCount := 0
	for _, edit := range edits {
		if edit.Generation-edit.Document.BaseGeneration >= RevsLimit {
			prunedCount++
		}
	}
	if prunedCount != 10 {
		t.Errorf("%d documents advance past RevsLimit, expected 10", prunedCount)
	}
	if count := len(crew.ListEdits(Author{AuthorTablet, 71})); count != 30 {
		t.Errorf("offline edit count = %d, expected 30", count)
	}
}

func newLeaf(crew *Crew, document *Document, branch Branch) Leaf {
	hash := crew.AppendRevisionHash(nil, document, branch.Author, branch.Generation)
	return Leaf{Revision: strconv.Itoa(branch.Generation) + "-" + string(hash), ContentHash: crew.HashRevision(document, branch.Author, branch.Generation)}
}

func TestCheckDetectsEachViolation(t *testing.T) {
	fleet := Fleet{Seed: 1, HubCount: 2, CrewCount: 1, MeanDocumentCount: 300, AgeDays: 2}
	crew := fleet.BuildCrew(0)
	getPresence := func(author Author) Presence {
		if author.Kind == AuthorServer || author.Kind == AuthorTablet {
			return Required
		}
		return Absent
	}
	correct := Replica{}
	var conflicted *Document
	for rank := range crew.Documents {
		document := &crew.Documents[rank]
		if document.fate != 0 {
			continue
		}
		var leaves []Leaf
		for _, branch := range document.Branches {
			if getPresence(branch.Author) == Required {
				leaves = append(leaves, newLeaf(crew, document, branch))
			}
		}
		if len(leaves) == 0 {
			leaves = append(leaves, newLeaf(crew, document, Branch{Generation: document.BaseGeneration}))
		} else if len(leaves) > 1 && conflicted == nil {
			conflicted = document
		}
		slices.SortFunc(leaves, func(a, b Leaf) int { return b.Compare(a) })
		for index := range crew.countLosingTombstones(document) {
			leaves = append(leaves, Leaf{Revision: "9999-" + strconv.Itoa(index), IsDeleted: true})
		}
		correct[document.ID] = leaves
	}
	if findings := crew.Check("replica", correct, getPresence); len(findings.Violations) > 0 || findings.TrueConflictCount == 0 {
		t.Fatalf("findings for a correct replica = %+v, expected true conflicts and no violation", findings)
	}
	leaves := correct[conflicted.ID]
	unedited := crew.GetInteractiveDocument(3, 0)
	partitioned := &crew.Documents[crew.loadedCount-reservedDocumentCount]
	for _, test := range []struct {
		name, kind, id string
		leaves         []Leaf
	}{
		{"missing branch", LostEdit, conflicted.ID, slices.Delete(slices.Clone(leaves), 1, 2)},
		{"missing tombstone", LostEdit, conflicted.ID, leaves[:len(leaves)-1]},
		{"extra tombstone", UnexpectedLeaf, conflicted.ID, append(slices.Clone(leaves), Leaf{Revision: "1-a", IsDeleted: true})},
		{"live former document", UnexpectedLeaf, crew.Documents[crew.loadedCount].ID, leaves[:1]},
		{"missing document", LostEdit, unedited.ID, nil},
		{"superseded base", FalseConflict, conflicted.ID, append(slices.Clone(leaves), newLeaf(crew, conflicted, Branch{Generation: conflicted.BaseGeneration}))},
		{"repeated leaf", DuplicateLeaf, conflicted.ID, append(slices.Clone(leaves), leaves[1])},
		{"no body", BodylessLeaf, conflicted.ID, append(slices.Clone(leaves), Leaf{Revision: "1-a"})},
		{"wrong body", UnexpectedLeaf, unedited.ID, []Leaf{{Revision: correct[unedited.ID][0].Revision, ContentHash: 1}}},
		{"absent author", UnexpectedLeaf, partitioned.ID, []Leaf{newLeaf(crew, partitioned, partitioned.Branches[0])}},
		{"other crew's document", UnexpectedLeaf, "other", leaves},
		{"loser first", WrongWinner, conflicted.ID, append(slices.Clone(leaves[1:]), leaves[0])},
	} {
		replica := maps.Clone(correct)
		replica[test.id] = test.leaves
		if violations := crew.Check("replica", replica, getPresence).Violations; len(violations) != 1 || violations[test.kind] == 0 {
			t.Errorf("%s: violations = %v, expected only %s", test.name, violations, test.kind)
		}
	}
}
