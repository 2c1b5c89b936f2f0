package node_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// backUpToDisk returns a disk that was restored from a backup of m.
func (m *member) backUpToDisk() *vfs.MemFS {
	var backup bytes.Buffer
	disk := vfs.NewCrashableMem()
	require.NoError(m.fleet.t, m.Store().Backup(m.fleet.t.Context(), &backup))
	require.NoError(m.fleet.t, store.Restore(&backup, store.Options{Directory: "data", FS: disk}))
	return disk
}

func (m *member) readAsClient(id string) error {
	handle, err := m.OpenClientHandle(m.getDatabase(), store.FullAccess)
	if err != nil {
		return err
	}
	return handle.View(id, func(*store.Document) error { return nil })
}

func TestDeferredDocumentsStayRefusedAfterARecovery(t *testing.T) {
	// An acknowledgement lists at most 256 documents.
	for _, photoCount := range []int{1, 300} {
		bubbletest.Run(t, func(t *testing.T) {
			f := newFleet(t)
			hub, tablet := f.add("hub", node.RoleHub, node.Link{}), f.addTablet("tablet", "crew", "hub")
			tablet.edit("text", "crew")
			tablet.edit("old", "crew")
			disk, oldRevision, absentID := tablet.backUpToDisk(), tablet.listLeaves("old")[0], fmt.Sprintf("new-%03d", photoCount-1)
			tablet.sync()
			photo := hub.storeAttachment([]byte("pixels"))
			hub.edit("old", "crew", photo)
			for index := range photoCount {
				hub.edit(fmt.Sprintf("new-%03d", index), "crew", photo)
			}

			tablet.restartFrom(disk)
			tablet.SetAttachmentsPaused(true)
			_, err := tablet.Sync(t.Context(), databaseName, nil)
			require.ErrorIs(t, err, node.ErrIncomplete)
			for range 2 {
				require.NoError(t, tablet.CheckReady(databaseName))
				require.NoError(t, tablet.readAsClient("text"))
				require.ErrorIs(t, tablet.readAsClient("unknown"), store.ErrNotFound)
				require.ErrorIs(t, tablet.readAsClient("old"), node.ErrNotReady)
				require.ErrorIs(t, tablet.readAsClient(absentID), node.ErrNotReady)
				handle, err := tablet.OpenClientHandle(tablet.getDatabase(), store.FullAccess)
				require.NoError(t, err)
				require.ErrorIs(t, handle.CheckListing(), node.ErrNotReady)
				results, err := handle.Write([]store.Edit{{ID: "old", Parent: oldRevision, Body: []byte("{}")}})
				require.NoError(t, err)
				require.ErrorIs(t, results[0].Err, node.ErrNotReady)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				require.ErrorIs(t, tablet.WaitUntilReady(ctx, databaseName), node.ErrNotReady)
				cancel()
				tablet.restartFrom(tablet.disk)
			}

			tablet.sync()
			require.NoError(t, tablet.WaitUntilReady(t.Context(), databaseName))
			require.NoError(t, tablet.readAsClient("old"))
			require.NoError(t, tablet.readAsClient(absentID))
			if reason := tablet.getStatus().NotReady; reason != "" {
				t.Errorf("not_ready = %q after a complete sync, expected none", reason)
			}
		})
	}
}

func TestOnlyATabletCreatesAnUnrecoveredDocument(t *testing.T) {
	for role, expected := range map[node.Role]error{node.RoleTablet: nil, node.RoleDepot: node.ErrNotReady} {
		bubbletest.Run(t, func(t *testing.T) {
			f := newFleet(t)
			hub := f.add("hub", node.RoleHub, node.Link{})
			hub.edit("order", "crew", hub.storeAttachment([]byte("pixels")))
			m := f.add("new", role, node.Link{Upstreams: buildURLs("hub"), Manual: true})
			m.SetAttachmentsPaused(true)
			_, err := m.Sync(t.Context(), databaseName, nil)
			require.ErrorIs(t, err, node.ErrIncomplete)
			require.ErrorIs(t, m.readAsClient("order"), node.ErrNotReady)
			handle, err := m.OpenClientHandle(m.getDatabase(), store.FullAccess)
			require.NoError(t, err)
			results, err := handle.Write([]store.Edit{{ID: "order", Body: []byte("{}")}})
			require.NoError(t, err)
			require.ErrorIs(t, results[0].Err, expected)
			require.ErrorIs(t, m.readAsClient("order"), expected)
		})
	}
}

func TestTabletServesAnUnrecoveredDocumentOnceItHasArrived(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		hub, tablet := f.add("hub", node.RoleHub, node.Link{}), f.addTablet("tablet", "crew", "hub")
		hub.edit("a-small", "crew", hub.storeAttachment([]byte("pixels")))
		hub.edit("b-large", "crew", hub.storeAttachment(make([]byte, 1<<20)))
		tablet.SetAttachmentsPaused(true)
		_, err := tablet.Sync(t.Context(), databaseName, nil)
		require.ErrorIs(t, err, node.ErrIncomplete)
		tablet.SetAttachmentsPaused(false)
		f.readDelay.Store(int64(time.Second))
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		_, err = tablet.Sync(ctx, databaseName, nil)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NoError(t, tablet.readAsClient("a-small"))
		require.ErrorIs(t, tablet.readAsClient("b-large"), node.ErrNotReady)
	})
}

func TestPartialUpstreamEndsNoRecoveryWhileAnotherIsUnreachable(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.add("hub", node.RoleHub, node.Link{})
		f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew-1"}})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub", "depot"), Channels: []string{"crew-1", "crew-2"}})
		waitUntilQuiescent()
		disk := tablet.backUpToDisk()
		tablet.edit("order", "crew-2")
		waitUntilQuiescent()
		setUnreachable := func(name string) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.unreachable = name
		}
		setUnreachable("hub")
		tablet.restartFrom(disk)
		waitUntilQuiescent()
		require.ErrorIs(t, tablet.readAsClient("order"), node.ErrNotReady)
		setUnreachable("")
		waitUntilQuiescent()
		waitUntilQuiescent()
		require.NoError(t, tablet.readAsClient("order"))
	})
}

func TestOldDiskIsDetectedWithAFullEpochLog(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.add("hub", node.RoleHub, node.Link{})
		tablet := f.addTablet("tablet", "crew", "hub")
		tablet.edit("order", "crew")
		tablet.sync()
		for range 70 {
			tablet.restartFrom(tablet.disk)
			tablet.edit("order", "crew")
		}
		incarnationID := tablet.getDatabase().IncarnationID()
		if tablet.sync(); tablet.getDatabase().IncarnationID() != incarnationID {
			t.Fatal("an epoch that the log has truncated counts as a rollback")
		}
		oldDisk := tablet.copyDisk()
		tablet.restartFrom(tablet.disk)
		tablet.edit("order", "crew")
		tablet.sync()
		tablet.restartFrom(oldDisk)
		if tablet.sync(); tablet.getDatabase().IncarnationID() == incarnationID {
			t.Error("the old disk was not detected")
		}
	})
}

// restoreBehindIncompleteDepot restores a depot and a tablet with link. Both lack "order", which the hub holds.
func restoreBehindIncompleteDepot(f *fleet, link node.Link) (depot, tablet *member) {
	t := f.t
	f.add("hub", node.RoleHub, node.Link{})
	depot = f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Manual: true})
	tablet = f.add("tablet", node.RoleTablet, link)
	depotDisk := depot.backUpToDisk()
	tablet.edit("first", "crew")
	_, _ = tablet.Sync(t.Context(), databaseName, nil) // fails if a channel is not granted
	tabletDisk := tablet.backUpToDisk()
	tablet.edit("order", "crew", tablet.storeAttachment([]byte("pixels")))
	_, _ = tablet.Sync(t.Context(), databaseName, nil)
	depot.sync()

	tablet.stop()
	depot.restartFrom(depotDisk)
	depot.SetAttachmentsPaused(true)
	_, err := depot.Sync(t.Context(), databaseName, nil)
	require.ErrorIs(t, err, node.ErrIncomplete)
	require.NoError(t, depot.OverrideRecovery(auth.DatabaseName))
	tablet.restartFrom(tabletDisk)
	return depot, tablet
}

func TestOneShotRecoveryPassesAnIncompleteServer(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		_, tablet := restoreBehindIncompleteDepot(newFleet(t), node.Link{Upstreams: buildURLs("depot", "hub"), Channels: []string{"crew"}, Manual: true})
		tablet.sync()
		require.NoError(t, tablet.readAsClient("order"))
	})
}

func TestIncompleteServerEndsNoRecoveryIfAChannelIsNotGranted(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.grants["token"] = store.Access{Name: "tablet", Tier: store.TierDevice, Read: []string{"crew"}, Write: []string{"crew"}}
		depot, tablet := restoreBehindIncompleteDepot(f, node.Link{Upstreams: buildURLs("depot"), Channels: []string{"crew", "other"}, Token: "token"})
		waitUntilQuiescent()
		require.ErrorIs(t, tablet.readAsClient("order"), node.ErrNotReady)
		depot.SetAttachmentsPaused(false)
		depot.sync()
		waitUntilQuiescent()
		require.NoError(t, tablet.readAsClient("order"))
		require.NoError(t, tablet.CheckReady(databaseName))
	})
}

func TestServerWithUnrecoveredDocumentsEndsNoRecovery(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		depot, tablet := restoreBehindIncompleteDepot(f, node.Link{Upstreams: buildURLs("depot"), Channels: []string{"crew"}, Manual: true})
		_, err := tablet.Sync(t.Context(), databaseName, nil)
		require.ErrorIs(t, err, node.ErrIncomplete)
		if status := tablet.getStatus(); status.CaughtUp {
			t.Errorf("status %+v, expected caught_up to be false", status)
		}
		require.ErrorIs(t, tablet.readAsClient("order"), node.ErrNotReady)
		newTablet := f.addTablet("new", "crew", "depot")
		newTablet.sync()
		require.NoError(t, newTablet.CheckReady(databaseName))

		depot.SetAttachmentsPaused(false)
		depot.sync()
		tablet.sync()
		require.NoError(t, tablet.readAsClient("order"))
		require.NoError(t, tablet.CheckReady(databaseName))
	})
}

func TestEmptyTabletDeniesNoDocumentBehindAnIncompleteServer(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		link := node.Link{Database: databaseName, Upstreams: buildURLs("depot"), Channels: []string{"crew"}, Manual: true}
		depot, tablet := restoreBehindIncompleteDepot(newFleet(t), link)
		tablet.restartFrom(vfs.NewCrashableMem(), link)
		tablet.sync()
		tablet.restartFrom(tablet.copyDisk())
		require.ErrorIs(t, tablet.readAsClient("order"), node.ErrNotReady)
		require.ErrorIs(t, tablet.readAsClient("absent"), store.ErrNotFound)
		depot.SetAttachmentsPaused(false)
		depot.sync()
		tablet.sync()
		require.NoError(t, tablet.readAsClient("order"))
		if hashes := tablet.getDatabase().GetUpstreamUnrecovered(); len(hashes) > 0 {
			t.Errorf("GetUpstreamUnrecovered() = %v, expected none", hashes)
		}
	})
}

// checkConnectedTabletFollowsRecovery starts a tablet behind a depot that lacks documentCount documents of another channel.
func checkConnectedTabletFollowsRecovery(t *testing.T, documentCount int, expectedForAbsentID error) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Manual: true})
		hub.edit("order", "crew")
		depot.sync()
		backup := depot.backUpToDisk()
		for index := range documentCount {
			hub.edit(fmt.Sprint("other-", index), "other", hub.storeAttachment([]byte("pixels")))
		}
		depot.restartFrom(backup)
		depot.SetAttachmentsPaused(true)
		depot.requireIncompleteSync()
		require.NoError(t, depot.OverrideRecovery(auth.DatabaseName))
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("depot"), Channels: []string{"crew"}})
		time.Sleep(10 * time.Minute)
		require.NoError(t, tablet.readAsClient("order"))
		for index := range documentCount {
			require.ErrorIs(t, tablet.readAsClient(fmt.Sprint("other-", index)), node.ErrNotReady)
		}
		require.ErrorIs(t, tablet.readAsClient("absent"), expectedForAbsentID)
		depot.SetAttachmentsPaused(false)
		depot.sync()
		time.Sleep(3 * time.Minute)
		require.ErrorIs(t, tablet.readAsClient("other-0"), store.ErrNotFound)
		if status := tablet.getStatus(); !status.CaughtUp {
			t.Errorf("status %+v, expected caught_up to be true", status)
		}
	})
}

func TestConnectedTabletLearnsThatItsServerHasRecovered(t *testing.T) {
	checkConnectedTabletFollowsRecovery(t, 1, store.ErrNotFound)
}

func TestEmptyTabletDeniesNoDocumentThatItsServerCannotList(t *testing.T) {
	checkConnectedTabletFollowsRecovery(t, protocol.MaxUnrecoveredHashes+1, node.ErrNotReady)
}

func TestEmptyTabletRefusesListingsBehindAnIncompleteServer(t *testing.T) {
	for channel, expected := range map[string]error{"crew": node.ErrNotReady, "other": nil} {
		bubbletest.Run(t, func(t *testing.T) {
			link := node.Link{Database: databaseName, Upstreams: buildURLs("depot"), Channels: []string{"crew"}, Manual: true}
			depot, tablet := restoreBehindIncompleteDepot(newFleet(t), link)
			depot.restartFrom(depot.copyDisk())
			depot.SetAttachmentsPaused(true)
			checkListing := func() error {
				handle, err := tablet.OpenClientHandle(tablet.getDatabase(), store.FullAccess)
				require.NoError(t, err)
				return handle.CheckListing()
			}
			link.Channels = []string{channel}
			tablet.restartFrom(vfs.NewCrashableMem(), link)
			tablet.sync()
			require.ErrorIs(t, checkListing(), expected)
			tablet.edit("new", channel)
			require.NoError(t, tablet.readAsClient("new"))

			depot.SetAttachmentsPaused(false)
			depot.sync()
			tablet.sync()
			require.NoError(t, checkListing())
		})
	}
}

func TestUnrecoveredDocumentDoesNotReturnToItsFormerCrew(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Manual: true})
		tablet := f.addTablet("tablet", "crew", "depot")
		hub.edit("order", "crew")
		depot.sync()
		tablet.sync()
		backup := depot.backUpToDisk()
		hub.edit("order", "other", hub.storeAttachment([]byte("pixels")))
		depot.sync()
		tablet.sync()
		depot.restartFrom(backup)
		depot.SetAttachmentsPaused(true)
		_, err := depot.Sync(t.Context(), databaseName, nil)
		require.ErrorIs(t, err, node.ErrIncomplete)
		require.NoError(t, depot.OverrideRecovery(auth.DatabaseName))
		_, err = tablet.Sync(t.Context(), databaseName, nil)
		require.ErrorIs(t, tablet.readAsClient("order"), store.ErrNotFound)
		require.ErrorIs(t, err, node.ErrIncomplete)
		depot.SetAttachmentsPaused(false)
		depot.sync()
		tablet.sync()
		require.ErrorIs(t, tablet.readAsClient("order"), store.ErrNotFound)
	})
}

func TestOnlyUpstreamWithoutAChannelEndsNoRecovery(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.add("hub", node.RoleHub, node.Link{})
		f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew-1"}})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("depot"), Channels: []string{"crew-1", "crew-2"}})
		waitUntilQuiescent()
		disk := tablet.backUpToDisk()
		tablet.edit("order", "crew-2")
		waitUntilQuiescent()
		tablet.restartFrom(disk)
		waitUntilQuiescent()
		require.ErrorIs(t, tablet.readAsClient("order"), node.ErrNotReady)
	})
}

func TestOfflineEditDoesNotReturnAnUnrecoveredDocumentToItsFormerCrew(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub"), Manual: true})
		tablet, offlineTablet := f.addTablet("tablet", "crew", "depot"), f.addTablet("offline", "crew", "depot")
		hub.edit("order", "crew")
		depot.sync()
		tablet.sync()
		offlineTablet.sync()
		backup := depot.backUpToDisk()
		hub.edit("order", "other", hub.storeAttachment([]byte("pixels")))
		depot.sync()
		tablet.sync()
		depot.restartFrom(backup)
		depot.SetAttachmentsPaused(true)
		depot.requireIncompleteSync()
		require.NoError(t, depot.OverrideRecovery(auth.DatabaseName))
		tablet.requireIncompleteSync()
		require.ErrorIs(t, tablet.readAsClient("order"), store.ErrNotFound)

		offlineTablet.edit("order", "crew")
		for _, subscriber := range []*member{offlineTablet, tablet} {
			if _, err := subscriber.Sync(t.Context(), databaseName, nil); err != nil {
				require.ErrorIs(t, err, node.ErrIncomplete)
			}
		}
		if depot.readAsClient("order") == nil {
			t.Fatal("the depot serves the document, expected it to be unrecovered")
		}
		err := tablet.readAsClient("order")
		if err == nil {
			t.Fatalf("the former crew reads the unrecovered document, with the leaves %v", tablet.listLeaves("order"))
		}
		require.ErrorIs(t, err, store.ErrNotFound)
	})
}
