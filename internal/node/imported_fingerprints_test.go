package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

type importScenario struct {
	// isImportedByUser imports with a restricted credential, whose ancestry the hub does not apply.
	// The hub refuses it a pruned path, so the path is pruned after the import.
	isImportedByUser bool
	// hasNewDepot links the reader to a depot that has only pulled the imported state.
	hasNewDepot bool
}

// syncReaderAfterImport lets a tablet that may only read pull generation 1, and then sync with a hub that has
// imported one of the document's two leaves, of generation 31.
func syncReaderAfterImport(t *testing.T, scenario importScenario) {
	runResumeTest(t, func(f *resumeFixture) {
		upstream, importer, laterEditCount := "second", store.FullAccess, 0
		if scenario.hasNewDepot {
			upstream = "depot"
		}
		if scenario.isImportedByUser {
			importer, laterEditCount = store.Access{Name: "user", Read: crewChannels, Write: crewChannels}, 28
		}
		f.grants["reader"] = store.Access{Name: "reader", Read: crewChannels}
		reader := f.add("reader", node.RoleTablet, node.Link{Upstreams: buildURLs("hub", upstream), Channels: crewChannels, Token: "reader", Manual: true})
		require.NoError(f.t, f.hub.getDatabase().SetRevsLimit(10))
		f.hub.edit("order", "crew")
		reader.sync()
		f.hub.editRepeatedly("order", "crew", 30-laterEditCount)
		f.hub.addTombstones("order", 1)
		second := f.add("second", node.RoleHub, node.Link{})
		require.NoError(f.t, f.hub.getHandle().ViewMany([]string{"first", "order"}, func(_ int, d *store.Document) (err error) {
			leaf := d.State.Winner()
			edit := store.Edit{ID: d.ID, Path: d.BuildPath(leaf.ID), Body: leaf.Body, Channels: leaf.Channels}
			edit.Routing = d.State.ExportRouting(leaf, func(string) bool { return true })
			edit.Routing.Ancestry, err = d.ExportAncestry(leaf)
			require.NoError(f.t, err)
			results, err := second.getDatabase().WithAccess(importer).Write([]store.Edit{edit})
			require.NoError(f.t, err)
			return results[0].Err
		}))
		second.editRepeatedly("order", "crew", laterEditCount)
		if scenario.hasNewDepot {
			f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("second"), Channels: crewChannels})
			waitUntilQuiescent()
		}
		f.hub.stop()
		_, err := reader.Sync(f.t.Context(), databaseName, nil)
		reader.requireGenerations("order", 31)
		require.NoError(f.t, err)
	})
}

func TestPartialImportSupersedesTheCopyOfADeviceThatOnlyPulls(t *testing.T) {
	syncReaderAfterImport(t, importScenario{})
}

func TestImportByAUserSupersedesTheCopyOfADeviceThatOnlyPulls(t *testing.T) {
	syncReaderAfterImport(t, importScenario{isImportedByUser: true})
}

func TestImportByAUserSupersedesTheCopyOfAReaderBehindANewDepot(t *testing.T) {
	syncReaderAfterImport(t, importScenario{isImportedByUser: true, hasNewDepot: true})
}

func TestPartialImportSupersedesTheCopyOfAReaderBehindANewDepot(t *testing.T) {
	syncReaderAfterImport(t, importScenario{hasNewDepot: true})
}
