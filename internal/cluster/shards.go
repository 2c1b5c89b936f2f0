package cluster

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/config"
)

// Regions has the regions of a sharded fleet. Hubs and gateways alternate between them, so nodes 2i and 2i+1 are a pair.
var Regions = [2]string{"east", "west"}

// ConfigureShards gives each of servers, which are hubs or gateways in order, its region and the map of hubs.
// formatURL returns the URL at which they reach a hub.
func ConfigureShards(servers, hubs []*Node, database string, shardCount int, formatURL func(*Node) string) {
	shards := config.Shards{Database: database, Count: shardCount}
	for index, hub := range hubs {
		shards.Hubs = append(shards.Hubs, config.ShardHub{Name: hub.Name, URL: formatURL(hub), Region: Regions[index%2]})
	}
	for index, server := range servers {
		server.Config.Region, server.Config.Shards = Regions[index%2], shards
	}
}

func (t Topology) validateShards() error {
	if t.ShardCount == 0 && t.GatewayCount == 0 {
		return nil
	}
	if t.HubCount%2 != 0 || t.ShardCount < t.HubCount/2 || t.GatewayCount%2 != 0 || t.GatewayCount < 2 || t.GatewayCount > 2*t.CrewCount() {
		return fmt.Errorf("invalid topology of %d shards, %d hubs and %d gateways: expected pairs of hubs and of gateways, "+
			"at least one shard for each pair of hubs, and at least one depot for each further pair of gateways", t.ShardCount, t.HubCount, t.GatewayCount)
	}
	return nil
}

// listGatewayPair returns the gateways of a crew, rotated by rotation to spread first choices.
func (f Fleet) listGatewayPair(crewIndex, rotation int) []*Node {
	first := 2 * crewIndex % len(f.Gateways)
	return []*Node{f.Gateways[first+rotation%2], f.Gateways[first+(rotation+1)%2]}
}

// linkShards configures the hubs and gateways. Each pair of gateways holds the channels of its crews.
func (f Fleet) linkShards(topology Topology) {
	for _, servers := range [][]*Node{f.Hubs, f.Gateways} {
		ConfigureShards(servers, f.Hubs, topology.Database, topology.ShardCount, (*Node).AdminURL)
	}
	for crewIndex := range topology.CrewCount() {
		depotChannel, crewChannel := FormatChannels(crewIndex)
		for _, gateway := range f.listGatewayPair(crewIndex, 0) {
			link := &gateway.Config.Links[0]
			link.Channels = slices.Concat(link.Channels, []string{depotChannel, crewChannel})
		}
	}
}
