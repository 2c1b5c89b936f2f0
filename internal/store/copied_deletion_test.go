package store

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

func isReadableBy(f *fixture, channel string) bool {
	return f.db.WithAccess(buildAccess(channel)).View("a", func(*Document) error { return nil }) == nil
}

func TestDeviceThatPushesAnAncestorGetsACopiedDeletion(t *testing.T) {
	for _, path := range [][]string{{"1-a"}, {"2-b", "1-a"}} {
		t.Run(path[0], func(t *testing.T) {
			runOnEachRoute(t, func(t *testing.T, hub *fixture, push func(Access, Edit) bool) {
				hub.apply(newStockEdit(t, nil, "3-t", "2-b", "1-a"))
				crew := hub.db.WithAccess(buildAccess("crew"))
				requireEqual(t, "feed before the push", scanAll(t, crew, ""), nil)
				requireEqual(t, "push is acknowledged", push(buildAccess("crew"), newStockEdit(t, []string{"crew", "office"}, path...)), true)
				requireEqual(t, "feed of the crew", getIDs(scanAll(t, crew, "")), []string{"a"})
				requireEqual(t, "crew reads the tombstone", isReadableBy(hub, "crew"), true)
				requireEqual(t, "leaves", hub.getLeaves("a"), parsePath(t, "3-t"))
				requireEqual(t, "feed of a channel that the device does not read", scanAll(t, hub.Handle, "office"), nil)
			})
		})
	}
}

func TestUnknownRevisionOpensNoCopiedDeletion(t *testing.T) {
	for _, path := range [][]string{{"1-x"}, {"2-y", "1-x"}, {"3-t"}} {
		runOnEachRoute(t, func(t *testing.T, hub *fixture, push func(Access, Edit) bool) {
			hub.apply(newStockEdit(t, nil, "3-t", "2-b", "1-a"))
			push(buildAccess("crew"), newStockEdit(t, []string{"crew"}, path...))
			requireEqual(t, "feed of the stranger", scanAll(t, hub.Handle, "crew"), nil)
		})
	}
}

func TestFormerCrewReadsACopiedDeletionOnlyWhileItHasNoLiveLeaf(t *testing.T) {
	runOnEachRoute(t, func(t *testing.T, hub *fixture, push func(Access, Edit) bool) {
		hub.apply(newStockEdit(t, nil, "3-t", "2-b", "1-a"))
		requireEqual(t, "deletion is stored", push(buildAccess("crew"), newStockEdit(t, nil, "2-c", "1-a")), true)
		hub.requireDeleteConflict("a", false)
		requireEqual(t, "former crew reads the tombstones", isReadableBy(hub, "crew"), true)

		require.NoError(t, pushStockEdit(hub.db.WithAccess(buildAccess("last")), newStockEdit(t, []string{"last"}, "3-e", "2-b", "1-a")))
		hub.requireDeleteConflict("a", true)
		requireEqual(t, "former crew reads the last crew's edit", isReadableBy(hub, "crew"), false)
	})
}
