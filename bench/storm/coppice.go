//go:build linux

package storm

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/cluster"
)

// coppiceSystem runs every hub, depot and tablet as a `coppice serve` process.
type coppiceSystem struct {
	settings
	cores    coreAssignment
	clusters []*cluster.Cluster
	hubs     []*cluster.Node
}

func (c *coppiceSystem) start(ctx context.Context) (*harness.Deployment, error) {
	secretsDirectory := filepath.Join(c.Directory, "secrets")
	if err := harness.CreateSecrets(secretsDirectory, nil); err != nil {
		return nil, err
	}
	secrets, err := harness.LoadSecrets(secretsDirectory)
	if err != nil {
		return nil, err
	}
	for _, directory := range []string{c.Directory, c.siteDirectory} {
		nodes, err := cluster.New(cluster.Options{Binary: c.Binary, Directory: directory, AdminPassword: secrets.Password})
		if err != nil {
			return nil, err
		}
		c.clusters = append(c.clusters, nodes)
	}
	hubNodes, siteNodes := c.clusters[0], c.clusters[1]
	manifest := harness.Manifest{Crews: listCrews(c.fleet.CrewCount)}
	for index := range c.fleet.HubCount {
		hub, err := hubNodes.AddNode(harness.FormatHubName(index), "hub")
		if err != nil {
			return nil, err
		}
		hub.CommandPrefix = c.cores.buildCommandPrefix(index)
		c.hubs, manifest.Hubs = append(c.hubs, hub), append(manifest.Hubs, harness.Process{URL: "https://" + hub.Config.Listen})
	}
	for index, hub := range c.hubs {
		if err := harness.ConfigureHub(hub, index, manifest.Hubs, secrets); err != nil {
			return nil, err
		}
	}
	if err := hubNodes.Start(ctx); err != nil {
		return nil, err
	}
	for index, hub := range c.hubs {
		manifest.Hubs[index].ProcessID = hub.PID()
	}
	if err := manifest.StartSites(ctx, siteNodes, c.fleet, secrets); err != nil {
		return nil, err
	}
	return manifest.Connect(c.fleet, secrets)
}

// connectHubs has nothing to do, because the hubs are peers from their start.
func (c *coppiceSystem) connectHubs(context.Context) error { return nil }

func (c *coppiceSystem) stop() (err error) {
	for _, nodes := range c.clusters {
		err = errors.Join(err, nodes.Close())
	}
	return err
}

func listCrews(crewCount int) []int {
	crews := make([]int, crewCount)
	for index := range crews {
		crews[index] = index
	}
	return crews
}
