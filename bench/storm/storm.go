//go:build linux

// Package storm measures the catch-up of returning tablets on one machine, on Coppice or CouchDB,
// and verifies every replica against the true edit graph. docs/performance.md describes it.
package storm

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/workload"
)

// settings describes one run.
type settings struct {
	scenario    string
	fleet       workload.Fleet
	tabletCount int
	// hubCoreCount is per hub. Zero turns pinning off.
	hubCoreCount int
	// rate is in tablets per second. Zero selects ratePerHubCore.
	rate    float64
	storm   harness.StormOptions
	hubLoad harness.HubLoadOptions
	// isBurst puts all arrivals in one second; killsHub kills the first hub halfway through them.
	isBurst, killsHub bool

	harness.Workspace
	couchDB, couchDBUser, couchDBPassword string
	siteDirectory                         string
	profileDirectory, outputDirectory     string
	profiledTabletCount                   int
}

// ratePerHubCore scales 8,000 tablets in 120 s on two hubs of 8 cores.
const ratePerHubCore = 8000.0 / 120 / 16

// Command runs the benchmark.
var Command = harness.Command{Name: "storm", Description: "time and verify the catch-up of returning tablets on one machine", Declare: declareFlags}

func declareFlags(flags *flag.FlagSet) harness.RunFunc {
	var s settings
	scenarioNames := flags.String("scenario", "lan", "comma-separated scenarios, each on a new fleet:\n"+describeScenarios())
	repeatCount := flags.Int("repeat", 1, "runs of each scenario, with consecutive seeds")
	latencyLimit := flags.Duration("find-rate", 0, "search for the highest arrival rate at which p99 stays below this `latency`")
	flags.IntVar(&s.tabletCount, "tablets", 300, "tablets, rounded up to crews of 10; with -find-rate, the most in one run")
	flags.Float64Var(&s.rate, "rate", 0, "arrivals per second (default 4.2 per hub core)")
	flags.IntVar(&s.fleet.HubCount, "hubs", 2, "hubs, 1 to 4")
	flags.IntVar(&s.hubCoreCount, "hub-cores", 4, "cores of each hub; the other available cores run everything else; 0 disables pinning")
	flags.IntVar(&s.fleet.DepotCount, "depots", 0, "depots")
	flags.IntVar(&s.fleet.MeanDocumentCount, "documents", 3000, "mean documents per crew")
	flags.Uint64Var(&s.fleet.Seed, "seed", 1, "seed of the workload")
	flags.Float64Var(&s.fleet.NewFraction, "new", 0.01, "fraction of tablets that are empty")
	flags.Float64Var(&s.fleet.NoCheckpointFraction, "no-checkpoint", 0.1, "fraction of tablets that have no checkpoint with their server")
	flags.Float64Var(&s.hubLoad.WritesPerSecond, "writes", 50, "interactive writes per second on each hub")
	flags.BoolVar(&s.hubLoad.IsCompacting, "compact", true, "compact the hubs throughout")
	flags.DurationVar(&s.storm.Link.RoundTrip, "round-trip", 0, "round-trip time of each tablet's link")
	flags.Float64Var(&s.storm.Link.MegabitsPerSecond, "mbit", 0, "bandwidth of each tablet's link in Mbit/s (default unlimited)")
	flags.DurationVar(&s.storm.Timeout, "timeout", 5*time.Minute, "latency after which a tablet counts as stalled; also bounds each other phase")
	flags.StringVar(&s.couchDB, "couchdb", "", "measure CouchDB instead: a script that takes PORT and DIRECTORY and runs it in the\nforeground, or comma-separated URLs of running servers, one per hub")
	flags.StringVar(&s.couchDBUser, "couchdb-user", "admin", "CouchDB administrator")
	flags.StringVar(&s.couchDBPassword, "couchdb-password", "secret", "CouchDB administrator's password")
	flags.StringVar(&s.siteDirectory, "site-directory", "", "the same for tablets and depots, to keep them off the hubs' disk (default: -directory)")
	flags.StringVar(&s.profileDirectory, "profile", "", "save each hub's CPU profile in this `directory`")
	flags.IntVar(&s.profiledTabletCount, "profile-tablets", 0, "with -profile, also profile this many tablets")
	flags.StringVar(&s.outputDirectory, "output", "", "save each run's raw measurements as JSON in this `directory`")
	return s.Declare(flags, func(ctx context.Context) error {
		return runScenarios(ctx, s, *scenarioNames, *repeatCount, *latencyLimit)
	})
}

func runScenarios(ctx context.Context, s settings, scenarioNames string, repeatCount int, latencyLimit time.Duration) (err error) {
	var runs []settings
	for repeat := range repeatCount {
		for name := range strings.SplitSeq(scenarioNames, ",") {
			run, err := applyScenario(s, name)
			if err != nil {
				return err
			}
			run.fleet.Seed += uint64(repeat)
			runs = append(runs, run)
		}
	}
	for _, run := range runs {
		if latencyLimit > 0 {
			err = findHighestRate(ctx, run, latencyLimit)
		} else {
			_, err = runAndPrint(ctx, run)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s settings) getRate() float64 {
	if s.rate > 0 {
		return s.rate
	}
	return ratePerHubCore * float64(s.fleet.HubCount*max(1, s.hubCoreCount))
}

// runAndPrint runs one storm. It fails if a tablet stalled or a replica is wrong.
func runAndPrint(ctx context.Context, s settings) (harness.Report, error) {
	crewCount := (s.tabletCount + workload.TabletsPerCrew - 1) / workload.TabletsPerCrew
	s.fleet.CrewCount, s.tabletCount = crewCount, crewCount*workload.TabletsPerCrew
	if s.fleet.LargeDocumentCount > 0 {
		s.fleet.CrewCount++
	}
	if s.storm.IsThroughDepot && s.fleet.DepotCount == 0 {
		s.fleet.DepotCount = min(crewCount, max(s.fleet.HubCount, (crewCount+12)/13))
	}
	if s.fleet.HubCount == 1 && s.fleet.DepotCount == 0 && s.fleet.NoCheckpointFraction > 0 && s.couchDB == "" {
		s.fleet.DepotCount = 1 // tablets without a checkpoint need another server for their first sync
	}
	if err := s.fleet.Validate(); err != nil {
		return harness.Report{}, err
	}
	s.storm.Duration = time.Duration(float64(s.tabletCount) / s.getRate() * float64(time.Second))
	if s.isBurst {
		s.storm.Duration = time.Second
	}
	system, toleratedViolations := "coppice", []string(nil)
	if s.couchDB != "" {
		// CouchDB's merge rule cannot avoid these, so they are counted and reported.
		system, toleratedViolations = "couchdb", []string{workload.FalseConflict}
	}
	fmt.Printf("== %s on %s, seed %d: %d tablets in %.1f s (%.1f/s), %d hubs of %d cores, %d depots\n", s.scenario, system, s.fleet.Seed,
		s.tabletCount, s.storm.Duration.Seconds(), float64(s.tabletCount)/s.storm.Duration.Seconds(), s.fleet.HubCount, s.hubCoreCount, s.fleet.DepotCount)
	report, err := runStorm(ctx, s)
	fmt.Print(report.Format())
	if s.storm.Link.RoundTrip > 0 && len(report.CatchUps) > 0 {
		fmt.Printf("%-19s p50 is %.1f round-trip times, including the TCP, TLS and WebSocket handshakes\n", "round trips",
			harness.ComputePercentile(report.ListLatencies(), 50)/s.storm.Link.RoundTrip.Seconds())
	}
	if s.outputDirectory != "" {
		err = errors.Join(err, report.Save(filepath.Join(s.outputDirectory, fmt.Sprintf("%s-%s-%d.json", system, s.scenario, s.fleet.Seed))))
	}
	return report, errors.Join(err, report.Check(toleratedViolations...))
}
