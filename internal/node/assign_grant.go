package node

import (
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/store"
)

// A hub that has lost data may lack assignments that only depots still have. So it copies those of each depot, until that
// has uploaded everything once or assignGrantLifetime has passed. A depot starts this period only with an epochProof.

const (
	// assignGrantKey holds the time, in Unix milliseconds, at which the hub last began to serve after a loss.
	assignGrantKey      = "assign-grant"
	assignGrantLifetime = 7 * 24 * time.Hour
	// joinTimeKey holds the time at which the target of a shard's move caught up. An earlier state is that of a replica which
	// this hub has handed over and deleted.
	joinTimeKey = "join-time"
)

// startAssignGrants follows a recovery of database, or an administrator's statement that it may be old.
func (n *Node) startAssignGrants(database *store.Database) error {
	return n.storeAssignGrantStart(database, time.Now().UnixMilli())
}

// startAssignGrantsAfter follows the loss of a state that database had at lostStateTime, in Unix milliseconds. It does
// nothing if the grants have started since, so that a proof counts once.
func (n *Node) startAssignGrantsAfter(database *store.Database, lostStateTime int64) error {
	for _, key := range []string{assignGrantKey, joinTimeKey} {
		var startedAt int64
		if _, err := database.DecodeMetadata(key, &startedAt); err != nil || startedAt > lostStateTime {
			return err
		}
	}
	n.logger.Warn("a depot has proved that the database has lost changes; copying the assignments of depots", "database", database.Name())
	return n.storeAssignGrantStart(database, max(time.Now().UnixMilli(), lostStateTime+1))
}

func (n *Node) storeAssignGrantStart(database *store.Database, startedAt int64) error {
	if n.options.Role != RoleHub || store.IsSystemDatabase(database.Name()) {
		return nil
	}
	defer n.store.RequestPendingReview()
	return database.PutMetadata(store.EncodeMetadata(assignGrantKey, startedAt))
}

// listAssignGrant returns current with CanAssign, if it is a depot's and the period is not over.
func (n *Node) listAssignGrant(database *store.Database, current store.Access) ([]auth.FormerAccess, error) {
	if current.Tier != store.TierDepot {
		return nil, nil
	}
	var startedAt int64
	if _, err := database.DecodeMetadata(assignGrantKey, &startedAt); err != nil || time.Since(time.UnixMilli(startedAt)) > assignGrantLifetime {
		return nil, err
	}
	current.CanAssign = true
	return []auth.FormerAccess{{Access: current, ReplacedAt: startedAt}}, nil
}
