package kv

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestCompactionsContinueAfterAPickedOneIsCancelled(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		scheduler, options := newCompactionScheduler(), &pebble.Options{FS: vfs.NewMem()}
		options.Experimental.CompactionScheduler = scheduler
		db, err := pebble.Open("", options)
		require.NoError(t, err)
		defer func() { require.NoError(t, db.Close()) }()
		require.NoError(t, db.Set([]byte("key"), nil, nil))
		require.NoError(t, db.Flush())

		// The scheduler grants nothing yet, so Pebble caches the pick.
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- db.Compact(ctx, []byte("a"), []byte("z"), false) }()
		synctest.Wait()
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		scheduler.enable()
		synctest.Wait()

		require.NoError(t, db.Compact(t.Context(), []byte("a"), []byte("z"), false))
		if count := db.Metrics().Levels[0].TablesCount; count != 0 {
			t.Errorf("level 0 has %d tables, expected 0", count)
		}
	})
}
