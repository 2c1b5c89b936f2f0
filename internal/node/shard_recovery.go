package node

import (
	"context"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/shard"
)

const otherReplicaPollInterval = 500 * time.Millisecond

// awaitOtherReplicas performs readiness.AwaitOtherReplicas. It also ends if the recovery ends in another way.
func (g *gate) awaitOtherReplicas() {
	s, _ := g.node.findOwnShard(g.database.Name())
	for !g.hasOtherReplicas(g.lifetime, s) {
		if !notify.Sleep(g.lifetime, otherReplicaPollInterval) || g.verdict.Load().Coverage == nil {
			return
		}
	}
	g.reportEvent(readiness.OtherReplicasUploaded{})
}

// hasOtherReplicas reports whether the database of g has received each replica of s that is not active. A hub that does not
// answer may hold one, unless s has never moved.
func (g *gate) hasOtherReplicas(ctx context.Context, s shard.Shard) bool {
	n, shardMap := g.node, g.node.GetShardMap()
	return !shardMap.HasMoved(s) || !slices.ContainsFunc(shardMap.ListHubs(""), func(hub shard.Hub) bool {
		_, hasUploaded := g.uploadedHubs.Load(hub.Name)
		if hasUploaded || hub.Name == n.options.Name || shardMap.GetReplicaState(s, hub.Name) == shard.ReplicaActive {
			return false
		}
		replicas, err := n.requestReplicas(ctx, hub.Name)
		return err != nil || slices.ContainsFunc(replicas, func(replica ReplicaStatus) bool { return replica.Shard == s.Index })
	})
}

// isFromLeavingReplica reports whether the client of s, called name, is a hub that the shard of the database has left.
func (s *incomingSession) isFromLeavingReplica(name string) bool {
	owner, isReplica := s.node.findOwnShard(s.handle.Database().Name())
	if !isReplica || !s.handle.Access().IsFull() {
		return false
	}
	shardMap := s.node.GetShardMap()
	_, isHub := shardMap.FindHub(name)
	return isHub && shardMap.GetReplicaState(owner, name) == shard.ReplicaLeaving
}

// recordHubUpload notes for hasOtherReplicas that another hub has offered everything, and that no document is pending.
func (s *incomingSession) recordHubUpload(pull *replicate.Direction) {
	if !s.isFromPeer.Load() || !s.peer.Sends || !pull.HasInitialChanges() || s.link.gate.verdict.Load().Coverage == nil {
		return
	}
	if failures, _ := pull.ListFailures(); !slices.ContainsFunc(failures, replicate.Deferral.IsPending) {
		s.link.gate.uploadedHubs.Store(s.peerName, true)
	}
}
