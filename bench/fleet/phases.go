package fleet

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/test/workload"
)

// declareLoad writes on the hubs' machines, so that the sites need not run, or exist, until it has ended.
func declareLoad(*flag.FlagSet) phase {
	return func(ctx context.Context, s *share) (harness.Report, error) {
		if s.Hub == notSelected {
			return harness.Report{}, s.deployment.WaitUntilServersConverge(ctx)
		}
		s.deployment.Crews = s.Topology.Fleet.ListCrews(func(crew int) bool { return s.Topology.Fleet.GetCrewHub(crew) == s.Hub })
		return harness.Report{}, s.deployment.LoadDocuments(ctx)
	}
}

func declarePrepare(*flag.FlagSet) phase {
	return func(ctx context.Context, s *share) (harness.Report, error) {
		err := s.deployment.PrepareTablets(ctx, 0, func(tablet workload.Tablet) bool { return tablet.Index%cohortCount == s.Topology.DepotCohort })
		if err != nil {
			return harness.Report{}, err
		}
		return harness.Report{}, s.deployment.WriteServerEdits(ctx, 0)
	}
}

func declareWait(*flag.FlagSet) phase {
	return func(ctx context.Context, s *share) (harness.Report, error) {
		return harness.Report{}, s.deployment.WaitUntilServersConverge(ctx)
	}
}

// declarePartitionEdit runs on a hub's machine and covers every crew, since no site reaches every hub.
func declarePartitionEdit(*flag.FlagSet) phase {
	return func(ctx context.Context, s *share) (harness.Report, error) {
		if s.Hub == notSelected {
			return harness.Report{}, nil
		}
		s.deployment.Crews = s.Topology.Fleet.ListCrews(nil)
		return harness.Report{}, s.deployment.WritePartitionEdits(ctx, s.Hub)
	}
}

func declareStorm(flags *flag.FlagSet) phase {
	var options harness.StormOptions
	var hubLoad harness.HubLoadOptions
	cohort := flags.Int("cohort", 0, "the cohort that reconnects, 0 to 4; use them in ascending order")
	startSeconds := flags.Int64("at", 0, "Unix `time` of the storm's start, the same on every machine (default: when this machine has prepared)")
	flags.DurationVar(&options.Duration, "duration", 120*time.Second, "interval within which the cohort reconnects")
	flags.DurationVar(&options.Timeout, "stall", 5*time.Minute, "latency after which a tablet counts as stalled")
	flags.DurationVar(&options.Link.RoundTrip, "round-trip", 0, "round-trip time added to each tablet's link")
	flags.Float64Var(&options.Link.MegabitsPerSecond, "mbit", 0, "bandwidth of each tablet's link in Mbit/s (default unlimited)")
	tail := flags.Duration("tail", 3*time.Second, "how long hubs continue to work and measure after the last arrival")
	flags.Float64Var(&hubLoad.WritesPerSecond, "writes", 50, "interactive writes per second on each hub")
	flags.BoolVar(&hubLoad.IsCompacting, "compact", true, "compact the hubs throughout")
	profileDirectory := flags.String("profile", "", "poll the phases of every fourth catch-up, and save the kernel's counters and the hub's CPU profile in this `directory`")
	return func(ctx context.Context, s *share) (harness.Report, error) {
		if s.Hub != notSelected {
			return s.runHubLoad(ctx, hubLoad, *startSeconds, options.Duration+*tail, *profileDirectory)
		}
		options.IsThroughDepot, options.HasBreakdowns = *cohort == s.Topology.DepotCohort, *profileDirectory != ""
		options.Tablets = slices.DeleteFunc(s.deployment.ListTablets(s.deployment.Crews...), func(tablet workload.Tablet) bool {
			return tablet.Index%cohortCount != *cohort
		})
		if len(options.Tablets) == 0 {
			return harness.Report{}, fmt.Errorf("-cohort is %d, expected 0 to %d", *cohort, cohortCount-1)
		}
		storm, err := s.deployment.PrepareStorm(ctx, options)
		if err != nil {
			return harness.Report{}, err
		}
		start, err := waitUntilStart(ctx, *startSeconds)
		if err != nil {
			return harness.Report{}, err
		}
		running, cancel := context.WithCancel(ctx)
		defer cancel()
		var profiling errgroup.Group
		if *profileDirectory != "" {
			profiling.Go(func() error { return saveMachineSamples(running, start, 0, *profileDirectory) })
		}
		report := storm.Run(ctx, start, cancel)
		return report, profiling.Wait()
	}
}

// waitUntilStart returns at the Unix time startSeconds, or at once if it is 0.
func waitUntilStart(ctx context.Context, startSeconds int64) (start time.Time, err error) {
	if startSeconds == 0 {
		return time.Now(), nil
	}
	start = time.Unix(startSeconds, 0)
	if delay := time.Since(start); delay > 0 {
		return start, fmt.Errorf("preparation ended %v after the time given by -at", delay)
	}
	return start, harness.Sleep(ctx, time.Until(start))
}

func (s *share) runHubLoad(ctx context.Context, options harness.HubLoadOptions, startSeconds int64, duration time.Duration, profileDirectory string) (harness.Report, error) {
	load, err := s.deployment.PrepareHubLoad(ctx, s.Hub, options)
	if err != nil {
		return harness.Report{}, err
	}
	start, err := waitUntilStart(ctx, startSeconds)
	if err != nil {
		return harness.Report{}, err
	}
	period, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var profiling errgroup.Group
	if hub := s.deployment.Hubs[s.Hub]; profileDirectory != "" {
		profiling.Go(func() error { return hub.SaveCPUProfile(ctx, duration, profileDirectory) })
		profiling.Go(func() error { return saveMachineSamples(period, start, hub.ProcessID, profileDirectory) })
	}
	report := load.Run(ctx, period)
	report.Findings, err = load.Verify(ctx)
	return report, errors.Join(err, profiling.Wait())
}

// declareVerify never waits for convergence, so it also detects a server that answers before it has caught up.
func declareVerify(flags *flag.FlagSet) phase {
	cohort := flags.Int("cohort", notSelected, "the cohort whose storm has just ended (default: all tablets, after converge)")
	comparesRemote := flags.Bool("remote", true, "also require the same leaves on the hubs of other machines")
	wasPartitioned := flags.Bool("partitioned", false, "partition-edit has run on every hub")
	return func(ctx context.Context, s *share) (report harness.Report, err error) {
		isSite, isConverged := s.Hub == notSelected, *cohort == notSelected
		if !isSite {
			s.deployment.Crews = s.Topology.Fleet.ListCrews(nil)
		}
		verification := harness.Verification{
			HasReturned: func(index int) bool { return isConverged || index%cohortCount <= *cohort },
			IsChecked:   func(index int) bool { return isSite && (isConverged || index%cohortCount == *cohort) },
			IsLocal:     true, SkipsRemoteServers: !*comparesRemote, IsConverged: isConverged,
		}
		if *wasPartitioned {
			verification.PartitionEdits = workload.Required
		}
		report.Findings, err = s.deployment.Verify(ctx, verification)
		return report, err
	}
}

func declareConverge(flags *flag.FlagSet) phase {
	passCount := flags.Int("passes", 2, "syncs of each tablet: one delivers its offline edits, and the next distributes them")
	return func(ctx context.Context, s *share) (report harness.Report, err error) {
		for pass := 0; pass < *passCount && err == nil; pass++ {
			err = s.deployment.SyncAll(ctx)
		}
		return report, err
	}
}
