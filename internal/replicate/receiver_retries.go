package replicate

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

const (
	retryBatchSize = 512

	// A round of retries runs at the start of every session. A continuous session repeats it
	// with a delay that doubles while nothing happens.
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = time.Minute
	// retryDelayPerDocument keeps large rounds a small share of the session's work.
	retryDelayPerDocument = 2 * time.Millisecond

	// maxAttempts bounds the requests for one document in one round.
	maxAttempts = 16
	// After this many stale bases, the whole state is requested.
	maxStaleBases = 3
)

// retries holds the documents that are requested by ID.
type retries struct {
	retryQueue        []string
	retryRequestCount int
	// attempts holds what the current round has learned about a document.
	attempts map[string]attempt

	// While listsRechecks is set, rechecks after recheckPosition are still to be requested.
	listsRechecks   bool
	recheckPosition string
	roundSize       int

	retryTimer <-chan time.Time
	retryTime  time.Time
	retryDelay time.Duration
}

type attempt struct {
	count, staleBasisCount int
	// staged covers the leaves whose bodies have been staged.
	staged revtree.Summary
}

// startRetryRound queues the documents that are set aside or marked for a recheck.
func (r *receiver) startRetryRound() {
	r.retryTimer = nil
	r.retryDelay = min(max(2*r.retryDelay, minRetryDelay), maxRetryDelay)
	if r.hasQueuedRetries() || r.retryRequestCount > 0 {
		return
	}
	isDownloading := func(id string) bool { return r.downloadsByID[id] != nil }
	r.retryQueue = slices.DeleteFunc(slices.Sorted(maps.Keys(r.checkpoint.setAside)), isDownloading)
	maps.DeleteFunc(r.attempts, func(id string, _ attempt) bool { return !isDownloading(id) })
	r.listsRechecks, r.recheckPosition, r.roundSize = r.fromUpstream, "", len(r.retryQueue)
}

func (r *receiver) hasQueuedRetries() bool { return len(r.retryQueue) > 0 || r.listsRechecks }

// scheduleRetryRound starts the timer of the next round, unless it already expires earlier.
func (r *receiver) scheduleRetryRound() {
	if !r.local.Continuous || !r.fromUpstream && len(r.checkpoint.setAside) == 0 {
		return
	}
	delay := max(r.retryDelay, time.Duration(r.roundSize)*retryDelayPerDocument)
	if retryTime := time.Now().Add(delay); r.retryTimer == nil || retryTime.Before(r.retryTime) {
		r.retryTimer, r.retryTime = time.After(delay), retryTime
	}
}

// retrySoon follows an event after which a recheck may succeed.
func (r *receiver) retrySoon() {
	if r.local.Subscribed {
		r.retryDelay = minRetryDelay
		r.scheduleRetryRound()
	}
}

// retryNow requests a document again in this round, unless it has used up its attempts.
func (r *receiver) retryNow(id string, update func(*attempt)) {
	if r.attempts == nil {
		r.attempts = make(map[string]attempt)
	}
	current := r.attempts[id]
	current.count++
	update(&current)
	if r.attempts[id] = current; current.count <= maxAttempts {
		r.retryQueue = append(r.retryQueue, id)
	}
}

func (r *receiver) requestRetries(ctx context.Context) error {
	for r.retryRequestCount < requestWindow && r.hasQueuedRetries() && len(r.downloadsByID) <= maxQueuedDownloads {
		if len(r.retryQueue) == 0 {
			ids, err := r.database.ListDueRechecks(getCurrentEpoch(r.peer), r.recheckPosition, retryBatchSize)
			if err != nil {
				return err
			}
			if r.listsRechecks = len(ids) == retryBatchSize; len(ids) > 0 {
				r.retryQueue, r.recheckPosition = ids, ids[len(ids)-1]
				r.roundSize += len(ids)
			}
			continue
		}
		count := min(len(r.retryQueue), retryBatchSize)
		ids := r.retryQueue[:count:count]
		r.retryQueue = r.retryQueue[count:]
		if err := r.requestByID(ctx, ids); err != nil {
			return err
		}
	}
	return nil
}

func (r *receiver) requestByID(ctx context.Context, ids []string) error {
	offers := make([]store.Offer, len(ids))
	for i, id := range ids {
		offers[i].ID = id
	}
	holdings, err := r.compareOffers(ctx, offers)
	if err != nil {
		return err
	}
	message := &protocol.Request{Items: make([]protocol.RequestItem, len(ids))}
	for i, id := range ids {
		basis, previous := holdings[i].Basis, r.attempts[id]
		if previous.staleBasisCount >= maxStaleBases {
			basis = nil
		}
		if previous.staged != nil {
			basis = revtree.AppendStagedBasis(nil, basis, previous.staged)
		}
		message.Items[i] = protocol.RequestItem{ID: id, Basis: basis}
	}
	r.retryRequestCount++
	return r.sendRequest(nil, message)
}
