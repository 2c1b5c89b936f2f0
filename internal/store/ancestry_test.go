package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

// exportEdits returns the edits that an import of the history of id makes.
func (f *fixture) exportEdits(id string) (edits []Edit) {
	f.t.Helper()
	require.NoError(f.t, f.View(id, func(d *Document) error {
		for _, leaf := range d.State.Leaves() {
			leaf, err := d.LoadLeaf(leaf)
			require.NoError(f.t, err)
			routing := d.State.ExportRouting(leaf, func(string) bool { return true })
			routing.Ancestry, err = d.ExportAncestry(leaf)
			require.NoError(f.t, err)
			edits = append(edits, Edit{ID: id, Path: d.BuildPath(leaf.ID), Deleted: leaf.Deleted, Body: slices.Clone(leaf.Body), Channels: slices.Clone(leaf.Channels), Routing: routing})
		}
		return nil
	}))
	return edits
}

func TestImportedAncestrySupersedesOnlyPrunedRevisions(t *testing.T) {
	for _, conflictCount := range []int{1, 20} {
		source, tablet, target := newFingerprintFixture(t, 0), newFingerprintFixture(t, -1), newFingerprintFixture(t, 0)
		first := source.put("order", "first", "crew")
		copyDocument(t, source.Handle, tablet.Handle, "order", true)
		for index := range 30 {
			source.put("order", fmt.Sprint(index), "crew")
		}
		for index := range conflictCount {
			source.apply(newPathEdit(t, "order", fmt.Sprint("branch", index), 2, 1, "crew"))
		}
		edits, expected := source.exportEdits("order"), source.getLeaves("order")
		for _, edit := range edits {
			target.apply(edit)
		}
		target.reopen()
		requireEqual(t, "the pruned revision is missing", target.isMissing(Edit{ID: "order", Path: []revtree.RevisionID{first}}), false)
		copyDocument(t, target.Handle, tablet.Handle, "order", true)
		requireEqual(t, "leaves of a tablet that only pulls", tablet.getLeaves("order"), expected)

		// An import of some of the lines must not delete the other leaves from a peer.
		partial := newFingerprintFixture(t, 0)
		for index, edit := range edits {
			if index != 1 {
				partial.apply(edit)
			}
		}
		copyDocument(t, partial.Handle, source.Handle, "order", false)
		requireEqual(t, "leaves after a merge of a partial import", source.getLeaves("order"), expected)
	}
}

func TestMalformedAncestryIsRefused(t *testing.T) {
	source, target := newFingerprintFixture(t, 0), newFingerprintFixture(t, 0)
	source.extendTrunk("order", 1, 30)
	for name, damageAncestry := range map[string]func(*revtree.Ancestry){
		"writers":      func(a *revtree.Ancestry) { a.WriterEntries = a.WriterEntries[:5] },
		"fingerprints": func(a *revtree.Ancestry) { a.Fingerprints[0] = a.Fingerprints[0][:5] },
		"leaves":       func(a *revtree.Ancestry) { a.Leaves = nil },
	} {
		edit := source.exportEdits("order")[0]
		damageAncestry(edit.Routing.Ancestry)
		if _, err := writeEdit(target.Handle, edit); !errors.Is(err, revtree.ErrInvalidRevision) {
			t.Errorf("%s: the error is %v, expected ErrInvalidRevision", name, err)
		}
	}
	requireEqual(t, "leaf count", len(target.getLeaves("order")), 0)
}

func (f *fixture) importEdits(edits []Edit) {
	f.t.Helper()
	for _, edit := range edits {
		f.apply(edit)
	}
}

// An export lists a document again if it changes meanwhile.
func TestLaterExportSupersedesThePrunedLeavesOfAnEarlierOne(t *testing.T) {
	for _, isDeleted := range [][2]bool{{false, false}, {false, true}, {true, false}} {
		source, target, tablet := newFingerprintFixture(t, 0), newFingerprintFixture(t, 0), newFingerprintFixture(t, -1)
		var exports [][]Edit
		for _, endsWithDeletion := range isDeleted {
			for index := range 30 {
				source.put("order", fmt.Sprint(index), "crew")
			}
			if endsWithDeletion {
				source.extendWinner(Edit{ID: "order", Deleted: true})
			}
			exports = append(exports, source.exportEdits("order"))
		}
		for _, edits := range [][]Edit{exports[0], exports[1], exports[0]} {
			target.importEdits(edits)
			copyDocument(t, target.Handle, tablet.Handle, "order", true)
		}
		for _, f := range []*fixture{target, tablet} {
			requireEqual(t, "leaves", f.getLeaves("order"), source.getLeaves("order"))
			f.requireDeleteConflict("order", false)
		}
	}
}

func TestImportedDocumentThatIsPrunedLaterSupersedesACopy(t *testing.T) {
	source, target, tablet := newFingerprintFixture(t, 0), newFingerprintFixture(t, 0), newFingerprintFixture(t, -1)
	source.put("order", "first", "crew")
	copyDocument(t, source.Handle, tablet.Handle, "order", true)
	target.importEdits(source.exportEdits("order"))
	for index := range 30 {
		target.put("order", fmt.Sprint(index), "crew")
	}
	copyDocument(t, target.Handle, tablet.Handle, "order", true)
	requireEqual(t, "leaves of a tablet that only pulls", tablet.getLeaves("order"), target.getLeaves("order"))
}

func TestLaterExportDecidesTheDeleteConflictOfItsOwnLeaves(t *testing.T) {
	source, peer := newFixture(t), newFixture(t)
	source.put("order", "first", "crew")
	earlier := source.exportEdits("order")
	copyDocument(t, source.Handle, peer.Handle, "order", false)
	winner := source.put("order", "completed", "crew")
	peer.extendWinner(Edit{ID: "order", Deleted: true})
	deletion := peer.exportEdits("order")
	copyDocument(t, peer.Handle, source.Handle, "order", false)
	open := source.exportEdits("order")
	_, err := source.Resolve("order", []revtree.RevisionID{winner}, newEdit("order", winner, "resolved", "crew"))
	require.NoError(t, err)
	resolved := source.exportEdits("order")
	for _, test := range []struct {
		edits       []Edit
		hasConflict bool
	}{{resolved, false}, {[]Edit{resolved[1], resolved[0]}, false}, {open, true}} {
		target := newFixture(t)
		target.importEdits(slices.Concat(earlier, test.edits))
		target.requireDeleteConflict("order", test.hasConflict)
	}

	// The export has not seen the target's own edit.
	target := newFixture(t)
	target.importEdits(earlier)
	target.put("order", "own", "crew")
	target.importEdits(deletion)
	target.requireDeleteConflict("order", true)
}

func TestImportedTombstoneIsKnownToAnOfflineResolution(t *testing.T) {
	source, peer, target := newFixture(t), newFixture(t), newFixture(t)
	source.put("order", "first", "crew")
	copyDocument(t, source.Handle, peer.Handle, "order", false)
	winner := source.put("order", "completed", "crew")
	peer.deleteWinner("order")
	copyDocument(t, peer.Handle, source.Handle, "order", false)
	target.importEdits(source.exportEdits("order"))
	target.requireDeleteConflict("order", true)
	_, err := source.Resolve("order", []revtree.RevisionID{winner}, newEdit("order", winner, "resolved", "crew"))
	require.NoError(t, err)
	copyDocument(t, source.Handle, target.Handle, "order", false)
	target.requireDeleteConflict("order", false)
}

func TestImportedDeletionOfALaterEditConflictsWithTheTargetsOwn(t *testing.T) {
	source, target := newFixture(t), newFixture(t)
	source.put("order", "first", "crew")
	target.importEdits(source.exportEdits("order"))
	own := target.put("order", "own", "crew")
	source.put("order", "second", "crew")
	source.deleteWinner("order")
	target.importEdits(source.exportEdits("order"))
	target.requireDeleteConflict("order", true)
	_, err := target.Resolve("order", []revtree.RevisionID{own}, newEdit("order", own, "resolved", "crew"))
	require.NoError(t, err)
	target.importEdits(source.exportEdits("order"))
	target.requireDeleteConflict("order", false)
}

func TestImportedRecreationConflictsWithTheTargetsDeletion(t *testing.T) {
	source, target := newFixture(t), newFixture(t)
	source.put("order", "first", "crew")
	target.importEdits(source.exportEdits("order"))
	target.deleteWinner("order")
	source.put("order", "second", "crew")
	source.deleteWinner("order")
	recreated := source.put("order", "recreated", "crew")
	target.importEdits(source.exportEdits("order"))
	target.requireDeleteConflict("order", true)
	_, err := target.Resolve("order", []revtree.RevisionID{recreated}, newEdit("order", recreated, "resolved", "crew"))
	require.NoError(t, err)
	target.importEdits(source.exportEdits("order"))
	target.requireDeleteConflict("order", false)
}

func TestImportedRecreationOfAHeldTombstoneConflictsWithTheTargetsDeletion(t *testing.T) {
	for _, hasOwnDeletion := range []bool{false, true} {
		source, target := newFixture(t), newFixture(t)
		source.put("order", "first", "crew")
		target.importEdits(source.exportEdits("order"))
		source.deleteWinner("order")
		if hasOwnDeletion {
			target.put("order", "edited", "crew")
			target.deleteWinner("order")
		}
		target.importEdits(source.exportEdits("order"))
		source.put("order", "recreated", "crew")
		target.importEdits(source.exportEdits("order"))
		target.requireDeleteConflict("order", hasOwnDeletion)
	}
}
