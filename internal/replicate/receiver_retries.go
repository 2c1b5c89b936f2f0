package replicate

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

const (
	retryBatchSize, resumedRetryBatchSize = 512, 16

	// A round requests the documents that are deferred, then the refetches, each in the order of
	// their IDs. Its position is one of these prefixes and the last ID that was answered.
	deferredPrefix, refetchPrefix = "a", "r"

	// A round of retries runs at the start of every session. A continuous session repeats it
	// with a delay that doubles while nothing happens.
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = time.Minute
	// retryDelayPerDocument keeps large rounds a small share of the session's work.
	retryDelayPerDocument = 2 * time.Millisecond

	// maxAttempts bounds the requests for one document in one round.
	maxAttempts = 16
	// After this many stale have sets, the whole state is requested.
	maxStaleHaveSets = 3
)

// retries holds the documents that are requested by ID.
type retries struct {
	// retryQueue goes before roundQueue, which holds the next documents of the round.
	retryQueue, roundQueue []string
	roundPrefix            string
	// isRoundResumed tells that an earlier session began the round.
	isRoundResumed    bool
	retryRequestCount int
	// hasFinishedRound tells that the session has retried every refusal of earlier sessions.
	hasFinishedRound bool
	// attempts holds what the current round has learned about a document.
	attempts map[string]attempt

	// While listsRefetches is set, refetches after refetchPosition are still to be requested.
	listsRefetches  bool
	refetchPosition string
	roundSize       int

	// lostAttachments is closed when the database may have lost another attachment.
	lostAttachments <-chan struct{}

	// removalRepeatCounts belongs to repeatRemovals.
	removalRepeatCounts map[string]int
	// probeTime and probeDelay belong to probeRemovals.
	probeTime  time.Time
	probeDelay time.Duration

	retryTimer <-chan time.Time
	retryTime  time.Time
	retryDelay time.Duration
}

type attempt struct {
	count, staleHaveSetCount int
	// staged covers the leaves whose bodies have been staged.
	staged revtree.VersionVector
}

// resumeRetries continues the transfers of earlier sessions and, after an interruption, their round.
func (r *receiver) resumeRetries() error {
	c := r.checkpoint
	r.isRoundResumed = r.isResumed && c.retryPosition != ""
	if !r.isRoundResumed {
		c.retryPosition = ""
	}
	r.roundPrefix, r.listsRefetches = deferredPrefix, r.fromUpstream
	for _, entry := range ConvertDeferred(c.listDeferred(maxDeferred)) {
		if !entry.IsInTransfer() {
			if deferredPrefix+entry.ID > c.retryPosition {
				r.roundQueue = append(r.roundQueue, entry.ID)
			}
		} else if omitsPastRemovals(r.local, r.cursors) || r.hint != nil {
			// No offer would tell that a staged state has been replaced, or has left the channels.
			c.setStagedState(entry.ID, 0)
			r.retryQueue = append(r.retryQueue, entry.ID)
		} else {
			r.unrestoredIDs = append(r.unrestoredIDs, entry.ID)
		}
	}
	// The oldest go first, or documents that keep arriving could overtake them in every session.
	slices.SortStableFunc(r.unrestoredIDs, func(a, b string) int { return cmp.Compare(c.delivery.pending[a], c.delivery.pending[b]) })
	if !r.fromUpstream {
		r.requestLostAttachments()
	} else if r.peer.Role != "hub" {
		// A depot relays a hub's refusal of a hidden document to the sessions that request it.
		r.database.ReleaseUnconfirmedRemovals()
	}
	r.probeRemovals()
	r.retryDelay, r.roundSize = minRetryDelay, len(r.roundQueue)
	if r.isRoundResumed && r.local.Continuous {
		// Rounds must go on even if the link never lets a session settle.
		r.startRetryTimer(maxRetryDelay - time.Since(c.retryTime).Abs())
	}
	afterID, isInRefetches := strings.CutPrefix(c.retryPosition, refetchPrefix)
	if !isInRefetches {
		return nil
	}
	// A few refetches are cheap to repeat, and may be newer than the position.
	ids, err := r.database.ListDueRefetches(r.peer.GetCurrentEpochID(), "", resumedRetryBatchSize)
	if len(ids) == resumedRetryBatchSize {
		r.refetchPosition = afterID
	}
	return err
}

// requestLostAttachments queues the documents whose attachments a client may still hold. The
// refetches request them from an upstream.
func (r *receiver) requestLostAttachments() {
	var ids []string
	ids, r.lostAttachments = r.options.Handle.WatchLostAttachments()
	r.retryQueue = append(r.retryQueue, slices.DeleteFunc(ids, func(id string) bool { return r.checkpoint.deferred[id] != "" })...)
}

// startRetryRound queues the documents that are deferred or marked for a refetch.
func (r *receiver) startRetryRound() {
	r.retryTimer = nil
	r.retryDelay = backoff.Backoff{Min: minRetryDelay, Max: maxRetryDelay}.Double(r.retryDelay)
	if r.hasQueuedRetries() || r.retryRequestCount > 0 || len(r.unrestoredIDs) > 0 {
		return
	}
	r.probeRemovals()
	isDownloading := func(id string) bool { return r.downloads[id] != nil }
	r.roundQueue = slices.DeleteFunc(slices.Sorted(maps.Keys(r.checkpoint.deferred)), func(id string) bool { return isDownloading(id) || r.isWaitingForSpace(id) })
	maps.DeleteFunc(r.attempts, func(id string, _ attempt) bool { return !isDownloading(id) })
	r.listsRefetches, r.refetchPosition, r.roundSize = r.fromUpstream, "", len(r.roundQueue)
	r.roundPrefix, r.isRoundResumed, r.checkpoint.retryPosition = deferredPrefix, false, ""
}

// finishRetryRound runs when the direction has settled. A round that needed several connections
// keeps its position, or the two directions might never be settled in the same session.
func (r *receiver) finishRetryRound() {
	if !r.isRoundResumed {
		r.checkpoint.retryPosition = ""
	}
}

func (r *receiver) hasQueuedRetries() bool {
	return len(r.retryQueue)+len(r.roundQueue) > 0 || r.listsRefetches
}

// isRoundInProgress tells that a document of the current round has not been answered.
func (r *receiver) isRoundInProgress() bool {
	return len(r.roundQueue) > 0 || r.listsRefetches || slices.ContainsFunc(r.requests, func(p *pendingRequest) bool { return p.roundPrefix != "" })
}

// scheduleRetryRound starts the timer of the next round, unless it already expires earlier.
func (r *receiver) scheduleRetryRound() {
	if !r.local.Continuous || !r.fromUpstream && len(r.checkpoint.deferred) == 0 {
		return
	}
	r.startRetryTimer(max(r.retryDelay, time.Duration(r.roundSize)*retryDelayPerDocument))
}

func (r *receiver) startRetryTimer(delay time.Duration) {
	if retryTime := time.Now().Add(delay); r.retryTimer == nil || retryTime.Before(r.retryTime) {
		r.retryTimer, r.retryTime = time.After(delay), retryTime
	}
}

// retrySoon follows an event after which a refetch may succeed.
func (r *receiver) retrySoon() {
	if r.local.Subscribed && (!r.isResumed || r.feedAcknowledged) {
		r.retryDelay = minRetryDelay
		r.scheduleRetryRound()
	}
}

// retryNow requests a document again in this round, unless it has used up its attempts. update may be nil.
func (r *receiver) retryNow(id, reason string, update func(*attempt)) {
	r.checkpoint.markPending(id)
	r.deferred(id, reason)
	r.checkpoint.setStagedState(id, 0)
	if r.attempts == nil {
		r.attempts = make(map[string]attempt)
	}
	current := r.attempts[id]
	current.count++
	if update != nil {
		update(&current)
	}
	r.attempts[id] = current
	if current.count <= maxAttempts {
		r.retryQueue = append(r.retryQueue, id)
	} else {
		r.checkpoint.delivery.removePending(id)
	}
}

// queueRetries keeps few requests queued, so that they take turns with the pages of the feed.
func (r *receiver) queueRetries(ctx context.Context) error {
	batchSize, window := retryBatchSize, requestWindow
	if r.isResumed {
		batchSize, window = resumedRetryBatchSize*computeControlBytes(r.requestedBytes)/resumedControlBytes, requestWindow/2
	}
	for r.retryRequestCount < window && r.hasQueuedRetries() && !r.isDownloadQueueFull() {
		queue, template := &r.retryQueue, pendingRequest{}
		if len(*queue) == 0 {
			queue, template.roundPrefix = &r.roundQueue, r.roundPrefix
		}
		if len(*queue) == 0 {
			ids, err := r.database.ListDueRefetches(r.peer.GetCurrentEpochID(), r.refetchPosition, retryBatchSize)
			if err != nil {
				return err
			}
			r.listsRefetches = len(ids) == retryBatchSize
			if len(ids) > 0 {
				r.roundQueue, r.roundPrefix, r.refetchPosition = ids, refetchPrefix, ids[len(ids)-1]
				r.roundSize += len(ids)
			}
			continue
		}
		count := min(len(*queue), batchSize, retryBatchSize)
		ids := (*queue)[:count:count]
		*queue = (*queue)[count:]
		if err := r.requestByID(ctx, template, ids); err != nil {
			return err
		}
	}
	return nil
}

func (r *receiver) requestByID(ctx context.Context, template pendingRequest, ids []string) error {
	offers := make([]store.Offer, len(ids))
	for i, id := range ids {
		offers[i].ID = id
	}
	comparisons, err := r.compareOffers(ctx, offers)
	if err != nil {
		return err
	}
	items := make([]protocol.RequestItem, len(ids))
	for i, id := range ids {
		haveSet, previous := comparisons[i].HaveSet, r.attempts[id]
		if previous.staleHaveSetCount >= maxStaleHaveSets {
			haveSet = nil
		}
		if previous.staged != nil {
			haveSet = revtree.AppendStagedHaveSet(nil, haveSet, previous.staged)
		}
		items[i] = protocol.RequestItem{ID: id, HaveSet: haveSet}
	}
	r.queueRequests(template, items)
	return nil
}
