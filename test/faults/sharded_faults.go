package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/test/proxy"
)

// failoverTimeout bounds how long a write takes through a region that has just been cut off. It includes the detection of silent links.
const failoverTimeout = 2 * time.Minute

// injectShardFault may start a move or partition the regions. It precedes a fault of injectFault, which may thus hit a handover.
func (f *injector) injectShardFault(ctx context.Context) {
	switch choice := f.random.IntN(8); {
	case choice < 4:
		targetIndex := f.random.IntN(shardedHubCount)
		// A hub that is down or awaits its peers refuses the request.
		_ = f.moveShard(ctx, f.nodes[f.random.IntN(shardedHubCount)], f.random.IntN(shardCount), targetIndex)
		sleep(ctx, time.Duration(f.random.IntN(500))*time.Millisecond)
	case choice < 5:
		f.partitionRegions(proxy.State(f.random.IntN(int(proxy.StateCount))))
	case choice < 7:
		f.recordFault("the links among hubs are healthy") // A move needs three of them.
		f.setLinks(proxy.Healthy, func(p *proxy.Proxy) bool { return f.findIndex(p.ClientName) < shardedHubCount })
	}
}

// moveShard asks hub to move a shard to f.nodes[targetIndex] from the other hub of that region.
func (f *injector) moveShard(ctx context.Context, hub *cluster.Node, shardIndex, targetIndex int) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/5)
	defer cancel()
	request := map[string]any{"database": database, "shard": shardIndex, "from": f.nodes[(targetIndex+2)%shardedHubCount].Name, "to": f.nodes[targetIndex].Name}
	err := hub.Client().DoJSON(ctx, http.MethodPost, "/_shards/move", request, nil)
	f.recordFault("move through %s: %v; error: %v", hub.Name, request, err)
	return err
}

// partitionRegions gives state to the links between the hubs and gateways of different regions.
func (f *injector) partitionRegions(state proxy.State) {
	f.recordFault("links between the regions are %v", state)
	f.setLinks(state, func(p *proxy.Proxy) bool {
		region := f.nodes[f.findIndex(p.ClientName)].Config.Region
		return region != "" && region != f.nodes[f.findIndex(p.ServerName)].Config.Region
	})
}

// runPartitionRound partitions the regions while shards move, and requires that each serves alone. The fleet is repaired before and afterwards.
func (f *injector) runPartitionRound(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := f.load.SyncFleet(ctx); err != nil {
		return err
	}
	for shardIndex := range shardCount {
		targetIndex := f.random.IntN(shardedHubCount)
		_ = f.moveShard(ctx, f.nodes[targetIndex], shardIndex, targetIndex) // The round needs no particular move.
	}
	sleep(ctx, time.Duration(f.random.IntN(600))*time.Millisecond)
	f.partitionRegions([]proxy.State{proxy.Reset, proxy.Silent}[f.random.IntN(2)])
	return errors.Join(f.checkRegionsServe(ctx), f.repairFleet(ctx, nil))
}

// checkRegionsServe requires that in each region an edit of every shard passes from a hub to a gateway, and from there to the other hub.
func (f *injector) checkRegionsServe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, failoverTimeout)
	defer cancel()
	for regionIndex := range cluster.Regions {
		route := []*caller{f.load.admins[regionIndex], f.load.admins[shardedHubCount+regionIndex], f.load.admins[regionIndex+2]}
		for shardIndex := range shardCount {
			for index, writer := range route[:2] {
				if err := passProbe(ctx, shardIndex, writer, route[index+1]); err != nil {
					return fmt.Errorf("region %s does not serve alone: %w", cluster.Regions[regionIndex], err)
				}
			}
		}
	}
	return nil
}

// waitForMoves waits until no move runs and every leaving replica is deleted.
func (f *injector) waitForMoves(ctx context.Context) error {
	return cluster.WaitUntil(ctx, func() error {
		var status node.ShardStatus
		err := f.nodes[0].Client().DoJSON(ctx, http.MethodGet, "/_shards", nil, &status)
		if err == nil && !status.IsSettled {
			err = fmt.Errorf("the shard map has not settled: %+v", status)
		}
		return err
	})
}

// probePrefix starts the ids that the record omits.
const probePrefix = "probe-"

// generateProbeID returns a new id of a shard.
func generateProbeID(shardIndex int) string {
	for {
		if id := probePrefix + rand.Text(); shard.ComputeIndex(id, shardCount) == shardIndex {
			return id
		}
	}
}

// passProbe creates a document of a shard on writer, and waits until reader has it.
func passProbe(ctx context.Context, shardIndex int, writer, reader *caller) error {
	var id string
	err := cluster.WaitUntil(ctx, func() error {
		id = generateProbeID(shardIndex)
		_, err := writer.client.PutDocument(ctx, database, id, "", map[string]any{"channels": pairChannels[0][:1]})
		return err
	})
	if err == nil {
		err = cluster.WaitUntil(ctx, func() error { _, err := reader.client.GetWinner(ctx, database, id); return err })
	}
	if err != nil {
		return fmt.Errorf("pass %s of shard %d from %s to %s: %w", id, shardIndex, writer.node.ProcessName, reader.node.ProcessName, err)
	}
	return nil
}
