package node_test

import (
	"testing"
	"time"
)

// Attachments are always in transfer, so the session never settles. A resumed one also stages each of these bodies.
func TestResumedSessionReturnsToFullSpeedUnderConstantLoad(t *testing.T) {
	runInBothDirections(t, "edits", func(t *testing.T, getEnds func(*resumeFixture) (*member, *member)) {
		runResumeTest(t, func(f *resumeFixture) {
			source, target := getEnds(f)
			f.writeDocuments(source, 10, 20_000, 0)
			f.useSlowLink(connectionBudgetBytes)
			f.connectTablet()
			defer f.tablet.stop()
			time.Sleep(2 * time.Second)

			link := &unreliableLink{bytesPerSecond: 1_000_000, roundTrip: 500 * time.Millisecond}
			f.link.Store(link)
			defer startWriting(200*time.Millisecond, func() { f.writeDocuments(source, 1, 10_000, 4000) })()
			time.Sleep(30*time.Second + 100*time.Millisecond)
			missingCount := source.getDatabase().Info().DocumentCount - target.getDatabase().Info().DocumentCount
			// A session that stays resumed is at least 10 documents behind.
			if connectionCount := link.connectionCount.Load(); missingCount > 8 || connectionCount != 2 {
				t.Errorf("%d documents are missing after %d connections, expected at most 8 after 2", missingCount, connectionCount)
			}
		})
	})
}
