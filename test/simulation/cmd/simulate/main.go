// Command simulate runs seeds of the fleet simulation in parallel, each as a function of its seed alone.
//
//	go run ./test/simulation/cmd/simulate -count 2000    # run seeds 1 to 2000
//	go run ./test/simulation/cmd/simulate -replay 417    # print the trace of one seed
//
// It compiles the simulation against a patched copy of a few standard library files; see overlay.go.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"
)

const simulationPackage = "github.com/portmere/coppice/test/simulation"

type options struct {
	firstSeed, seedCount, replaySeed                                                   uint64
	workerCount, maximumFailures                                                       int
	seedTimeout                                                                        time.Duration
	traceDirectory, seedFile                                                           string
	usesUnmodifiedRuntime, repeats                                                     bool
	hasUnreliableLinks, hasSmallDisks, authenticates, merges, movesGroups, movesShards bool
}

func main() {
	var o options
	flag.Uint64Var(&o.firstSeed, "first", 1, "first seed")
	flag.Uint64Var(&o.seedCount, "count", 1000, "number of seeds")
	flag.Uint64Var(&o.replaySeed, "replay", 0, "run this seed only, and print its trace")
	flag.StringVar(&o.seedFile, "seed-file", "", "also run the seeds that this file lists, one per line")
	flag.IntVar(&o.workerCount, "workers", runtime.NumCPU(), "number of worker processes")
	flag.IntVar(&o.maximumFailures, "max-failures", 10, "stop after this many failed seeds")
	flag.DurationVar(&o.seedTimeout, "seed-timeout", 5*time.Minute, "real time after which a seed counts as hung")
	flag.StringVar(&o.traceDirectory, "traces", "", "write the trace of each failed seed to this directory, instead of printing the first")
	flag.BoolVar(&o.usesUnmodifiedRuntime, "unmodified-runtime", false, "do not patch the runtime; a seed then does not fix the interleaving")
	flag.BoolVar(&o.repeats, "repeat", false, "run each seed again in a process of its own, and fail if its trace differs")
	flag.BoolVar(&o.hasUnreliableLinks, "unreliable", false, "give every connection a byte or time budget to the end, and require progress on large backlogs")
	flag.BoolVar(&o.movesShards, "shards", false, "move shards between hubs behind gateways, and partition the regions")
	flag.BoolVar(&o.movesGroups, "groups", false, "move tablets between crews and crews between depots, and require that no edit is lost or refused")
	flag.BoolVar(&o.authenticates, "authentication", false, "run servers with real tokens over HTTP, and require that no revoked credential is accepted")
	flag.BoolVar(&o.hasSmallDisks, "small-disks", false, "keep every disk smaller than the attachments that pass through it, and require that disk use levels off")
	flag.BoolVar(&o.merges, "merge", false, "keep history and merge automatically, and require exact merges that stop when writes do")
	flag.Parse()
	if err := run(o); err != nil {
		fmt.Fprintln(os.Stderr, "simulate:", err)
		os.Exit(1)
	}
}

func run(o options) (err error) {
	buildDirectory, err := os.MkdirTemp("", "simulate")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(buildDirectory)) }()
	binaryPath, err := buildSimulation(buildDirectory, o.usesUnmodifiedRuntime)
	if err != nil {
		return err
	}
	r := runner{options: o, binaryPath: binaryPath}
	if r.listedSeeds, err = readSeeds(o.seedFile); err != nil {
		return err
	}
	if o.replaySeed != 0 {
		command := r.buildCommand(o.replaySeed, 1, "-print-trace")
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		return command.Run()
	}

	// A few long seeds are spread over all workers.
	seedsPerProcess := min(25, 1+o.seedCount/uint64(4*max(1, o.workerCount)))
	first := newSummary(o)
	if err := r.runSeeds(seedsPerProcess, first); err != nil {
		return err
	}
	seedErr := first.printReport()
	if !o.repeats {
		return seedErr
	}
	second := newSummary(o)
	if err := r.runSeeds(1, second); err != nil {
		return err
	}
	return errors.Join(seedErr, first.compareTraces(second))
}

// readSeeds returns nil for an empty path.
func readSeeds(path string) (seeds []uint64, _ error) {
	if path == "" {
		return nil, nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for _, field := range strings.Fields(string(content)) {
		seed, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("read the seeds of %s: %w", path, err)
		}
		seeds = append(seeds, seed)
	}
	return seeds, nil
}

func buildSimulation(outputDirectory string, usesUnmodifiedRuntime bool) (binaryPath string, err error) {
	binaryPath = filepath.Join(outputDirectory, "simulation.test")
	arguments := []string{"test", "-c", "-vet=off", "-o", binaryPath}
	if !usesUnmodifiedRuntime {
		overlayPath, err := writeOverlay(outputDirectory)
		if err != nil {
			return "", err
		}
		arguments = append(arguments, "-tags=deterministic", "-overlay="+overlayPath)
	}
	command := exec.Command("go", append(arguments, simulationPackage)...)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	if err := command.Run(); err != nil {
		return "", fmt.Errorf("build %s: %w", simulationPackage, err)
	}
	return binaryPath, nil
}
