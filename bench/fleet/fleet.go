// Package fleet runs the catch-up workload on many machines. Each phase is a command that every
// machine runs for its own share; the machines have only the plan directory in common.
// docs/benchmarks.md gives the sequence.
package fleet

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"path/filepath"
	"time"

	"github.com/portmere/coppice/bench/harness"
)

// Command runs one phase.
var Command = harness.NewCommandGroup("fleet", "run the phases of a storm on many machines",
	harness.Command{Name: "plan", Description: "write the topology and secrets that every machine needs", Declare: declarePlan},
	harness.Command{Name: "start", Description: "run this machine's hub, or its depots and tablets, until interrupted", Declare: declareStart},
	harness.Command{Name: "load", Description: "write each region's documents at its hub and wait until the other hubs hold them", Declare: declarePhase(declareLoad)},
	harness.Command{Name: "prepare", Description: "give the tablets their documents and checkpoints, then make the offline edits on both sides", Declare: declarePhase(declarePrepare)},
	harness.Command{Name: "storm", Description: "reconnect one cohort of tablets; on a hub, write, compact and measure", Declare: declarePhase(declareStorm)},
	harness.Command{Name: "verify", Description: "check every leaf and body of this machine's nodes", Declare: declarePhase(declareVerify)},
	harness.Command{Name: "partition-edit", Description: "edit the same documents at one hub that the other hubs edit too", Declare: declarePhase(declarePartitionEdit)},
	harness.Command{Name: "wait", Description: "wait until the depots and hubs list the same leaves", Declare: declarePhase(declareWait)},
	harness.Command{Name: "converge", Description: "sync every tablet with its depot, and wait", Declare: declarePhase(declareConverge)},
	harness.Command{Name: "merge", Description: "print the summary of the result files given as arguments", Declare: declareMerge, HasArguments: true},
)

// phase does its work on a started share and returns what it measured.
type phase func(context.Context, *share) (harness.Report, error)

// declarePhase adds what all phases have in common: finding the share, a timeout and the result.
func declarePhase(declare func(*flag.FlagSet) phase) func(*flag.FlagSet) func(context.Context) error {
	return func(flags *flag.FlagSet) func(context.Context) error {
		directory := flags.String("directory", "fleet-data", "the data directory given to start")
		outputPath := flags.String("output", "", "save the raw measurements in this `file`, for merge")
		timeout := flags.Duration("timeout", 30*time.Minute, "bound on the phase's duration")
		run := declare(flags)
		return func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, *timeout)
			defer cancel()
			local, err := loadShare(*directory)
			if err != nil {
				return err
			}
			start := time.Now()
			report, err := run(ctx, local)
			fmt.Printf("%s%s took %.1f s\n", report.Format(), flags.Name(), time.Since(start).Seconds())
			if *outputPath != "" {
				err = errors.Join(err, report.Save(*outputPath))
			}
			return errors.Join(err, report.Check())
		}
	}
}

func declareMerge(flags *flag.FlagSet) func(context.Context) error {
	outputPath := flags.String("output", "", "save the merged measurements in this `file`")
	return func(context.Context) error {
		if flags.NArg() == 0 {
			return errors.New("expected result files as arguments")
		}
		var merged harness.Report
		for _, path := range flags.Args() {
			var report harness.Report
			if err := harness.LoadJSON(filepath.Clean(path), &report); err != nil {
				return err
			}
			merged.Add(report)
		}
		fmt.Print(merged.Format())
		if *outputPath != "" {
			return errors.Join(merged.Save(*outputPath), merged.Check())
		}
		return merged.Check()
	}
}
