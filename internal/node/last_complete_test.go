package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/test/require"
)

func TestLastCompleteOfAOneShotSyncPrecedesUnsentWrites(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.writeDocument(f.tablet, "photo", 10, 160_000)
		f.useSlowLink(0)
		const writeDelay = 5 * time.Second
		startTime := time.Now()
		time.AfterFunc(writeDelay, func() { f.hub.edit("late", "crew") })
		_, err := f.syncFor(time.Minute, nil)
		require.NoError(f.t, err)
		f.hub.requireGenerations("late", 1)
		if offset := f.tablet.getStatus().LastComplete.Sub(startTime); offset < 0 || offset > writeDelay && f.tablet.listLeaves("late") == nil {
			f.t.Errorf("last_complete is %v after the start of the sync, expected 0 to %v", offset, writeDelay)
		}
		waitUntilQuiescent()
		listed, err := f.hub.Devices(databaseName)
		require.NoError(f.t, err)
		if offset := listed[0].LastCaughtUp.Sub(startTime); offset < 0 || offset > writeDelay && f.tablet.listLeaves("late") == nil {
			f.t.Errorf("last_caught_up is %v after the start of the sync, expected 0 to %v", offset, writeDelay)
		}
	})
}
