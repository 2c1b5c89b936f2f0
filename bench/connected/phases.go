package connected

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/workload"
)

const (
	// settleDelay lets delayed pages and closing sessions end before memory is read.
	settleDelay = 3 * time.Second
	// A collection in a process with thousands of tablets delays all of them for up to a second, which no real tablet sees.
	// With siteGCPercent, one before each phase is enough for half a minute of edits.
	siteGCPercent = 600
)

// run is one machine's part of the benchmark. Every machine runs every phase.
type run struct {
	*settings
	hubs  hubs
	sites sites
}

func (r *run) runPhases(ctx context.Context) error {
	debug.SetGCPercent(siteGCPercent)
	r.machines.Printf("== %d tablets, %d depots, %d documents in each crew, %g edits/s\n", r.fleet.CrewCount*workload.TabletsPerCrew, r.fleet.DepotCount, r.documentCount, r.editsPerSecond)
	phases := []func(context.Context) error{
		func(ctx context.Context) error { return r.hubs.start(ctx, r.settings) },
		func(ctx context.Context) error { return r.sites.open(ctx, r.settings, &r.hubs) },
		func(ctx context.Context) error { return r.connectUntimed(ctx, r.reconnectDuration*2/3) },
		func(context.Context) error { return stopLinks(r.sites.replicas) },
		func(ctx context.Context) error {
			return r.measureReconnect(ctx, "reconnect", r.sites.crews, r.reconnectDuration)
		},
		// Meanwhile the replicas open their standby connections, and sync once with those hubs.
		func(ctx context.Context) error { return r.measureEdits(ctx, "settling", r.hubs.listServers()) },
		func(ctx context.Context) error { return r.measureEdits(ctx, "connected", r.hubs.listServers()) },
		r.measureMemory,
	}
	if r.burstDuration > 0 || r.losesHub {
		phases = append(phases, func(ctx context.Context) error { return r.connectUntimed(ctx, r.reconnectDuration/4) }, r.measureBurst)
	}
	if r.losesHub {
		phases = append(phases, r.measureFailover)
	}
	for _, runPhase := range append(phases, r.verifyAll) {
		if err := runPhase(ctx); err != nil {
			return fmt.Errorf("%w; failed sessions: %v", err, r.sites.takeFailures())
		}
		runtime.GC()
		if err := r.printFailures(); err != nil {
			return err
		}
	}
	return nil
}

// printFailures also waits for all machines.
func (r *run) printFailures() error {
	parts, err := harness.ExchangeValues(&r.machines, r.sites.takeFailures())
	counts := map[string]int{}
	for _, part := range parts {
		for text, count := range part {
			counts[text] += count
		}
	}
	for _, text := range slices.Sorted(maps.Keys(counts)) {
		r.machines.Printf("%-26s %d times %s\n", "failed session or dial", counts[text], text)
	}
	return err
}

func (r *run) connectUntimed(ctx context.Context, duration time.Duration) error {
	r.sites.connectAll(ctx, duration, new(samples))
	return errors.Join(r.sites.waitUntilDelivered(ctx), r.machines.WaitForAll(), harness.Sleep(ctx, min(settleDelay, r.editDuration)))
}

// printLatencies prints the percentiles of all machines' durations.
func (r *run) printLatencies(label string, durations []time.Duration) error {
	parts, err := harness.ExchangeValues(&r.machines, durations)
	r.printPercentiles(label, slices.Concat(parts...))
	return err
}

func (r *run) printPercentiles(label string, all []time.Duration) {
	r.machines.Printf("%-26s p50 %.1f, p90 %.1f, p99 %.1f, max %.1f ms of %d\n", label, harness.ComputeMilliseconds(all, 50),
		harness.ComputeMilliseconds(all, 90), harness.ComputeMilliseconds(all, 99), harness.ComputeMilliseconds(all, 100), len(all))
}

// printTimeline divides all machines' samples by their path, and by their start, which shows the effect of a fault of external servers.
func (r *run) printTimeline(name string, s *samples) error {
	if !r.external.IsUsed() {
		return nil
	}
	const intervalSeconds = 2
	type part struct {
		Durations []time.Duration
		Details   []sampleDetail
	}
	parts, err := harness.ExchangeValues(&r.machines, part{s.durations, s.details})
	byLabel := map[string][]time.Duration{}
	for _, part := range parts {
		for index, detail := range part.Details {
			for _, label := range []string{detail.Path, fmt.Sprintf("from %d", detail.StartUnixSeconds/intervalSeconds*intervalSeconds)} {
				byLabel[label] = append(byLabel[label], part.Durations[index])
			}
		}
	}
	delete(byLabel, "")
	for _, label := range slices.Sorted(maps.Keys(byLabel)) {
		r.printPercentiles("  "+name+" "+label, byLabel[label])
	}
	return err
}

// runEdits edits for duration and then until isDone, and prints the latency and what hubs spent meanwhile.
func (r *run) runEdits(ctx context.Context, name string, hubs []*harness.Node, editsPerSecond float64, duration time.Duration, isDone func() bool) error {
	if r.machines.Index != 0 {
		hubs = nil // Only machine 0 prints what they spent.
	}
	initial, err := readMetrics(ctx, hubs)
	if err := errors.Join(err, r.machines.WaitForAll()); err != nil {
		return err
	}
	var profile errgroup.Group
	if r.profileDirectory != "" && r.machines.Index == 0 {
		profile.Go(func() error { return hubs[0].SaveCPUProfile(ctx, duration, filepath.Join(r.profileDirectory, name)) })
	}
	latencies, startTime := new(samples), time.Now()
	if r.external.IsUsed() {
		r.machines.Printf("%-26s at Unix time %d\n", name+": starts", startTime.Unix())
	}
	editCount, err := r.sites.editUntil(ctx, editsPerSecond, func() bool {
		return time.Since(startTime) > duration+r.timeout || time.Since(startTime) >= duration && isDone()
	}, latencies)
	if err := errors.Join(err, r.sites.waitUntilDelivered(ctx)); err != nil {
		return err
	}
	editCounts, err := harness.ExchangeValues(&r.machines, editCount)
	seconds, totalCount := time.Since(startTime).Seconds(), 0.0
	for _, count := range editCounts {
		totalCount += float64(count)
	}
	final, metricsError := readMetrics(ctx, hubs)
	if err := errors.Join(err, metricsError, profile.Wait(), r.printLatencies(name+": edit to tablet", latencies.durations), r.printTimeline(name, latencies)); err != nil {
		return err
	}
	spent, count := final.subtract(initial), float64(len(hubs))
	r.machines.Printf("%-26s %.1f s, %.0f edits; each hub %.2f cores, %.2f ms CPU and %.1f commits per edit, %.0f fsyncs/s, %.0f MiB resident\n", name+": hubs", seconds, totalCount,
		spent["process_cpu_seconds_total"]/seconds/count, 1000*spent["process_cpu_seconds_total"]/totalCount/count, spent["coppice_commits_total"]/totalCount/count,
		spent["coppice_fsync_duration_seconds_count"]/seconds/count, final["process_resident_memory_bytes"]/(1<<20)/count)
	return nil
}

func (r *run) measureEdits(ctx context.Context, name string, hubs []*harness.Node) error {
	return r.runEdits(ctx, name, hubs, r.editsPerSecond, r.editDuration, func() bool { return true })
}

// measureMemory compares the hubs' live heap with and without the connections, which it closes. It charges them
// all stacks, because the runtime keeps those of ended goroutines for a while.
func (r *run) measureMemory(ctx context.Context) error {
	readMemory := func(profileName string) (metrics hubMetrics, err error) {
		profilePath := ""
		if r.profileDirectory != "" {
			profilePath = filepath.Join(r.profileDirectory, profileName)
		}
		if err = errors.Join(r.machines.WaitForAll(), harness.Sleep(ctx, min(settleDelay, r.editDuration))); err == nil && r.machines.Index == 0 {
			metrics, err = r.hubs.readLiveMemory(ctx, profilePath)
		}
		return metrics, errors.Join(err, r.machines.WaitForAll())
	}
	connected, err := readMemory("heap-connected.pprof")
	if err := errors.Join(err, stopLinks(r.sites.replicas)); err != nil {
		return err
	}
	disconnected, err := readMemory("heap-disconnected.pprof")
	held := connected.subtract(disconnected)
	count := held["coppice_sync_sessions"]
	heap, stacks := held["go_memstats_heap_alloc_bytes"]/count/1024, connected["go_memstats_stack_inuse_bytes"]/count/1024
	r.machines.Printf("%-26s %.1f KiB (heap %.1f, stacks %.1f) and %.1f goroutines for each of %.0f\n", "idle connection", heap+stacks, heap, stacks, held["go_goroutines"]/count, count)
	return err
}

// measureBurst overloads the hubs with every second crew.
func (r *run) measureBurst(ctx context.Context) (err error) {
	if r.burstDuration == 0 {
		return nil
	}
	crews := slices.DeleteFunc(slices.Clone(r.sites.crews), func(c *crew) bool { return c.Index%2 == 0 })
	for _, c := range crews {
		err = errors.Join(err, stopLinks(c.replicas[:depotSlot]))
	}
	return errors.Join(err, r.measureReconnect(ctx, "burst", crews, r.burstDuration))
}

// measureReconnect gives the tablets of crews their offline edits, and starts the stopped links within duration.
// It also times the edits of those that have caught up, and interactive writes.
func (r *run) measureReconnect(ctx context.Context, name string, crews []*crew, duration time.Duration) error {
	if err := errors.Join(writeOffline(ctx, crews, r.offlineEditCount*workload.TabletsPerCrew), r.machines.WaitForAll()); err != nil {
		return err
	}
	var writers errgroup.Group
	var writeLatencies [hubCount][]time.Duration
	for index, hub := range r.hubs.listHubPair() {
		if r.machines.Index == len(r.machines.Addresses)-1 || r.machines.IsSingle() {
			writers.Go(func() (err error) {
				writeLatencies[index], err = writeInteractively(ctx, r.settings, hub, duration)
				return err
			})
		}
	}
	catchUps := new(samples)
	r.sites.connectAll(ctx, duration, catchUps)
	err := r.runEdits(ctx, name, r.hubs.listServers(), r.reconnectEditsPerSecond, duration, func() bool { return r.sites.hasEveryoneCaughtUp(0) })
	if err := errors.Join(err, writers.Wait()); err != nil {
		return err
	}
	return errors.Join(r.printLatencies(name+": catch-up", catchUps.durations), r.printTimeline(name+": catch-up", catchUps), r.printLatencies(name+": PUT", slices.Concat(writeLatencies[:]...)))
}

// measureFailover applies the fault to the first hub, and repairs it. The edits that only it has received wait on their tablets.
func (r *run) measureFailover(ctx context.Context) (err error) {
	// Servers ask for a wider spread of the failover in their next heartbeats.
	if err := errors.Join(harness.Sleep(ctx, r.editDuration), r.machines.WaitForAll()); err != nil {
		return err
	}
	moved := &failovers{lossTime: time.Now()}
	r.sites.failovers.Store(moved)
	if process := r.hubs.processes[0]; process != nil {
		repair, injectionError := r.fault.Inject(ctx, process)
		if injectionError != nil {
			return injectionError
		}
		defer func() { err = errors.Join(err, repair()) }()
	}
	if err := r.runEdits(ctx, "failover", r.hubs.nodes[1:], r.editsPerSecond, min(r.faultDuration, r.editDuration), func() bool { return true }); err != nil {
		return err
	}
	if err := r.measureEdits(ctx, "one-hub", r.hubs.nodes[1:]); err != nil {
		return err
	}
	r.sites.failovers.Store(nil)
	moved.mutex.Lock()
	defer moved.mutex.Unlock()
	return r.printLatencies("failover: caught up after", moved.durations)
}

// verifyAll gives the restarted hub until the timeout to catch up with each crew.
func (r *run) verifyAll(ctx context.Context) error {
	if err := errors.Join(stopLinks(r.sites.replicas), r.machines.WaitForAll()); err != nil {
		return err
	}
	var mutex sync.Mutex
	var findings workload.Findings
	waiting, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	err := harness.RunParallel(ctx, r.sites.crews, func(ctx context.Context, c *crew) error {
		deployment := harness.Deployment{Fleet: r.fleet, Hubs: r.hubs.nodes, ShardHubs: r.hubs.shardHubs, Crews: []int{c.Index}}
		if err := cluster.WaitUntil(waiting, func() error { return deployment.WaitUntilServersConverge(waiting) }); err != nil {
			return err
		}
		found, err := c.verifyReplicas(ctx, deployment.ListReplicas(c.Index))
		mutex.Lock()
		defer mutex.Unlock()
		findings.Add(found)
		return err
	})
	if err != nil {
		return err
	}
	report, err := r.machines.MergeReports(harness.Report{Findings: findings})
	r.machines.Printf("%-26s %d replicas, %d documents, violations %v\n", "verified", report.Findings.ReplicaCount, report.Findings.DocumentCount, report.Findings.Violations)
	return errors.Join(err, report.Check())
}
