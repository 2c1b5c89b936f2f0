package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/portmere/coppice/internal/node/gateway"
	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store"
)

// A linkSet holds what the links of one database share. A gateway has a link for each shard, and any other node has one.
// Node.links and the gateRegistry hold the first member, which also runs the tasks that concern the whole database.
type linkSet struct {
	// configured differs from the settings of the members in their upstreams: a gateway's are the replicas of their shards, and assigned precedes any other's.
	configured Link
	// assignmentMutex guards assigned. It is a channel because it is held during fsync.
	assignmentMutex chan struct{}
	assigned        assignedUpstreams
	// members is indexed by shard.
	members []*link

	lifetime context.Context
	stop     context.CancelCauseFunc
	sessions sync.WaitGroup
	// subscriptionMutex serializes followGrants, which counts its changes in subscriptionVersion.
	subscriptionMutex   sync.Mutex
	subscriptionVersion atomic.Uint64
	relay               *refusalRelay
	// gateMutex is gate.mutex of every member.
	gateMutex chan struct{}

	// stateMutex guards states, which parallels members. No other mutex is acquired under it. Only a gateway uses these fields.
	stateMutex sync.Mutex
	states     []gateway.State
	combined   atomic.Pointer[gateway.State]
}

func (n *Node) newLinkSet(database *store.Database, settings Link) *linkSet {
	set := &linkSet{configured: settings, relay: new(refusalRelay), gateMutex: make(chan struct{}, 1), assignmentMutex: make(chan struct{}, 1)}
	set.lifetime, set.stop = context.WithCancelCause(n.supervisor.Lifetime())
	shardLayout := n.store.ShardLayout()
	if !shardLayout.IsSharded(settings.Database) {
		set.assigned = readAssignedUpstreams(database, settings)
		settings.Upstreams = set.assigned.listUpstreams(settings.Upstreams)
		set.members = []*link{n.newLink(set, database, settings, shard.Shard{})}
		return set
	}
	for _, s := range shardLayout.ListShards() {
		settings.Upstreams = n.listShardUpstreams(s)
		set.members = append(set.members, n.newLink(set, database, settings, s))
		set.states = append(set.states, gateway.State{Verdict: readiness.Verdict{Documents: readiness.ServeNothing, Reason: "is starting"}})
	}
	set.combined.Store(new(gateway.Combine(set.states)))
	return set
}

// checkShardedLink refuses settings that contradict the shard map, and a shard count other than that of the stored documents.
func (n *Node) checkShardedLink(database *store.Database, settings Link) error {
	shardLayout := n.store.ShardLayout()
	shardCount := shardLayout.CountShards(database.LogicalName())
	if shardCount == 0 {
		return nil
	}
	if shardLayout.IsSharded(settings.Database) && (n.options.Role != RoleDepot || settings.OnDemand || settings.Manual || len(settings.Peers) > 0) {
		return fmt.Errorf("%w: link of the sharded database %q: expected a gateway's link, without peers, on_demand or manual", ErrInvalidRequest, settings.Database)
	}
	var storedCount int
	switch isStored, err := database.DecodeMetadata(store.ShardCountKey, &storedCount); {
	case err != nil:
		return err
	case !isStored:
		if err := database.AlignPendingRecords(); err != nil {
			return err
		}
		return database.PutMetadata(store.EncodeMetadata(store.ShardCountKey, shardCount))
	case storedCount != shardCount:
		return fmt.Errorf("%w: the shard count is %d, but database %q was filled with %d shards", ErrInvalidRequest, shardCount, settings.Database, storedCount)
	}
	return nil
}

// checkUnshardedDatabase refuses a replica of a shard that the configuration does not describe. It would admit any id, and no move could end it.
func (n *Node) checkUnshardedDatabase(database *store.Database) error {
	// A database that cannot be read must reach its repair.
	if s, _ := database.ReadStoredShard(); !s.IsWhole() && !n.store.IsDetached() {
		return fmt.Errorf("%w: database %q is %v, but the configuration is not that of a hub with these [shards]", ErrInvalidRequest, database.Name(), s)
	}
	return nil
}

func (l *link) isShardLink() bool { return !l.shard.IsWhole() }

func (l *link) isFirstMember() bool { return l.shard.Index == 0 }

// getRemoteName returns the name of the link's database on its servers.
func (l *link) getRemoteName() string { return l.shard.QualifyName(l.settings.Database) }

// findMember returns the link that syncs the document id.
func (set *linkSet) findMember(id string) *link {
	return set.members[shard.ComputeIndex(id, len(set.members))]
}

// publishState applies update to the gateway.State of a shard link, and returns that of the database.
// publish, unless nil, receives the results of all members in order.
func (l *link) publishState(update func(*gateway.State), publish func(*gateway.State)) *gateway.State {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	update(&l.states[l.shard.Index])
	combined := new(gateway.Combine(l.states))
	l.combined.Store(combined)
	if publish != nil {
		publish(combined)
	}
	return combined
}

// combineLackingHashes records the hashes of the ids that the server of l lacks, or that they are unknown, and returns those of all members.
func (l *link) combineLackingHashes(hashes []uint64, isKnown bool) (_ []uint64, areAllKnown bool) {
	if !l.isShardLink() {
		return hashes, isKnown
	}
	combined := l.publishState(func(state *gateway.State) { state.LackingHashes, state.AreLackingHashesKnown = hashes, isKnown }, nil)
	return slices.Clone(combined.LackingHashes), combined.AreLackingHashesKnown
}

// awaitsCompletion reports whether any member has yet to catch up. It requires gateMutex.
func (set *linkSet) awaitsCompletion() bool {
	return slices.ContainsFunc(set.members, func(l *link) bool { return l.gate == nil || l.gate.machine.AwaitsCompletion() })
}

// syncMembers is syncOnce for every member.
func (set *linkSet) syncMembers(ctx context.Context, onProgress func(replicate.Progress)) (_ replicate.Result, err error) {
	var results []replicate.Result
	for _, l := range set.members {
		result, memberError := l.syncOnce(ctx, onProgress)
		results, err = append(results, result), errors.Join(err, memberError)
	}
	return replicate.JoinResults(results), err
}
