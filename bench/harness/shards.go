package harness

import (
	"context"
	"slices"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/test/workload"
)

// StartShardHubs starts hubs, adds them to m, and configures gateways, which have not started, to use them.
func (m *Manifest) StartShardHubs(ctx context.Context, hubs, gateways []*cluster.Node, shardCount int, fleet workload.Fleet, secrets Secrets) error {
	for _, node := range slices.Concat(hubs, gateways) {
		node.Config.TLS, node.Config.Links = secrets.TLS, []config.Link{{Database: DatabaseName, RevsLimit: workload.RevsLimit}}
	}
	cluster.ConfigureShards(gateways, hubs, DatabaseName, shardCount, (*cluster.Node).URL)
	cluster.ConfigureShards(hubs, hubs, DatabaseName, shardCount, (*cluster.Node).AdminURL)
	if err := cluster.ForEach(ctx, hubs, func(ctx context.Context, hub *cluster.Node) error { return hub.Start(ctx) }); err != nil {
		return err
	}
	for _, hub := range hubs {
		m.ShardHubs = append(m.ShardHubs, Process{URL: hub.URL(), ProcessID: hub.PID()})
	}
	deployment, err := m.Connect(fleet, secrets)
	if err != nil {
		return err
	}
	return authorizeGateways(ctx, gateways, deployment.ShardHubs[0], fleet)
}

// authorizeGateways grants each gateway the channels that the tablets and depots of its pair may read.
func authorizeGateways(ctx context.Context, gateways []*cluster.Node, issuer *Node, fleet workload.Fleet) error {
	var credentials []Credential
	for index, gateway := range gateways {
		var channels []string
		for _, crew := range fleet.ListCrews(func(crew int) bool { return fleet.GetCrewHub(crew)/2 == index/2 }) {
			if channels = append(channels, workload.FormatCrewChannel(crew)); fleet.DepotCount > 0 {
				channels = append(channels, workload.FormatDepotChannel(fleet.GetDepot(crew)))
			}
		}
		channels = slices.Compact(slices.Sorted(slices.Values(channels)))
		gateway.Config.Links[0].Channels = channels
		credentials = append(credentials, NewCredential(gateway.Name, "depot", channels, []string{"*"}))
	}
	tokens, err := IssueTokens(ctx, issuer, credentials)
	for _, gateway := range gateways {
		gateway.Config.Links[0].Token = tokens[gateway.Name]
	}
	return err
}

// listRegionHubs returns a hub of each region of a sharded fleet, and first that of the crew's gateway.
// Each answers for all shards of its region. It returns nil for an unsharded fleet.
func (d *Deployment) listRegionHubs(crew int) []*Node {
	if d.ShardHubs == nil {
		return nil
	}
	index := d.Fleet.GetCrewHub(crew) % len(d.ShardHubs)
	return []*Node{d.ShardHubs[index], d.ShardHubs[index^1]}
}

// ListReplicas returns the servers through which every server's copy of the crew can be read.
func (d *Deployment) ListReplicas(crew int) []*Node {
	return slices.Concat(d.listServers(crew), d.listRegionHubs(crew))
}

// PrepareShardedLoads returns the loads of the gateways, then those of the hubs. Every server compacts. Each
// region takes the interactive writes of one plain hub through its first hub, so their total is that of two plain hubs.
func (d *Deployment) PrepareShardedLoads(ctx context.Context, options HubLoadOptions) (loads []*HubLoad, err error) {
	for index, server := range slices.Concat(d.Hubs, d.ShardHubs) {
		load := &HubLoad{hub: server, crewCount: d.Fleet.CrewCount, options: options, writer: &InteractiveWriter{}}
		switch region := index - len(d.Hubs); {
		case region < 0:
			load.options.WritesPerSecond = 0
		case region < len(cluster.Regions):
			if load.writer, err = NewInteractiveWriter(ctx, d.Fleet, server, region, func(int) bool { return true }); err != nil {
				return nil, err
			}
		default:
			load.options = HubLoadOptions{} // _compact applies to all hubs of a region.
		}
		loads = append(loads, load)
	}
	return loads, nil
}
