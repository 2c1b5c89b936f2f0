// Command fleet runs the catch-up workload on many machines. Each phase is a command that every
// machine runs for its own share; the machines have only the plan directory in common.
// docs/benchmarks.md gives the sequence.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/portmere/coppice/bench/harness"
)

// command declares its flags and returns the function that runs once they are parsed.
type command struct {
	name, description string
	declare           func(*flag.FlagSet) func(context.Context) error
}

var commands = []command{
	{"plan", "write the topology and secrets that every machine needs", declarePlan},
	{"start", "run this machine's hub, or its depots and tablets, until interrupted", declareStart},
	{"load", "write each region's documents at its hub and wait until the other hubs hold them", declarePhase(declareLoad)},
	{"prepare", "give the tablets their documents and checkpoints, then make the offline edits on both sides", declarePhase(declarePrepare)},
	{"storm", "reconnect one cohort of tablets; on a hub, write, compact and measure", declarePhase(declareStorm)},
	{"verify", "check every leaf and body of this machine's nodes", declarePhase(declareVerify)},
	{"partition-edit", "edit the same documents at one hub that the other hubs edit too", declarePhase(declarePartitionEdit)},
	{"wait", "wait until the depots and hubs list the same leaves", declarePhase(declareWait)},
	{"converge", "sync every tablet with its depot, and wait", declarePhase(declareConverge)},
	{"merge", "print the summary of the result files given as arguments", declareMerge},
}

func main() {
	harness.RunMain("fleet", func(ctx context.Context) error { return runCommand(ctx, os.Args[1:]) })
}

func runCommand(ctx context.Context, arguments []string) error {
	var usage strings.Builder
	for _, command := range commands {
		if len(arguments) > 0 && arguments[0] == command.name {
			flags := flag.NewFlagSet(command.name, flag.ContinueOnError)
			run := command.declare(flags)
			if err := flags.Parse(arguments[1:]); err != nil {
				return err
			}
			return run(ctx)
		}
		fmt.Fprintf(&usage, "\n  %-15s %s", command.name, command.description)
	}
	return fmt.Errorf("expected one of these commands; each describes its flags with -h:%s", usage.String())
}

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
