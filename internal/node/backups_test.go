package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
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
	runFleetTest(t, func(_ *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
		backup := hub.takeConfirmedBackup()
		tablet := addTabletWithRetainedEdit(f, hub)

		hub.restartFrom(backup)
		waitUntilQuiescent()
		tablet.setUpstream("depot")
		tablet.sync()
		waitUntilQuiescent()
		hub.requireGenerations("order", 2)
	})
}

// addTabletWithRetainedEdit returns a tablet that has moved "order" out of its channel in a direct sync with hub.
func addTabletWithRetainedEdit(f *fleet, hub *member) *member {
	tablet := f.addTablet("tablet", "crew", "hub")
	hub.edit("order", "crew")
	waitUntilQuiescent()
	tablet.sync()
	tablet.edit("order", "archive")
	for range 2 {
		tablet.sync()
		waitUntilQuiescent()
	}
	tablet.requireHidden("order", true)
	return tablet
}

// The tablet returns only after the hub's next backup, which covers the sequence of the depot's eviction marker.
func TestRetainedEditIsDroppedOnlyAfterABackupThatHoldsIt(t *testing.T) {
	for _, disk := range []string{"intact", "restored", "empty"} {
		for _, upstream := range []string{"depot", "second-depot"} {
			for _, hasEarlierUpload := range []bool{false, true} {
				t.Run(fmt.Sprintf("disk=%s,upstream=%s,hasEarlierUpload=%t", disk, upstream, hasEarlierUpload), func(t *testing.T) {
					runFleetTest(t, func(_ *testing.T, f *fleet) {
						hub := f.add("hub", node.RoleHub, node.Link{})
						depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
						f.add("second-depot", node.RoleDepot, node.Link{Upstreams: buildURLs("depot"), Channels: []string{"crew"}})
						// The backup precedes every write, so both are disks with an empty database. Only one shares an epoch with the hub.
						disks := map[string]*vfs.MemFS{"intact": hub.disk, "restored": hub.takeConfirmedBackup(), "empty": f.add("other-hub", node.RoleHub, node.Link{}).backUpToDisk()}
						tablet := addTabletWithRetainedEdit(f, hub)
						if tablet.setUpstream(upstream); hasEarlierUpload {
							tablet.syncRepeatedly()
						}

						hub.restartFrom(disks[disk])
						depot.restartFrom(depot.disk)
						hub.edit("other", "crew")
						waitUntilQuiescent()
						hub.takeConfirmedBackup()
						waitUntilQuiescent()
						tablet.syncRepeatedly()
						hub.requireGenerations("order", 2)
						if disk != "intact" {
							tablet.requireHidden("order", true)
						}

						hub.takeConfirmedBackup()
						tablet.syncRepeatedly()
						tablet.requireHidden("order", false)
					})
				})
			}
		}
	}
}

// syncRepeatedly leaves the depots time for a round of refetches after each sync.
func (m *member) syncRepeatedly() {
	for range 4 {
		m.sync()
		waitUntilQuiescent()
	}
}

// The first tablet makes the depot verify its eviction marker, which then no longer covers the edit of the second.
func TestTabletRepeatsARetainedEditThatARemovalNoLongerCovers(t *testing.T) {
	runFleetTest(t, func(_ *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}})
		tablets := []*member{f.addTablet("first", "crew", "hub"), f.addTablet("second", "crew", "hub")}
		hub.edit("order", "crew")
		waitUntilQuiescent()
		for _, tablet := range tablets {
			tablet.sync()
			tablet.edit("order", "crew")
		}
		hub.edit("order", "archive")
		backup := hub.takeConfirmedBackup()
		for _, upstream := range []string{"hub", "depot"} {
			for _, tablet := range tablets {
				tablet.setUpstream(upstream)
				tablet.syncRepeatedly()
				tablet.requireHidden("order", true)
			}
		}

		hub.restartFrom(backup)
		waitUntilQuiescent()
		for _, tablet := range tablets {
			tablet.syncRepeatedly()
		}
		hub.requireGenerations("order", 2, 2, 2)
	})
}
