package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/test/require"
)

// The hub's list of transfers is truncated from the start, and photos are added faster than they upload.
func TestPushReturnsBehindATruncatedList(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		const earlierCount, photoBytes = protocol.MaxReportedDeferred + 50, 10_000
		f.writeDocuments(f.tablet, earlierCount, 10, photoBytes)
		expected := f.tablet.listDigests()
		f.link.Store(&unreliableLink{bytesPerSecond: 200_000, roundTrip: 20 * time.Millisecond, budgetBytes: 300_000})
		defer startWriting(200*time.Millisecond, func() { f.writeDocuments(f.tablet, 5, 10, photoBytes) })()
		_, err := f.syncFor(2*time.Minute, nil)
		require.NoError(t, err)
		actual := f.hub.listDigests()
		for id, digest := range expected {
			if !actual[id].matches(digest) {
				t.Fatalf("the hub has the digest %x of %s, expected %x", actual[id], id, digest)
			}
		}
	})
}
