package store

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// The test runs in real time: a bubble deadlocks if an operation blocks while it holds a contended mutex.
func TestAttachmentWriteEndsIfAnyOperationStalls(t *testing.T) {
	t.Parallel()
	var checks []func()
	for _, firstKind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWriteAt, errorfs.OpRename} {
		var isArmed, isStalled atomic.Bool
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == firstKind && strings.Contains(operation.Path, blobDirectoryName) && isArmed.Swap(false) {
				isStalled.Store(true)
			}
			for isStalled.Load() {
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		}))
		f := openFixture(t, Options{Directory: "data", FS: disk})
		t.Cleanup(func() { isStalled.Store(false) })
		isArmed.Store(true)
		result := make(chan error, 1)
		go func() {
			_, _, err := f.db.PutBlob(strings.NewReader("photo"))
			result <- err
		}()
		checks = append(checks, func() {
			require.WaitUntil(t, "PutBlob returns", func() bool { return len(result) > 0 })
			require.ErrorIs(t, <-result, ErrStalled)
			require.ErrorIs(t, f.store.CheckAvailable(), ErrStalled)
			isStalled.Store(false)
			require.WaitUntil(t, "the store takes an attachment again", func() bool {
				database, err := f.store.Database(f.db.Name())
				if err == nil {
					_, _, err = database.PutBlob(strings.NewReader("photo"))
				}
				return err == nil
			})
		})
	}
	for _, check := range checks {
		check()
	}
}

func TestRestoreOutlastsASlowFsyncOfAnAttachment(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		edit := newEdit("order", noParent, "body")
		edit.Attachments = append(edit.Attachments, f.putBlob("photo", "content"))
		f.apply(edit)
		var backup bytes.Buffer
		require.NoError(t, f.store.Backup(t.Context(), &backup))
		slowCount := 0
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync && strings.Contains(operation.Path, blobDirectoryName) {
				slowCount++
				time.Sleep(2 * diskProbeInterval)
			}
			return nil
		}))
		require.NoError(t, Restore(&backup, Options{Directory: "data", FS: disk}))
		requireEqual(t, "an fsync was slow", slowCount > 0, true)
	})
}
