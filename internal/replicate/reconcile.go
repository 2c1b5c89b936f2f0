package replicate

import (
	"context"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// Without a checkpoint, a receiver with many documents sends the sums of their digests, by
// range of the hashed ID. The sender offers only the ranges whose sums differ from its own.
// One level suffices: it costs one round of index scans and no extra round trip.
const documentsPerBucket = 16

func locateBucket(id string, bucketCount int) int {
	index, _ := bits.Mul64(xxh3.HashString(id), uint64(bucketCount))
	return int(index)
}

func isReconcilable(entry *store.Entry) bool { return !entry.Departed && !entry.Dropped }

// scanChannels visits the feed of channels from its start and returns its last page.
func (s *session) scanChannels(ctx context.Context, handle *store.Handle, channels []string, visit func(*store.Entry)) (store.Page, error) {
	cursors := buildCursors(channels, nil)
	for ctx.Err() == nil {
		page, err := s.scanPage(ctx, handle, cursors)
		for i := range page.Entries {
			if isReconcilable(&page.Entries[i]) {
				visit(&page.Entries[i])
			}
		}
		if err != nil || page.Complete {
			return page, err
		}
	}
	return store.Page{}, context.Cause(ctx)
}

func (s *session) sumBuckets(ctx context.Context, channels []string, bucketCount int) (buckets []uint64, documentCount int, last store.Page, err error) {
	buckets = make([]uint64, bucketCount)
	last, err = s.scanChannels(ctx, s.options.Handle, channels, func(entry *store.Entry) {
		buckets[locateBucket(entry.ID, bucketCount)] += hashState(entry.ID, uint64(entry.Digest))
		documentCount++
	})
	return buckets, documentCount, last, err
}

// buildReceiverBuckets returns nil where plain offers are cheaper.
func (s *session) buildReceiverBuckets(ctx context.Context) ([]uint64, error) {
	expectedCount := min(s.local.DocumentCount, s.peer.DocumentCount)
	channels := s.peer.SentChannels
	if channels == nil {
		channels = s.peer.HeldChannels
	}
	threshold := s.engine.tuning.ReconcileThreshold
	muchLarger := channels == nil && s.local.DocumentCount/documentsPerBucket > s.peer.DocumentCount
	if expectedCount < uint64(threshold) || muchLarger {
		return nil, nil
	}
	s.startSender() // The scan takes long.
	bucketCount := int(min(expectedCount/documentsPerBucket+1, protocol.MaxBuckets))
	if s.isResumed {
		bucketCount = min(bucketCount, maxResumedBuckets)
	}
	buckets, documentCount, _, err := s.sumBuckets(ctx, restrictChannels(channels, s.options.Handle.Access()), bucketCount)
	if documentCount < threshold {
		return nil, err
	}
	return buckets, err
}

// bucketFilter tells which entries the receiver is known to hold.
type bucketFilter struct {
	equal []bool
	// through and highWatermark belong to the scan that produced the sums. Later entries are offered.
	through, highWatermark uint64
}

func (s *session) buildBucketFilter(ctx context.Context, channels []string, peerBuckets []uint64) (*bucketFilter, error) {
	buckets, _, last, err := s.sumBuckets(ctx, channels, len(peerBuckets))
	filter := &bucketFilter{equal: make([]bool, len(buckets)), through: last.Through, highWatermark: last.HighWatermark}
	for i, sum := range buckets {
		filter.equal[i] = sum == peerBuckets[i]
	}
	return filter, err
}

func (f *bucketFilter) isHeld(entry *store.Entry) bool {
	return entry.Sequence <= f.through && isReconcilable(entry) && f.equal[locateBucket(entry.ID, len(f.equal))]
}
