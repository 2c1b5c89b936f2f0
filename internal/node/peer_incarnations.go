package node

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/shard"
)

// A PouchDB push that moves between the regions writes one checkpoint for what it has sent to both. So a replica
// follows the incarnation of the other region's replica, and the checkpoints of pushes end when that has lost changes.

const peerIncarnationInterval = 5 * time.Second

// followPeerIncarnations runs on a hub of a sharded fleet.
func (n *Node) followPeerIncarnations() {
	for notify.Sleep(n.supervisor.Lifetime(), peerIncarnationInterval) {
		var group sync.WaitGroup
		shardMap := n.GetShardMap()
		for _, s := range shardMap.ListShards() {
			if replicas := shardMap.ListReplicas(s, n.options.Region); len(replicas) > 1 && replicas[0].Name == n.options.Name {
				group.Go(func() { n.updatePeerIncarnation(s.QualifyName(shardMap.Database), replicas[1]) })
			}
		}
		group.Wait()
	}
}

// updatePeerIncarnation changes nothing unless peer serves the replica called name. An outage is no loss.
func (n *Node) updatePeerIncarnation(name string, peer shard.Hub) {
	ctx, cancel := context.WithTimeout(n.supervisor.Lifetime(), hubStatusTimeout)
	defer cancel()
	var reply struct {
		IncarnationID uint64 `json:"instance_start_time,string"`
	}
	database, err := n.store.Database(name)
	if err == nil {
		err = n.callHub(ctx, peer, http.MethodPost, "/"+remote.EscapeSegment(name)+"/_ensure_full_commit", nil, &reply)
	}
	if err == nil {
		err = database.SetPeerIncarnationID(reply.IncarnationID)
	}
	if err != nil {
		n.logger.Debug("cannot follow the incarnation of the other region's replica", "database", name, "error", err)
	}
}
