package store

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/disktest"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/objecttest"
	"github.com/portmere/coppice/test/require"
)

func TestCloseWaitsForAnAbandonedFsync(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		fs := vfs.NewMem()
		f := openFixture(t, Options{FS: fs})
		created, err := fs.Create("photo", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		file, startTime := &stallAwareFile{File: created, store: f.store, isAbandoned: true}, time.Now()
		file.syncs.Go(func() { time.Sleep(time.Minute) })
		defer file.syncs.Wait()
		require.NoError(t, file.Close())
		require.NoError(t, f.store.Close())
		requireEqual(t, "duration of Close", time.Since(startTime), time.Minute)
		f.open()
	})
}

func TestCloneSparesTheObjectsOfAStoppedOriginal(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		server, fs := new(objecttest.Server), vfs.NewCrashableMem()
		original := openObjectFixture(t, fs, server, 1)
		original.putAttachments("a", "a", "content")
		clone := openObjectFixture(t, fs.CrashClone(vfs.CrashCloneCfg{}), server, 1)
		require.NoError(t, original.store.Close())
		clone.putAttachments("a", "a")
		clone.countObjectsWithoutPeer()
		time.Sleep(3 * objectCollectionInterval)
		requireEqual(t, "objects", clone.compactAndCountObjects(), 1)
		original.open()
	})
}

// checkCloneOfALostOriginal starts a snapshot at clonePath. Its original runs for runDuration after the snapshot, and then loses the bucket.
func checkCloneOfALostOriginal(t *testing.T, runDuration time.Duration, clonePath string) {
	bubbletest.Run(t, func(t *testing.T) {
		server, fs := new(objecttest.Server), vfs.NewCrashableMem()
		original := openObjectFixture(t, fs, server, 1)
		original.putAttachments("a", "a", "content")
		ctx, cancel := context.WithCancel(t.Context())
		go original.store.MaintainObjects(ctx)
		time.Sleep(time.Second)
		snapshot := fs.CrashClone(vfs.CrashCloneCfg{})
		time.Sleep(runDuration)
		cancel()

		require.NoError(t, snapshot.Rename(fixtureDirectory, "mount"))
		require.NoError(t, snapshot.Rename("mount", clonePath))
		clone := openFixture(t, Options{FS: snapshot, Directory: clonePath, Objects: server})
		require.NoError(t, clone.store.bucket.BindDirectory(1))
		clone.putAttachments("a", "a")
		clone.compactAndCountObjects()
		time.Sleep(3 * objectCollectionInterval)
		requireEqual(t, "objects", clone.compactAndCountObjects(), 1)
	})
}

func TestCloneInAnotherLocationIsANewUploader(t *testing.T) {
	checkCloneOfALostOriginal(t, 0, "clone")
}

func TestCloneOfAStoppedNodeIsANewUploader(t *testing.T) {
	server, fs := new(objecttest.Server), vfs.NewCrashableMem()
	original := openObjectFixture(t, fs, server, 1)
	attachment := original.putAttachments("a", "a", "content")[0]
	require.NoError(t, original.store.Close())
	snapshot := fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, snapshot.Rename(fixtureDirectory, "clone"))
	clone := openFixture(t, Options{FS: snapshot, Directory: "clone", Objects: server})
	require.NoError(t, clone.store.bucket.BindDirectory(1))
	clone.putAttachments("a", "a")
	clone.compactAndCountObjects()
	original.open()
	original.requireContent("a", attachment, "content")
}

func TestCloneOfANodeThatRanOnIsANewUploader(t *testing.T) {
	checkCloneOfALostOriginal(t, identityInterval, fixtureDirectory)
}

// Nothing distinguishes this clone from the original after a crash, but no peer or backup holds its removal.
func TestCloneInTheSameLocationSparesAnOriginalThatIsCutOff(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		server, fs := new(objecttest.Server), vfs.NewCrashableMem()
		openObjectFixture(t, fs, server, 1).putAttachments("a", "a", "content")
		clone := openObjectFixture(t, fs.CrashClone(vfs.CrashCloneCfg{}), server, 1)
		require.NoError(t, clone.store.ConfirmBackup(clone.store.BeginBackup()))
		clone.putAttachments("a", "a")
		clone.countObjectsWithoutPeer()
		time.Sleep(365 * 24 * time.Hour)
		requireEqual(t, "objects", clone.countObjectsWithoutPeer(), 1)
		requireEqual(t, "GetUncoveredCount", clone.store.bucket.GetUncoveredCount(), 1)
	})
}

func TestBackedUpCloneInTheSameLocationSparesAnOriginalThatIsCutOff(t *testing.T) {
	knownbug.ExpectFailure(t, 19, "the original cannot read its photo")
	bubbletest.Run(t, func(t *testing.T) {
		server, fs := new(objecttest.Server), vfs.NewCrashableMem()
		original := openObjectFixture(t, fs, server, 1)
		photo := original.putAttachments("a", "a", "content")[0]
		clone := openObjectFixture(t, fs.CrashClone(vfs.CrashCloneCfg{}), server, 1)
		clone.putAttachments("a", "a")
		clone.compactAndCountObjects()
		time.Sleep(365 * 24 * time.Hour)
		require.NoError(t, clone.store.ConfirmBackup(clone.store.BeginBackup()))
		clone.countObjectsWithoutPeer()
		if _, err := original.readContent("a", photo); err != nil {
			t.Errorf("the original cannot read its photo: %v", err)
		}
	})
}

func TestSnapshotOlderThanTheRetentionKeepsItsPhotos(t *testing.T) {
	knownbug.ExpectFailure(t, 24, "the snapshot cannot read its photo")
	bubbletest.Run(t, func(t *testing.T) {
		server, fs := new(objecttest.Server), vfs.NewCrashableMem()
		hub := openObjectFixture(t, fs, server, 1)
		photo := hub.putAttachments("a", "a", "content")[0]
		snapshot := fs.CrashClone(vfs.CrashCloneCfg{})
		hub.putAttachments("a", "a")
		hub.compactAndCountObjects()
		time.Sleep(365 * 24 * time.Hour)
		hub.compactAndCountObjects()
		if _, err := openObjectFixture(t, snapshot, server, 1).readContent("a", photo); err != nil {
			t.Errorf("the snapshot cannot read its photo: %v", err)
		}
	})
}

func TestTabletWithAlmostNoFreeSpaceRegainsSpace(t *testing.T) {
	knownbug.ExpectFailure(t, 79, "the tablet refuses a write")
	checkTabletRegainsSpace(t, 64<<20)
}

func TestTabletRegainsSpaceAfterAnotherProgramHasFilledItsDisk(t *testing.T) {
	checkTabletRegainsSpace(t, 256<<20)
}

func checkTabletRegainsSpace(t *testing.T, diskBytes int64) {
	bubbletest.Run(t, func(t *testing.T) {
		disk := disktest.NewFS(vfs.NewMem(), diskBytes)
		tablet := openFixture(t, Options{FS: disk})
		var revisions []revtree.RevisionID
		for index := range 30 {
			revisions = append(revisions, tablet.put(fmt.Sprint(index), buildIncompressibleText(index, 1_300_000), "crew"))
		}
		tablet.waitForReclamation()
		disk.Fill(2 << 20)
		tablet.db.engine.freeSpaceExpiry.Store(0)
		for index, revision := range revisions[:15] {
			tablet.apply(Edit{ID: fmt.Sprint(index), Parent: revision, Deleted: true})
		}
		tablet.waitForReclamation()
		if results, err := tablet.Write([]Edit{newEdit("new", revtree.RevisionID{}, "text", "crew")}); err != nil || results[0].Err != nil {
			t.Errorf("the tablet refuses a write: %v, %v", results, err)
		}
	})
}

func TestPeersShareTheLeasesOfOneState(t *testing.T) {
	f := newFixture(t)
	photos := f.putAttachments("a", "crew", "1", "2", "3")
	for peer := range 100 {
		content, err := f.ServeAttachment(fmt.Sprint(peer), "a", photos[0].SHA256)
		require.NoError(t, err)
		require.NoError(t, content.Close())
	}
	if actual := f.db.blobIndex.leases.count.Load(); actual > 103 {
		t.Errorf("leases = %d, expected at most 103", actual)
	}
	f.putAttachments("a", "crew")
	for peer := range 99 {
		f.ReleaseServedAttachments(fmt.Sprint(peer))
	}
	require.NoError(t, f.db.Compact(t.Context()))
	content, err := f.ServeAttachment("99", "a", photos[2].SHA256)
	require.NoError(t, err)
	require.NoError(t, content.Close())
	f.ReleaseServedAttachments("99")
	requireEqual(t, "leases after the last release", f.db.blobIndex.leases.count.Load(), 0)
}

func TestLeasesOfOnePeerAreBounded(t *testing.T) {
	f := newFixture(t)
	photo := f.putBlob("photo", "pixels")
	edits := make([]Edit, maxServedStateCount*3/2)
	for index := range edits {
		edits[index] = Edit{ID: fmt.Sprint(index), Attachments: []revtree.Attachment{photo}}
	}
	_, err := f.Write(edits)
	require.NoError(t, err)
	for _, edit := range edits {
		content, err := f.ServeAttachment("peer", edit.ID, photo.SHA256)
		require.NoError(t, err)
		require.NoError(t, content.Close())
	}
	if actual := f.db.blobIndex.leases.count.Load(); actual > 2*maxServedStateCount {
		t.Errorf("leases = %d, expected at most %d", actual, 2*maxServedStateCount)
	}
}
