package node

import (
	"time"

	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/store"
)

// recordRestoreOfAllHubs precedes the end of a recovery by event. An overridden hub may merely lack what its peer has.
func (g *gate) recordRestoreOfAllHubs(event readiness.Event) error {
	_, isOverride := event.(readiness.Overridden)
	_, isShardReplica := g.node.findOwnShard(g.database.Name())
	if g.node.options.Role != RoleHub || g.link == nil || store.IsSystemDatabase(g.database.Name()) || isShardReplica ||
		isOverride || !g.database.MayLackAnyDocument() || g.machine.HasCompleteSource() {
		return nil
	}
	return g.node.advanceRestoreTime(g.database, max(uint32(time.Now().Unix()), g.database.GetRestoreTime()+1))
}

// advanceRestoreTime ends the continuous sessions of the clients, because only a Hello announces the new value.
// That includes peer hubs, each of which may have stored its own time for the same restore.
func (n *Node) advanceRestoreTime(database *store.Database, seconds uint32) error {
	if isAdvanced, err := database.AdvanceRestoreTime(seconds); !isAdvanced {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for key, session := range n.incoming {
		if key.database == database && key.continuous {
			session.cancel(errReconnect)
		}
	}
	return nil
}
