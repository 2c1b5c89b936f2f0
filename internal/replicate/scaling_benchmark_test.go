//go:build unix

package replicate

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/scaling"
)

// The number of later pages grows with that of the refusals, so a cost for each pair is quadratic.
func BenchmarkScalingOfAcknowledgementsBesideRefusals(b *testing.B) {
	scaling.MeasureRatio(b, 5000, func(refusalCount int) func() {
		f := offerPagesOnDisk(b, vfs.NewMem()) // A crashable disk copies its whole log in each fsync.
		f.peer.Role = depotRole
		for index := range refusalCount {
			f.retries.refuseDocument(fmt.Sprintf("order-%08d", index), store.ErrForbidden)
		}
		acknowledgePage := func() {
			sequence := f.checkpoint.position.Through + 1
			f.checkpoint.completePage(&protocol.Offers{Through: sequence, HighWatermark: sequence, Complete: true})
			require.NoError(b, f.acknowledger.acknowledge(true, nil))
			for f.outbox.takeMessage() != nil {
			}
			if sent := &f.acknowledger.sent; sent.Through != sequence || sent.DeferredCount != uint64(refusalCount) {
				b.Fatalf("acknowledged %d with %d refusals, expected %d with %d", sent.Through, sent.DeferredCount, sequence, refusalCount)
			}
		}
		acknowledgePage()
		return func() {
			for range refusalCount / 5 {
				acknowledgePage()
			}
		}
	})
}
