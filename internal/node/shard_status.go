package node

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/shard"
)

// ReplicasPath is the endpoint that answers with ListReplicas.
const ReplicasPath = "/_shards/replicas"

const hubStatusTimeout = 5 * time.Second

// ReplicaStatus describes a hub's replica of a shard.
type ReplicaStatus struct {
	Shard         int                `json:"shard"`
	Hub           string             `json:"hub"`
	State         shard.ReplicaState `json:"state"`
	DocumentCount int64              `json:"doc_count"`
	// Percent is the progress of a joining replica's pull, or of the push to a move's target.
	Percent int `json:"percent"`
	// Problem tells why the replica does not serve, or why its move waits.
	Problem string `json:"problem,omitempty"`
	// Gateways is set only by ListReplicas.
	Gateways []GatewaySession `json:"gateways,omitempty"`
}

// HubStatus describes a hub of the map.
type HubStatus struct {
	shard.Hub
	// Problem is set if the hub did not list its replicas.
	Problem string `json:"problem,omitempty"`
}

// ShardStatus describes a sharded fleet.
type ShardStatus struct {
	shard.Layout
	Hubs     []HubStatus     `json:"hubs"`
	Replicas []ReplicaStatus `json:"replicas"`
	Gateways []GatewayStatus `json:"gateways,omitempty"`
	// FormerHubs is that of the map.
	FormerHubs []string `json:"former_hubs,omitempty"`
	// IsSettled tells that every hub has answered, that every shard is served in both regions, and that no replica is joining or leaving.
	IsSettled bool `json:"settled"`
}

// ListReplicas returns the replicas on this hub's disk.
func (n *Node) ListReplicas() ([]ReplicaStatus, error) {
	if !n.isShardedHub() {
		return nil, ErrNotSharded
	}
	shardMap, replicas := n.GetShardMap(), []ReplicaStatus{}
	for _, s := range shardMap.ListShards() {
		name := s.QualifyName(shardMap.Database)
		if !slices.Contains(n.store.DatabaseNames(), name) {
			continue
		}
		database, err := n.store.Database(name)
		if err != nil {
			return nil, err
		}
		replica := ReplicaStatus{Shard: s.Index, Hub: n.options.Name, State: shardMap.GetReplicaState(s, n.options.Name), DocumentCount: int64(database.Info().DocumentCount), Percent: 100}
		if replica.State != shard.ReplicaLeaving {
			replica.Problem = n.GetVerdict(name).Reason
		}
		if t := n.shards.getTransfer(s); t != nil {
			replica.Percent, replica.Problem = min(99, int(t.percent.Load())), cmp.Or(*cmp.Or(t.lastError.Load(), new("")), replica.Problem)
		} else if status, err := n.buildSyncStatus(database); err == nil && replica.Problem != "" {
			replica.Percent = status.Percent
		}
		replica.Gateways = n.listGatewaySessions(database)
		replicas = append(replicas, replica)
	}
	return replicas, n.store.CheckAvailable()
}

// GetShardStatus asks every hub of the map for its replicas.
func (n *Node) GetShardStatus(ctx context.Context) (ShardStatus, error) {
	shardMap, err := n.readPublishedMap()
	if err != nil {
		return ShardStatus{}, err
	}
	hubs := shardMap.ListHubs("")
	status, listings := ShardStatus{Layout: shardMap.Layout, FormerHubs: shardMap.FormerHubs, Hubs: make([]HubStatus, len(hubs))}, make([][]ReplicaStatus, len(hubs))
	var group sync.WaitGroup
	for index, hub := range hubs {
		group.Go(func() {
			var err error
			status.Hubs[index].Hub = hub
			if listings[index], err = n.requestReplicas(ctx, hub.Name); err != nil {
				status.Hubs[index].Problem = err.Error()
			}
		})
	}
	group.Wait()
	status.Replicas = slices.Concat(listings...)
	if status.Gateways, err = n.takeGatewayStatuses(shardMap.Database, status.Replicas); err != nil {
		return ShardStatus{}, err
	}
	for _, s := range shardMap.ListShards() {
		for _, slot := range shardMap.Slots[s.Index] {
			for _, name := range slices.Compact([]string{slot.Hub, slot.GetTarget()}) {
				if !slices.ContainsFunc(status.Replicas, func(r ReplicaStatus) bool { return r.Shard == s.Index && r.Hub == name }) {
					status.Replicas = append(status.Replicas, ReplicaStatus{Shard: s.Index, Hub: name, State: shardMap.GetReplicaState(s, name), Problem: "its hub has not listed it"})
				}
			}
		}
	}
	slices.SortFunc(status.Replicas, func(a, b ReplicaStatus) int { return cmp.Or(a.Shard-b.Shard, cmp.Compare(a.Hub, b.Hub)) })
	status.IsSettled = len(status.Replicas) == 2*shardMap.Count && !slices.ContainsFunc(status.Hubs, func(hub HubStatus) bool { return hub.Problem != "" }) &&
		!slices.ContainsFunc(status.Replicas, func(r ReplicaStatus) bool { return r.State != shard.ReplicaActive || r.Problem != "" })
	return status, nil
}

// readPublishedMap includes a change that the shardFollower has yet to apply.
func (n *Node) readPublishedMap() (*shard.Map, error) {
	if !n.isShardedHub() {
		return nil, ErrNotSharded
	}
	records, err := n.store.Database(authDatabase)
	if err != nil {
		return nil, err
	}
	shardMap, err := auth.ReadShardMap(records)
	if err == nil && shardMap == nil {
		err = errNoShardMap
	}
	return shardMap, err
}

func (n *Node) requestReplicas(ctx context.Context, hubName string) (replicas []ReplicaStatus, err error) {
	if hubName == n.options.Name {
		return n.ListReplicas()
	}
	shardMap, err := n.readPublishedMap()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, hubStatusTimeout)
	defer cancel()
	hub, _ := shardMap.ReplaceURLs(n.options.Shards.Seeds).FindHub(hubName)
	err = n.callHub(ctx, hub, http.MethodGet, ReplicasPath, nil, &replicas)
	return replicas, err
}

// AddHub adds hub to the map, or ends its draining.
func (n *Node) AddHub(hub shard.Hub) error {
	if _, err := (Link{Database: n.store.ShardLayout().Database, Peers: []string{hub.URL}}).normalize(); err != nil {
		return err
	} else if address, _ := remote.ParseURL(hub.URL); address.User != nil {
		return fmt.Errorf("%w: the URL of hub %q has a password, which every server would receive", ErrInvalidRequest, hub.Name)
	} else if err := auth.ValidateName(hub.Name); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	hub.URL = remote.RedactURL(hub.URL)
	return n.UpdateShardMap(func(current *shard.Map) (*shard.Map, error) { return current.AddHub(hub) })
}

// RemoveHub removes a hub that holds no replica from the map. With isLost it asks nothing, and other hubs recover its shards from the other region.
// It also ends the wait for a lost former hub.
func (n *Node) RemoveHub(ctx context.Context, name string, isLost bool) error {
	shardMap, err := n.readPublishedMap()
	if err != nil {
		return err
	}
	if shardMap.AwaitsFormerHub(name) {
		if !isLost {
			return fmt.Errorf("%w: the shards await the documents of the former hub %q; force the removal if its disk is lost", shard.ErrInvalidChange, name)
		}
		return n.UpdateShardMap(func(current *shard.Map) (*shard.Map, error) { return current.CompleteConversion(name), nil })
	}
	if _, isFound := shardMap.FindHub(name); isFound && !isLost {
		if replicas, err := n.requestReplicas(ctx, name); err != nil {
			return fmt.Errorf("%w: %w; force the removal if its disk is lost", shard.ErrInvalidChange, err)
		} else if count := max(len(replicas), len(shardMap.ListHeldShards(name))); count > 0 {
			return fmt.Errorf("%w: hub %q holds %d replicas; drain it first", shard.ErrInvalidChange, name, count)
		}
	}
	return n.UpdateShardMap(func(current *shard.Map) (*shard.Map, error) { return current.RetireHub(name, shard.HubRemoved) })
}
