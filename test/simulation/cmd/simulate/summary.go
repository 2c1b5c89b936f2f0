package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/test/simulation/outcome"
)

// summary collects the results of one pass over the seeds.
type summary struct {
	options
	startTime time.Time

	mutex            sync.Mutex
	traceHashes      map[uint64]uint64
	convergenceTimes []time.Duration
	counters         map[string]int
	processorTime    time.Duration
	failedSeeds      []uint64
}

func newSummary(o options) *summary {
	return &summary{options: o, startTime: time.Now(), traceHashes: map[uint64]uint64{}, counters: map[string]int{}}
}

func (s *summary) addResult(result outcome.Result) {
	const progressInterval = 5000
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.traceHashes[result.Seed] = result.TraceHash
	for name, count := range result.Counters {
		s.counters[name] += count
	}
	if len(s.traceHashes)%progressInterval == 0 {
		fmt.Printf("%d seeds after %v\n", len(s.traceHashes), time.Since(s.startTime).Round(time.Second))
	}
	if result.Failure == "" {
		s.convergenceTimes = append(s.convergenceTimes, result.ConvergenceTime)
		return
	}
	s.failedSeeds = append(s.failedSeeds, result.Seed)
	trace := strings.Join(result.Trace, "\n") + "\n"
	if s.traceDirectory != "" {
		if err := os.WriteFile(filepath.Join(s.traceDirectory, fmt.Sprintf("%d.txt", result.Seed)), []byte(trace), 0o600); err != nil {
			fmt.Println("cannot write the trace:", err)
		}
	} else if len(s.failedSeeds) == 1 {
		fmt.Print(trace)
	}
	fmt.Printf("seed %d failed: %.300s\n", result.Seed, result.Failure)
}

func (s *summary) addProcessorTime(duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.processorTime += duration
}

func (s *summary) hasEnoughFailures() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.failedSeeds) >= s.maximumFailures
}

// printReport returns an error if any seed failed.
func (s *summary) printReport() error {
	var counters []string
	for _, name := range slices.Sorted(maps.Keys(s.counters)) {
		counters = append(counters, fmt.Sprintf("%s %d", name, s.counters[name]))
	}
	fmt.Printf("events: %s\n", strings.Join(counters, ", "))
	seedCount := len(s.traceHashes)
	fmt.Printf("%d seeds in %v, %v of processor time each\n", seedCount, time.Since(s.startTime).Round(time.Second),
		(s.processorTime / time.Duration(max(1, seedCount))).Round(time.Millisecond))
	if times := slices.Sorted(slices.Values(s.convergenceTimes)); len(times) > 0 {
		fmt.Printf("simulated time to converge: median %v, p99 %v, maximum %v\n",
			times[len(times)/2].Round(time.Second), times[len(times)*99/100].Round(time.Second), times[len(times)-1].Round(time.Second))
	}
	if len(s.failedSeeds) > 0 {
		return fmt.Errorf("%d of %d seeds failed; print a trace with -replay %d", len(s.failedSeeds), seedCount, slices.Min(s.failedSeeds))
	}
	return s.checkCoverage()
}

// checkCoverage requires that a long run of the default variant reaches every optional step of the protocol.
func (s *summary) checkCoverage() error {
	const minSeedCount, seedsPerEvent = 500, 50
	seedCount := len(s.traceHashes)
	if seedCount < minSeedCount || s.hasUnreliableLinks || s.hasSmallDisks || s.authenticates || s.merges || s.movesGroups || s.movesShards {
		return nil
	}
	for _, event := range replicate.AllEvents {
		if count := s.counters[string(event)]; count < seedCount/seedsPerEvent {
			return fmt.Errorf("event %q occurred %d times in %d seeds, expected at least %d", event, count, seedCount, seedCount/seedsPerEvent)
		}
	}
	return nil
}

// compareTraces returns an error if any seed ran differently in other.
func (s *summary) compareTraces(other *summary) error {
	differingSeeds := slices.DeleteFunc(slices.Sorted(maps.Keys(s.traceHashes)), func(seed uint64) bool {
		return s.traceHashes[seed] == other.traceHashes[seed]
	})
	fmt.Printf("%d of %d seeds repeated with an identical trace\n", len(s.traceHashes)-len(differingSeeds), len(s.traceHashes))
	if len(differingSeeds) > 0 {
		return fmt.Errorf("traces differ for seeds %v", differingSeeds[:min(20, len(differingSeeds))])
	}
	return nil
}
