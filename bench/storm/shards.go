//go:build linux

package storm

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/portmere/coppice/bench/harness"
)

// configureShards makes the workload's hubs the gateways, if the fleet is sharded.
func (s *settings) configureShards(gatewayCount int) error {
	switch {
	case s.external.IsUsed():
		s.shardHubCount, s.fleet.HubCount, s.hubCoreCount = len(s.external.Manifest.ShardHubs), len(s.external.Manifest.Hubs), 0
		s.machines.HasExternalServers = true
	case s.shardCount == 0:
		return nil
	case !s.machines.IsSingle() || gatewayCount%2 != 0 || s.fleet.HubCount%2 != 0:
		return fmt.Errorf("-shards has %d gateways and %d hubs, expected even numbers and one machine; -machines needs -fleet", gatewayCount, s.fleet.HubCount)
	default:
		s.shardHubCount, s.fleet.HubCount = s.fleet.HubCount, gatewayCount
	}
	s.fleet.HasGateways, s.usesLoopback = true, true
	return nil
}

// printTiers divides the processor time of reports, which has the gateways and then the hubs, by the catch-ups.
func (r *run) printTiers(reports []harness.Report) {
	formatTier := func(tier []harness.Report) string {
		var seconds []float64
		var total float64
		for _, report := range tier {
			for _, usage := range report.Hubs {
				seconds, total = append(seconds, usage.CPUSeconds), total+usage.CPUSeconds
			}
		}
		return fmt.Sprintf("%.1f ms CPU per catch-up (each %.1f s)", 1000*total/float64(r.tabletCount), seconds)
	}
	if r.fleet.HasGateways && len(reports) > 0 {
		r.machines.Printf("%-19s gateways %s, hubs %s; \"hubs\" below is their sum\n", "tiers", formatTier(reports[:r.fleet.HubCount]), formatTier(reports[r.fleet.HubCount:]))
	}
}

// rebuildHub gives the first hub an empty disk, and times its start until it is ready. Verification then reads it.
func (r *run) rebuildHub(ctx context.Context) error {
	if !r.rebuildsHub {
		return nil
	}
	system := r.system.(*coppiceSystem)
	hub := append(slices.Clone(system.shardHubs), system.hubs[0])[0]
	if err := hub.Stop(ctx); err != nil {
		return err
	}
	initialSize, err := formatDirectorySize(hub.Config.Data)
	if err := errors.Join(err, os.RemoveAll(hub.Config.Data)); err != nil {
		return err
	}
	start := time.Now()
	if err := hub.Start(ctx); err != nil {
		return err
	}
	seconds, usage := time.Since(start).Seconds(), harness.ReadUsage(hub.PID())
	if err := hub.Stop(ctx); err != nil {
		return err
	}
	rebuiltSize, err := formatDirectorySize(hub.Config.Data)
	r.machines.Printf("%-19s %s held %s, was ready after %.2f s and %.2f s of CPU, and then held %s\n", "rebuild", hub.Name,
		initialSize, seconds, usage.CPUSeconds, rebuiltSize)
	if err := errors.Join(err, hub.Start(ctx)); err != nil {
		return err
	}
	return r.waitUntilConverged(ctx)
}

// formatDirectorySize separates the write-ahead logs and the ballast file, whose sizes do not depend on that of the database.
func formatDirectorySize(directory string) (string, error) {
	var dataBytes, logBytes float64
	err := filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && (filepath.Ext(path) == ".log" || info.Name() == "ballast") {
			logBytes += float64(info.Size())
		} else if err == nil {
			dataBytes += float64(info.Size())
		}
		return err
	})
	return fmt.Sprintf("%.1f MB and %.1f MB of logs and ballast", dataBytes/1e6, logBytes/1e6), err
}
