package harness

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/packetnet"
	"github.com/portmere/coppice/test/workload"
)

const (
	serverPort = 5984
	// tabletCongestionControl is the default of Android and iOS.
	tabletCongestionControl = "cubic"
	// On each machine the host indices are those of the hubs, the control host, the depots, then the tablets.
	controlHostIndex    = workload.MaximumHubCount
	firstDepotHostIndex = controlHostIndex + 1
)

// Network is this machine's part of a packet network, in which every node has its own host.
type Network struct {
	*packetnet.Network
	options                 packetnet.Options
	serverCongestionControl string
	// controlHost makes the administrative requests to other machines.
	controlHost     *packetnet.Host
	nextTabletIndex int
}

// NewNetwork returns a network whose hubs and depots default to serverCongestionControl.
func NewNetwork(options packetnet.Options, depotCount int, serverCongestionControl string) (*Network, error) {
	network, err := packetnet.New(options)
	if err != nil {
		return nil, err
	}
	controlHost, err := network.AddHost(controlHostIndex, serverCongestionControl)
	if err != nil {
		return nil, errors.Join(err, network.Close())
	}
	return &Network{network, options, serverCongestionControl, controlHost, firstDepotHostIndex + depotCount}, nil
}

// GetHubAddress returns where a hub listens. With several machines, its machine has the same index.
func (n *Network) GetHubAddress(hub int) netip.AddrPort {
	if len(n.options.Machines) == 0 {
		return netip.AddrPortFrom(packetnet.ComputeAddress(0, hub), serverPort)
	}
	return netip.AddrPortFrom(packetnet.ComputeAddress(hub, hub), serverPort)
}

// ListServerAddresses returns the IP addresses that the servers' certificate must name. Depots are on machine 0.
func (n *Network) ListServerAddresses(fleet workload.Fleet) (addresses []string) {
	for hub := range fleet.HubCount {
		addresses = append(addresses, n.GetHubAddress(hub).Addr().String())
	}
	for depot := range fleet.DepotCount {
		addresses = append(addresses, packetnet.ComputeAddress(0, firstDepotHostIndex+depot).String())
	}
	return addresses
}

// AddServerHost returns a new host for a hub, whose index is its host index, or for a depot.
func (n *Network) AddServerHost(hostIndex int) (*packetnet.Host, error) {
	return n.AddHost(hostIndex, n.serverCongestionControl)
}

// AddTabletHost returns a new host for a tablet. It is not safe for concurrent use.
func (n *Network) AddTabletHost() (*packetnet.Host, error) {
	n.nextTabletIndex++
	return n.AddHost(n.nextTabletIndex-1, tabletCongestionControl)
}

// AssignHost makes node run on host. A tablet keeps its loopback address, which its link does not affect.
func AssignHost(node *cluster.Node, host *packetnet.Host) {
	node.CommandPrefix, node.DialContext = slices.Concat(host.BuildCommandPrefix(), node.CommandPrefix), host.DialContext
	node.Environment = append(node.Environment, "NO_PROXY=*")
	if node.Config.Role != "tablet" {
		node.Config.Listen = netip.AddrPortFrom(host.Address, serverPort).String()
	}
}

// addSiteHosts gives each node a host. It does nothing if n is nil.
func (n *Network) addSiteHosts(depots, tablets map[int]*cluster.Node) (hosts map[*cluster.Node]*packetnet.Host, err error) {
	if n == nil {
		return nil, nil
	}
	hosts = map[*cluster.Node]*packetnet.Host{}
	for index, depot := range depots {
		if hosts[depot], err = n.AddServerHost(firstDepotHostIndex + index); err != nil {
			return nil, err
		}
	}
	for _, tablet := range tablets {
		if hosts[tablet], err = n.AddTabletHost(); err != nil {
			return nil, err
		}
	}
	for node, host := range hosts {
		AssignHost(node, host)
	}
	return hosts, nil
}
