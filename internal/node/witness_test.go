package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/adhoc"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// witnessTimeout is the simulated time in which a restarted hub serves if only depots are up.
const witnessTimeout = 5 * time.Second

// serveWithoutWitness makes a restarted hub serve although its peer is down.
func (m *member) serveWithoutWitness() {
	m.fleet.t.Helper()
	waitUntilQuiescent()
	m.requireWait("waits for another hub or a depot")
	require.NoError(m.fleet.t, m.OverrideRecovery(databaseName))
}

func (m *member) requireWait(expectedReason string) {
	m.fleet.t.Helper()
	for _, err := range []error{m.readAsClient("absent"), m.CheckUp()} {
		if !errors.Is(err, node.ErrNotReady) || !strings.Contains(err.Error(), expectedReason) {
			m.fleet.t.Fatalf("%s answers %v, expected ErrNotReady with %q", m.name, err, expectedReason)
		}
	}
}

// witnessFleet has a depot for each of the channels "north" and "south". hub holds the document "first".
type witnessFleet struct {
	*fleet
	hub, north, south *member
}

// runWithWitnesses runs test with the only hub, and with a hub whose peer has stopped.
func runWithWitnesses(t *testing.T, test func(t *testing.T, f witnessFleet)) {
	for name, link := range map[string]node.Link{"only hub": {}, "stopped peer": {Peers: buildURLs("peer")}} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				f := witnessFleet{fleet: newFleet(t)}
				if f.hub = f.add("hub", node.RoleHub, link); link.Peers != nil {
					f.add("peer", node.RoleHub, node.Link{Peers: buildURLs("hub")})
				}
				f.north = f.add("north", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"north"}})
				f.south = f.add("south", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"south"}})
				waitUntilQuiescent()
				f.hub.edit("first", "north")
				if waitUntilQuiescent(); link.Peers != nil {
					f.members["peer"].stop()
				}
				test(t, f)
			})
		})
	}
}

// rollBackHub restarts the hub from a volume snapshot that lacks one order of each depot, after it has disconnected offline.
func (f witnessFleet) rollBackHub(offline ...*member) {
	snapshot := f.hub.copyDisk()
	f.hub.edit("north-order", "north")
	f.hub.edit("south-order", "south")
	waitUntilQuiescent()
	for _, depot := range offline {
		depot.SetOnline(false)
	}
	f.hub.restartFrom(snapshot)
}

func TestHubOnAVolumeSnapshotServesOnceEveryDepotHasUploaded(t *testing.T) {
	runWithWitnesses(t, func(t *testing.T, f witnessFleet) {
		f.rollBackHub(f.north, f.south)
		time.Sleep(time.Hour)
		f.hub.requireWait("waits for another hub or a depot")
		f.north.SetOnline(true)
		for range 2 {
			waitUntilQuiescent()
			f.hub.requireWait("is old, and waits for another hub or for the uploads of 1 of its 2 depots")
			f.hub.restartFrom(f.hub.disk)
		}
		f.south.SetOnline(true)
		time.Sleep(witnessTimeout)
		require.NoError(t, f.hub.readAsClient("north-order"))
		require.NoError(t, f.hub.readAsClient("south-order"))
	})
}

func TestRestartedHubDoesNotWaitForAnAbsentDepot(t *testing.T) {
	runWithWitnesses(t, func(t *testing.T, f witnessFleet) {
		f.south.stop()
		f.hub.stop()
		waitUntilQuiescent()
		f.hub.start()
		time.Sleep(witnessTimeout)
		require.NoError(t, f.hub.readAsClient("first"))
	})
}

func TestRestartedHubServesOnceItsPeerHasDelivered(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, _ *fleet, hub1, hub2 *member) {
		snapshot := hub1.copyDisk()
		hub1.edit("order", "crew")
		waitUntilQuiescent()
		hub2.stop()
		hub1.restartFrom(snapshot)
		time.Sleep(time.Hour)
		hub1.requireWait("override-recovery")
		hub2.start()
		time.Sleep(time.Second)
		require.NoError(t, hub1.readAsClient("order"))
	})
}

func TestNeitherATabletNorAnEmptyDepotIsAWitness(t *testing.T) {
	runWithWitnesses(t, func(t *testing.T, f witnessFleet) {
		f.mutex.Lock()
		f.grants["device"] = store.Access{Name: "device", ReadAll: true, WriteAll: true}
		f.mutex.Unlock()
		f.add("device", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"other"}, Token: "device"})
		f.rollBackHub(f.north, f.south)
		f.north.restartFrom(vfs.NewCrashableMem(), f.north.Links()...)
		time.Sleep(time.Hour)
		f.hub.requireWait("waits for another hub or a depot")
		require.ErrorIs(t, f.north.readAsClient("north-order"), node.ErrNotReady)
	})
}

func TestOverrideForgetsTheAbsentWitnesses(t *testing.T) {
	runWithWitnesses(t, func(t *testing.T, f witnessFleet) {
		f.rollBackHub(f.north, f.south)
		f.hub.serveWithoutWitness()
		f.hub.restartFrom(f.hub.disk)
		time.Sleep(witnessTimeout)
		require.NoError(t, f.hub.readAsClient("first"))

		f.north.SetOnline(true)
		waitUntilQuiescent()
		f.north.stop()
		f.hub.restartFrom(f.hub.disk)
		waitUntilQuiescent()
		f.hub.requireWait("waits for another hub or a depot")
	})
}

func TestNewLinkSettingsNeitherStartNorEndAWait(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, _ *fleet, hub1, hub2 *member) {
		hub2.stop()
		require.NoError(t, hub1.SetLink(node.Link{Database: databaseName, Peers: buildURLs("hub-2", "hub-3")}))
		waitUntilQuiescent()
		require.NoError(t, hub1.CheckUp())
		hub1.restartFrom(hub1.disk)
		require.NoError(t, hub1.SetLink(node.Link{Database: databaseName, Peers: buildURLs("hub-2")}))
		waitUntilQuiescent()
		hub1.requireWait("waits for another hub or a depot")
		require.NoError(t, hub1.RemoveLink(databaseName))
		hub1.restartFrom(hub1.disk)
		require.NoError(t, hub1.CheckUp())
	})
}

func TestRollbackSuspendsAResumedReplication(t *testing.T) {
	runWithWitnesses(t, func(t *testing.T, f witnessFleet) {
		request := adhoc.Request{Source: adhoc.Endpoint{URL: databaseName}, Target: adhoc.Endpoint{URL: "copy"}, Continuous: true, CreateTarget: true}
		_, err := f.hub.Replications().Run(t.Context(), request)
		require.NoError(t, err)
		waitUntilQuiescent()
		f.rollBackHub()
		for range 2 {
			waitUntilQuiescent()
			target, err := f.hub.Store().Database("copy")
			require.NoError(t, err)
			if task, count := f.hub.Replications().ListTasks()[0], target.Info().DocumentCount; !strings.Contains(task.Error, "suspended") || count != 1 {
				t.Fatalf("the target has %d documents, and the task the error %q, expected 1 and a suspension", count, task.Error)
			}
			f.hub.restartFrom(f.hub.disk)
		}
	})
}

func TestStandbyHubServesOnceADepotOfItsPeerHasUploaded(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub-1", "hub-2"), Channels: []string{"crew"}})
		waitUntilQuiescent()
		hub2.stop()
		hub1.edit("order", "crew")
		waitUntilQuiescent()
		hub1.stop()
		waitUntilQuiescent()
		hub2.start()
		time.Sleep(witnessTimeout)
		require.NoError(t, hub2.readAsClient("order"))
	})
}
