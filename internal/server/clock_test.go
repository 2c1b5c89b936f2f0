package server

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestTabletStartsAnEpochWhenItsClockIsSetButNotAfterASuspension(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		tablet, err := node.Open(node.Options{Store: store.Options{Directory: "data", FS: vfs.NewMem()}, Role: node.RoleTablet})
		require.NoError(t, err)
		defer func() { require.NoError(t, tablet.Close()) }()
		readEpochCount := func() int {
			time.Sleep(time.Minute)
			database, err := tablet.Store().OpenOrCreateDatabase("orders")
			require.NoError(t, err)
			return len(database.Epochs())
		}
		var offset, bootOffset atomic.Int64
		watchClock(tablet, func() time.Duration { return time.Duration(offset.Load()) }, func() time.Duration { return time.Duration(bootOffset.Load()) })
		initialCount := readEpochCount()
		if offset.Add(int64(time.Hour)); readEpochCount() != initialCount {
			t.Error("a suspension has started an epoch")
		}
		if bootOffset.Add(int64(time.Hour)); readEpochCount() != initialCount+1 {
			t.Error("a step of the clock has not started one epoch")
		}
	})
}
