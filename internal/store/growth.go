package store

import (
	"strings"
	"sync"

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
)

var mergeLimitFactors = [...]int{TierDevice: 2, TierDepot: 8, TierHub: 12}

// growthLedger records the used quotas. It has entries only for documents near a limit, and is not stored.
type growthLedger struct {
	mutex sync.Mutex
	used  map[growthKey]revtree.Size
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
	freeSize, maxSize, used revtree.Size
}

func (h *Handle) newGrowthQuota(c *change, limitFactor int) growthQuota {
	q := growthQuota{ledger: &h.database.growth, key: growthKey{c.id, h.access.Name, limitFactor}}
	current, limits := c.state.Size(), revtree.ScaleLimits(limitFactor)
	for quantity, limit := range limits {
		threshold := limit - limit/quotaDivisor
		if q.freeSize[quantity] = max(current[quantity], threshold); current[quantity] > threshold {
			q.ledger.mutex.Lock()
			q.used = q.ledger.used[q.key]
			q.ledger.mutex.Unlock()
		}
	}
	for quantity, limit := range limits {
		q.maxSize[quantity] = q.freeSize[quantity] + max(0, limit/quotaDivisor-q.used[quantity])
	}
	return q
}

// chargeGrowth records the size that the mutation has left.
func (q *growthQuota) chargeGrowth(size revtree.Size) {
	used := q.used
	for quantity := range used {
		used[quantity] += max(0, size[quantity]-q.freeSize[quantity])
	}
	if used == q.used {
		return
	}
	q.ledger.mutex.Lock()
	defer q.ledger.mutex.Unlock()
	if q.ledger.used == nil {
		q.ledger.used = make(map[growthKey]revtree.Size)
	}
	key := q.key
	key.id = strings.Clone(key.id)
	q.ledger.used[key] = used
}
