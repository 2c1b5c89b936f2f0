package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/test/require"
)

func delaySyncs(disk vfs.FS, delay time.Duration) vfs.FS {
	if delay == 0 {
		return disk
	}
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(delay)
		}
		return nil
	}))
}

// The session only pushes, because the server's feed in a pull would wait for the fsync.
// It runs in real time: a bubble deadlocks if an fsync sleeps while it holds a contended mutex.
func TestPushOfSeveralPagesSurvivesAPowerLoss(t *testing.T) {
	const pageLength, documentsPerPush = 5, 15
	f := newFleet(t)
	f.tuning = replicate.Tuning{PageOffers: pageLength, FrameBytes: 1}
	hub, tablet := f.add("hub", node.RoleHub, node.Link{}), f.add("tablet", node.RoleTablet, node.Link{})
	hub.syncDelay = 2 * time.Millisecond
	for round := range uint64(50) {
		tablet.editMany(fmt.Sprint("crew-", round), documentsPerPush)
		conn, err := f.dial(t.Context(), "https://hub", databaseName, "")
		require.NoError(t, err)
		options := replicate.ClientOptions{Options: replicate.Options{Handle: tablet.getHandle()}, Push: true}
		_, err = replicate.NewEngine(f.tuning).RunClient(t.Context(), conn, options)
		require.NoError(t, err)
		hub.restartFrom(hub.copyDisk())
		hub.requireDocumentCount((round + 1) * documentsPerPush)
	}
}
