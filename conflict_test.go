package coppice_test

import (
	"testing"

	"github.com/portmere/coppice"
	"github.com/portmere/coppice/test/require"
)

func listConflicts(t *testing.T, db *coppice.DB) (ids []string) {
	t.Helper()
	for id, err := range db.Conflicts("") {
		require.NoError(t, err)
		ids = append(ids, id)
	}
	return ids
}

func TestEditAgainstDeleteIsAConflictOnEveryNode(t *testing.T) {
	for _, isDeletionSyncedFirst := range []bool{false, true} {
		serverURL, stop := startHub()
		t.Cleanup(stop)
		deleter, editor := openLinkedDB(t, serverURL), openLinkedDB(t, serverURL)
		syncAll := func(databases ...*coppice.DB) {
			for _, db := range databases {
				require.NoError(t, getError(db.Sync(t.Context(), nil)))
			}
		}
		revision, err := deleter.Put("order", "", map[string]any{"status": "open"})
		require.NoError(t, err)
		syncAll(deleter, editor)
		require.NoError(t, getError(deleter.Delete("order", revision)))
		require.NoError(t, getError(editor.Put("order", revision, map[string]any{"status": "done"})))
		if isDeletionSyncedFirst {
			syncAll(deleter)
		}
		syncAll(editor, deleter, editor)

		for _, db := range []*coppice.DB{deleter, editor} {
			winner, err := db.Get("order")
			require.NoError(t, err)
			if ids := listConflicts(t, db); len(ids) != 1 || !winner.HasConflicts || !winner.HasDeleteConflict {
				t.Fatalf("Conflicts() = %q and Get() = %+v, expected a delete conflict", ids, winner)
			}
		}
		leaves, err := deleter.GetLeaves("order")
		require.NoError(t, err)
		require.NoError(t, getError(deleter.Resolve(leaves, leaves[0].Body)))
		syncAll(deleter, editor)
		if ids := listConflicts(t, editor); len(ids) > 0 {
			t.Errorf("Conflicts() = %q after Resolve, expected none", ids)
		}
	}
}
