package replicate

import (
	"time"
)

// transferLimits holds the sizes that bound what an interruption loses. Neither side can know in advance how
// long a connection will last, so a session uses small ones if its predecessor was interrupted.
// journal/resumable-sync.md compares the alternatives.
type transferLimits struct {
	// segmentBytes bounds a segment of documents, before compression.
	segmentBytes int
	// A segment may exceed that up to the bytes already sent, divided by segmentDivisor.
	segmentDivisor int64
	// A larger reply than inlineBytes is fetched as a staged transfer.
	inlineBytes                  int
	minChunkBytes, maxChunkBytes int
	// windowBytes is the initial sendWindow. It must exceed receiptBytes, the interval of receipts.
	windowBytes, receiptBytes int
}

const (
	// A resumed session sends offers and requests in messages of about resumedControlBytes, and
	// starts with resumedControlCount of each in flight.
	resumedControlBytes = 1200
	resumedControlCount = 4
	// maxResumedBuckets makes the range digests 4 KiB.
	maxResumedBuckets = 512
	// flushInterval is the longest time for which received work stays in memory.
	flushInterval = 250 * time.Millisecond
)

func (s *session) getTransferLimits() transferLimits {
	if s.isResumed {
		return transferLimits{segmentBytes: 8 << 10, segmentDivisor: 64, inlineBytes: 8 << 10, minChunkBytes: 4 << 10, maxChunkBytes: 8 << 10, windowBytes: 16 << 10, receiptBytes: 2 << 10}
	}
	return transferLimits{segmentBytes: 32 << 10, segmentDivisor: 32, inlineBytes: 256 << 10, minChunkBytes: 16 << 10, maxChunkBytes: 128 << 10, windowBytes: 96 << 10, receiptBytes: 16 << 10}
}

// computeControlBytes returns the size of a resumed session's next page or request. It grows with
// completedBytes, the size of those that have served their purpose, so that a link which has
// recovered reaches its full speed.
func computeControlBytes(completedBytes int) int {
	const growthDivisor = 2 * resumedControlCount
	return resumedControlBytes + completedBytes/growthDivisor
}
