package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestRefusedIDsOfOneDeviceTakeBoundedMemory(t *testing.T) {
	const maxBytes = 4 << 20
	refusalCount := 16<<20/document.MaxIDBytes + 1
	if bubbletest.IsRaceBuild {
		refusalCount = 2400 // CI also runs this package without the race detector.
	}
	for name, budgetBytes := range map[string]int64{"steady link": 0, "short connections": 100_000} {
		t.Run(name, func(t *testing.T) {
			runResumeTest(t, func(f *resumeFixture) {
				f.grants["token"] = store.Access{Name: "tablet", Tier: store.TierDevice, Read: crewChannels, Write: crewChannels}
				f.link.Store(&unreliableLink{bytesPerSecond: 1 << 20, roundTrip: 20 * time.Millisecond, budgetBytes: budgetBytes})
				f.tablet.writeMany(f.generateIDs(refusalCount, document.MaxIDBytes-32), "other")
				f.tablet.edit("allowed", "crew")
				_, err := f.syncFor(time.Hour, nil)
				require.ErrorIs(t, err, node.ErrIncomplete)
				if heldBytes := f.hub.countStoredDeferrals() * document.MaxIDBytes; heldBytes > maxBytes {
					t.Errorf("the hub's session held %d bytes of refused ids, expected at most %d", heldBytes, maxBytes)
				}
				f.hub.requireGenerations("allowed", 1)
				f.tablet.requireBacklog(refusalCount, refusalCount)

				f.grants["token"] = store.Access{Name: "tablet", Tier: store.TierDevice, Read: crewChannels, WriteAll: true}
				f.link.Store(nil)
				f.tablet.sync()
				f.hub.requireDocumentCount(uint64(refusalCount + 2))
				f.tablet.requireBacklog(0, 0)
			})
		})
	}
}
