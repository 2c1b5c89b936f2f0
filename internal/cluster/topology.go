package cluster

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/config"
)

// Topology describes the standard fleet. Hubs are peers of each other. Depot i
// holds the channels "depot-i" and "crew-i" and syncs with the hubs. Tablets are dealt round-robin
// to crews, one crew per depot; a tablet of crew i holds "crew-i" and syncs with
// depot i, failing over to the hubs. Indexes in names start at 1.
type Topology struct {
	Database                          string
	HubCount, DepotCount, TabletCount int
	RevsLimit                         int
	// With a ShardCount, pairs of gateways take the position of the hubs for depots and tablets. Crews are dealt round-robin to the pairs.
	ShardCount, GatewayCount int
}

// Fleet is the nodes of a Topology by role.
type Fleet struct {
	Hubs, Gateways, Depots, Tablets []*Node
}

// Validate checks the node counts.
func (t Topology) Validate() error {
	if t.HubCount < 1 || t.DepotCount < 0 || t.TabletCount < 0 {
		return fmt.Errorf("invalid topology of %d hubs, %d depots and %d tablets: expected at least one hub and no negative count",
			t.HubCount, t.DepotCount, t.TabletCount)
	}
	return t.validateShards()
}

// CrewCount returns the number of crews. A fleet without depots has one.
func (t Topology) CrewCount() int { return max(1, t.DepotCount) }

// FormatChannels returns the depot and crew channels of the crew with the given zero-based index.
func FormatChannels(crewIndex int) (depotChannel, crewChannel string) {
	return fmt.Sprintf("depot-%d", crewIndex+1), fmt.Sprintf("crew-%d", crewIndex+1)
}

// AddFleet adds the topology's nodes without starting them.
func (c *Cluster) AddFleet(topology Topology) (Fleet, error) {
	if err := topology.Validate(); err != nil {
		return Fleet{}, err
	}
	var fleet Fleet
	var err error
	if fleet.Hubs, err = c.addLinkedNodes("hub", topology.HubCount, topology); err != nil {
		return fleet, err
	}
	if fleet.Gateways, err = c.addLinkedNodes(config.RoleGateway, topology.GatewayCount, topology); err != nil {
		return fleet, err
	}
	if fleet.Depots, err = c.addLinkedNodes("depot", topology.DepotCount, topology); err != nil {
		return fleet, err
	}
	if fleet.Tablets, err = c.addLinkedNodes("tablet", topology.TabletCount, topology); err != nil {
		return fleet, err
	}
	// Rotating the list spreads first choices over the hubs.
	rotateHubs := func(index int) []*Node {
		index %= len(fleet.Hubs)
		return slices.Concat(fleet.Hubs[index:], fleet.Hubs[:index])
	}
	listUpstreams := func(_, rotation int) []*Node { return rotateHubs(rotation) }
	if topology.ShardCount > 0 {
		fleet.linkShards(topology)
		listUpstreams = fleet.listGatewayPair
	} else {
		for index, hub := range fleet.Hubs {
			hub.Config.Links[0].Peers = ListAdminURLs(rotateHubs(index)[1:]...)
		}
	}
	for index, depot := range fleet.Depots {
		link := &depot.Config.Links[0]
		depotChannel, crewChannel := FormatChannels(index)
		link.Channels, link.Upstreams = []string{depotChannel, crewChannel}, ListAdminURLs(listUpstreams(index, index)...)
	}
	for index, tablet := range fleet.Tablets {
		crewIndex := index % topology.CrewCount()
		upstreams := listUpstreams(crewIndex, index)
		if len(fleet.Depots) > 0 {
			upstreams = slices.Insert(upstreams, 0, fleet.Depots[crewIndex])
		}
		link := &tablet.Config.Links[0]
		_, crewChannel := FormatChannels(crewIndex)
		link.Channels, link.Upstreams = []string{crewChannel}, ListAdminURLs(upstreams...)
	}
	return fleet, nil
}

func (c *Cluster) addLinkedNodes(role string, count int, topology Topology) ([]*Node, error) {
	var nodes []*Node
	for index := range count {
		n, err := c.AddNode(fmt.Sprintf("%s-%d", role, index+1), role)
		if err != nil {
			return nil, err
		}
		n.Config.Links = []config.Link{{Database: topology.Database, RevsLimit: topology.RevsLimit}}
		nodes = append(nodes, n)
	}
	return nodes, nil
}

// ListAdminURLs returns the nodes' URLs with credentials, for a link's upstreams or peers.
func ListAdminURLs(nodes ...*Node) []string {
	var urls []string
	for _, n := range nodes {
		urls = append(urls, n.AdminURL())
	}
	return urls
}
