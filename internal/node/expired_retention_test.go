package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/test/require"
)

func TestOfflineEditKeepsItsAttachmentForTheLifetimeOfAToken(t *testing.T) {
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
		time.Sleep(auth.DefaultLifetime - time.Hour)
		for _, m := range slices.Backward(members) {
			m.start()
			waitUntilQuiescent()
		}
		require.NoError(t, hub1.fetchPhoto("a", photo))
	})
}
