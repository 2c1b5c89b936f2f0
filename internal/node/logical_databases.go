package node

import (
	"cmp"
	"fmt"
	"slices"
)

// ListLogicalNames returns the sorted names by which clients know the databases. A hub lists the sharded database in place of its replicas.
func (n *Node) ListLogicalNames() []string {
	names := slices.DeleteFunc(n.store.DatabaseNames(), func(name string) bool {
		_, isReplica := n.findOwnShard(name)
		return isReplica
	})
	if n.isShardedHub() {
		names = append(names, n.store.ShardLayout().Database)
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// IsRouted reports whether name is the sharded database and this node a hub, which stores at most replicas of its shards.
func (n *Node) IsRouted(name string) bool {
	return n.isShardedHub() && n.store.ShardLayout().IsSharded(name)
}

// ListStoredNames returns the replicas of this hub if name IsRouted, and otherwise name.
func (n *Node) ListStoredNames(name string) []string {
	if !n.IsRouted(name) {
		return []string{name}
	}
	return slices.DeleteFunc(n.store.DatabaseNames(), func(stored string) bool {
		_, isReplica := n.findOwnShard(stored)
		return !isReplica
	})
}

// joinReplicaStatuses describes the links of this hub's replicas as one.
func (n *Node) joinReplicaStatuses(name string) (joined SyncStatus, _ error) {
	names := n.ListStoredNames(name)
	if len(names) == 0 {
		return joined, fmt.Errorf("%w: this hub holds no shard of %q", ErrNoLink, name)
	}
	for index, stored := range names {
		status, err := n.SyncStatus(stored)
		if err != nil {
			return joined, err
		} else if index == 0 {
			joined = status
		} else {
			joined.addShard(status)
			joined.NotReady = cmp.Or(joined.NotReady, status.NotReady)
		}
	}
	joined.Database = name
	return joined, nil
}
