package node

import (
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// recordPeerReplica takes the Hello of a server with full access. The checkpoints of stock pushes end when the other
// region's replica is replaced or restored, because a push that has moved between the regions may claim what only that replica held.
func (n *Node) recordPeerReplica(database *store.Database, peer *protocol.Hello) {
	if _, isReplica := n.findOwnShard(database.Name()); !isReplica || peer.Role != string(RoleHub) || peer.ReplicaID == 0 {
		return
	}
	// A hub on a full disk must sync. The next session repeats the write.
	if err := database.RecordPeerReplica(peer.ReplicaID); err != nil {
		n.logger.Warn("cannot record the replica of another hub", "database", database.Name(), "hub", peer.Name, "error", err)
	}
}
