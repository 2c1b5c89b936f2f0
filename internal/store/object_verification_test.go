package store

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/objecttest"
	"github.com/portmere/coppice/test/require"
)

func TestUploadThatTheServerDiscardsIsNotStored(t *testing.T) {
	for _, fault := range []objecttest.Fault{objecttest.FaultDiscardedWrites, objecttest.FaultFixedResponse} {
		bubbletest.Run(t, func(t *testing.T) {
			server, f := new(objecttest.Server), openFixture(t, Options{FS: vfs.NewCrashableMem()})
			attachment := f.putAttachments("a", "a", "content")[0]
			f.options.Objects = server
			f.reopen()

			server.SetFault(fault)
			_, err := f.store.MigrateAttachments(t.Context())
			require.ErrorIs(t, err, blob.ErrUnavailable)
			_, err = writeAttachments(f.Handle, "b", "a", "other")
			require.ErrorIs(t, err, blob.ErrUnavailable)
			require.ErrorIs(t, f.store.bucket.PutHold(t.Context(), "backup", nil), blob.ErrUnavailable)
			f.requireContent("a", attachment, "content")
		})
	}
}

func TestFixedResponseIsAnOutageAndNoDamage(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		server := new(objecttest.Server)
		f := openObjectFixture(t, vfs.NewCrashableMem(), server, 1)
		attachment := f.putAttachments("a", "a", "content")[0]
		server.SetFault(objecttest.FaultFixedResponse)
		_, err := f.readContent("a", attachment)
		require.ErrorIs(t, err, blob.ErrUnavailable)
		time.Sleep(time.Second)
		_, err = f.db.blobs.Verify(attachment.SHA256)
		require.ErrorIs(t, err, blob.ErrUnavailable)
		server.SetFault(objecttest.FaultNone)
		time.Sleep(time.Second)
		f.requireContent("a", attachment, "content")
		requireEqual(t, "damage", f.store.Damage(), nil)
	})
}

func TestFlippedBitInAnObjectIsCorrected(t *testing.T) {
	content := strings.Repeat("photo", 30_000)
	for _, isQuarantined := range []bool{false, true} {
		for _, offset := range []int{0, 100_000, len(content) + 1} {
			server := new(objecttest.Server)
			f := openObjectFixture(t, vfs.NewCrashableMem(), server, 1)
			attachment := f.putAttachments("a", "a", content)[0]
			if isQuarantined {
				server.SetFault(objecttest.FaultEmpty)
				_, err := f.readContent("a", attachment)
				require.ErrorIs(t, err, blob.ErrCorruption)
				server.SetFault(objecttest.FaultNone)
			}
			name := server.ListNames("objects/")[0]
			server.UpdateObjects(func(objects map[string][]byte) {
				objects[name] = bytes.Clone(objects[name])
				objects[name][offset] ^= 4
			})
			f.requireContent("a", attachment, content)
			_, err := f.db.blobs.Verify(attachment.SHA256)
			require.NoError(t, err)
		}
	}
}

func TestNothingIsDeletedWhileListingsAreEmpty(t *testing.T) {
	server := new(objecttest.Server)
	f := openObjectFixture(t, vfs.NewCrashableMem(), server, 1)
	f.putAttachments("a", "a", "content")
	require.NoError(t, f.store.BackupReferences(t.Context(), io.Discard, "first"))
	server.SetFault(objecttest.FaultEmptyListings)
	require.ErrorIs(t, f.store.BackupReferences(t.Context(), io.Discard, "second"), blob.ErrUnlisted)
	f.putAttachments("a", "a")
	requireEqual(t, "held objects", f.compactAndCountObjects(), 1)
}

func TestRestoreHoldsItsObjects(t *testing.T) {
	server := new(objecttest.Server)
	f := openObjectFixture(t, vfs.NewCrashableMem(), server, 1)
	attachment := f.putAttachments("a", "a", "content")[0]
	var backup bytes.Buffer
	require.NoError(t, f.store.BackupReferences(t.Context(), &backup, "backup"))
	unreachable := new(objecttest.Server)
	unreachable.SetFault(objecttest.FaultRefused)
	options := Options{FS: vfs.NewCrashableMem(), Directory: fixtureDirectory, Objects: unreachable}
	require.ErrorIs(t, Restore(bytes.NewReader(backup.Bytes()), options), blob.ErrUnavailable)
	options.Objects = server
	require.NoError(t, Restore(&backup, options))

	require.NoError(t, f.store.bucket.ReleaseHold(t.Context(), "backup"))
	f.putAttachments("a", "a")
	requireEqual(t, "objects of the restored directory", f.compactAndCountObjects(), 1)
	openFixture(t, options).requireContent("a", attachment, "content")
}

func TestRestoreIntoAWrongBucketHoldsItsObjectsAtTheStart(t *testing.T) {
	server := new(objecttest.Server)
	f := openObjectFixture(t, vfs.NewCrashableMem(), server, 1)
	attachment := f.putAttachments("a", "a", "content")[0]
	var backup bytes.Buffer
	require.NoError(t, f.store.BackupReferences(t.Context(), &backup, "backup"))
	fs := vfs.NewCrashableMem()
	require.NoError(t, Restore(&backup, Options{FS: fs, Directory: fixtureDirectory, Objects: new(objecttest.Server)}))
	restored := openObjectFixture(t, fs, server, 2)

	require.NoError(t, f.store.bucket.ReleaseHold(t.Context(), "backup"))
	f.putAttachments("a", "a")
	requireEqual(t, "objects of the restored directory", f.compactAndCountObjects(), 1)
	restored.requireContent("a", attachment, "content")
	requireEqual(t, "the alarm is raised", restored.store.Damage() != nil, true)
}

func TestCloneOfARunningNodeWaitsForTheOriginalsHold(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		server, fs := new(objecttest.Server), vfs.NewCrashableMem()
		original := openObjectFixture(t, fs, server, 1)
		attachment := original.putAttachments("a", "a", "content")[0]
		clone := openObjectFixture(t, fs.CrashClone(vfs.CrashCloneCfg{}), server, 1)
		clone.putAttachments("a", "a")
		requireEqual(t, "objects before the original's collection", clone.countObjectsWithoutPeer(), 1)

		time.Sleep(objectCollectionInterval)
		original.compactAndCountObjects()
		clone.putAttachments("b", "a", "other")
		clone.putAttachments("b", "a")
		clone.compactAndCountObjects()
		time.Sleep(2 * objectCollectionInterval)
		requireEqual(t, "objects after the delay", clone.compactAndCountObjects(), 1)
		original.requireContent("a", attachment, "content")
	})
}

func TestCleanRestartDoesNotDelayCollection(t *testing.T) {
	f := openObjectFixture(t, vfs.NewCrashableMem(), new(objecttest.Server), 1)
	f.putAttachments("a", "a", "content")
	f.reopen()
	require.NoError(t, f.store.bucket.BindDirectory(1))
	f.putAttachments("a", "a")
	requireEqual(t, "objects", f.compactAndCountObjects(), 0)
}

func TestObjectThatTheServerCannotReadIsDamaged(t *testing.T) {
	server := new(objecttest.Server)
	f := openObjectFixture(t, vfs.NewCrashableMem(), server, 1)
	attachment := f.putAttachments("a", "a", "content")[0]
	server.SetFault(objecttest.FaultShortReads)
	f.requireContent("a", attachment, "content")
	requireEqual(t, "damage", f.store.Damage(), nil)

	server.SetFault(objecttest.FaultAbortedReads)
	_, err := f.readContent("a", attachment)
	require.ErrorIs(t, err, blob.ErrCorruption)
	requireEqual(t, "alarm is raised", f.store.Damage() != nil, true)
	server.SetFault(objecttest.FaultNone)
	f.requireContent("a", attachment, "content")
}

func TestObjectOfAnotherAttachmentIsNeverReturned(t *testing.T) {
	const trailerBytes = 40
	for name, test := range map[string]struct {
		length, otherLength, readLength int
		keepsTrailer                    bool
	}{
		"one chunk":                {1000, 1000, 10, false},
		"equal lengths":            {200_000, 200_000, 200_000, false},
		"range of a shorter one":   {300_000, 200_000, 100_000, false},
		"range of a longer one":    {200_000, 300_000, 100_000, false},
		"other chunks, whole read": {200_000, 200_000, 200_000, true},
	} {
		t.Run(name, func(t *testing.T) {
			server := new(objecttest.Server)
			f := openObjectFixture(t, vfs.NewCrashableMem(), server, 1)
			attachment := f.putAttachments("a", "a", strings.Repeat("a", test.length))[0]
			other := f.putAttachments("b", "a", strings.Repeat("b", test.otherLength))[0]
			name, otherName := findObjectName(server, attachment.SHA256), findObjectName(server, other.SHA256)
			server.UpdateObjects(func(objects map[string][]byte) {
				wrong := bytes.Clone(objects[otherName])
				if test.keepsTrailer {
					copy(wrong[len(wrong)-trailerBytes:], objects[name][len(wrong)-trailerBytes:])
				}
				objects[name] = wrong
			})
			content, err := f.FetchAttachment(t.Context(), "a", attachment.SHA256)
			if err == nil {
				defer content.Close()
				_, err = io.ReadFull(content, make([]byte, test.readLength))
			}
			if !errors.Is(err, blob.ErrCorruption) && !errors.Is(err, ErrCorruption) {
				t.Fatalf("read error %v, expected corruption", err)
			}
			sought, _ := f.WatchSoughtAttachments()
			requireEqual(t, "content to request from peers", sought, []SoughtAttachment{{"a", attachment.SHA256, attachment.Length}})
			requireEqual(t, "alarm", f.store.Damage() != nil, true)
			f.putAttachments("c", "a", strings.Repeat("a", test.length))
			f.requireContent("a", attachment, strings.Repeat("a", test.length))
		})
	}
}

func TestDamagedTrailerOfAnObjectIsCorrected(t *testing.T) {
	server, content := new(objecttest.Server), strings.Repeat("photo", 30_000)
	f := openObjectFixture(t, vfs.NewCrashableMem(), server, 1)
	attachment := f.putAttachments("a", "a", content)[0]
	name := findObjectName(server, attachment.SHA256)
	server.UpdateObjects(func(objects map[string][]byte) { objects[name] = objects[name][:len(objects[name])-1] })
	for range 2 {
		f.requireContent("a", attachment, content)
		requireEqual(t, "count of the damaged and the corrected object", len(server.ListNames("objects/")), 2)
	}
}

func findObjectName(server *objecttest.Server, sha [32]byte) string {
	names := server.ListNames("objects/")
	return names[slices.IndexFunc(names, func(name string) bool { return strings.Contains(name, hex.EncodeToString(sha[:])) })]
}
