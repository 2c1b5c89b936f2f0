package replicate

import (
	"errors"
	"time"

	"github.com/portmere/coppice/internal/store"
)

// A server keeps the IDs and reasons of a device's refusals up to maxRefusalBytes, and only counts the others.
// The checkpoint passes those too, so that they hold up no other document. They cannot be requested by ID,
// so a later session retries them by reading the feed from its start.

const (
	maxRefusalBytes = 4 << 20
	// unlistedRetryInterval limits a continuous session with unlisted refusals, even if the listed ones all stay.
	unlistedRetryInterval = 10 * time.Minute
)

var errUnlistedRefusals = errors.New("a new session must retry the refused documents that the server could not list")

// measureRefusal returns 0 for a document that is in transfer or not deferred.
func measureRefusal(id string, reason deferralReason) int {
	if reason.code == "" || (Deferral{Code: reason.code}).IsInTransfer() {
		return 0
	}
	return len(id) + len(reason.text)
}

// setDeferral removes the entry of id if reason is the zero value.
func (c *checkpoint) setDeferral(id string, reason deferralReason) {
	c.refusalBytes += measureRefusal(id, reason) - measureRefusal(id, c.deferred[id])
	c.deferred[id] = reason
	if reason.code == "" {
		delete(c.deferred, id)
	}
}

// countDeferred includes the unlisted refusals, which count once for each refused change.
func (c *checkpoint) countDeferred() int { return len(c.deferred) + c.unlistedCount }

// countPending returns the part of countDeferred that is Deferral.IsPending.
func (c *checkpoint) countPending() int {
	count := c.unlistedPendingCount
	for _, reason := range c.deferred {
		if (Deferral{Code: reason.code}).IsPending() {
			count++
		}
	}
	return count
}

// hasRoomForRefusals tells that most listed refusals have passed. Whatever let them pass may apply to the unlisted ones.
func (c *checkpoint) hasRoomForRefusals() bool {
	return c.refusalBytes <= maxRefusalBytes/2 && len(c.delivery.pending) == 0
}

// isUnlistedRetryDue tells that the session must end with errUnlistedRefusals.
func (r *receiver) isUnlistedRetryDue() bool {
	isOld := r.local.Continuous && !r.isResumed && r.acknowledger.sent.Settled && time.Since(r.startTime) >= unlistedRetryInterval
	return r.checkpoint.unlistedCount > 0 && (r.checkpoint.hasRoomForRefusals() || isOld)
}

// limitRefusals follows the refusal of id, and replaces its entry with a count if the list exceeds maxRefusalBytes.
func (q *retryQueue) limitRefusals(id string) {
	if c := q.checkpoint; c.refusalBytes > maxRefusalBytes && !q.isClient && q.options.Handle.Access().Tier == store.TierDevice {
		if (Deferral{Code: c.deferred[id].code}).IsPending() {
			c.unlistedPendingCount++
		}
		c.setDeferral(id, deferralReason{})
		c.unlistedCount++
		delete(q.attempts, id)
	}
}

// rewindToUnlistedRefusals runs at the start of a session. A resumed one keeps its positions, or it might never progress.
func (c *checkpointer) rewindToUnlistedRefusals() {
	if c.unlistedCount > 0 && (!c.isResumed || c.hasRoomForRefusals()) {
		c.positions = nil
		c.unlistedCount, c.unlistedPendingCount = 0, 0
	}
}
