package faults

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/test/faults/history"
)

// The checker treats the hubs of a region as one node, so a region must read its own writes on any hub and across moves.

const shardCount, shardedHubCount = 4, 4

// shardedNodeNames lists the sharded fleet. Hubs and gateways with an even index are in the first region.
var shardedNodeNames = slices.Concat([]string{"hub-1", "hub-2", "hub-3", "hub-4", "gateway-1", "gateway-2", "gateway-3", "gateway-4"}, NodeNames[2:])

// pairChannels has the channels of pair-1 and pair-2, which serve depot-1 and depot-2.
var pairChannels = [][]string{{"depot-1", "crew-1", "crew-2"}, {"depot-2", "crew-3"}}

// generateShardedFleet is GenerateFleet for shardedNodeNames.
func generateShardedFleet(runCLI CLI, directory, adminPassword string, addresses []string) (*Target, []config.Config, error) {
	plan := fleetPlan{nodeNames: shardedNodeNames, flags: []string{"--shards", fmt.Sprint(shardCount)}}
	placements := map[string]string{"name": "region,gateway", "depot-1": ",pair-1", "depot-2": ",pair-2", "tablet-4": ",pair-1", stolenDevice: ",pair-1"}
	for line := range strings.Lines(fmt.Sprintf(deviceList, addresses[2*shardedHubCount], addresses[2*shardedHubCount+1])) {
		name, _, _ := strings.Cut(line, ",")
		if placements[name] == "" {
			placements[name] = ","
		}
		plan.deviceList += strings.TrimSpace(line) + "," + placements[name] + "\n"
	}
	for index := range shardedHubCount {
		region := cluster.Regions[index%2]
		plan.flags = append(plan.flags, "--hub", region+"="+addresses[index])
		plan.deviceList += fmt.Sprintf("gateway-%d,gateway,%s,,,,%s,pair-%d\n", index+1, addresses[shardedHubCount+index], region, index/2+1)
	}
	target, configs, err := plan.generateFleet(runCLI, directory, adminPassword, addresses)
	for index := 2 * shardedHubCount; index < len(configs); index++ {
		// The upstreams of a group would bypass the proxies.
		configs[index].Links[0].FollowGroups, configs[index].Links[0].Channels = false, target.Nodes[index].Channels
	}
	return target, configs, err
}

// describeShardedServer completes n, which is a hub or gateway with settings.
func describeShardedServer(n *TargetNode, settings *config.Config) {
	n.Servers = slices.Clone(cluster.Regions[:])
	if n.Role == config.RoleGateway {
		pairIndex := (slices.Index(shardedNodeNames, n.Name) - shardedHubCount) / 2
		n.Channels, n.ForwardsForeignDocuments = pairChannels[pairIndex], pairIndex == 0 // tablet-6 roams to depot-1.
		return
	}
	n.Name, n.Servers = settings.Region, slices.DeleteFunc(n.Servers, func(region string) bool { return region == settings.Region })
}

// linkRegions sets regionHubs, which only a sharded fleet has.
func (l *Load) linkRegions() {
	for _, admin := range l.admins {
		if admin.node.Name != admin.node.ProcessName {
			admin.regionHubs = slices.DeleteFunc(slices.Clone(l.admins), func(other *caller) bool { return other.node.Name != admin.node.Name })
		}
	}
}

// syncRegion syncs the active replica of every shard in the caller's region, and returns that as one operation.
func (c *caller) syncRegion(ctx context.Context) history.Operation {
	start, isSynced := c.recorder.getTime(), [shardCount]bool{}
	var operation history.Operation
	for _, hub := range c.regionHubs {
		var replicas []node.ReplicaStatus
		if operation = hub.send(ctx, history.KindSync, "", http.MethodGet, node.ReplicasPath, nil, &replicas); !operation.IsSuccessful() {
			return operation
		}
		for _, replica := range replicas {
			if replica.State != shard.ReplicaActive {
				continue
			}
			path := client.JoinPath(shard.Shard{Index: replica.Shard, Count: shardCount}.QualifyName(database), "_sync")
			if operation = hub.send(ctx, history.KindSync, "", http.MethodPost, path, nil, nil); !operation.IsSuccessful() {
				return operation
			}
			isSynced[replica.Shard] = true
		}
	}
	if operation.Start = start; slices.Contains(isSynced[:], false) {
		operation.Status, operation.Error = http.StatusServiceUnavailable, fmt.Sprintf("the shards with an active replica are %v", isSynced)
	}
	return operation
}
