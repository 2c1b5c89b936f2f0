package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/bubbletest"
)

// The pull takes longer than the store's default delay of an unawaited fsync, and less than one commit.
func TestCatchUpWithAConflictWaitsForOneCommit(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		const commitDuration, documentCount, id = 200 * time.Millisecond, 1000, "crew-0000"
		f := newFleet(t)
		hub := f.add("hub", node.RoleHub, node.Link{})
		hub.editMany("crew", documentCount)
		tablet := f.addTablet("tablet", "crew", "hub")
		tablet.sync()
		tablet.syncDelay = commitDuration / 2 // the log, and then the watermark
		tablet.restartFrom(tablet.disk)
		tablet.sync()
		tablet.editRepeatedly(id, "crew", 2)
		hub.editMany("crew", documentCount)
		time.Sleep(time.Minute)

		f.readDelay.Store(int64(1500 * time.Microsecond))
		start := time.Now()
		tablet.sync()
		if duration := time.Since(start); duration >= 2*commitDuration {
			t.Errorf("the catch-up took %v, expected less than two commits of %v", duration, commitDuration)
		}
		hub.requireGenerations(id, 3, 2)
	})
}
