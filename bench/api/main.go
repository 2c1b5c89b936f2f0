//go:build linux

// Command api measures the HTTP API of a Coppice or CouchDB process and checks every answer.
//
//	taskset -c 8-15 go run ./bench/api -server-cores 0-7
//	taskset -c 8-15 go run ./bench/api -server-cores 0-7 -couchdb ./run-couchdb
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"time"

	"github.com/portmere/coppice/bench/harness"
)

type settings struct {
	binary, couchDB, user, password string
	serverCores, directory          string
	profileDirectory                string
	documentCount                   int
	duration                        time.Duration
	seed                            uint64
	phases                          *regexp.Regexp
}

func main() {
	s := settings{phases: regexp.MustCompile("")}
	flag.StringVar(&s.binary, "binary", "", "coppice executable (default: build this checkout)")
	flag.StringVar(&s.couchDB, "couchdb", "", "measure CouchDB instead: a script that takes PORT and DIRECTORY and runs it in the foreground")
	flag.StringVar(&s.user, "couchdb-user", "admin", "CouchDB administrator")
	flag.StringVar(&s.password, "couchdb-password", "secret", "CouchDB administrator's password")
	flag.StringVar(&s.serverCores, "server-cores", "", "taskset list of the server's cores, such as 0-7")
	flag.StringVar(&s.directory, "directory", "", "parent of the temporary data directory")
	flag.StringVar(&s.profileDirectory, "profiles", "", "directory that receives a CPU profile of each timed phase of Coppice")
	flag.IntVar(&s.documentCount, "documents", 100_000, "documents in the database")
	flag.DurationVar(&s.duration, "duration", 4*time.Second, "length of each timed phase")
	flag.Uint64Var(&s.seed, "seed", uint64(time.Now().UnixNano()), "seed of the documents and requests")
	flag.Func("phases", "regular expression that selects the phases after the load", func(pattern string) (err error) {
		s.phases, err = regexp.Compile(pattern)
		return err
	})
	flag.Parse()
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runBenchmark(ctx, s)
	cancel()
	if err != nil {
		fmt.Fprintln(os.Stderr, "api:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, s settings) (err error) {
	if s.documentCount < bulkLength {
		return fmt.Errorf("-documents is %d, expected at least %d", s.documentCount, bulkLength)
	}
	if s.directory, err = os.MkdirTemp(s.directory, "coppice-api-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(s.directory)) }()
	target, err := startServer(ctx, s)
	if err != nil {
		return err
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
			return fmt.Errorf("%s: %w", phase.name, err)
		}
		if result.itemCount > 0 {
			fmt.Printf("%-12s %12.0f %14.1f %10.2f %10.2f\n", phase.name,
				float64(result.itemCount)/result.elapsed.Seconds(), result.cpuSeconds*1e6/float64(result.itemCount),
				harness.ComputePercentile(result.latencies, 50)*1e3, harness.ComputePercentile(result.latencies, 99)*1e3)
		}
	}
	return nil
}
