package node

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/portmere/coppice/internal/store"
)

// A GatewaySession describes the session of a gateway with one replica.
type GatewaySession struct {
	Name string `json:"name"`
	// BackfilledDigest is the computeReadDigest of the session once the gateway has reached the end of the feed, and else empty.
	BackfilledDigest string `json:"backfilled,omitempty"`
}

// GatewayStatus describes a gateway that has a session with some shard.
type GatewayStatus struct {
	Name string `json:"name"`
	// ShardCount is the number of those shards. BackfilledCount counts those from which it has every channel that it may read now.
	ShardCount      int `json:"shards"`
	BackfilledCount int `json:"backfilled_shards"`
}

func computeReadDigest(access store.Access) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%t %q", access.ReadAll, slices.Sorted(slices.Values(access.Read))))
	return fmt.Sprintf("%x", digest[:8])
}

func (n *Node) listGatewaySessions(database *store.Database) (sessions []GatewaySession) {
	n.mutex.Lock()
	incoming := slices.Collect(maps.Keys(n.sessions))
	n.mutex.Unlock()
	for _, s := range incoming {
		if access := s.handle.Access(); s.handle.Database() == database && access.Tier == store.TierDepot {
			session := GatewaySession{Name: access.Name}
			if s.hasReachedFeedEnd.Load() {
				session.BackfilledDigest = computeReadDigest(access)
			}
			sessions = append(sessions, session)
		}
	}
	return sessions
}

// takeGatewayStatuses removes the sessions from replicas, and sums them by name. It compares them with the grants that this
// hub knows, because the hub of a replica may have yet to learn of a change.
func (n *Node) takeGatewayStatuses(databaseName string, replicas []ReplicaStatus) (statuses []GatewayStatus, _ error) {
	digests := map[string]map[int][]string{} // by name and shard
	for index, replica := range replicas {
		for _, session := range replica.Gateways {
			if digests[session.Name] == nil {
				digests[session.Name] = map[int][]string{}
			}
			digests[session.Name][replica.Shard] = append(digests[session.Name][replica.Shard], session.BackfilledDigest)
		}
		replicas[index].Gateways = nil
	}
	authenticator := n.authenticator.Load()
	if authenticator == nil {
		return nil, nil
	}
	for _, name := range slices.Sorted(maps.Keys(digests)) {
		access, err := authenticator.ResolveAccess(name, databaseName)
		if err != nil {
			return nil, err
		}
		status, expected := GatewayStatus{Name: name, ShardCount: len(digests[name])}, computeReadDigest(access)
		for _, reported := range digests[name] {
			if slices.Contains(reported, expected) {
				status.BackfilledCount++
			}
		}
		statuses = append(statuses, status)
	}
	return statuses, nil
}
