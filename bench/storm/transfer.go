//go:build linux

package storm

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/test/workload"
)

// TransferCommand measures the floor of a catch-up on TCP.
var TransferCommand = harness.Command{Name: "transfer", Description: "time bare TLS transfers over the links of a storm", Declare: declareTransferFlags}

func declareTransferFlags(flags *flag.FlagSet) harness.RunFunc {
	s := settings{machines: &harness.MachineGroup{}, fleet: workload.Fleet{Seed: 1, HubCount: 1}}
	s.machines.DeclareFlags(flags)
	scenario := flags.String("link", "cellular", "the scenario of the storm whose link is used")
	sizes := flags.String("bytes", "140000,690000", "comma-separated download sizes, with TLS")
	uploadBytes := flags.Int64("upload-bytes", 3000, "upload size, with TLS")
	algorithms := flags.String("congestion", "cubic,bbr", "comma-separated congestion control algorithms of the server")
	flags.IntVar(&s.tabletCount, "count", 300, "transfers of each size, each over its own link")
	flags.Float64Var(&s.rate, "rate", 100, "transfers started per second")
	return func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		s, err := applyScenario(s, *scenario)
		if err == nil {
			err = s.machines.Join(ctx, s.fleet.HubCount)
		}
		if err != nil {
			return err
		}
		for size := range strings.SplitSeq(*sizes, ",") {
			model := harness.CatchUp{Class: harness.ClassCheckpoint}
			model.Link.Up.TCPBytes = *uploadBytes
			if model.Link.Down.TCPBytes, err = strconv.ParseInt(size, 10, 64); err != nil {
				return fmt.Errorf("-bytes: %w", err)
			}
			for s.congestionControl = range strings.SplitSeq(*algorithms, ",") {
				report, err := runTransfers(ctx, s, model)
				s.machines.Printf("%-6s %s", s.congestionControl, report.Format())
				if err := errors.Join(err, report.Check()); err != nil {
					return err
				}
			}
		}
		return nil
	}
}

// runTransfers runs s.tabletCount transfers with the bytes of model, on a new network.
func runTransfers(ctx context.Context, s settings, model harness.CatchUp) (report harness.Report, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	directory, err := os.MkdirTemp("", "coppice-transfer-")
	if err != nil {
		return report, err
	}
	defer os.RemoveAll(directory)
	network, err := harness.NewNetwork(s.machines.GetNetworkOptions(s.fleet.Seed), 0, s.congestionControl)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, network.Close()) }()
	secrets, err := s.machines.ShareSecrets(directory, network.ListServerAddresses(s.fleet))
	if err != nil {
		return report, err
	}
	if s.machines.RunsHub(0) {
		host, err := network.AddServerHost(0)
		if err == nil {
			err = harness.ServeBareTransfers(ctx, host, secrets)
		}
		if err != nil {
			return report, err
		}
	}
	var transfers []harness.BareTransfer
	for index := range s.tabletCount {
		if s.machines.RunsShare(index, s.fleet.HubCount) {
			host, err := network.AddTabletHost()
			if err != nil {
				return report, err
			}
			host.SetProfile(s.storm.Link)
			model.ScheduledSeconds = float64(index) / s.rate
			transfers = append(transfers, harness.BareTransfer{Host: host, Server: network.GetHubAddress(0).Addr(), Model: model})
		}
	}
	if err := s.machines.WaitForAll(); err != nil {
		return report, err
	}
	if report.BareTransfers, err = harness.RunBareTransfers(ctx, transfers, secrets, 5*time.Minute); err != nil {
		return report, err
	}
	return s.machines.MergeReports(report)
}
