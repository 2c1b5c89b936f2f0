//go:build unix

// Package storage measures internal/store without HTTP or sync: bulk writes, the reads of a
// catch-up, point reads, interactive writes under compaction, disk use, and a tablet's merge.
// Every answer is checked.
package storage

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime/pprof"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/store"
)

type benchmark struct {
	directory     string
	documentCount int
	budgetDivisor int
	store         *store.Store
	handle        *store.Handle
}

// Command runs the benchmark.
var Command = harness.Command{Name: "storage", Description: "time the store without HTTP or sync", Declare: declareFlags}

func declareFlags(flags *flag.FlagSet) harness.RunFunc {
	var b benchmark
	flags.StringVar(&b.directory, "directory", "", "data directory, kept between runs (required)")
	flags.IntVar(&b.documentCount, "documents", 300_000, "number of documents, a multiple of 3000")
	flags.IntVar(&b.budgetDivisor, "budget-divisor", 1, "divide the caches, memtables and tables by this, so that the store behaves like one with as many times the documents")
	phases := flags.String("phases", "load|edit|catchup|compact|get|replicate|tablet|put|reassign", `regular expression that selects phases; "steady" takes minutes, and "replay" needs "record" and no "edit"`)
	profilePath := flags.String("profile", "", "write a CPU profile to this file")
	return func(ctx context.Context) error { return b.runPhases(ctx, *phases, *profilePath) }
}

func (b *benchmark) runPhases(ctx context.Context, phases, profilePath string) error {
	selection, err := regexp.Compile(phases)
	if err != nil {
		return err
	}
	if b.documentCount <= 0 || b.documentCount%crewSize != 0 {
		return fmt.Errorf("-documents is %d, expected a positive multiple of %d", b.documentCount, crewSize)
	}
	if profilePath != "" {
		file, err := os.Create(profilePath)
		if err != nil {
			return err
		}
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	for _, phase := range []struct {
		name string
		run  func() error
	}{
		{"load", b.measureLoad}, {"edit", b.measureEdits}, {"catchup-before", b.measureCatchUp},
		{"compact", b.measureCompaction}, {"catchup-after", b.measureCatchUp}, {"get", b.measurePointReads},
		{"record", b.recordPushes}, {"replay", b.measurePushes},
		{"replicate", b.measureBulkMerge}, {"tablet", b.measureTabletMerge}, {"put", b.measureSingleWrites},
		{"reassign", b.measureReassignment}, {"steady", b.measureSteadyEditing},
	} {
		if !selection.MatchString(phase.name) {
			continue
		}
		// Every phase starts with empty caches, except for the operating system's.
		if b.store, b.handle, err = openStore(store.Options{Directory: b.directory, BudgetDivisor: b.budgetDivisor}); err != nil {
			return err
		}
		fmt.Printf("%-15s", phase.name)
		if err := phase.run(); err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
		fmt.Println()
		if err := errors.Join(b.store.Close(), context.Cause(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func openStore(options store.Options) (*store.Store, *store.Handle, error) {
	s, err := store.Open(options)
	if err != nil {
		return nil, nil, err
	}
	d, err := s.Database("orders")
	if err != nil {
		if d, err = s.CreateDatabase("orders"); err != nil {
			return nil, nil, err
		}
	}
	return s, d.WithAccess(store.FullAccess), nil
}

// measureRate runs operation for each index below count, and prints the rate and the process's CPU time per item.
func measureRate(label string, workerCount, count, itemsPerOperation int, operation func(index int) error) error {
	var group errgroup.Group
	latencies := make([]time.Duration, count)
	start, startCPU := time.Now(), getCPUTime()
	for worker := range workerCount {
		group.Go(func() error {
			for index := worker; index < count; index += workerCount {
				operationStart := time.Now()
				if err := operation(index); err != nil {
					return err
				}
				latencies[index] = time.Since(operationStart)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	items := float64(count * itemsPerOperation)
	fmt.Printf(" %s %.0f/s, %.1f CPU-µs, %s;", label, items/time.Since(start).Seconds(), (getCPUTime()-startCPU).Seconds()*1e6/items, formatLatencies(latencies))
	return nil
}

func formatLatencies(latencies []time.Duration) string {
	return fmt.Sprintf("p50 %.2f p99 %.2f ms", harness.ComputeMilliseconds(latencies, 50), harness.ComputeMilliseconds(latencies, 99))
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for an invalid argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
