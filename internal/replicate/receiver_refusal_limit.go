package replicate

import (
	"errors"

	"github.com/portmere/coppice/internal/store"
)

// A server keeps the IDs and reasons of a device's refusals up to maxRefusalBytes, and only counts the others.
// The checkpoint passes those too, so that they hold up no other document. They cannot be requested by ID,
// so a later session retries them by reading the feed from its start.

const maxRefusalBytes = 4 << 20

var errUnlistedRefusals = errors.New("a new session must retry the refused documents that the server could not list")

// measureRefusal returns 0 for a document that is in transfer or not deferred.
func measureRefusal(id, reason string) int {
	if reason == "" || ParseDeferralCause(reason) == DeferredInTransfer {
		return 0
	}
	return len(id) + len(reason)
}

// setDeferral removes the entry of id if reason is empty.
func (c *checkpoint) setDeferral(id, reason string) {
	c.refusalBytes += measureRefusal(id, reason) - measureRefusal(id, c.deferred[id])
	c.deferred[id] = reason
	if reason == "" {
		delete(c.deferred, id)
	}
}

// countDeferred includes the unlisted refusals, which count once for each refused change.
func (c *checkpoint) countDeferred() int { return len(c.deferred) + c.unlistedCount }

// limitRefusals follows the refusal of id, and replaces its entry with a count if the list exceeds maxRefusalBytes.
func (q *retryQueue) limitRefusals(id string) {
	if c := q.checkpoint; c.refusalBytes > maxRefusalBytes && !q.isClient && q.options.Handle.Access().Tier == store.TierDevice {
		c.setDeferral(id, "")
		c.unlistedCount++
		delete(q.attempts, id)
	}
}

// rewindToUnlistedRefusals runs at the start of a session. A resumed one keeps its positions, or it might never progress.
func (c *checkpointer) rewindToUnlistedRefusals() {
	if c.unlistedCount > 0 && (!c.isResumed || c.refusalBytes == 0) {
		clear(c.positions)
		c.unlistedCount = 0
	}
}
