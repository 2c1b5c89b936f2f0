package replicate

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/protocol"
)

// No session settles while attachments or large documents keep arriving. So completeness is a
// position, protocol.Delivery.Through, which advances past each change once that has arrived.

// deliveryWatermark computes that position on the receiver. It is part of the checkpoint.
type deliveryWatermark struct {
	// feedEnd is the last merged position that was the end of the feed. Only such a position covers
	// all earlier changes, because a document that changes again moves to the end.
	feedEnd uint64
	// pending maps each document in transfer to a feed end up to which its changes have arrived.
	pending map[string]uint64
	// counts holds how often each value occurs in pending, and lowest the smallest.
	counts map[uint64]int
	lowest uint64
}

func (w *deliveryWatermark) getThrough() uint64 {
	if len(w.pending) == 0 {
		return w.feedEnd
	}
	return min(w.feedEnd, w.lowest)
}

func (w *deliveryWatermark) isPending(id string) bool {
	_, isPending := w.pending[id]
	return isPending
}

// setPending records that the changes of id up to through have arrived, and that later ones have not.
func (w *deliveryWatermark) setPending(id string, through uint64) {
	if w.pending == nil {
		w.pending, w.counts = make(map[string]uint64), make(map[uint64]int)
	}
	w.removePending(id)
	if len(w.pending) == 0 || through < w.lowest {
		w.lowest = through
	}
	w.pending[id] = through
	w.counts[through]++
}

func (w *deliveryWatermark) removePending(id string) {
	through, isPending := w.pending[id]
	if !isPending {
		return
	}
	delete(w.pending, id)
	w.counts[through]--
	if w.counts[through] > 0 {
		return
	}
	delete(w.counts, through)
	if through == w.lowest && len(w.counts) > 0 {
		w.lowest = slices.Min(slices.Collect(maps.Keys(w.counts)))
	}
}

// feedEnd is a position that was the end of the sender's feed at time, or later.
type feedEnd struct {
	through uint64
	time    time.Time
}

// deliveryTracker converts the delivered position of one direction to a time.
type deliveryTracker struct {
	// awaited holds the oldest undelivered feed end, and then the newest.
	awaited   []feedEnd
	delivered feedEnd
	// deliveryCount counts the distinct positions that delivered has had.
	deliveryCount int
	// firstThrough is the first feed end, or 0.
	firstThrough uint64
}

func (t *deliveryTracker) recordFeedEnd(through uint64, endTime time.Time) {
	t.firstThrough = cmp.Or(t.firstThrough, through)
	t.awaited = append(t.awaited[:min(len(t.awaited), 1)], feedEnd{through, endTime})
}

func (t *deliveryTracker) recordDelivery(through uint64) {
	previous, isFirst := t.delivered.through, t.deliveryCount == 0
	for len(t.awaited) > 0 && t.awaited[0].through <= through {
		t.delivered, t.awaited = t.awaited[0], t.awaited[1:]
	}
	if t.delivered.through > previous || isFirst && !t.delivered.time.IsZero() {
		t.deliveryCount++
	}
}

// deliveries follows both directions across the sessions of a client with one server epoch.
type deliveries struct {
	// mutex guards the rest, and is taken after session.mutex.
	mutex      sync.Mutex
	pull, push deliveryTracker
}

func (d *deliveries) recordFeedEnd(tracker *deliveryTracker, through uint64, endTime time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	tracker.recordFeedEnd(through, endTime)
}

// recordDelivery updates tracker and direction, unless delivery is nil.
func (d *deliveries) recordDelivery(tracker *deliveryTracker, direction *Direction, delivery *protocol.Delivery) {
	if delivery == nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	tracker.recordDelivery(delivery.Through)
	direction.refusedCount = int(min(delivery.RefusedCount, maxDeferred))
	direction.deliveryTime = tracker.delivered.time
	// The position falls while a refused document is transferred again.
	isDelivered := delivery.Through >= tracker.delivered.through
	if delivery.RefusedCount == 0 && isDelivered {
		direction.completeTime = tracker.delivered.time
	}
	// Each further delivery includes what was written during the one before, which usually ends a one-shot sync.
	const minDeliveryCount = 3
	direction.hasOnlyLaterChanges = isDelivered && tracker.deliveryCount >= minDeliveryCount
}

// getDelivery returns nil until the refusals of earlier sessions have been retried.
func (q *retryQueue) getDelivery() *protocol.Delivery {
	if !q.hasFinishedRound {
		return nil
	}
	c := q.checkpoint
	return &protocol.Delivery{Through: c.delivery.getThrough(), RefusedCount: uint64(c.countDeferred() - len(c.delivery.pending))}
}

// inferDelivery returns m.Delivery or, if that is absent and nothing is in transfer, the acknowledged position.
func (q *pageQueue) inferDelivery(m *protocol.Acknowledgement) *protocol.Delivery {
	hasReachedEnd := q.firstCompletePage > 0 && m.PageCount >= q.firstCompletePage
	if m.Delivery == nil && hasReachedEnd && (m.DeferredCount == 0 || m.Settled) {
		return &protocol.Delivery{Through: m.Through, RefusedCount: m.DeferredCount}
	}
	return m.Delivery
}

// selectDeliveries runs when the peer's Hello has arrived. Positions are valid within one epoch.
func (s *session) selectDeliveries() {
	if s.server == nil {
		return
	}
	if epoch := s.peer.GetCurrentEpochID(); s.server.deliveries == nil || s.server.epoch != epoch {
		s.server.deliveries, s.server.epoch = s.deliveries, epoch
	}
	s.deliveries = s.server.deliveries
}

// hasDeliveredSince tells that the changes from before startTime have arrived.
func (d *Direction) hasDeliveredSince(startTime time.Time) bool {
	return d.Settled || d.deliveryTime.After(startTime)
}

// hasOnlyLaterChanges tells that documents are in transfer, but for no change that preceded a one-shot sync.
// Such a sync does not reconnect, because every session would find further changes.
func (p Progress) hasOnlyLaterChanges() bool {
	isDone := func(d *Direction) bool { return d.Settled || d.hasOnlyLaterChanges }
	isInTransfer := func(d *Direction) bool { return !d.Settled && d.DeferredCount > d.refusedCount }
	return isDone(&p.Pull) && isDone(&p.Push) && (isInTransfer(&p.Pull) || isInTransfer(&p.Push))
}
