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
			edits = append(edits, Edit{ID: id, Path: d.BuildPath(leaf.ID), Body: slices.Clone(leaf.Body), Channels: []string{"crew"}, Routing: routing})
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
