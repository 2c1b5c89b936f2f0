package node_test

import (
	"testing"
	"time"
)

func TestResumedSessionWithARefusedDocumentIsReplaced(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.tablet.edit("refused", "other")
		f.writeDocuments(f.tablet, 10, 20_000, 0)
		f.useSlowLink(connectionBudgetBytes)
		f.connectTablet()
		defer f.tablet.stop()
		time.Sleep(2 * time.Second)

		link := &unreliableLink{bytesPerSecond: 1_000_000, roundTrip: 500 * time.Millisecond}
		f.link.Store(link)
		defer startWriting(200*time.Millisecond, func() { f.writeDocuments(f.tablet, 1, 10_000, 4000) })()
		time.Sleep(30*time.Second + 100*time.Millisecond)
		if connectionCount := link.connectionCount.Load(); connectionCount != 2 {
			f.t.Errorf("%d connections, expected 2", connectionCount)
		}
	})
}
