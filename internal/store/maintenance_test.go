package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// replaceAttachment gives id a new revision whose only attachment has content.
func (f *fixture) replaceAttachment(id, content string) revtree.Attachment {
	f.t.Helper()
	info, release, err := f.db.Blobs().Put(bytes.NewReader([]byte(content)))
	require.NoError(f.t, err)
	defer release()
	edit := Edit{ID: id, Attachments: []revtree.Attachment{{Name: "photo", ContentType: "image/jpeg", Length: info.Length, SHA256: info.SHA256, MD5: info.MD5}}}
	if leaves := f.getLeaves(id); len(leaves) > 0 {
		edit.Parent = leaves[0]
	}
	f.apply(edit)
	return edit.Attachments[0]
}

func TestBackupUnderWritesAndCompactionIsConsistent(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.db.SetRevsLimit(500))
	require.NoError(t, f.PutLocal("settings", []byte("{}"), 3))
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		for step := range 200 {
			f.replaceAttachment(fmt.Sprint(step%5), fmt.Sprint("pixels", step))
			if step%10 == 0 {
				if err := f.db.Compact(t.Context()); err != nil {
					t.Errorf("Compact() = %v", err)
				}
			}
		}
	}()
	defer func() { <-finished }()
	for isLast := false; !isLast; {
		isLast = isSignalled(finished)
		sequence := f.db.DurableSequence()
		var archive bytes.Buffer
		require.NoError(t, f.store.Backup(t.Context(), &archive))
		disk := vfs.NewCrashableMem()
		require.NoError(t, Restore(&archive, Options{Directory: fixtureDirectory, FS: disk, Profile: ProfileTablet}))
		t.Run("restored", func(t *testing.T) {
			restored := openFixture(t, Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})})
			requireEqual(t, "the backup has all earlier writes", restored.db.DurableSequence() >= sequence, true)
			requireEqual(t, "NeedsRecovery", restored.db.NeedsRecovery(), true)
			requireEqual(t, "RevsLimit", restored.db.RevsLimit(), 500)
			requireEqual(t, "first epoch", restored.db.Epochs()[0], f.db.Epochs()[0])
			_, version, err := restored.GetLocal("settings")
			require.NoError(t, err)
			requireEqual(t, "local version", version, 3)
		})
	}
}

func TestRestoreRefusesDamagedBackupAndLeavesNoStore(t *testing.T) {
	f := newFixture(t)
	f.replaceAttachment("a", "pixels")
	var archive bytes.Buffer
	require.NoError(t, f.store.Backup(t.Context(), &archive))
	intact := archive.Bytes()
	require.ErrorIs(t, Restore(bytes.NewReader(intact), f.options), ErrInvalidArgument)

	options := Options{Directory: fixtureDirectory, FS: vfs.NewMem(), Profile: ProfileTablet}
	for offset := len(intact) - 1; offset >= 0; offset -= 13 {
		modified := bytes.Clone(intact)
		modified[offset] ^= 0xff
		for _, damaged := range [][]byte{intact[:offset], modified} {
			if err := Restore(bytes.NewReader(damaged), options); !errors.Is(err, ErrCorruption) && !errors.Is(err, ErrUnsupportedFormat) {
				t.Fatalf("Restore() with damage at offset %d = %v, expected ErrCorruption or ErrUnsupportedFormat", offset, err)
			}
			names, err := options.FS.List(fixtureDirectory)
			require.NoError(t, err)
			slices.Sort(names)
			requireEqual(t, "directory entries", names, []string{kv.LockFileName, restoreMarkerFileName})
		}
	}
	require.NoError(t, Restore(bytes.NewReader(intact), options))
}

func TestCloseDoesNotWaitForBlockedBackup(t *testing.T) {
	f := newFixture(t)
	recorded, random := newHistory(), rand.New(rand.NewPCG(1, 1))
	for index := range 100 {
		require.NoError(t, recorded.extend(t, f.store, fmt.Sprint(index), random))
	}
	source, destination := io.Pipe()
	result := make(chan error)
	go func() { result <- f.store.Backup(t.Context(), destination) }()
	_, err := io.CopyN(io.Discard, source, 100)
	require.NoError(t, err)
	f.reopen()
	go func() { _, _ = io.Copy(io.Discard, source) }()
	require.ErrorIs(t, <-result, ErrClosed)
	require.NoError(t, destination.Close())
}

func TestCompactReclaimsSpace(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := openFixture(t, Options{FS: vfs.NewCrashableMem(), Directory: fixtureDirectory, Profile: ProfileDepot})
		replaced, kept := f.replaceAttachment("a", "old"), f.replaceAttachment("a", "new")
		recorded, random := newHistory(), rand.New(rand.NewPCG(1, 1))
		for step := range 400 {
			require.NoError(t, recorded.extend(t, f.store, fmt.Sprint(step%10), random))
		}
		staged := parsePath(t, "1-expired", "1-recent")
		require.NoError(t, f.StageBodies("b", []StagedBody{{Revision: staged[0], Body: []byte("{}")}}))
		time.Sleep(stagedLifetime)
		require.NoError(t, f.StageBodies("b", []StagedBody{{Revision: staged[1], Body: []byte("{}")}}))
		require.NoError(t, f.db.SetRevsLimit(3))
		before := f.db.Info()

		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, f.db.Compact(cancelled), context.Canceled)
		require.NoError(t, f.db.Compact(t.Context()))

		requireEqual(t, "Info", f.db.Info(), before)
		requireEqual(t, "tables hold only the 10 current bodies", f.db.EstimateDiskBytes() < 10*8000+10000, true)
		require.NoError(t, f.View("0", func(d *Document) error {
			requireEqual(t, "path length", len(d.State.Path(d.State.Winner().ID)), 3)
			return nil
		}))
		_, err := f.db.Blobs().Verify(replaced.SHA256)
		require.ErrorIs(t, err, blob.ErrNotFound)
		content, err := f.OpenAttachment("a", kept.SHA256)
		require.NoError(t, err)
		require.NoError(t, content.Close())
		for index, revision := range staged {
			value, err := f.db.readDurableValue(f.buildStagedKey("b", revision))
			require.NoError(t, err)
			requireEqual(t, "presence of "+revision.String(), value != nil, index == 1)
		}
	})
}

func TestDeleteDatabaseFreesTables(t *testing.T) {
	f := newFixture(t)
	recorded, random := newHistory(), rand.New(rand.NewPCG(1, 1))
	for index := range 100 {
		require.NoError(t, recorded.extend(t, f.store, fmt.Sprint(index), random))
	}
	require.NoError(t, f.db.Compact(t.Context()))
	require.NoError(t, f.store.DeleteDatabase("orders"))
	require.WaitUntil(t, "the tables are gone", func() bool { return f.db.engine.Metrics().Total().TablesSize < 100_000 })
}

func TestCompactKeepsBlobsOfCorruptDocument(t *testing.T) {
	f := newFixture(t)
	f.isDamaged = true
	photo := f.replaceAttachment("a", "pixels")
	f.damageRecord("a")
	require.ErrorIs(t, f.db.Compact(t.Context()), ErrCorruption)
	_, err := f.db.Blobs().Verify(photo.SHA256)
	require.NoError(t, err)
}

func TestDataFilesArePrivate(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no permission bits")
	}
	f := openFixture(t, Options{Directory: filepath.Join(t.TempDir(), "data")})
	f.replaceAttachment("a", "pixels")
	require.NoError(t, f.db.Compact(t.Context()))
	f.reopen()
	_, err := Open(f.options)
	requireEqual(t, "a second Open reports the lock", strings.Contains(fmt.Sprint(err), "in use by another process"), true)
	require.NoError(t, f.store.Close())
	require.NoError(t, filepath.WalkDir(f.options.Directory, func(path string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		info, err := entry.Info()
		require.NoError(t, err)
		requireEqual(t, "group and other permissions of "+path, info.Mode().Perm()&0o077, 0)
		return nil
	}))
	f.open()
}
