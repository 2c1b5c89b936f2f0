//go:build linux

// Package api measures the HTTP API of a Coppice process, and optionally of CouchDB, and checks every answer.
//
//	taskset -c 8-15 go run ./bench api -server-cores 0-7
//	taskset -c 8-15 go run ./bench api -server-cores 0-7 -couchdb ./run-couchdb
package api

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"time"

	"github.com/portmere/coppice/bench/harness"
)

type settings struct {
	harness.Workspace
	couchDB, user, password string
	serverCores             string
	profileDirectory        string
	documentCount           int
	duration                time.Duration
	seed                    uint64
	phases                  *regexp.Regexp
}

// Command runs the benchmark.
var Command = harness.Command{Name: "api", Description: "time the HTTP API, optionally beside CouchDB", Declare: declareFlags}

func declareFlags(flags *flag.FlagSet) harness.RunFunc {
	s := settings{phases: regexp.MustCompile("")}
	flags.StringVar(&s.couchDB, "couchdb", "", "also measure CouchDB: a script that takes PORT and DIRECTORY and runs it in the foreground")
	flags.StringVar(&s.user, "couchdb-user", "admin", "CouchDB administrator")
	flags.StringVar(&s.password, "couchdb-password", "secret", "CouchDB administrator's password")
	flags.StringVar(&s.serverCores, "server-cores", "", "taskset list of the server's cores, such as 0-7")
	flags.StringVar(&s.profileDirectory, "profiles", "", "directory that receives a CPU profile of each timed phase of Coppice")
	flags.IntVar(&s.documentCount, "documents", 100_000, "documents in the database")
	flags.DurationVar(&s.duration, "duration", 4*time.Second, "length of each timed phase")
	flags.Uint64Var(&s.seed, "seed", uint64(time.Now().UnixNano()), "seed of the documents and requests")
	flags.Func("phases", "regular expression that selects the phases after the load", func(pattern string) (err error) {
		s.phases, err = regexp.Compile(pattern)
		return err
	})
	return s.Declare(flags, func(ctx context.Context) error { return runComparison(ctx, s) })
}

func runComparison(ctx context.Context, s settings) error {
	if s.documentCount < bulkLength {
		return fmt.Errorf("-documents is %d, expected at least %d", s.documentCount, bulkLength)
	}
	coppiceSettings := s
	coppiceSettings.couchDB = ""
	coppice, err := runBenchmark(ctx, coppiceSettings)
	if err != nil || s.couchDB == "" {
		return err
	}
	couchDB, err := runBenchmark(ctx, s)
	if err != nil {
		return err
	}
	fmt.Println("\n| Measure | Coppice | CouchDB | Ratio |\n|---|---|---|---|")
	for index, row := range coppice {
		fmt.Printf("| %s | %.0f | %.0f | %.2f× |\n", row.title, row.value, couchDB[index].value, row.value/couchDB[index].value)
	}
	return nil
}

// figure is the main result of one phase.
type figure struct {
	title string
	value float64
}

func runBenchmark(ctx context.Context, s settings) (figures []figure, err error) {
	if s.Directory, err = os.MkdirTemp(s.Directory, "coppice-api-"); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(s.Directory)) }()
	target, err := startServer(ctx, s)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, target.stop()) }()
	b := newBenchmark(s, target)
	fmt.Printf("%s, %d documents, seed %d\n", target.name, s.documentCount, s.seed)
	fmt.Printf("%-12s %12s %14s %10s %10s\n", "phase", "per second", "CPU us each", "p50 ms", "p99 ms")
	for index, phase := range b.listPhases() {
		if index > 0 && !s.phases.MatchString(phase.name) {
			continue
		}
		result, err := phase.run(ctx, phase.name)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", phase.name, err)
		}
		value := float64(result.diskBytes) / float64(s.documentCount)
		if result.diskBytes == 0 {
			value = float64(result.itemCount) / result.elapsed.Seconds()
			fmt.Printf("%-12s %12.0f %14.1f %10.2f %10.2f\n", phase.name, value, result.cpuSeconds*1e6/float64(result.itemCount),
				harness.ComputePercentile(result.latencies, 50)*1e3, harness.ComputePercentile(result.latencies, 99)*1e3)
		}
		figures = append(figures, figure{phase.title, value})
	}
	return figures, nil
}
