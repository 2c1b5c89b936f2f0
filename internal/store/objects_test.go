package store

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/objecttest"
	"github.com/portmere/coppice/test/require"
)

func openObjectFixture(t *testing.T, fs vfs.FS, server *objecttest.Server, directoryID int64) *fixture {
	t.Helper()
	f := openFixture(t, Options{FS: fs, Objects: server})
	require.NoError(t, f.store.bucket.BindDirectory(directoryID))
	require.NoError(t, f.store.collectObjects(t.Context()))
	return f
}

func (f *fixture) readContent(id string, attachment revtree.Attachment) (string, error) {
	reader, err := f.OpenAttachment(id, attachment.SHA256)
	if err != nil {
		return "", err
	}
	defer reader.Close()
	content, err := io.ReadAll(reader)
	return string(content), err
}

func (f *fixture) requireContent(id string, attachment revtree.Attachment, expected string) {
	f.t.Helper()
	actual, err := f.readContent(id, attachment)
	require.NoError(f.t, err)
	requireEqual(f.t, "content of "+id, actual, expected)
}

func (f *fixture) compactAndCountObjects() int {
	f.t.Helper()
	f.store.SetPeerCoverage(func(string) time.Time { return time.Now().Add(time.Hour) })
	return f.countObjectsWithoutPeer()
}

func (f *fixture) countObjectsWithoutPeer() int {
	f.t.Helper()
	require.NoError(f.t, f.db.Compact(f.t.Context()))
	return len(f.options.Objects.(*objecttest.Server).ListNames("objects/"))
}

func TestObjectOutlivesItsLastReferenceByTheRetention(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := openFixture(t, Options{FS: vfs.NewCrashableMem(), Objects: new(objecttest.Server), ObjectRetention: time.Hour})
		kept := f.putAttachments("kept", "a", "first")[0]
		f.putAttachments("duplicate", "a", "first")
		f.putAttachments("replaced", "a", "second")
		f.putAttachments("replaced", "a")
		requireEqual(t, "objects within the retention", f.compactAndCountObjects(), 3)
		time.Sleep(time.Hour)
		requireEqual(t, "objects after the retention", f.compactAndCountObjects(), 1)
		f.requireContent("kept", kept, "first")

		require.NoError(t, f.store.DeleteDatabase("orders"))
		f.reopen()
		time.Sleep(time.Hour)
		requireEqual(t, "objects before a backup", f.compactAndCountObjects(), 1)
		require.NoError(t, f.store.ConfirmBackup(f.store.BeginBackup()))
		requireEqual(t, "objects of a deleted database", f.compactAndCountObjects(), 0)
	})
}

func TestOpenReaderKeepsItsObject(t *testing.T) {
	f := openObjectFixture(t, vfs.NewCrashableMem(), new(objecttest.Server), 1)
	reader, err := f.OpenAttachment("a", f.putAttachments("a", "a", "content")[0].SHA256)
	require.NoError(t, err)
	f.putAttachments("b", "a", "content")
	requireEqual(t, "objects during the read", f.compactAndCountObjects(), 2)
	require.NoError(t, reader.Close())
	requireEqual(t, "objects after the read", f.compactAndCountObjects(), 1)
}

func TestCopiesOfADirectoryKeepEachOthersObjects(t *testing.T) {
	for name, copyDirectoryID := range map[string]int64{"copied files": 2, "block-level clone": 1} {
		t.Run(name, func(t *testing.T) {
			server, fs := new(objecttest.Server), vfs.NewCrashableMem()
			original := openObjectFixture(t, fs, server, 1)
			first, second := original.putAttachments("a", "a", "first")[0], original.putAttachments("b", "a", "second")[0]
			clone := openObjectFixture(t, fs.CrashClone(vfs.CrashCloneCfg{}), server, copyDirectoryID)
			original.putAttachments("a", "a")
			original.compactAndCountObjects()
			clone.putAttachments("b", "a")
			clone.compactAndCountObjects()
			original.requireContent("b", second, "second")
			clone.requireContent("a", first, "first")
		})
	}
}

func TestUnreadableHoldStopsCollection(t *testing.T) {
	server := new(objecttest.Server)
	f := openObjectFixture(t, vfs.NewCrashableMem(), server, 1)
	attachment := f.putAttachments("a", "a", "content")[0]
	var backup bytes.Buffer
	require.NoError(t, f.store.BackupReferences(t.Context(), &backup, "backup"))
	f.putAttachments("a", "a")
	requireEqual(t, "objects with a hold", f.compactAndCountObjects(), 1)
	server.UpdateObjects(func(objects map[string][]byte) { objects["holds/backup"] = objects["holds/backup"][:32] })
	requireEqual(t, "objects with a truncated hold", f.compactAndCountObjects(), 1)

	options := Options{FS: vfs.NewCrashableMem(), Directory: fixtureDirectory, Objects: server}
	require.NoError(t, Restore(&backup, options))
	openFixture(t, options).requireContent("a", attachment, "content")
}

func TestFailedUploadIsNotAcknowledgedAndLeavesNoObject(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		server := new(objecttest.Server)
		f := openObjectFixture(t, vfs.NewCrashableMem(), server, 1)
		attachment := f.putAttachments("a", "a", "content")[0]
		for _, fault := range []objecttest.Fault{objecttest.FaultLostReplies, objecttest.FaultRefused, objecttest.FaultStalled} {
			server.SetFault(fault)
			startTime := time.Now()
			for range 3 {
				_, err := writeAttachments(f.Handle, "b", "a", "other")
				require.ErrorIs(t, err, blob.ErrUnavailable)
			}
			if elapsed := time.Since(startTime); elapsed > objecttest.StallTimeout {
				t.Errorf("three writes under fault %d took %v, expected at most one timeout", fault, elapsed)
			}
			edit := newEdit("a", f.getLeaves("a")[0], "edited during the outage", "a")
			edit.AttachmentStubs = []AttachmentStub{{Name: attachment.Name}}
			f.apply(edit)
			server.SetFault(objecttest.FaultNone)
			time.Sleep(2 * objecttest.StallTimeout)
		}
		requireEqual(t, "leaves of the failed write", len(f.getLeaves("b")), 0)
		requireEqual(t, "objects", f.compactAndCountObjects(), 1)
		requireEqual(t, "damage", f.store.Damage(), nil)
	})
}

func TestDamagedObjectIsNeverReturned(t *testing.T) {
	server := new(objecttest.Server)
	f := openObjectFixture(t, vfs.NewCrashableMem(), server, 1)
	content := strings.Repeat("photo", 30_000)
	attachment := f.putAttachments("a", "a", content)[0]
	name := server.ListNames("objects/")[0]
	for description, damage := range map[string]func([]byte) []byte{
		"absent":    func([]byte) []byte { return nil },
		"truncated": func(stored []byte) []byte { return stored[:100_000] },
		"changed":   func(stored []byte) []byte { return bytes.Replace(stored, []byte("photo"), []byte("other"), 1) },
	} {
		var intact []byte
		server.UpdateObjects(func(objects map[string][]byte) { intact, objects[name] = objects[name], damage(objects[name]) })
		if _, err := f.readContent("a", attachment); !errors.Is(err, blob.ErrCorruption) {
			t.Errorf("read of an object that is %s: error %v, expected corruption", description, err)
		}
		_, err := f.readContent("a", attachment)
		require.ErrorIs(t, err, ErrCorruption)
		sought, _ := f.WatchSoughtAttachments()
		requireEqual(t, "content to request from peers", sought, []SoughtAttachment{{"a", attachment.SHA256, attachment.Length}})
		requireEqual(t, "objects", f.compactAndCountObjects(), 1)
		server.UpdateObjects(func(objects map[string][]byte) { objects[name] = intact })
		f.requireContent("a", attachment, content)
	}
}

func TestRepairChangesNoUndamagedDirectoryWithoutItsBucket(t *testing.T) {
	f := openObjectFixture(t, vfs.NewCrashableMem(), new(objecttest.Server), 1)
	f.putAttachments("a", "a", "content")
	image := readDiskImage(t, cloneWithUnsyncedData(f.options.FS.(*vfs.MemFS)))
	options := image.buildOptions(t)
	_, err := Repair(options)
	require.ErrorIs(t, err, blob.ErrUnavailable)
	requireEqual(t, "manifests", readDiskImage(t, options.FS).listPaths("MANIFEST-"), image.listPaths("MANIFEST-"))
}
