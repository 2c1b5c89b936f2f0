//go:build linux

package storm

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/require"
)

// runSmallStorm runs 20 tablets on machineCount machines, all on loopback, and returns the verified report.
func runSmallStorm(t *testing.T, machineCount int, arguments ...string) (report harness.Report) {
	t.Helper()
	if os.Geteuid() != 0 && !slices.Contains(arguments, "-loopback") {
		t.Skip("a packet network needs root")
	}
	directory := t.TempDir()
	arguments = append(arguments, "-directory", directory, "-output", directory,
		"-tablets", "20", "-documents", "300", "-new", "0.1", "-hub-cores", "0", "-rate", "20", "-timeout", "2m")
	if machineCount > 1 {
		var addresses []string
		for range machineCount {
			address, release, err := cluster.ReserveAddress()
			require.NoError(t, err)
			t.Cleanup(release)
			addresses = append(addresses, address)
		}
		arguments = append(arguments, "-machines", strings.Join(addresses, ","))
	}
	var machines errgroup.Group
	for index := range machineCount {
		machines.Go(func() error {
			return Command.Run(t.Context(), append(slices.Clone(arguments), "-machine", strconv.Itoa(index)))
		})
	}
	require.NoError(t, machines.Wait())
	paths, err := filepath.Glob(filepath.Join(directory, "*.json"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("found the reports %v with error %v, expected one", paths, err)
	}
	require.NoError(t, harness.LoadJSON(paths[0], &report))
	if len(report.CatchUps) != 20 || report.Findings.ReplicaCount < 24 || report.Findings.TrueConflictCount == 0 {
		t.Fatalf("%d catch-ups with findings %+v, expected 20, at least 24 replicas and true conflicts", len(report.CatchUps), report.Findings)
	}
	return report
}

func TestSmallStormsVerify(t *testing.T) {
	binary, err := cluster.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	for _, arguments := range []string{"wan+rewrite -loopback", "kill-hub -loopback", "lagging-hub -loopback", "replaced-hub -loopback", "depots+one-member", "aged -age 3", "silent-hub+250B", "staggered+small-cache -loopback", "continuous-online -offline 100ms"} {
		t.Run(arguments, func(t *testing.T) {
			runSmallStorm(t, 1, append([]string{"-binary", binary, "-scenario"}, strings.Fields(arguments)...)...)
		})
	}
	t.Run("shards", func(t *testing.T) {
		runSmallStorm(t, 1, "-binary", binary, "-loopback", "-shards", "4", "-hubs", "4", "-gateways", "2", "-scenario", "rebuild", "-steps", "10,10")
	})
	t.Run("external shards on two machines", func(t *testing.T) {
		report := runSmallStorm(t, 2, "-binary", binary, "-loopback", "-fleet", startExternalFleet(t, binary))
		if len(report.Hubs) != 4 {
			t.Fatalf("%d servers were measured, expected 4", len(report.Hubs))
		}
	})
	t.Run("delay on four machines", func(t *testing.T) {
		report := runSmallStorm(t, 4, "-binary", binary, "-scenario", "lan", "-round-trip", "80ms", "-bare")
		if len(report.Hubs) != 2 || len(report.BareTransfers) != 20 {
			t.Fatalf("%d hubs and %d bare transfers were measured, expected 2 and 20", len(report.Hubs), len(report.BareTransfers))
		}
		for index, catchUp := range report.CatchUps {
			linkBytes, bareBytes := catchUp.Link.Down.CountPayloadBytes(), report.BareTransfers[index].Link.Down.CountPayloadBytes()
			if linkBytes < catchUp.BytesReceived || bareBytes < linkBytes*9/10 || bareBytes > linkBytes*11/10 || catchUp.LatencySeconds < 2*0.080 {
				t.Errorf("catch-up %+v has a bare transfer of %d bytes, expected the link's bytes within 10%% and at least 2 round trips", catchUp, bareBytes)
			}
		}
	})
}
