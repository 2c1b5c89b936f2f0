package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestBackupOutlastsTheDeletionOfADatabase(t *testing.T) {
	f, random := newFixture(t), rand.NewChaCha8([32]byte{})
	f.isDamaged = true // The database is deleted.
	for index := range 4 {
		content := make([]byte, 1<<20)
		_, _ = random.Read(content) // never fails
		f.replaceAttachment(fmt.Sprint(index), string(content))
	}
	source, sink := io.Pipe()
	go func() { sink.CloseWithError(f.store.Backup(t.Context(), sink)) }()
	var archive bytes.Buffer
	_, err := io.CopyN(&archive, source, 1000)
	require.NoError(t, err)
	require.NoError(t, f.store.DeleteDatabase("orders"))
	_, err = io.Copy(&archive, source)
	require.NoError(t, err)
	requireEqual(t, "attachments after the backup", readDiskImage(t, f.options.FS).listPaths(blobDirectoryName), nil)

	require.NoError(t, VerifyBackup(bytes.NewReader(archive.Bytes())))
	for _, length := range []int{0, bytes.IndexByte(archive.Bytes(), '\n') + 1, archive.Len() / 2, archive.Len() - 1} {
		requireEqual(t, fmt.Sprint("the first ", length, " bytes verify"), VerifyBackup(bytes.NewReader(archive.Bytes()[:length])) == nil, false)
	}
}

func TestAcknowledgedLossRaisesTheAlarmAgain(t *testing.T) {
	f := newFixture(t)
	f.isDamaged = true
	f.replaceAttachment("a", "pixels")
	for _, path := range readDiskImage(t, f.options.FS).listPaths(blobDirectoryName) {
		require.NoError(t, f.options.FS.Remove(f.store.joinPath(path)))
	}
	for range 2 {
		requireEqual(t, "the backup fails", f.store.Backup(t.Context(), io.Discard) != nil, true)
		requireEqual(t, "the alarm is raised", f.store.Damage() != nil, true)
	}
	require.NoError(t, f.store.AcknowledgeDamage())
	var backup bytes.Buffer
	require.NoError(t, f.store.Backup(t.Context(), &backup))
	options := Options{FS: vfs.NewCrashableMem(), Directory: fixtureDirectory}
	require.NoError(t, Restore(&backup, options))
	missing, err := openFixture(t, options).db.ListMissingContent()
	require.NoError(t, err)
	requireEqual(t, "attachments that the restored directory reports as missing", len(missing), 1)

	require.NoError(t, f.store.Close())
	damage, err := Repair(f.options)
	require.NoError(t, err)
	requireEqual(t, "the repair reports a loss", damage != nil && damage.MayHaveLostData, true)
}

func TestUnreadableAttachmentIsNoMissingStub(t *testing.T) {
	var isFailing atomic.Bool
	f := openFixture(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFailing.Load() && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, blobDirectoryName) {
			return syscall.EIO
		}
		return nil
	}))})
	edit := Edit{ID: "a", Attachments: []revtree.Attachment{f.putBlob("photo", "pixels")}}
	isFailing.Store(true)
	_, err := writeEdit(f.Handle, edit)
	isFailing.Store(false)
	require.ErrorIs(t, err, ErrUnavailable)
}

func TestBackupFailsIfTheDatabaseIsFoundOldMeanwhile(t *testing.T) {
	f := newFixture(t)
	var archive bytes.Buffer
	err := f.store.WriteBackup(t.Context(), writerFunction(func(data []byte) (int, error) {
		require.NoError(t, f.db.MarkRolledBack(0))
		return archive.Write(data)
	}), BackupOptions{CheckComplete: func() error { return nil }})
	require.ErrorIs(t, err, errBackupOutdated)
	requireEqual(t, "the archive verifies", VerifyBackup(&archive) == nil, false)
}

func TestBackupDoesNotWaitForACompactionBehindASlowBackup(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		source, sink := io.Pipe()
		var group errgroup.Group
		group.Go(func() error { return errors.Join(f.store.Backup(t.Context(), sink), sink.Close()) })
		_, err := io.CopyN(io.Discard, source, int64(len("coppice backup 1\n")+1))
		require.NoError(t, err)
		group.Go(func() error { return f.db.Compact(t.Context()) })
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		backupError := f.store.Backup(ctx, io.Discard)
		_, err = io.Copy(io.Discard, source)
		require.NoError(t, errors.Join(backupError, err, group.Wait()))
	})
}

func TestScrubEndsWhenTheEngineIsReplaced(t *testing.T) {
	f := newFixture(t)
	f.isDamaged = true
	for _, id := range []string{"a", "b", "c"} {
		f.replaceAttachment(id, "pixels of "+id)
	}
	for _, path := range readDiskImage(t, f.options.FS).listPaths(blobDirectoryName) {
		require.NoError(t, f.options.FS.Remove(f.store.joinPath(path)))
	}
	visitCount := 0
	_, err := f.store.checkInvariants(func(d *Database, _ string) {
		visitCount++
		d.engine.Failure.Set(ErrUnavailable)
		<-d.engine.Closing.Done()
		requireEqual(t, "the store is available during the replacement", f.store.CheckAvailable() == nil, false)
	})
	require.ErrorIs(t, err, ErrUnavailable)
	requireEqual(t, "documents visited", visitCount, 1)
}
