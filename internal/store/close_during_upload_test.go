package store

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// startPut returns when PutBlob has read the first part of a blob. finish ends the content, and returns the result.
func startPut(t *testing.T, d *Database, content string) (finish func() (blob.Info, error)) {
	reader, writer := io.Pipe()
	var info blob.Info
	result := make(chan error)
	go func() {
		var err error
		info, _, err = d.PutBlob(reader)
		result <- err
	}()
	_, err := io.WriteString(writer, content)
	require.NoError(t, err)
	return func() (blob.Info, error) {
		require.NoError(t, writer.Close())
		err := <-result
		return info, err
	}
}

func TestClosedStoreDoesNotRemoveAnIncomingFile(t *testing.T) {
	f := openFixture(t, Options{FS: vfs.NewCrashableMem()})
	finishOvertaken := startPut(t, f.db, "overtaken")
	f.reopen()
	finishCurrent := startPut(t, f.db, "current")
	_, err := finishOvertaken()
	require.ErrorIs(t, err, ErrClosed)
	info, err := finishCurrent()
	require.NoError(t, err)
	_, err = f.db.blobs.Verify(info.SHA256)
	require.NoError(t, err)
}

func TestClosedStoreDoesNotReplaceAStoredBlob(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		var syncGate chan struct{}
		f := openFixture(t, Options{FS: errorfs.Wrap(vfs.NewCrashableMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "incoming/") && syncGate != nil {
				<-syncGate
			}
			return nil
		}))})
		stored := f.putAttachments("a", "a", "stored")[0]
		f.reopen()

		syncGate = make(chan struct{})
		finishOvertaken, result := startPut(t, f.db, "stored"), make(chan error)
		go func() {
			_, err := finishOvertaken()
			result <- err
		}()
		synctest.Wait()
		f.reopen()
		finishCurrent := startPut(t, f.db, "other")
		close(syncGate)
		require.ErrorIs(t, <-result, ErrClosed)
		_, err := finishCurrent()
		require.NoError(t, err)
		f.requireContent("a", stored, "stored")
	})
}
