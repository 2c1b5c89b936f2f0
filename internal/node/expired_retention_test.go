package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func TestOfflineEditKeepsItsAttachmentBeyondTheRetention(t *testing.T) {
	knownbug.ExpectFailure(t, 10, store.ErrContentMissing.Error())
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub1, hub2 *member) {
		photo := hub1.attachPhoto("a")
		tablet := f.addContinuousTablet("tablet", true, "hub-1")
		tablet.SetOnline(false)
		tablet.edit("a", "crew", photo)
		hub1.edit("a", "crew")
		waitUntilQuiescent()
		members := []*member{tablet, hub1, hub2}
		for _, m := range members {
			m.stop()
		}
		time.Sleep(store.AttachmentRetention)
		for _, m := range slices.Backward(members) {
			m.start()
			waitUntilQuiescent()
		}
		require.NoError(t, hub1.fetchPhoto("a", photo))
	})
}
