package store

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestStalledDiskBlocksABoundedNumberOfAttachmentOperations(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		var blockedCount atomic.Int32
		resumed := make(chan struct{})
		f := openFixture(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, blobDirectoryName) {
				blockedCount.Add(1)
				<-resumed
			}
			return nil
		}))})
		var uploads sync.WaitGroup
		for range kv.MaxDiskOperations + 10 {
			uploads.Go(func() {
				_, release, err := f.db.PutBlob(strings.NewReader("photo"))
				if err != nil {
					t.Errorf("PutBlob() = %v, expected nil", err)
					return
				}
				release()
			})
		}
		synctest.Wait()
		actual := blockedCount.Load()
		close(resumed)
		uploads.Wait()
		requireEqual(t, "blocked operations", actual, kv.MaxDiskOperations)
		require.NoError(t, f.store.CheckAvailable())
	})
}
