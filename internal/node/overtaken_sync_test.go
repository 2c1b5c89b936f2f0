package node_test

import (
	"sync"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestSyncLeavesLaterEditsToTheContinuousSession(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.useSlowLink(1 << 30)
		f.tablet.restartFrom(f.tablet.copyDisk(), node.Link{Database: databaseName, Upstreams: buildURLs("hub"), Channels: crewChannels, Token: "token"})
		defer f.tablet.stop()
		waitUntilQuiescent()
		f.hub.edit("pulled", "crew")
		f.tablet.edit("pushed", "crew")
		// This edit needs a minute on the link.
		writeLaterEdit := sync.OnceFunc(func() { f.writeEdits(f.tablet, store.Edit{ID: "later", Body: f.generateBody(480_000)}) })

		_, err := f.syncFor(30*time.Second, func(progress replicate.Progress) {
			if progress.Push.Settled {
				writeLaterEdit()
			}
		})
		require.NoError(f.t, err)
		f.tablet.requireGenerations("pulled", 1)
		f.hub.requireGenerations("pushed", 1)
		if status := f.tablet.getStatus(); status.CaughtUp || status.PendingEdits != 1 {
			f.t.Errorf("the status is %+v, expected one pending edit", status)
		}
		waitUntilQuiescent()
		f.hub.requireGenerations("later", 1)
	})
}
