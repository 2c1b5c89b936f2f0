package node_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func (m *member) takeConfirmedBackup() *vfs.MemFS {
	id := m.Store().BeginBackup()
	disk := m.backUpToDisk()
	require.NoError(m.fleet.t, m.Store().ConfirmBackup(id))
	return disk
}

func TestDropOfAnOwnEditWaitsForAConfirmedBackup(t *testing.T) {
	for _, depotChannels := range [][]string{{"crew"}, {"archive", "crew"}} {
		runFleetTest(t, func(t *testing.T, f *fleet) {
			hub := f.add("hub", node.RoleHub, node.Link{})
			f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: depotChannels})
			tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("depot"), Channels: []string{"crew"}})
			requireWaitingCount := func(expected int) {
				t.Helper()
				time.Sleep(10 * time.Minute)
				tablet.requireHidden("order", expected > 0)
				if databases, count := hub.ListDatabasesAwaitingBackup(), tablet.getStatus().AwaitingBackupCount; len(databases) != expected || count != expected {
					t.Fatalf("the databases %v of the hub and %d documents of the tablet await a backup, expected %d", databases, count, expected)
				}
			}
			hub.edit("order", "crew")
			waitUntilQuiescent()
			hub.takeConfirmedBackup()
			tablet.edit("order", "archive")
			requireWaitingCount(1)
			hub.backUpToDisk()
			hub.restartFrom(hub.disk)
			tablet.restartFrom(tablet.disk)
			requireWaitingCount(1)
			hub.takeConfirmedBackup()
			requireWaitingCount(0)
		})
	}
}

func TestRestoreOfAnOlderBackupRaisesTheAlarm(t *testing.T) {
	runFleetTest(t, func(_ *testing.T, f *fleet) {
		hub, tablet := f.add("hub", node.RoleHub, node.Link{}), f.addTablet("tablet", "crew", "hub")
		hub.edit("order", "crew")
		tablet.sync()
		older := hub.takeConfirmedBackup()
		tablet.edit("order", "archive")
		tablet.sync()
		latest := hub.takeConfirmedBackup()
		hub.restartFrom(hub.disk)
		tablet.sync()
		tablet.requireHidden("order", false)
		for expectedCount, disk := range []*vfs.MemFS{latest, older} {
			hub.restartFrom(disk)
			tablet.sync()
			waitUntilQuiescent()
			hub.requireFindingCount(expectedCount)
		}
	})
}

// The depot has only pulled the order, so it keeps just an eviction marker, which covers the tablet's edit.
func TestDepotForwardsARetainedEditThatTheOnlyHubHasLost(t *testing.T) {
	knownbug.ExpectFailure(t, 1090, `hub holds generations [] of "order", expected [2]`)
	runFleetTest(t, func(_ *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
		tablet := f.addTablet("tablet", "crew", "hub")
		backup := hub.takeConfirmedBackup()
		hub.edit("order", "crew")
		waitUntilQuiescent()
		tablet.sync()
		tablet.edit("order", "archive")
		for range 2 {
			tablet.sync()
			waitUntilQuiescent()
		}
		tablet.requireHidden("order", true)

		hub.restartFrom(backup)
		waitUntilQuiescent()
		tablet.setUpstream("depot")
		tablet.sync()
		waitUntilQuiescent()
		hub.requireGenerations("order", 2)
	})
}
