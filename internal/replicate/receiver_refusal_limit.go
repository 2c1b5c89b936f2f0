package replicate

import (
	"errors"
	"time"

	"github.com/portmere/coppice/internal/store"
)

// A receiver keeps the IDs and reasons of Tuning.ListedRefusals refusals, and a server those of a device only up to maxRefusalBytes. It counts the others.
// The checkpoint passes those too, so that they hold up no other document. They cannot be requested by ID,
// so a later session retries them by reading the feed from its start.

const (
	maxRefusalBytes = 4 << 20
	// unlistedRetryInterval limits a continuous session with unlisted refusals, even if the listed ones all stay.
	unlistedRetryInterval = 10 * time.Minute
)

var errUnlistedRefusals = errors.New("a new session must retry the refused documents that the receiver could not list")

// countDeferred includes the unlisted refusals, which count once for each refused change.
func (c *checkpoint) countDeferred() int { return len(c.deferred) + c.unlistedCount }

// countPending returns the part of countDeferred that is Deferral.IsPending.
func (c *checkpoint) countPending() int { return c.pendingCount + c.unlistedPendingCount }

// hasRoomForRefusals tells that most listed refusals have passed. Whatever let them pass may apply to the unlisted ones.
func (s *session) hasRoomForRefusals(c *checkpoint) bool {
	return c.refusalBytes <= maxRefusalBytes/2 && c.countRefusals() <= s.engine.tuning.ListedRefusals/2 && len(c.delivery.pending) == 0
}

// isUnlistedRetryDue tells that the session must end with errUnlistedRefusals.
func (r *receiver) isUnlistedRetryDue() bool {
	isOld := r.local.Continuous && !r.isResumed && r.acknowledger.sent.Settled && time.Since(r.startTime) >= unlistedRetryInterval
	return r.checkpoint.unlistedCount > 0 && (r.hasRoomForRefusals(r.checkpoint.checkpoint) || isOld)
}

// limitRefusals follows the refusal of id, and replaces its entry with a count if the list is too long.
func (q *retryQueue) limitRefusals(id string) {
	c := q.checkpoint
	if c.countRefusals() > q.engine.tuning.ListedRefusals || c.refusalBytes > maxRefusalBytes && !q.isClient && q.options.Handle.Access().Tier == store.TierDevice {
		if (Deferral{Code: c.deferred[id].code}).IsPending() {
			c.unlistedPendingCount++
		}
		c.setDeferral(id, deferralReason{})
		c.unlistedCount++
		delete(q.attempts, id)
	}
}

// rewindToUnlistedRefusals follows the reading of c. A resumed session keeps its positions, or it might never progress.
func (s *session) rewindToUnlistedRefusals(c *checkpoint) {
	if c.unlistedCount > 0 && (!s.isResumed || s.hasRoomForRefusals(c)) {
		c.rewind()
	}
}

// rewind makes the session read the feed from its start.
func (c *checkpoint) rewind() {
	c.positions, c.delivery.feedEnd, c.isRewound = nil, 0, true
	c.unlistedCount, c.unlistedPendingCount = 0, 0
}
