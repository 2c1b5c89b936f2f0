package kv

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestStalledDiskBlocksABoundedNumberOfTableReads(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		memory := vfs.NewMem()
		created, err := memory.Create("000001.sst", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = created.Write([]byte("content"))
		require.NoError(t, errors.Join(err, created.Close()))
		var blockedCount atomic.Int32
		resumed := make(chan struct{})
		table, err := newFailStopFS(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				blockedCount.Add(1)
				<-resumed
			}
			return nil
		})), notify.NewLatch(), func(error) {}, nil).Open("000001.sst")
		require.NoError(t, err)
		var reads sync.WaitGroup
		for range MaxDiskOperations + 10 {
			reads.Go(func() {
				if _, err := table.ReadAt(make([]byte, 1), 0); err != nil {
					t.Errorf("ReadAt() = %v, expected nil", err)
				}
			})
		}
		synctest.Wait()
		if actual := blockedCount.Load(); actual != MaxDiskOperations {
			t.Errorf("%d reads are blocked, expected %d", actual, MaxDiskOperations)
		}
		close(resumed)
		reads.Wait()
	})
}
