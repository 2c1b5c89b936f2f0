package replicate

import (
	"cmp"
	"errors"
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
	// pausedRetryInterval separates the requests for a document whose sender has paused attachments.
	pausedRetryInterval = 10 * time.Minute

	// maxAttempts bounds the requests for one document in one round.
	maxAttempts = 16
	// After this many stale have sets, the whole state is requested.
	maxStaleHaveSets = 3
)

// retryQueue defers documents, and decides when they are requested by ID.
type retryQueue struct {
	*session
	checkpoint *checkpointer

	// urgentIDs goes before roundIDs, which holds the next documents of the round.
	urgentIDs, roundIDs []string
	roundPrefix         string
	// isRoundResumed tells that an earlier session began the round.
	isRoundResumed bool
	// hasFinishedRound tells that the session has retried every refusal of earlier sessions.
	hasFinishedRound bool
	// attempts holds what the current round has learned about a document.
	attempts map[string]attempt

	// While listsRefetches is set, refetches after refetchPosition are still to be requested.
	listsRefetches  bool
	refetchPosition string
	roundSize       int

	// lostAttachments is closed when the database may have lost another attachment.
	lostAttachments        <-chan struct{}
	stopLostAttachmentWake func() bool
	// searches lists the content to fetch from the client next. repeatsSearches tells that the next round lists it again.
	searches           []store.SoughtAttachment
	repeatsSearches    bool
	searchFailureTimes map[store.SoughtAttachment]time.Time
	space              spaceWait
	// probeTime and probeDelay belong to probeRemovals.
	probeTime  time.Time
	probeDelay time.Duration
	// pausedIDs holds the documents that this session has deferred for a pause of attachments since pauseTime.
	pausedIDs map[string]bool
	pauseTime time.Time

	timer      <-chan time.Time
	retryTime  time.Time
	retryDelay time.Duration
}

type attempt struct {
	count, staleHaveSetCount int
	// staged covers the leaves whose bodies have been staged.
	staged            revtree.VersionVector
	needsFingerprints bool
	// refusedTransfer, unless nil, awaits its fingerprints.
	refusedTransfer []byte
}

// resumeRound continues the round of an interrupted session. It returns the documents whose downloads can continue.
func (q *retryQueue) resumeRound() (unrestoredIDs []string, _ error) {
	c := q.checkpoint
	q.isRoundResumed = q.isResumed && c.retryPosition != ""
	if !q.isRoundResumed {
		c.retryPosition = ""
	}
	q.roundPrefix, q.listsRefetches = deferredPrefix, q.hasUpstreamPeer()
	for _, entry := range ConvertDeferred(c.listDeferred(len(c.deferred))) {
		if !entry.IsInTransfer() {
			if deferredPrefix+entry.ID > c.retryPosition {
				q.roundIDs = append(q.roundIDs, entry.ID)
			}
		} else if omitsPastRemovals(q.local, q.checkpoint.cursors) || q.checkpoint.hint != nil {
			// No offer would tell that a staged state has been replaced, or has left the channels.
			c.setStagedState(entry.ID, 0)
			q.urgentIDs = append(q.urgentIDs, entry.ID)
		} else {
			unrestoredIDs = append(unrestoredIDs, entry.ID)
		}
	}
	// The oldest go first, or documents that keep arriving could overtake them in every session.
	slices.SortStableFunc(unrestoredIDs, func(a, b string) int { return cmp.Compare(c.delivery.pending[a], c.delivery.pending[b]) })
	if !q.hasUpstreamPeer() {
		q.requestLostAttachments()
		q.urgentIDs = append(q.urgentIDs, slices.DeleteFunc(q.options.Handle.ListRefusedUploads(), func(id string) bool { return c.deferred[id].code != "" })...)
	} else if q.peer.Role != "hub" {
		// A depot relays a hub's refusal of a hidden document to the sessions that request it.
		q.options.Handle.ReleaseRefusableRemovals()
	}
	if !q.isResumed {
		q.refetchUnansweredRequests()
	}
	q.probeRemovals()
	q.retryDelay, q.roundSize = minRetryDelay, len(q.roundIDs)
	if q.isRoundResumed && q.local.Continuous {
		// Rounds must go on even if the link never lets a session settle.
		q.startTimer(maxRetryDelay - time.Since(c.retryTime).Abs())
	}
	afterID, isInRefetches := strings.CutPrefix(c.retryPosition, refetchPrefix)
	if !isInRefetches {
		return unrestoredIDs, nil
	}
	// A few refetches are cheap to repeat, and may be newer than the position.
	ids, err := q.options.Handle.ListDueRefetches(q.peer.GetCurrentEpochID(), "", resumedRetryBatchSize)
	if len(ids) == resumedRetryBatchSize {
		q.refetchPosition = afterID
	}
	return unrestoredIDs, err
}

// startRound queues the documents that are deferred or marked for a refetch, unless isBusy.
func (q *retryQueue) startRound(isBusy bool, isDownloading func(id string) bool) {
	q.timer = nil
	q.retryDelay = backoff.Backoff{Min: minRetryDelay, Max: maxRetryDelay}.Double(q.retryDelay)
	if q.hasQueuedRetries() || isBusy {
		return
	}
	if q.repeatsSearches {
		q.requestLostAttachments()
	}
	q.refetchUnansweredRequests()
	q.probeRemovals()
	q.roundIDs = nil
	if time.Since(q.pauseTime) >= pausedRetryInterval {
		q.pausedIDs = nil
	}
	for _, entry := range q.checkpoint.listDeferred(len(q.checkpoint.deferred)) {
		if !isDownloading(entry.ID) && !q.isWaitingForSpace(entry.ID) && !q.isWaitingForResume(entry) {
			q.roundIDs = append(q.roundIDs, entry.ID)
		}
	}
	maps.DeleteFunc(q.attempts, func(id string, _ attempt) bool { return !isDownloading(id) })
	q.listsRefetches, q.refetchPosition, q.roundSize = q.hasUpstreamPeer(), "", len(q.roundIDs)
	q.roundPrefix, q.isRoundResumed, q.checkpoint.retryPosition = deferredPrefix, false, ""
}

// isWaitingForResume keeps a document out of the rounds during a pause of attachments, whose end starts a new session.
// While only the peer is paused, the content can also arrive from another node, so pausedIDs expires.
func (q *retryQueue) isWaitingForResume(entry protocol.Deferral) bool {
	return entry.Code == protocol.ReasonAttachmentsPaused && (q.areAttachmentsPaused() || q.pausedIDs[entry.ID])
}

// recordPause follows each refusal of id.
func (q *retryQueue) recordPause(id string) {
	if q.checkpoint.deferred[id].code != protocol.ReasonAttachmentsPaused {
		return
	}
	if q.pausedIDs == nil {
		q.pausedIDs, q.pauseTime = make(map[string]bool), time.Now()
	}
	q.pausedIDs[strings.Clone(id)] = true
}

// refetchUnansweredRequests precedes a round. A failure, such as a full disk, leaves the documents to the next one.
func (q *retryQueue) refetchUnansweredRequests() {
	if q.hasUpstreamPeer() {
		_ = q.database.RefetchUnansweredRequests()
	}
}

// finishRound runs when the direction has settled. A round that needed several connections
// keeps its position, or the two directions might never be settled in the same session. So does one
// with a long list of refusals, for whose acknowledgement it may have left no room in a short connection.
func (q *retryQueue) finishRound() {
	if !q.isRoundResumed && !q.hasLongRefusalList() {
		q.checkpoint.retryPosition = ""
	}
}

// hasLongRefusalList tells that a resumed session has more refusals than one acknowledgement lists.
func (q *retryQueue) hasLongRefusalList() bool {
	return q.isResumed && len(q.checkpoint.deferred)-len(q.checkpoint.delivery.pending) > protocol.MaxReportedDeferred
}

func (q *retryQueue) hasQueuedRetries() bool {
	return len(q.urgentIDs)+len(q.roundIDs) > 0 || q.listsRefetches
}

// scheduleRound starts the timer of the next round, unless it already expires earlier.
func (q *retryQueue) scheduleRound() {
	if !q.local.Continuous || !q.hasUpstreamPeer() && len(q.checkpoint.deferred) == 0 && !q.repeatsSearches {
		return
	}
	if q.hasLongRefusalList() && !q.isClient {
		q.retryDelay = maxRetryDelay // Back-to-back rounds would use up every short connection.
	}
	q.startTimer(max(q.retryDelay, time.Duration(q.roundSize)*retryDelayPerDocument))
}

func (q *retryQueue) startTimer(delay time.Duration) {
	if retryTime := time.Now().Add(delay); q.timer == nil || retryTime.Before(q.retryTime) {
		q.timer, q.retryTime = time.After(delay), retryTime
	}
}

// retrySoon follows an event after which a refetch may succeed.
func (q *retryQueue) retrySoon() {
	if q.local.Subscribed && (!q.isResumed || q.checkpoint.feedAcknowledged) {
		q.retryDelay = minRetryDelay
		q.scheduleRound()
	}
}

// retryNow requests a document again in this round, unless it has used up its attempts. update may be nil.
func (q *retryQueue) retryNow(id string, reason deferralReason, update func(*attempt)) {
	q.checkpoint.markPending(id)
	q.recordDeferral(id, reason)
	q.checkpoint.setStagedState(id, 0)
	if q.attempts == nil {
		q.attempts = make(map[string]attempt)
	}
	current := q.attempts[id]
	current.count++
	if update != nil {
		update(&current)
	}
	q.attempts[id] = current
	if current.count <= maxAttempts {
		q.urgentIDs = append(q.urgentIDs, id)
	} else {
		q.checkpoint.delivery.removePending(id)
		q.limitRefusals(id)
	}
}

// recordDeferral adds id to the documents that the checkpoint lists as not merged.
func (q *retryQueue) recordDeferral(id string, reason deferralReason) {
	const maxReasonBytes = 512
	q.startSpaceWait(reason)
	if reason.text = reason.text[:min(len(reason.text), maxReasonBytes)]; q.checkpoint.deferred[id] != reason {
		// Either string may be part of a much larger one.
		q.checkpoint.setDeferral(strings.Clone(id), deferralReason{reason.code, strings.Clone(reason.text)})
		q.checkpoint.isReportStale, q.checkpoint.isChanged = true, true
	}
}

// deferDocument lets the checkpoint pass a change of id that a retry will bring. No earlier state completes id.
func (q *retryQueue) deferDocument(id string) {
	q.checkpoint.markPending(id)
	q.recordDeferral(id, reasonIncomplete)
	q.checkpoint.setStagedState(id, 0)
}

func (q *retryQueue) handleRefusal(id string, err error) {
	switch {
	case errors.Is(err, store.ErrWholeStateRequired) && q.attempts[id].count < maxAttempts:
		q.retryNow(id, reasonStaleHaveSet, func(a *attempt) {
			a.needsFingerprints, a.refusedTransfer, a.staleHaveSetCount = true, nil, maxStaleHaveSets
		})
	case errors.Is(err, revtree.ErrFingerprintsOmitted):
		q.requestFingerprints(id, nil)
	case errors.Is(err, revtree.ErrStaleHaveSet):
		// A retained transfer applies to the state for which it was built, so it would fail each later attempt too.
		q.retryNow(id, reasonStaleHaveSet, func(a *attempt) { a.staleHaveSetCount, a.refusedTransfer = a.staleHaveSetCount+1, nil })
	default:
		q.refuseDocument(id, err)
	}
}

// needsLeafHaveSet tells that a sketch of id has failed, or may have in an earlier session. A server
// repeats its sketch once. The state records failures too, but only while it is cached.
func (q *retryQueue) needsLeafHaveSet(id string) bool {
	current, hasAttempt := q.attempts[id]
	if !hasAttempt {
		return q.checkpoint.deferred[id].code == protocol.ReasonStaleHaveSet
	}
	return current.staleHaveSetCount > 1 || current.staleHaveSetCount > 0 && q.hasUpstreamPeer()
}

// refuseDocument sets a document aside until the next round of retries.
func (q *retryQueue) refuseDocument(id string, err error) {
	q.recordDeferral(id, describeError(err, deferralErrors))
	q.checkpoint.setStagedState(id, 0)
	q.checkpoint.delivery.removePending(id)
	q.checkpoint.doneCount++
	q.limitRefusals(id)
	q.recordPause(id)
}
