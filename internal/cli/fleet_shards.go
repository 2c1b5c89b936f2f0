package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store"
)

// shardColumns extends deviceListColumns for `fleet init --shards`.
var shardColumns = []string{"region", "gateway"}

// A placement is the position of a node in a sharded fleet.
type placement struct {
	Region string `json:"region,omitzero"`
	// GatewayPair names the pair that a gateway belongs to, or that serves a depot or tablet.
	GatewayPair string `json:"gateway_pair,omitzero"`
	// IsGateway marks a node whose credential has the role depot.
	IsGateway bool `json:"gateway,omitzero"`
}

func checkUnsharded(nodes []listedNode) error {
	for _, node := range nodes {
		if node.placement != (placement{}) {
			return fmt.Errorf("%q has a region, a gateway or the role gateway, which only a sharded fleet has", node.Name)
		}
	}
	return nil
}

// addShardedNodes is addNodes for a sharded fleet. It completes nodes in place, and adds the groups that they need to directory.
func (f *fleetDirectory) addShardedNodes(nodes []listedNode, directory *pairDirectory) error {
	database, pairs := f.Databases[0], map[string][]fleetServer{}
	for index := range nodes {
		node := &nodes[index]
		read := node.Grants[database].Read
		switch {
		case node.IsGateway && (len(node.upstreams) > 0 || node.GatewayPair == "" || node.Region == ""):
			return fmt.Errorf("gateway %q needs a region and its pair's name in the column gateway, and no upstream", node.Name)
		case node.IsGateway && directory.hasGateway(node.describeServer()): // It replaces a lost one, so its pair stays.
			node.Grants = newGrants(database, nil, []string{auth.AllChannels})
			if len(directory.groups[node.GatewayPair].Servers) == 0 { // The pair of a conversion holds every channel.
				node.Grants = newGrants(database, []string{auth.AllChannels}, []string{auth.AllChannels})
			}
		case node.IsGateway:
			node.Grants = newGrants(database, nil, []string{auth.AllChannels})
			pairs[node.GatewayPair] = append(pairs[node.GatewayPair], node.describeServer())
		case len(node.Grants) > 0 && (len(node.Grants) > 1 || len(read) == 0 || slices.Contains(read, auth.AllChannels)):
			return fmt.Errorf("%s %q must read named channels of %q, and no other database", node.Role, node.Name, database)
		}
	}
	if err := cmp.Or(f.addNodes(nodes), f.checkShardMap()); err != nil {
		return err
	}
	for _, pair := range slices.Sorted(maps.Keys(pairs)) {
		gateways := pairs[pair]
		if err := directory.addPair(pair, gateways, []string{gateways[0].Name, gateways[len(gateways)-1].Name}); err != nil {
			return err
		}
	}
	// A tablet may precede its depot in the list.
	for _, role := range []auth.Role{auth.RoleDepot, auth.RoleTablet} {
		for index := range nodes {
			node := &nodes[index]
			if node.Role != role || node.IsGateway {
				continue
			}
			for _, name := range node.upstreams {
				if server := f.findServer(name); server.Role != auth.RoleDepot || server.IsGateway {
					return fmt.Errorf("%s %q has the upstream %q, expected a depot", node.Role, node.Name, name)
				}
			}
			if err := directory.placeNode(node, f); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *fleetDirectory) buildShards() config.Shards {
	shards := config.Shards{Database: f.Databases[0], Count: f.ShardCount}
	for _, hub := range f.listHubs() {
		shards.Hubs = append(shards.Hubs, config.ShardHub{Name: hub.Name, URL: hub.getURL().String(), Region: hub.Region})
	}
	return shards
}

// checkShardMap follows addNodes.
func (f *fleetDirectory) checkShardMap() error {
	if f.ShardCount == 0 {
		return nil
	}
	shardMap, err := new(f.buildShards()).BuildMap()
	if err != nil {
		return err
	}
	for _, server := range f.Servers {
		if server.IsGateway && !shardMap.HasRegion(server.Region) {
			return fmt.Errorf("gateway %q has the region %q, which has no hub", server.Name, server.Region)
		}
	}
	return nil
}

// applyShardMap replaces the servers in the link of a hub or gateway with the map.
func (f *fleetDirectory) applyShardMap(settings *config.Config, node listedNode) {
	if f.ShardCount == 0 || node.Role != auth.RoleHub && !node.IsGateway {
		return
	}
	settings.Region, settings.Shards = node.Region, f.buildShards()
	index := slices.IndexFunc(settings.Links, func(link config.Link) bool { return link.Database == settings.Shards.Database })
	if index < 0 {
		return // The server refuses that configuration.
	}
	link := &settings.Links[index]
	link.Upstreams, link.Peers, link.FollowGroups = nil, nil, false
	if !node.IsGateway {
		if f.formerRevsLimit != store.DefaultRevsLimit {
			link.RevsLimit = f.formerRevsLimit
		}
		for _, hub := range f.formerHubs {
			link.Peers, settings.Shards.FormerHubs = append(link.Peers, hub.getURL().String()), append(settings.Shards.FormerHubs, hub.Name)
		}
	} else {
		settings.Role = config.RoleGateway
	}
}

// extendShardedFleet is `fleet add`. No running server needs a new configuration, because each follows the shard map.
func (g *globalOptions) extendShardedFleet(command *cobra.Command, fleet *fleetDirectory, listPath string, lifetime time.Duration) error {
	nodes, err := loadPlacedDeviceList(command, listPath, auth.RoleTablet, fleet.Databases[0])
	if err != nil {
		return err
	}
	status, err := g.getShardStatus(command.Context())
	if err != nil {
		return err
	}
	// A removed hub is no seed, and its address is free.
	fleet.Servers = slices.DeleteFunc(fleet.Servers, func(server fleetServer) bool {
		return server.Role == auth.RoleHub && !slices.ContainsFunc(status.Hubs, func(hub node.HubStatus) bool { return hub.Name == server.Name })
	})
	if err := g.removeReplacedServers(command.Context(), fleet, nodes); err != nil {
		return err
	}
	directory, err := g.fetchPairDirectory(command.Context())
	if err != nil {
		return err
	} else if err := fleet.addShardedNodes(nodes, directory); err != nil {
		return newExitError(exitUsage, "%w", err)
	} else if err := g.saveGroups(command.Context(), directory); err != nil {
		return err
	}
	// A repeated command finds its hubs in the map, and adds them again without effect.
	for _, node := range nodes {
		if node.Role == auth.RoleHub {
			request := newAddHubRequest(shard.Hub{Name: node.Name, Region: node.Region, URL: fleet.findServer(node.Name).getURL().String()})
			if err := g.callServer(command.Context(), request.method, request.path, request.body, nil); err != nil {
				return err
			}
		}
	}
	issued, err := g.requestCredentials(command.Context(), auth.IssueRequest{Credentials: listCredentials(nodes), Lifetime: lifetime})
	if err != nil {
		return err
	}
	if err := fleet.writeNodes(nodes, issued); err != nil {
		return err
	}
	return g.printFleetNodes(command, fleet.path, nodes, nil)
}
