package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store"
)

// An active or joining replica has one peer, the active replica of the other region, so that a confirmation always counts
// both regions. A leaving replica has no link, and so admits no client and no hub.

var (
	absentReplicaVerdict = readiness.Verdict{Documents: readiness.ServeNothing, Credentials: readiness.AdmitAll, Reason: "is not served by this hub"}
	sealedReplicaVerdict = readiness.Verdict{Documents: readiness.ServeNothing, Credentials: readiness.AdmitAll, IsUp: true, Reason: "is moving to another hub"}
)

// findReplicaRefusal returns the verdict on a replica that admits nobody, or else nil. g is the gate of the database called name, or nil.
func (n *Node) findReplicaRefusal(name string, g *gate) *readiness.Verdict {
	if !n.isShardedHub() {
		return nil
	}
	switch _, isReplica := n.findOwnShard(name); {
	case isReplica && g == nil:
		return &absentReplicaVerdict
	case isReplica && g.database.IsSealed():
		return &sealedReplicaVerdict
	}
	return nil
}

// listServedDatabases returns the sorted names of the databases that decide whether the node is up. A joining replica does not.
func (n *Node) listServedDatabases() (names []string, _ error) {
	for name := range n.gates.getGates() {
		if _, isReplica := n.findOwnShard(name); !isReplica {
			names = append(names, name)
		}
	}
	if n.isShardedHub() {
		shardMap := n.shards.published.Load()
		if shardMap == nil {
			return names, errNoShardMap
		}
		for _, s := range shardMap.ListHeldShards(n.options.Name) {
			names = append(names, s.QualifyName(shardMap.Database))
		}
	}
	slices.Sort(names)
	return names, nil
}

// isReceivingHandover reports whether database is a joining replica whose predecessor will push all that it holds.
func (n *Node) isReceivingHandover(database *store.Database) bool {
	s, isReplica := n.findOwnShard(database.Name())
	shardMap := n.GetShardMap()
	return isReplica && shardMap.GetReplicaState(s, n.options.Name) == shard.ReplicaJoining && !shardMap.IsRemoved(shardMap.GetSlot(s, n.options.Name).Hub)
}

// isConfirmingPeer reports whether the server called name may confirm the documents of database. For a replica, only the active one of
// the other region may: a joining one also syncs with it, but neither serves its region nor refills a lost disk.
func (n *Node) isConfirmingPeer(database *store.Database, name string) bool {
	s, isReplica := n.findOwnShard(database.Name())
	return !isReplica || n.GetShardMap().ListReplicas(s, n.options.Region)[1].Name == name
}

// startReplicaLinks runs at the start, and requires configurationMutex.
func (f *shardFollower) startReplicaLinks() (err error) {
	if shardMap := f.published.Load(); shardMap != nil {
		for _, s := range shardMap.ListShards() {
			err = errors.Join(err, f.updateReplicaLink(shardMap, s))
		}
	}
	return err
}

// updateReplicas takes every step that the map asks of this hub. Only run calls it, so no transfer outlasts the state that began it.
func (f *shardFollower) updateReplicas() (err error) {
	shardMap := f.published.Load()
	if shardMap == nil {
		return nil
	}
	for _, s := range shardMap.ListShards() {
		plan := f.planTransfer(shardMap, s)
		f.stopOtherTransfer(s, plan)
		unlock := f.node.lockConfiguration()
		linkError := f.updateReplicaLink(shardMap, s)
		unlock()
		if err = errors.Join(err, linkError); linkError == nil {
			f.startTransfer(s, plan)
			err = errors.Join(err, f.announceReadiness(shardMap, s))
		}
	}
	return errors.Join(err, f.replaceRemovedTargets(shardMap))
}

// replaceRemovedTargets starts the recovery of each shard that a merge of maps has assigned to a removed hub.
func (f *shardFollower) replaceRemovedTargets(shardMap *shard.Map) error {
	n := f.node
	if shardMap.ReplaceRemovedTargets() == shardMap || shardMap.IsRemoved(n.options.Name) || !n.mayUpdateShardMap() {
		return nil
	}
	return n.UpdateShardMap(func(current *shard.Map) (*shard.Map, error) { return current.ReplaceRemovedTargets(), nil })
}

func (n *Node) mayUpdateShardMap() bool {
	return n.CheckReady(authDatabase) == nil && n.authenticator.Load() != nil
}

// updateReplicaLink requires configurationMutex.
func (f *shardFollower) updateReplicaLink(shardMap *shard.Map, s shard.Shard) error {
	n, settings := f.node, f.link
	settings.Database, settings.tokenOwner, settings.AuthSource = s.QualifyName(shardMap.Database), authDatabase, false
	if shardMap.GetReplicaState(s, n.options.Name) == shard.ReplicaLeaving {
		n.deleteLink(settings.Database)
		return nil
	}
	own, _ := shardMap.FindHub(n.options.Name)
	settings.Peers = []string{shardMap.ListReplicas(s, own.Region)[1].URL}
	switch current := n.getLink(settings.Database); {
	case current == nil:
		if _, err := n.EnsureDatabase(settings.Database, n.options.Shards.RevsLimit); err != nil {
			return err
		}
		return n.replaceLink(settings, n.storeConfiguredLink)
	case slices.Equal(current.settings.Peers, settings.Peers) || current.lifetime.Err() != nil: // A stopped link restarts by itself.
		return nil
	default:
		return errors.Join(n.replaceServers(current.database, settings), n.storeConfiguredLink(current.database, settings))
	}
}

// announceReadiness tells the serving hub that the joining replica of s has caught up.
func (f *shardFollower) announceReadiness(shardMap *shard.Map, s shard.Shard) error {
	n := f.node
	slot, verdict := shardMap.GetSlot(s, n.options.Name), n.GetVerdict(s.QualifyName(shardMap.Database))
	isAnnounced := slot.IsNextReady && !shardMap.IsRemoved(slot.Hub)
	if slot.Next != n.options.Name || isAnnounced || verdict.Documents != readiness.ServeAll || verdict.Coverage != nil || !n.mayUpdateShardMap() {
		return nil
	}
	return n.UpdateShardMap(func(current *shard.Map) (*shard.Map, error) { return current.MarkReady(s, n.options.Name), nil })
}

// checkUnmappedLink refuses a database whose link follows the shard map.
func (n *Node) checkUnmappedLink(name string) error {
	if logicalName, _ := n.store.ShardLayout().ParseDatabaseName(name); n.isShardedHub() && n.store.ShardLayout().IsSharded(logicalName) {
		return fmt.Errorf("%w: the shard map sets the link of database %q", ErrInvalidRequest, name)
	}
	return nil
}

// OverrideReplicaRecoveries is OverrideRecovery for the credentials and for every replica that this hub serves.
func (n *Node) OverrideReplicaRecoveries() error {
	names, _ := n.listServedDatabases() // A hub without a map has only authDatabase.
	var err error
	for _, name := range names {
		if _, isReplica := n.findOwnShard(name); isReplica || name == authDatabase {
			err = errors.Join(err, n.OverrideRecovery(name))
		}
	}
	return err
}
