//go:build linux

// Package storm measures the catch-up of returning tablets, on Coppice or CouchDB, and verifies every
// replica against the true edit graph. docs/benchmarks.md describes it.
package storm

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/test/workload"
)

// settings describes one run.
type settings struct {
	scenario    string
	fleet       workload.Fleet
	tabletCount int
	// hubCoreCount is per hub. Zero turns pinning off.
	hubCoreCount int
	// In a sharded fleet, the hubs of fleet are gateways, and shardHubCount hubs run behind them.
	shardCount, shardHubCount int
	external                  harness.ExternalFleet
	// hubCacheMiB, if not zero, is the storage.cache_mib of the hubs, which then restart before the storm.
	hubCacheMiB int
	// rate is in tablets per second. Zero selects ratePerHubCore.
	rate float64
	// steps, unless empty, replaces rate.
	steps   rateSteps
	storm   harness.StormOptions
	hubLoad harness.HubLoadOptions
	// isBurst puts all arrivals in one second.
	isBurst, hasIndexes, rebuildsHub bool
	// policy, unless empty, is the body of PUT /{db}/_policy.
	policy string
	// hubFailure, if not empty, is how the first hub fails halfway through the arrivals.
	hubFailure string
	hubOutage  hubOutage
	// offlineDuration and ageDays take effect in the scenarios that use them.
	offlineDuration time.Duration
	ageDays         int

	machines *harness.MachineGroup
	// usesLoopback replaces the packet network with loopback and TCP proxies.
	usesLoopback      bool
	congestionControl string
	hasBareTransfers  bool

	harness.Workspace
	couchDB, couchDBUser, couchDBPassword string
	siteDirectory                         string
	profileDirectory, outputDirectory     string
	profiledTabletCount                   int
}

// settings.hubFailure is silentFailure or a harness.Fault.
const killFailure, silentFailure = string(harness.FaultKill), "silent"

// ratePerHubCore scales 8,000 tablets in 120 s on two hubs of 8 cores.
const ratePerHubCore = 8000.0 / 120 / 16

// Command runs the benchmark.
var Command = harness.Command{Name: "storm", Description: "time and verify the catch-up of returning tablets", Declare: declareFlags}

func declareFlags(flags *flag.FlagSet) harness.RunFunc {
	s := settings{machines: &harness.MachineGroup{}}
	s.machines.DeclareFlags(flags)
	s.external.DeclareFlag(flags)
	scenarioNames := flags.String("scenario", "lan", "comma-separated scenarios, each on a new fleet; a plus sign combines them:\n"+describeScenarios())
	algorithms := flags.String("congestion", "cubic", "comma-separated default congestion control algorithms of the servers")
	baselines := flags.String("baseline", "", "comma-separated coppice `executables` that alternate with -binary")
	repeatCount := flags.Int("repeat", 1, "runs of each combination, with consecutive seeds")
	latencyLimit := flags.Duration("find-rate", 0, "search for the highest arrival rate at which p99 stays below this `latency`")
	flags.IntVar(&s.tabletCount, "tablets", 300, "tablets, rounded up to crews of 10; with -find-rate, the most in one run")
	flags.Float64Var(&s.rate, "rate", 0, "arrivals per second (default 4.2 per hub core)")
	flags.Var(&s.steps, "steps", "comma-separated `rates` that follow each other in one storm, each with its own crews and percentiles")
	flags.IntVar(&s.fleet.HubCount, "hubs", 2, "hubs: 1 to 4, or with -shards any even number")
	flags.IntVar(&s.shardCount, "shards", 0, "shards of a sharded fleet; implies -loopback")
	gatewayCount := flags.Int("gateways", 4, "with -shards, an even number of gateways; a fault hits the first")
	flags.IntVar(&s.hubCoreCount, "hub-cores", 4, "cores of each hub and gateway; the other available cores run everything else; 0 disables pinning;\nwith -machines, it only sets the default -rate")
	flags.IntVar(&s.fleet.DepotCount, "depots", 0, "depots")
	flags.IntVar(&s.fleet.MeanDocumentCount, "documents", 3000, "mean documents per crew")
	flags.Uint64Var(&s.fleet.Seed, "seed", 1, "seed of the workload")
	flags.Float64Var(&s.fleet.NewFraction, "new", 0.01, "fraction of tablets that are empty")
	flags.Float64Var(&s.fleet.RoamingFraction, "roaming", 0.1, "fraction of tablets that last synced with another server")
	flags.Float64Var(&s.fleet.BusyFraction, "busy", 0.05, "fraction of tablets that bring 500 offline edits instead of 30")
	flags.DurationVar(&s.offlineDuration, "offline", 70*time.Second, "least time for which a continuous link has had no network")
	flags.IntVar(&s.ageDays, "age", 365, "age of the aged fleet in `days`")
	corpusDirectory := flags.String("corpus", "", "replay the history of the JSON files in this Git `repository` instead of generating bodies")
	corpusPathspec := flags.String("corpus-files", "*.json", "Git `pathspec` of the files of -corpus")
	flags.BoolVar(&s.usesLoopback, "loopback", false, "use loopback and TCP proxies, which need no root, instead of a packet network")
	flags.BoolVar(&s.hasBareTransfers, "bare", false, "afterwards, time bare TLS transfers of each headline tablet's bytes over its link")
	flags.Float64Var(&s.hubLoad.WritesPerSecond, "writes", 50, "interactive writes per second on each hub or, with shards, in each region")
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
	return s.Declare(flags, func(ctx context.Context) (err error) {
		if err := s.configureShards(*gatewayCount); err != nil {
			return err
		}
		if *corpusDirectory != "" {
			if s.fleet.Corpus, err = workload.LoadCorpus(ctx, *corpusDirectory, *corpusPathspec); err != nil {
				return err
			}
		}
		binaries := append(strings.FieldsFunc(*baselines, func(r rune) bool { return r == ',' }), s.Binary)
		runs, err := listRuns(s, *repeatCount, strings.Split(*scenarioNames, ","), strings.Split(*algorithms, ","), binaries)
		if err != nil {
			return err
		}
		if s.external.IsUsed() && (len(runs) > 1 || *latencyLimit > 0) {
			return errors.New("-fleet serves one run, because each needs empty servers; -steps measures several rates")
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if err := s.machines.Join(ctx, s.fleet.HubCount); err != nil {
			return err
		}
		return runAll(ctx, runs, *latencyLimit)
	})
}

// listRuns returns every combination, in an order in which the binaries alternate.
func listRuns(s settings, repeatCount int, scenarioNames, algorithms, binaries []string) (runs []settings, err error) {
	for range repeatCount {
		for _, name := range scenarioNames {
			run, err := applyScenario(s, name)
			if err != nil {
				return nil, err
			}
			for _, run.congestionControl = range algorithms {
				for _, run.Binary = range binaries {
					runs = append(runs, run)
				}
			}
		}
		s.fleet.Seed++
	}
	return runs, nil
}

// runAll stops at the first run that fails, and then prints a table of those before it.
func runAll(ctx context.Context, runs []settings, latencyLimit time.Duration) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	defer table.Flush()
	for index, run := range runs {
		if latencyLimit > 0 {
			if err := findHighestRate(ctx, run, latencyLimit); err != nil {
				return err
			}
			continue
		}
		report, err := runAndPrint(ctx, run)
		if err != nil {
			return err
		}
		if len(runs) > 1 && run.machines.Index == 0 {
			if index == 0 {
				fmt.Fprintf(table, "== run\t%s\n", harness.SummaryHeader)
			}
			fmt.Fprintf(table, "%s\t%s\n", run.formatName(), report.FormatSummary())
		}
	}
	return nil
}

// formatName joins the system, the scenario, the congestion control and the seed.
func (s settings) formatName() string {
	system, network := filepath.Base(s.Binary), s.congestionControl
	if s.couchDB != "" {
		system = "couchdb"
	}
	if s.usesLoopback {
		network = "loopback"
	}
	return fmt.Sprintf("%s-%s-%s-%d", system, s.scenario, network, s.fleet.Seed)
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
	if s.fleet.HubCount == 1 && s.fleet.DepotCount == 0 && s.fleet.RoamingFraction > 0 && s.couchDB == "" {
		s.fleet.DepotCount = 1 // tablets without a checkpoint need another server for their first sync
	}
	if s.fleet.DepotCount > 0 && !s.machines.IsSingle() {
		return harness.Report{}, errors.New("-machines has no depots, which one hub needs for roaming tablets; bench fleet has them")
	}
	if s.fleet.HasGateways && crewCount < s.fleet.HubCount {
		return harness.Report{}, fmt.Errorf("%d crews, expected at least one for each of the %d gateways", crewCount, s.fleet.HubCount)
	}
	if err := s.fleet.Validate(); err != nil {
		return harness.Report{}, err
	}
	s.storm.Duration = time.Duration(float64(s.tabletCount) / s.getRate() * float64(time.Second))
	if len(s.steps) > 0 {
		_, s.storm.Duration = s.steps.listSteps(s.fleet.CrewCount)
	} else if s.isBurst {
		s.storm.Duration = time.Second
	}
	if s.storm.Link.MegabitsPerSecond > 0 || s.storm.OfflineDuration > 0 {
		// Otherwise the slowest tablet would set how much background work the hubs' processor time includes.
		s.hubLoad.Duration = s.storm.Duration
	}
	var toleratedViolations []string
	if s.couchDB != "" {
		// CouchDB's merge rule cannot avoid these, so they are counted and reported.
		toleratedViolations = []string{workload.FalseConflict}
	}
	servers := fmt.Sprintf("%d hubs", s.fleet.HubCount)
	if s.fleet.HasGateways {
		servers = fmt.Sprintf("%d gateways and %d hubs", s.fleet.HubCount, s.shardHubCount)
	}
	s.machines.Printf("== %s: %d tablets in %.1f s (%.1f/s), %s of %d cores, %d depots\n", s.formatName(),
		s.tabletCount, s.storm.Duration.Seconds(), float64(s.tabletCount)/s.storm.Duration.Seconds(), servers, s.hubCoreCount, s.fleet.DepotCount)
	report, err := runStorm(ctx, s)
	s.machines.Printf("%s", report.Format())
	s.printSteps(report)
	if s.storm.Link.RoundTrip > 0 && len(report.CatchUps) > 0 {
		s.machines.Printf("%-19s p50 is %.1f round-trip times, including all handshakes\n", "round trips",
			harness.ComputePercentile(report.ListLatencies(), 50)/s.storm.Link.RoundTrip.Seconds())
	}
	if s.outputDirectory != "" && s.machines.Index == 0 {
		err = errors.Join(err, report.Save(filepath.Join(s.outputDirectory, s.formatName()+".json")))
	}
	return report, errors.Join(err, report.Check(toleratedViolations...))
}
