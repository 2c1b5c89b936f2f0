package replicate

import (
	"testing"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/protocol"
)

func TestUnfinishedSegmentCountsTowardTheBatchLimit(t *testing.T) {
	const maxBatchBytes, maxSegmentBytes, maxEntryBytes = 1152 << 10, 768 << 10, 256 << 10
	b := &changesBuilder{encoder: new(delta.Encoder), maxBytes: maxBatchBytes, plainBytes: maxBatchBytes - 1}
	for b.offerBytes = 0; b.offerBytes < maxSegmentBytes && !b.isFull(); b.offerBytes += 1 << 10 {
		if total := b.plainBytes + b.offerBytes + maxEntryBytes; total > protocol.MaxSegmentedBytes {
			t.Fatalf("the next entry may take the batch to %d bytes, expected at most %d", total, protocol.MaxSegmentedBytes)
		}
	}
}
