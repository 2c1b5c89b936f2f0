package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/portmere/coppice/test/require"
)

// A stock device of the new crew writes the merged body on the former crew's winner, and deletes the other leaf.
func TestStockResolutionHasOneResultInAnyOrder(t *testing.T) {
	for _, isReversed := range []bool{false, true} {
		hub := newServerFixture(t, ProfileServer)
		hub.addBranch("a", []string{"crew"}, "1-root")
		hub.addBranch("a", []string{"other"}, "2-moved", "1-root")
		hub.addBranch("a", []string{"crew"}, "3-stale", "2-stale", "1-root")
		edits := []Edit{newEdit("a", noParent, "merged", "other"), {ID: "a", Deleted: true, Path: parsePath(t, "3-deleted", "2-moved")}}
		edits[0].Path = parsePath(t, "4-merged", "3-stale")
		if isReversed {
			slices.Reverse(edits)
		}
		results, err := hub.Write(edits)
		require.NoError(t, err)
		for index, result := range results {
			requireEqual(t, "result", result, WriteResult{Revision: edits[index].Path[0]})
		}
		hub.requireCurrentChannels("a", "other")
		hub.requireDeleteConflict("a", false)
	}
}

func TestStockDeleteConflictIsFoundAcrossCommits(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		hub := newServerFixture(t, ProfileServer)
		if !isNew {
			hub.addBranch("a", []string{"crew"}, "1-root")
		}
		edits := []Edit{newEdit("a", noParent, "edited", "crew")}
		edits[0].Path = parsePath(t, "2-edited", "1-root")
		for index := range maxBatchDocuments {
			edits = append(edits, Edit{ID: fmt.Sprint("other-", index)})
		}
		_, err := hub.Write(append(edits, Edit{ID: "a", Deleted: true, Path: parsePath(t, "2-deleted", "1-root")}))
		require.NoError(t, err)
		// The leaves of a document that is new here may be those of a delete conflict that was resolved elsewhere.
		hub.requireDeleteConflict("a", !isNew)
	}
}
