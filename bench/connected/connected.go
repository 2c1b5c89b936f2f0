// Package connected measures hubs that a whole fleet stays connected to: the latency of an edit from
// tablet to tablet, memory per connection, a reconnect of everyone, and the loss of a hub.
//
// Hubs are `coppice serve` processes. Tablets and depots run the product's sync client and store, but
// thousands share one process, so that a few machines hold the fleet.
package connected

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"time"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/test/workload"
)

const (
	// hubCount is the number of plain hubs, and of the gateways in a pair.
	hubCount = 2
	// crewsPerDepot gives 40,000 tablets 300 depots.
	crewsPerDepot = 40.0 / 3
	// minGeneratedCount is the smallest crew that package workload generates. A smaller one uses its first documents.
	minGeneratedCount = 300
)

type settings struct {
	harness.Workspace
	machines                                                 harness.MachineGroup
	external                                                 harness.ExternalFleet
	fleet                                                    workload.Fleet
	tabletCount, documentCount, offlineEditCount             int
	editsPerSecond, reconnectEditsPerSecond, writesPerSecond float64
	editDuration, reconnectDuration, burstDuration, timeout  time.Duration
	fault                                                    harness.Fault
	faultDuration                                            time.Duration
	losesHub                                                 bool
	siteDirectory, profileDirectory                          string
}

// Command runs the benchmark.
var Command = harness.Command{Name: "connected", Description: "time edits between tablets that stay connected, their reconnect, and a hub's loss", Declare: declareFlags}

func declareFlags(flags *flag.FlagSet) harness.RunFunc {
	s := &settings{fault: harness.FaultKill}
	s.machines.DeclareFlags(flags)
	s.external.DeclareFlag(flags)
	flags.IntVar(&s.tabletCount, "tablets", 2000, "tablets, in crews of 10, with 3 depots for every 400")
	flags.IntVar(&s.documentCount, "documents", 100, "documents of each crew")
	flags.IntVar(&s.offlineEditCount, "offline-edits", 10, "documents that each tablet edits before it reconnects; at most a tenth of -documents")
	flags.Float64Var(&s.editsPerSecond, "edits", 100, "edits per second on all tablets together")
	flags.Float64Var(&s.reconnectEditsPerSecond, "reconnect-edits", 100, "the same during the reconnect and the burst, if all tablets were back")
	flags.Float64Var(&s.writesPerSecond, "writes", 50, "interactive writes per second on each hub during the reconnect")
	flags.DurationVar(&s.editDuration, "duration", 10*time.Second, "length of each period of edits")
	flags.DurationVar(&s.reconnectDuration, "reconnect", 6*time.Second, "time in which all tablets reconnect")
	flags.DurationVar(&s.burstDuration, "burst", 0, "if not 0, half of the crews then reconnect again within this time, while the others edit")
	flags.BoolVar(&s.losesHub, "failover", true, "apply -fault to the first hub; the second then needs a file descriptor for every tablet")
	flags.Var(&s.fault, "fault", "kill, pause, slow-disk (2 s per fsync, through strace) or starve (5 ms of every 100)")
	flags.DurationVar(&s.faultDuration, "fault-duration", 3*time.Second, "time from the fault in which edits count toward the failover; at most -duration")
	flags.DurationVar(&s.timeout, "timeout", 5*time.Minute, "time after which a tablet that has not caught up fails the run")
	flags.Uint64Var(&s.fleet.Seed, "seed", 1, "seed of the workload")
	flags.StringVar(&s.siteDirectory, "site-directory", "", "parent of the data of tablets and depots, to keep it off the hubs' disk (default: -directory)")
	flags.StringVar(&s.profileDirectory, "profile", "", "save profiles of the first hub in this `directory`")
	return s.Declare(flags, s.runBenchmark)
}

func (s *settings) buildFleet() error {
	if s.documentCount < workload.TabletsPerCrew*max(1, s.offlineEditCount) || min(s.editsPerSecond, s.reconnectEditsPerSecond) <= 0 {
		return fmt.Errorf("-documents is %d, -edits %g and -reconnect-edits %g, expected at least %d times -offline-edits, and positive rates",
			s.documentCount, s.editsPerSecond, s.reconnectEditsPerSecond, workload.TabletsPerCrew)
	}
	f := &s.fleet
	f.HubCount, f.CrewCount, f.MeanDocumentCount = hubCount, s.tabletCount/workload.TabletsPerCrew, max(s.documentCount, minGeneratedCount)
	if s.external.IsUsed() {
		f.HubCount, f.HasGateways, s.machines.HasExternalServers, s.losesHub = len(s.external.Manifest.Hubs), true, true, false
	}
	f.DepotCount, f.HasEqualCrews, f.Unchanged = max(f.HubCount, int(float64(f.CrewCount)/crewsPerDepot+0.5)), true, true
	return f.Validate()
}

func (s *settings) runBenchmark(ctx context.Context) (err error) {
	if err := s.buildFleet(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if s.siteDirectory, err = os.MkdirTemp(cmp.Or(s.siteDirectory, s.Directory), "coppice-sites-"); err != nil {
		return err
	}
	r := &run{settings: s}
	defer func() { err = errors.Join(err, r.sites.close(), r.hubs.close(), os.RemoveAll(s.siteDirectory)) }()
	if err := s.machines.Join(ctx, hubCount); err != nil {
		return err
	}
	return r.runPhases(ctx)
}
