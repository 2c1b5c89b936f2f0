package coppice_test

import (
	"encoding/json"
	"testing"

	"github.com/portmere/coppice"
	"github.com/portmere/coppice/test/require"
)

func TestResolveRefusesADeletionThatWasNotRead(t *testing.T) {
	for _, editorCount := range []int{1, 2} {
		serverURL, stop := startHub()
		t.Cleanup(stop)
		resolver := openLinkedDB(t, serverURL)
		syncAll := func(databases ...*coppice.DB) {
			for _, db := range databases {
				require.NoError(t, getError(db.Sync(t.Context(), nil)))
			}
		}
		revision, err := resolver.Put("order", "", map[string]any{"status": "open"})
		require.NoError(t, err)
		editor, deleters := openLinkedDB(t, serverURL), []*coppice.DB{openLinkedDB(t, serverURL), openLinkedDB(t, serverURL)}
		syncAll(resolver, editor, deleters[0], deleters[1])
		require.NoError(t, getError(deleters[0].Delete("order", revision)))
		edited, err := deleters[1].Put("order", revision, map[string]any{"status": "cancelled"})
		require.NoError(t, err)
		require.NoError(t, getError(deleters[1].Delete("order", edited)))
		for index, db := range []*coppice.DB{editor, resolver}[:editorCount] {
			require.NoError(t, getError(db.Put("order", revision, map[string]any{"editor": index})))
		}
		syncAll(editor, resolver)

		// The first deletion opens the delete conflict, and the second arrives while it is open.
		for _, deleter := range deleters {
			leaves, err := resolver.GetLeaves("order")
			require.NoError(t, err)
			syncAll(deleter, resolver)
			expectError(t, "Resolve after a deletion", getError(resolver.Resolve(leaves, leaves[0].Body)), coppice.ErrConflict)
		}
		leaves, err := resolver.GetLeaves("order")
		require.NoError(t, err)
		if len(leaves) != editorCount || !leaves[0].HasDeleteConflict {
			t.Fatalf("GetLeaves() = %+v, expected %d leaves and a delete conflict", leaves, editorCount)
		}
		if editorCount == 2 {
			// An application may store the leaves, which keeps only their exported fields.
			encoded := must(json.Marshal(leaves))
			leaves = nil
			require.NoError(t, json.Unmarshal(encoded, &leaves))
		}
		require.NoError(t, getError(resolver.Resolve(leaves, leaves[0].Body)))
		if ids := listConflicts(t, resolver); len(ids) > 0 {
			t.Errorf("Conflicts() = %q after Resolve, expected none", ids)
		}
	}
}
