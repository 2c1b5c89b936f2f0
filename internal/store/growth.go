package store

import (
	"strings"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/revtree"
)

// A fixed limit on the size of a document would let one device fill it and so block everybody else.
// Instead, growth is free up to a threshold, and beyond it each credential has a quota of its own.
// The threshold rises from devices to hubs, so that a node can forward all that it has accepted.
// See journal/defective-devices.md.

// A Tier selects the limits on the states that a credential sends.
type Tier uint8

// The tiers, in the order in which states travel upstream.
const (
	TierDevice Tier = iota
	TierDepot
	TierHub
)

const (
	// writeLimitFactor scales the limits of revtree for a write, as mergeLimitFactors do for a merge.
	writeLimitFactor = 1
	// The last 1/quotaDivisor of a limit is the quota.
	quotaDivisor = 64
	// quotaPeriod renews a quota, because writer ids grow for as long as a document is edited. One
	// device needs 34 years to reach the size that nothing may exceed.
	quotaPeriod = 30 * 24 * time.Hour
)

var mergeLimitFactors = [...]int{TierDevice: 2, TierDepot: 8, TierHub: 12}

// growthLedger records the used quotas. It has entries only for documents near a limit, and is not stored.
type growthLedger struct {
	mutex sync.Mutex
	used  map[growthKey]growthUsage
}

// growthUsage is the growth that was charged in the period from startTime.
type growthUsage struct {
	size      revtree.Size
	startTime time.Time
}

// getUsage returns the zero value once the period has ended.
func (l *growthLedger) getUsage(key growthKey) growthUsage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if usage := l.used[key]; time.Since(usage.startTime) < quotaPeriod {
		return usage
	}
	return growthUsage{}
}

type growthKey struct {
	id, credential string
	limitFactor    int
}

// A growthQuota limits one mutation. It is used under the document's lock.
type growthQuota struct {
	ledger *growthLedger
	key    growthKey
	// Growth beyond freeSize is charged, and growth beyond maxSize is refused.
	freeSize, maxSize revtree.Size
	used              growthUsage
}

func (h *Handle) newGrowthQuota(c *change, limitFactor int) growthQuota {
	q := growthQuota{ledger: &h.database.growth, key: growthKey{c.id, h.access.Name, limitFactor}}
	current, limits := c.state.Size(), revtree.ScaleLimits(limitFactor)
	for quantity, limit := range limits {
		threshold := limit - limit/quotaDivisor
		q.freeSize[quantity] = max(current[quantity], threshold)
		if current[quantity] > threshold {
			q.used = q.ledger.getUsage(q.key)
		}
	}
	for quantity, limit := range limits {
		q.maxSize[quantity] = q.freeSize[quantity] + max(0, limit/quotaDivisor-q.used.size[quantity])
	}
	return q
}

// chargeGrowth records the size that the mutation has left.
func (q *growthQuota) chargeGrowth(size revtree.Size) {
	used := q.used
	for quantity := range used.size {
		used.size[quantity] += max(0, size[quantity]-q.freeSize[quantity])
	}
	if used == q.used {
		return
	}
	if used.startTime.IsZero() {
		used.startTime = time.Now()
	}
	q.ledger.mutex.Lock()
	defer q.ledger.mutex.Unlock()
	if q.ledger.used == nil {
		q.ledger.used = make(map[growthKey]growthUsage)
	}
	key := q.key
	key.id = strings.Clone(key.id)
	q.ledger.used[key] = used
}
