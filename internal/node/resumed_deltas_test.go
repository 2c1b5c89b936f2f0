package node_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/store"
)

// Every edit inserts one of a few texts, which a batch pays for once.
func TestResumedSessionCompressesDeltasInLargeBatches(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.createOrders()
		f.tablet.sync()
		var byteCounts [2]int64
		for resetCount := range byteCounts {
			texts := [...][]byte{f.generateBytes(300), f.generateBytes(300), f.generateBytes(300), f.generateBytes(300)}
			edits := make([]store.Edit, changedCount)
			for index := range edits {
				edits[index].ID = formatOrderID(resetCount*changedCount + index)
				edits[index].Body = bytes.Replace(f.readOrder(f.hub, edits[index].ID), []byte(`"hub":0`), fmt.Appendf(nil, `"hub":"%x"`, texts[index%len(texts)]), 1)
			}
			f.writeEdits(f.hub, edits...)
			if resetCount > 0 {
				f.useSlowLink(1000)
				_, _ = f.syncFor(time.Second, nil)
				time.Sleep(time.Minute)
			}
			_, byteCounts[resetCount] = f.measureCatchUp()
			f.requireConverged()
		}
		f.t.Logf("bytes: %d", byteCounts)
		// IDs and small segments cost 14 bytes for each document. Batches of 16 KiB cost several times that.
		if maxBytes := byteCounts[0] + 15*changedCount; byteCounts[1] > maxBytes {
			f.t.Errorf("the catch-up took %d bytes after a reset, expected at most %d", byteCounts[1], maxBytes)
		}
	})
}
