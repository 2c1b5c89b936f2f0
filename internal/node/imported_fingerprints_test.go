package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// syncReaderAfterImport lets a tablet that may only read pull generation 1, and then sync with a hub that has
// imported one of the document's two leaves, of generation 31.
func syncReaderAfterImport(t *testing.T, hasAncestry bool) {
	runResumeTest(t, func(f *resumeFixture) {
		f.grants["reader"] = store.Access{Name: "reader", Read: crewChannels}
		reader := f.add("reader", node.RoleTablet, node.Link{Upstreams: buildURLs("hub", "second"), Channels: crewChannels, Token: "reader", Manual: true})
		require.NoError(f.t, f.hub.getDatabase().SetRevsLimit(10))
		f.hub.edit("order", "crew")
		reader.sync()
		f.hub.editRepeatedly("order", "crew", 30)
		f.hub.addTombstones("order", 1)
		second := f.add("second", node.RoleHub, node.Link{})
		require.NoError(f.t, f.hub.getHandle().ViewMany([]string{"first", "order"}, func(_ int, d *store.Document) (err error) {
			leaf := d.State.Winner()
			edit := store.Edit{ID: d.ID, Path: d.BuildPath(leaf.ID), Body: leaf.Body, Channels: leaf.Channels}
			if hasAncestry {
				edit.Routing = d.State.ExportRouting(leaf, func(string) bool { return true })
				edit.Routing.Ancestry, err = d.ExportAncestry(leaf)
				require.NoError(f.t, err)
			}
			results, err := second.getHandle().Write([]store.Edit{edit})
			require.NoError(f.t, err)
			return results[0].Err
		}))
		f.hub.stop()
		_, err := reader.Sync(f.t.Context(), databaseName, nil)
		reader.requireGenerations("order", 31)
		require.NoError(f.t, err)
	})
}

func TestPartialImportSupersedesTheCopyOfADeviceThatOnlyPulls(t *testing.T) {
	syncReaderAfterImport(t, true)
}

// An export of 0.3.0 has no ancestry.
func TestImportWithoutAncestrySupersedesAPrunedRevision(t *testing.T) {
	knownbug.ExpectFailure(t, 172, "reader holds generations [31 1]")
	syncReaderAfterImport(t, false)
}
