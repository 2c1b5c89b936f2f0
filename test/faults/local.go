package faults

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/test/faults/history"
	"github.com/portmere/coppice/test/proxy"
)

// recoveryTimeout bounds start-up, the recovery after each round of faults, and the final convergence.
const recoveryTimeout = 3 * time.Minute

// Options configure RunLocal.
type Options struct {
	Cluster   *cluster.Cluster // empty; the caller closes it
	RunCLI    CLI
	Directory string // receives the data directories and disk images
	// Seed determines the sequence of faults and each client's choices, but not their interleaving.
	Seed uint64
	// Duration is the minimum time of the rounds of faults, each of which a round of catch-ups follows.
	Duration  time.Duration
	ThinkTime time.Duration
	// PreviousNodes run PreviousBinary, an earlier release. They must not include the first hub.
	PreviousBinary string
	PreviousNodes  []string
	// IsSharded replaces the two hubs with four hubs and four gateways, and adds shard moves and region partitions.
	IsSharded bool
}

// RunLocal runs a fleet on loopback under load and faults until it converges. Once the load has
// started, it returns the record even with an error.
func RunLocal(ctx context.Context, options Options) (*history.Record, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f := newInjector(options)
	if err := f.startFleet(ctx); err != nil {
		return nil, err
	}
	f.load.Start(ctx, options.Seed, options.ThinkTime)
	var err error
	for remaining := options.Duration; err == nil && remaining > 0; {
		start := time.Now()
		if err = f.runRound(ctx); err == nil {
			remaining -= time.Since(start)
			err = f.runCatchUpRound(ctx)
		}
		if err == nil && options.IsSharded {
			err = f.runPartitionRound(ctx)
		}
	}
	f.load.Stop()
	f.recordFault("load stopped")
	if err == nil {
		convergenceContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		if options.IsSharded {
			err = f.waitForMoves(convergenceContext)
		}
		err = errors.Join(err, f.load.WaitForConvergence(convergenceContext))
	}
	return f.load.GetRecord(), err
}

// startFleet routes every link through its own proxy, which runs until ctx ends.
func (f *injector) startFleet(ctx context.Context) error {
	var addresses []string
	names, generateFleet := NodeNames, GenerateFleet
	if f.options.IsSharded {
		names, generateFleet = shardedNodeNames, generateShardedFleet
	}
	f.serverCount = slices.Index(names, "tablet-1")
	for _, name := range names {
		role, _, _ := strings.Cut(name, "-")
		n, err := f.options.Cluster.AddNode(name, role)
		if err != nil {
			return err
		}
		f.nodes, addresses = append(f.nodes, n), append(addresses, n.Config.Listen)
	}
	target, configs, err := generateFleet(f.options.RunCLI, filepath.Join(f.options.Directory, "fleet"), f.options.Cluster.AdminPassword(), addresses)
	if err != nil {
		return err
	}
	for index, n := range f.nodes {
		n.Config = configs[index]
		if slices.Contains(f.options.PreviousNodes, n.Name) {
			// This is the link that the previous release generates.
			n.Config.Links[0].FollowGroups, n.Config.Links[0].Channels = false, target.Nodes[index].Channels
			n.Binary = f.options.PreviousBinary
		}
		for _, url := range listServerURLs(&n.Config) {
			address := strings.TrimPrefix(*url, "https://")
			p, err := proxy.Start(ctx, n.Name, names[slices.Index(addresses, address)], address)
			if err != nil {
				return err
			}
			f.proxies, *url = append(f.proxies, p), "https://"+p.Address
		}
	}
	if f.load, err = NewLoad(target); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := f.options.Cluster.Start(ctx); err != nil {
		return fmt.Errorf("start the fleet: %w", err)
	}
	// These backups lack the revocation.
	for _, server := range f.nodes[:f.serverCount] {
		err = errors.Join(err, f.takeBackup(server))
	}
	return errors.Join(err, f.load.RevokeStolenDevice(ctx))
}

// listServerURLs returns pointers to the fields of settings that name another server.
func listServerURLs(settings *config.Config) (urls []*string) {
	for _, list := range [][]string{settings.Links[0].Upstreams, settings.Links[0].Peers} {
		for index := range list {
			urls = append(urls, &list[index])
		}
	}
	for index, hub := range settings.Shards.Hubs {
		if hub.Name != settings.Name {
			urls = append(urls, &settings.Shards.Hubs[index].URL)
		}
	}
	return urls
}
