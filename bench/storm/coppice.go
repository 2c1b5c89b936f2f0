//go:build linux

package storm

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
)

// coppiceSystem runs this machine's hubs, depots and tablets as `coppice serve` processes.
type coppiceSystem struct {
	settings
	cores    coreAssignment
	secrets  harness.Secrets
	manifest harness.Manifest
	clusters []*cluster.Cluster
	// hubs is keyed by the hub's index.
	hubs map[int]*cluster.Node
	// shardHubs is nil unless hubs are gateways.
	shardHubs []*cluster.Node
}

func (c *coppiceSystem) start(ctx context.Context) (_ *harness.Deployment, err error) {
	var serverAddresses []string
	if !c.usesLoopback {
		if c.manifest.Network, err = harness.NewNetwork(c.machines.GetNetworkOptions(c.fleet.Seed), c.fleet.DepotCount, c.congestionControl); err != nil {
			return nil, err
		}
		serverAddresses = c.manifest.Network.ListServerAddresses(c.fleet)
	}
	if c.external.IsUsed() {
		c.secrets, c.manifest = c.external.Secrets, c.external.Manifest
	} else if c.secrets, err = c.machines.ShareSecrets(filepath.Join(c.Directory, "secrets"), serverAddresses); err != nil {
		return nil, err
	}
	for _, directory := range []string{c.Directory, c.siteDirectory} {
		nodes, err := cluster.New(cluster.Options{Binary: c.Binary, Directory: directory, AdminPassword: c.secrets.Password})
		if err != nil {
			return nil, err
		}
		c.clusters = append(c.clusters, nodes)
	}
	if err := c.startHubs(ctx, c.clusters[0]); err != nil {
		return nil, err
	}
	if err := c.machines.WaitForAll(); err != nil {
		return nil, err
	}
	c.manifest.Crews = c.fleet.ListCrews(func(crew int) bool { return c.machines.RunsShare(crew, c.fleet.HubCount) })
	if len(c.manifest.Crews) > 0 {
		if err := c.manifest.StartSites(ctx, c.clusters[1], c.fleet, c.secrets); err != nil {
			return nil, err
		}
	}
	return c.manifest.Connect(c.fleet, c.secrets)
}

func (c *coppiceSystem) startHubs(ctx context.Context, nodes *cluster.Cluster) error {
	if c.external.IsUsed() {
		return nil
	}
	c.hubs, c.manifest.Hubs = map[int]*cluster.Node{}, make([]harness.Process, c.fleet.HubCount)
	for index := range c.manifest.Hubs {
		if err := c.addHub(nodes, index); err != nil {
			return err
		}
	}
	if err := c.linkHubs(ctx, nodes); err != nil {
		return err
	}
	err := nodes.Start(ctx)
	for index, hub := range c.hubs {
		c.manifest.Hubs[index].ProcessID = hub.PID()
	}
	return err
}

// linkHubs makes c.hubs peers or, in a sharded fleet, the gateways of further hubs.
func (c *coppiceSystem) linkHubs(ctx context.Context, nodes *cluster.Cluster) error {
	var gateways []*cluster.Node
	for _, index := range slices.Sorted(maps.Keys(c.hubs)) {
		if c.shardCount > 0 {
			gateways = append(gateways, c.hubs[index])
		} else if err := harness.ConfigureHub(c.hubs[index], index, c.manifest.Hubs, c.secrets); err != nil {
			return err
		}
	}
	if c.shardCount == 0 {
		return nil
	}
	for index := range c.shardHubCount {
		hub, err := nodes.AddNode(harness.FormatHubName(index), "hub")
		if err != nil {
			return err
		}
		c.shardHubs, hub.CommandPrefix = append(c.shardHubs, hub), c.cores.buildCommandPrefix(len(gateways)+index)
	}
	return c.manifest.StartShardHubs(ctx, c.shardHubs, gateways, c.shardCount, c.fleet, c.secrets)
}

// addHub records the hub's address, and adds it to nodes if it runs on this machine.
func (c *coppiceSystem) addHub(nodes *cluster.Cluster, index int) error {
	process, network := &c.manifest.Hubs[index], c.manifest.Network
	if !c.machines.RunsHub(index) {
		process.URL = "https://" + network.GetHubAddress(index).String()
		return nil
	}
	name, role := harness.FormatHubName(index), "hub"
	if c.shardCount > 0 {
		name, role = harness.FormatGatewayName(index), config.RoleGateway
	}
	hub, err := nodes.AddNode(name, role)
	if err != nil {
		return err
	}
	c.hubs[index], hub.CommandPrefix = hub, c.cores.buildCommandPrefix(index)
	hub.Config.Storage.CacheMiB = c.hubCacheMiB
	if network != nil {
		if process.Host, err = network.AddServerHost(index); err != nil {
			return err
		}
		harness.AssignHost(hub, process.Host)
	}
	process.URL = "https://" + hub.Config.Listen
	return nil
}

// connectHubs has nothing to do, because the hubs are peers from their start.
func (c *coppiceSystem) connectHubs(context.Context) error { return nil }

// failHub starts the failure of the first hub, if this machine runs it. repair ends it.
func (c *coppiceSystem) failHub(ctx context.Context) (repair func() error, _ error) {
	switch {
	case c.hubs[0] == nil:
		return func() error { return nil }, nil
	case c.hubFailure == silentFailure:
		c.manifest.Hubs[0].Host.SetSilent(true)
		return func() error {
			c.manifest.Hubs[0].Host.SetSilent(false)
			return nil
		}, nil
	}
	return harness.Fault(c.hubFailure).Inject(ctx, c.hubs[0])
}

func (c *coppiceSystem) stop() (err error) {
	for _, nodes := range c.clusters {
		err = errors.Join(err, nodes.Close())
	}
	if c.manifest.Network != nil {
		err = errors.Join(err, c.manifest.Network.Close())
	}
	return err
}
