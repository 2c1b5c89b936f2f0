package node_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/adhoc"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func (m *member) requireBacklog(pendingCount, refusedCount int) node.SyncStatus {
	m.fleet.t.Helper()
	status := m.getStatus()
	if status.PendingEdits != pendingCount || status.RefusedCount != refusedCount || status.CaughtUp != (pendingCount == 0) {
		m.fleet.t.Fatalf("%s has %d pending and %d refused, caught up %v; expected %d and %d",
			m.name, status.PendingEdits, status.RefusedCount, status.CaughtUp, pendingCount, refusedCount)
	}
	return status
}

func (f *fleet) setGrant(token string, read, write []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.grants[token] = store.Access{Name: token, Read: read, Write: write, WriteAll: write == nil}
}

// addSubscriber adds a continuous client of upstream with a credential of its own. A nil write grants every channel.
func (f *fleet) addSubscriber(name string, role node.Role, upstream string, read, write []string) *member {
	f.setGrant(name, read, write)
	return f.add(name, role, node.Link{Upstreams: buildURLs(upstream), Channels: read, Token: name})
}

func (m *member) reconnect() {
	m.SetOnline(false)
	m.SetOnline(true)
	waitUntilQuiescent()
}

func TestPendingEditsAfterUpstreamLosesData(t *testing.T) {
	for name, expectedCount := range map[string]int{"restored": 305, "emptied": 315, "replaced": 315} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				f := newFleet(t)
				hub, tablet := f.add("hub", node.RoleHub, node.Link{}), f.addTablet("tablet", "a", "hub")
				for i := range 10 {
					tablet.edit(fmt.Sprint("early-", i), "a")
				}
				tablet.sync()
				tablet.sync() // It receives the assignments.
				tablet.sync()
				waitUntilQuiescent() // The hub saves its checkpoint lazily, and copyDisk omits unsynced bytes.
				backup := hub.copyDisk()
				tablet.editMany("a", 300)
				for i := range 5 {
					hub.edit(fmt.Sprint("pulled-", i), "a")
				}
				tablet.sync()
				tablet.requireBacklog(0, 0)
				switch name {
				case "restored":
					hub.restartFrom(backup)
				case "emptied":
					hub.stop()
					hub = f.add("hub", node.RoleHub, node.Link{})
				default:
					hub = f.add("other", node.RoleHub, node.Link{})
					require.NoError(t, tablet.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("other"), Channels: []string{"a"}, Manual: true}))
				}

				// The callback holds the session, and the hub cannot acknowledge what it has not yet requested.
				maxCount := 0
				_, err := tablet.Sync(t.Context(), databaseName, func(replicate.Progress) { maxCount = max(maxCount, tablet.getStatus().PendingEdits) })
				require.NoError(t, err)
				if maxCount != expectedCount {
					t.Errorf("at most %d edits were pending during the upload, expected %d", maxCount, expectedCount)
				}
				hub.requireDocumentCount(315)
				tablet.requireBacklog(0, 0)
			})
		})
	}
}

func TestFailoverKeepsAcknowledgedEdits(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		first, _ := f.add("first", node.RoleHub, node.Link{}), f.add("second", node.RoleHub, node.Link{})
		tablet := f.addTablet("tablet", "a", "first", "second")
		tablet.editMany("a", 20)
		tablet.sync()
		for _, interrupt := range []func(){func() { first.restartFrom(first.disk) }, first.stop} {
			interrupt()
			_, err := tablet.Sync(t.Context(), databaseName, func(replicate.Progress) {
				if count := tablet.getStatus().PendingEdits; count != 0 {
					t.Errorf("%d edits are pending, expected 0", count)
				}
			})
			require.NoError(t, err)
		}
	})
}

func TestRefusalsPastTheListLimit(t *testing.T) {
	const count = protocol.MaxReportedDeferred + 44
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.add("hub", node.RoleHub, node.Link{})
		tablet := f.addSubscriber("tablet", node.RoleTablet, "hub", []string{"a", "b"}, []string{"a"})
		tablet.editMany("b", count)
		waitUntilQuiescent()
		tablet.editMany("a", 50)
		waitUntilQuiescent()
		if status := tablet.requireBacklog(count, count); len(status.Refused) != count {
			t.Errorf("%d refusals are listed, expected %d", len(status.Refused), count)
		}
		f.setGrant("tablet", []string{"a", "b"}, nil)
		tablet.reconnect()
		tablet.requireBacklog(0, 0)
	})
}

func TestHubRefusalReachesTabletThroughDepots(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		a, ab := []string{"a"}, []string{"a", "b"}
		hub := f.add("hub", node.RoleHub, node.Link{})
		upper := f.addSubscriber("upper", node.RoleDepot, "hub", ab, []string{"b"})
		lower := f.addSubscriber("lower", node.RoleDepot, "upper", ab, nil)
		tablet := f.addSubscriber("tablet", node.RoleTablet, "lower", a, a)
		otherCrew := f.addSubscriber("other", node.RoleTablet, "lower", []string{"b"}, nil)
		waitUntilQuiescent()
		tablet.edit("order", "a")
		waitUntilQuiescent()
		hub.requireDocumentCount(0)
		otherCrew.requireBacklog(0, 0)
		for _, m := range []*member{upper, lower, tablet} {
			if refused := m.requireBacklog(1, 1).Refused; refused[0].ID != "order" {
				t.Errorf("%s lists the refusals %v, expected order", m.name, refused)
			}
		}
		_, err := tablet.Sync(t.Context(), databaseName, nil)
		require.ErrorIs(t, err, node.ErrIncomplete)

		lower.stop()
		tablet.restartFrom(tablet.disk)
		tablet.requireBacklog(1, 1)
		lower.start()
		tablet.editMany("a", 300) // more than a notice lists
		waitUntilQuiescent()
		tablet.requireBacklog(301, 301)
		otherCrew.requireBacklog(0, 0)

		f.setGrant("upper", ab, nil)
		upper.reconnect()
		hub.requireDocumentCount(301)
		tablet.requireBacklog(0, 0)
	})
}

func TestRefusalDoesNotCirculate(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		a := []string{"a"}
		first, second := f.addSubscriber("first", node.RoleDepot, "second", a, []string{"b"}), f.addSubscriber("second", node.RoleDepot, "first", []string{"b"}, nil)
		first.edit("order", "a")
		waitUntilQuiescent()
		first.requireBacklog(1, 1)
		f.setGrant("first", a, nil)
		f.setGrant("second", a, nil)
		require.NoError(t, second.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("first"), Channels: a, Token: "second"}))
		first.reconnect()
		for _, m := range []*member{first, second} {
			if status := m.getStatus(); status.RefusedCount != 0 {
				t.Errorf("%s still lists the refusals %v", m.name, status.Refused)
			}
		}
	})
}

func TestAddedGrantIsReportedUntilSubscribed(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.add("hub", node.RoleHub, node.Link{})
		tablet := f.addSubscriber("tablet", node.RoleTablet, "hub", []string{"a"}, nil)
		requireStatus := func(isCaughtUp bool, expected ...string) {
			t.Helper()
			tablet.reconnect()
			result, err := tablet.Sync(t.Context(), databaseName, nil)
			require.NoError(t, err)
			if status := tablet.getStatus(); status.CaughtUp != isCaughtUp || result.CaughtUp != isCaughtUp ||
				!slices.Equal(status.UnsubscribedChannels, expected) || !slices.Equal(result.UnsubscribedChannels, expected) {
				t.Fatalf("status %+v and result %+v, expected caught up %v without %v", status, result, isCaughtUp, expected)
			}
		}
		requireStatus(true)
		f.setGrant("tablet", []string{"c", "a", "b"}, nil)
		tablet.restartFrom(tablet.disk)
		requireStatus(false, "b", "c")
		require.NoError(t, tablet.SetLink(node.Link{Database: databaseName, Upstreams: buildURLs("hub"), Channels: []string{"a", "b"}, Token: "tablet"}))
		requireStatus(true, "c")
	})
}

func TestLagOfPeerHubs(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.readDelay.Store(int64(20 * time.Millisecond))
		hubs := []*member{f.add("first", node.RoleHub, node.Link{Peers: buildURLs("second")}), f.add("second", node.RoleHub, node.Link{Peers: buildURLs("first")})}
		requireLag := func(hub *member, minLag, maxLag time.Duration) {
			t.Helper()
			devices, err := hub.Devices(databaseName)
			require.NoError(t, err)
			for _, lag := range []time.Duration{time.Duration(devices[0].LagSeconds) * time.Second, hub.getStatus().Lag} {
				if lag < minLag || lag > maxLag {
					t.Fatalf("%s reports the lag %v, expected %v to %v; devices: %+v", hub.name, lag, minLag, maxLag, devices)
				}
			}
		}
		// The order of the starts decides which session carries each direction.
		for _, hub := range hubs {
			hub.restartFrom(hub.disk)
			hub.edit(hub.name, "a")
			waitUntilQuiescent()
			requireLag(hubs[0], 0, 0)
			requireLag(hubs[1], 0, 0)
		}
		// These writes are more frequent than the round trips, so that the session is never settled.
		for i := range 1500 {
			hubs[0].edit(fmt.Sprint("order-", i), "a")
			time.Sleep(5 * time.Millisecond)
		}
		requireLag(hubs[0], 0, 4*time.Second)
		requireLag(hubs[1], 0, 4*time.Second)
		waitUntilQuiescent()
		hubs[1].stop()
		time.Sleep(time.Minute)
		requireLag(hubs[0], time.Minute, time.Minute+5*time.Second)
	})
}

func (m *member) requirePendingChanges(expected int64) {
	m.fleet.t.Helper()
	tasks := m.Tasks()
	if len(tasks) != 1 || tasks[0].ChangesPending == nil || tasks[0].Source == "" {
		m.fleet.t.Fatalf("%s has the tasks %+v, expected one with a source and a count", m.name, tasks)
	}
	if actual := *tasks[0].ChangesPending; actual != expected {
		m.fleet.t.Fatalf("%s has %d pending changes, expected %d", m.name, actual, expected)
	}
}

func TestTaskOfDisconnectedDepotCountsEdits(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		depot := f.addSubscriber("depot", node.RoleDepot, "hub", []string{"a"}, nil)
		depot.editMany("a", 3)
		depot.requirePendingChanges(3)
		hub := f.add("hub", node.RoleHub, node.Link{})
		waitUntilQuiescent()
		depot.requirePendingChanges(0)
		if statistics := hub.Statistics(); statistics.DocumentsReceived != 3 || statistics.BytesReceived == 0 {
			t.Errorf("statistics of the open session are %+v, expected 3 documents", statistics)
		}
		hub.stop()
		depot.editMany("a", 7)
		waitUntilQuiescent()
		depot.requirePendingChanges(7)
	})
}

func TestContinuousReplicationSurvivesRestart(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub := newFleet(t).add("hub", node.RoleHub, node.Link{})
		request := adhoc.Request{Source: adhoc.Endpoint{URL: databaseName}, Target: adhoc.Endpoint{URL: "copy"}, Continuous: true, CreateTarget: true}
		requireTasksAfterCrash := func(disk *vfs.MemFS, expectedCount int) {
			t.Helper()
			hub.restartFrom(disk)
			if tasks := hub.Tasks(); len(tasks) != expectedCount {
				t.Fatalf("tasks after the restart are %+v, expected %d", tasks, expectedCount)
			}
		}
		for _, header := range []http.Header{nil, nil, {"Authorization": {"Bearer new"}}} {
			request.Target.Headers = header
			_, err := hub.Replications().Run(t.Context(), request)
			require.NoError(t, err)
			requireTasksAfterCrash(hub.copyDisk(), 1)
		}
		hub.edit("order", "a")
		waitUntilQuiescent()
		hub.requirePendingChanges(0)
		if target, err := hub.Store().Database("copy"); err != nil || target.Info().DocumentCount != 1 {
			t.Fatalf("the target lacks the document; error: %v", err)
		}
		require.NoError(t, hub.Replications().Cancel(request.ID()))
		requireTasksAfterCrash(hub.copyDisk(), 0)

		_, err := hub.Replications().Run(t.Context(), request)
		require.NoError(t, errors.Join(err, hub.Store().DeleteDatabase(databaseName)))
		waitUntilQuiescent()
		requireTasksAfterCrash(hub.copyDisk(), 1) // It waits for its database.
		waitUntilQuiescent()
		if task := hub.Tasks()[0]; task.Error == "" {
			t.Errorf("the task is %+v, expected an error for its missing source", task)
		}
		require.NoError(t, hub.Replications().Cancel(request.ID()))
		requireTasksAfterCrash(hub.copyDisk(), 0)
	})
}

func TestMissingRequiredCapabilityIsFinal(t *testing.T) {
	tunings := []replicate.Tuning{{}, {DisabledCapabilities: (protocol.RequiredCapabilities + 1) >> 1}}
	for hubIndex := range tunings {
		bubbletest.Run(t, func(t *testing.T) {
			f := newFleet(t)
			f.tuning = tunings[hubIndex]
			f.add("hub", node.RoleHub, node.Link{})
			f.tuning = tunings[1-hubIndex]
			tablet := f.addTablet("tablet", "a", "hub")
			_, err := tablet.Sync(t.Context(), databaseName, nil)
			if count := tablet.Statistics().FailedSessions; !replicate.IsIncompatible(err) || count != 1 {
				t.Errorf("error %v after %d sessions, expected an incompatibility after 1", err, count)
			}
		})
	}
}

func TestConnectedTabletIsNotCaughtUpDuringDownload(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.readDelay.Store(int64(100 * time.Millisecond))
		hub, tablet := f.add("hub", node.RoleHub, node.Link{}), f.addSubscriber("tablet", node.RoleTablet, "hub", []string{"a"}, nil)
		waitUntilQuiescent()
		body := []byte(`{"channels":["a"],"text":"`)
		for range 2000 {
			body = append(body, rand.Text()...)
		}
		_, err := hub.getHandle().Write([]store.Edit{{ID: "large", Channels: []string{"a"}, Body: append(body, `"}`...)}})
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		tablet.requireDocumentCount(0)
		if tablet.getStatus().CaughtUp {
			t.Error("the tablet is caught up while it downloads a document")
		}
		tablet.requirePendingChanges(1)
		waitUntilQuiescent()
		tablet.requireBacklog(0, 0)
	})
}

func TestStatusOfFormat1IsKeptOffline(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		tablet := newFleet(t).add("tablet", node.RoleTablet, node.Link{})
		tablet.editMany("a", 10)
		const stored = `{"replica_id":1,"uploaded_sequence":7,"refused":[{"id":"a-0001","reason":"forbidden"}],"set_aside":[],"upstream_epochs":[5,6]}`
		require.NoError(t, tablet.getDatabase().PutMetadata(store.MetadataEntry{Key: "sync/status", Value: []byte(stored)}))
		tablet.restartFrom(tablet.disk, node.Link{Database: databaseName, Upstreams: buildURLs("hub")})
		tablet.requireBacklog(4, 1)
	})
}

func TestOneShotSyncWithPeerKeepsNoRelayedRefusal(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.add("top", node.RoleHub, node.Link{})
		f.setGrant("peer", []string{"a"}, []string{"b"})
		peer := f.add("peer", node.RoleHub, node.Link{Upstreams: buildURLs("top"), Token: "peer"})
		hub := f.add("hub", node.RoleHub, node.Link{Peers: buildURLs("peer")})
		peer.edit("order", "a")
		waitUntilQuiescent()
		hub.sync()
		f.setGrant("peer", []string{"a"}, nil)
		peer.reconnect()
		hub.requireBacklog(0, 0)
	})
}

func TestRemoveLinkWithdrawsRelayedRefusals(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		a := []string{"a"}
		f.add("hub", node.RoleHub, node.Link{})
		depot := f.addSubscriber("depot", node.RoleDepot, "hub", a, []string{"b"})
		tablet := f.addSubscriber("tablet", node.RoleTablet, "depot", a, nil)
		tablet.edit("order", "a")
		waitUntilQuiescent()
		tablet.requireBacklog(1, 1)
		require.NoError(t, depot.RemoveLink(databaseName))
		waitUntilQuiescent()
		tablet.requireBacklog(0, 0)
	})
}

func TestOneShotSyncWithOtherUpstreamKeepsNoticesEffective(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		a, b := []string{"a"}, []string{"b"}
		f.add("hub", node.RoleHub, node.Link{})
		depots := []*member{f.addSubscriber("first", node.RoleDepot, "hub", a, b), f.addSubscriber("second", node.RoleDepot, "hub", a, b)}
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("first", "second"), Channels: a})
		waitUntilQuiescent()
		for _, depot := range depots {
			depot.SetOnline(false)
		}
		tablet.edit("order", "a")
		waitUntilQuiescent()
		// The continuous session with first stays open.
		f.mutex.Lock()
		f.unreachable = "first"
		f.mutex.Unlock()
		tablet.sync()
		for _, depot := range depots {
			depot.reconnect()
		}
		tablet.requireBacklog(1, 1)

		_, err := tablet.Sync(t.Context(), databaseName, nil)
		require.ErrorIs(t, err, node.ErrIncomplete)
		for _, depot := range depots {
			f.setGrant(depot.name, a, nil)
			depot.reconnect()
		}
		tablet.requireBacklog(0, 0)
	})
}

func TestFallbackPrefersAServerWithEveryChannel(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		a, both := []string{"a"}, []string{"a", "b"}
		hub := f.add("hub", node.RoleHub, node.Link{})
		f.addSubscriber("partial", node.RoleDepot, "hub", a, []string{"b"})
		complete := f.addSubscriber("complete", node.RoleDepot, "hub", both, []string{"b"})
		complete.edit("refused", "a")
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("partial", "complete"), Channels: both})
		time.Sleep(20 * time.Minute)
		for index := range 5 {
			id := fmt.Sprint("order-", index)
			hub.edit(id, "b")
			time.Sleep(10 * time.Second)
			require.NoError(t, tablet.getDatabase().WithAccess(store.FullAccess).ViewWinner(id, func(*store.Document) error { return nil }))
		}
	})
}

func TestTasksOfPeerWithTwoURLs(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.add("peer", node.RoleHub, node.Link{})
		hub := f.add("hub", node.RoleHub, node.Link{Peers: buildURLs("peer", "peer/")})
		hub.editMany("a", 5)
		waitUntilQuiescent()
		for _, task := range hub.Tasks() {
			if count := *task.ChangesPending; count != 0 {
				t.Errorf("the task of %s has %d pending changes, expected 0", task.Source, count)
			}
		}
	})
}

func TestPendingEditsAfterDepotLosesData(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.add("hub", node.RoleHub, node.Link{})
		depot := f.addSubscriber("depot", node.RoleDepot, "hub", []string{"a", "b"}, nil)
		f.setGrant("tablet", []string{"a"}, []string{"a"})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("depot"), Channels: []string{"a"}, Token: "tablet", Manual: true})
		waitUntilQuiescent()
		backup := depot.copyDisk()
		depot.SetOnline(false)
		tablet.editMany("a", 300)
		tablet.sync()
		depot.restartFrom(backup)
		waitUntilQuiescent()
		tablet.edit("offline", "a")
		maxCount := 0
		_, err := tablet.Sync(t.Context(), databaseName, func(replicate.Progress) { maxCount = max(maxCount, tablet.getStatus().PendingEdits) })
		require.NoError(t, err)
		if maxCount != 301 {
			t.Errorf("at most %d edits were pending during the upload, expected 301", maxCount)
		}
		tablet.requireBacklog(0, 0)
	})
}

func TestHubRefusalReachesCloneOfRelayingDepot(t *testing.T) {
	runFleetTest(t, func(_ *testing.T, f *fleet) {
		channels := []string{"a", "b"}
		f.add("hub", node.RoleHub, node.Link{})
		source := f.addSubscriber("source", node.RoleDepot, "hub", channels, []string{"b"})
		clone := f.addSubscriber("clone", node.RoleDepot, "source", channels, nil)
		waitUntilQuiescent()
		clone.restartFrom(source.copyDisk(), node.Link{Database: databaseName, Upstreams: buildURLs("source"), Channels: channels, Token: "clone"})
		waitUntilQuiescent()
		clone.edit("order", "a")
		waitUntilQuiescent()
		source.requireBacklog(1, 1)
		clone.requireBacklog(1, 1)
	})
}

func TestManualTabletStaysCaughtUpAcrossARestart(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.add("hub", node.RoleHub, node.Link{})
		tablet := f.addTablet("tablet", "a", "hub")
		tablet.sync()
		for _, expected := range []bool{true, false} {
			waitUntilQuiescent()
			tablet.restartFrom(tablet.disk)
			if status, err := tablet.SyncStatus(databaseName); err != nil || status.CaughtUp != expected {
				t.Errorf("status = %+v, %v, expected CaughtUp %t", status, err, expected)
			}
			tablet.edit("order", "a")
		}
	})
}
