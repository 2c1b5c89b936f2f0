package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func TestOldDiskIsDetectedAfterManyOfflineStarts(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.add("hub", node.RoleHub, node.Link{})
		tablet := f.addTablet("tablet", "crew", "hub")
		tablet.edit("order", "crew")
		tablet.sync()
		oldDisk := tablet.copyDisk()
		tablet.restartFrom(tablet.disk)
		tablet.edit("order", "crew")
		tablet.sync()
		tablet.restartFrom(oldDisk)
		for range 70 {
			tablet.edit("other", "crew")
			tablet.restartFrom(tablet.disk)
		}
		incarnationID := tablet.getDatabase().IncarnationID()
		if tablet.sync(); tablet.getDatabase().IncarnationID() == incarnationID {
			t.Error("the old disk was not detected")
		}
		tablet.requireGenerations("order", 2)
	})
}

// The original and its clone share a replica id, which is the id of the original's current epoch.
func TestLaterStateOfACloneStartsOneRecoveryOfTheOriginal(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.add("hub", node.RoleHub, node.Link{})
		original, clone := f.addTablet("original", "crew", "hub"), f.addTablet("clone", "crew", "hub")
		original.sync()
		clone.restartFrom(original.copyDisk())
		clone.edit("order", "other") // The original stays empty, so no upload of its own replaces what the hub has seen.
		clone.sync()
		for range 3 {
			original.sync()
		}
		if rollbackCount := original.Statistics().Rollbacks; rollbackCount != 1 {
			t.Errorf("Rollbacks = %d, expected 1", rollbackCount)
		}
	})
}

func TestOnlyHubOnAVolumeSnapshotDeniesNoLostDocument(t *testing.T) {
	knownbug.ExpectFailure(t, 34, "document not found")
	bubbletest.Run(t, func(t *testing.T) {
		hub := newFleet(t).add("hub", node.RoleHub, node.Link{})
		snapshot := hub.copyDisk()
		hub.edit("order", "crew")
		hub.restartFrom(snapshot)
		handle, err := hub.OpenClientHandle(hub.getDatabase(), store.FullAccess)
		if err == nil {
			err = handle.View("order", func(*store.Document) error { return nil })
		}
		require.ErrorIs(t, err, node.ErrNotReady)
	})
}

func TestOldBackupOfTheOnlyHubGetsADroppedEditBack(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.addTablet("tablet", "crew", "hub")
		hub.edit("order", "crew")
		tablet.sync()
		backup := hub.backUpToDisk()
		tablet.edit("order", "archive")
		tablet.sync()
		tablet.sync()
		time.Sleep(365 * 24 * time.Hour)
		tablet.sync()
		hub.restartFrom(backup)
		tablet.sync()
		hub.requireGenerations("order", 2)
	})
}
