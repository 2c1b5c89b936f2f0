// Package simulation runs whole fleets of production nodes in one process, from a seed, on a simulated clock,
// network and disk. It checks every state that a node shows against the unpruned edit graph while faults are
// injected, then removes the faults and requires convergence. In some seeds the links stay unreliable, or the disks small, to the end.
// docs/testing.md lists the checks.
package simulation

import (
	"fmt"
	"hash/fnv"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/objecttest"
	"github.com/portmere/coppice/test/simulation/model"
	"github.com/portmere/coppice/test/simulation/outcome"
	"github.com/portmere/coppice/test/simulation/scheduler"
	"github.com/portmere/coppice/test/simulation/simnet"
)

const databaseName = "orders"

// fleet is the state of one run.
type fleet struct {
	trace
	configuration configuration
	network       *simnet.Network
	blobs         blobPool
	merges        *mergeWorkload // nil without HasMergeWorkload
	objects       objecttest.Server
	// objectFaultCount counts the faults of objects that have not ended a minute ago. They excuse blob.ErrUnavailable.
	objectFaultCount atomic.Int64
	replicas         []*replica // hubs, then depots, then tablets
	tasks            sync.WaitGroup
	// healed is closed when the faults end, and finished when the replicas must shut down.
	healed, finished chan struct{}

	// mutex guards the fields below and the mutable fields of every replica, diskHistory and document.
	// It is never held during a call into the product.
	mutex     sync.Mutex
	documents []*document
	editCount int
	// lostServerDiskCount counts the disks of hubs and depots that were replaced.
	lostServerDiskCount int
	// hasAdHocSessions is set once documents may have moved regardless of subscriptions.
	hasAdHocSessions bool
	// restrictsWrites is set once the documents of HasReassignmentWorkload exist.
	restrictsWrites bool
	wallClockOffset time.Duration
	counters        map[string]int
}

// RunSeed simulates one fleet. It writes each event to traceOutput, if that is not nil, as it happens.
// After a failure it calls report before the fleet shuts down, because the shutdown may hang.
// It reports success only after every goroutine has ended, so that a leak fails this seed and not the next.
func RunSeed(t *testing.T, seed uint64, variant Variant, traceOutput io.Writer, report func(outcome.Result)) {
	t.Helper()
	var result outcome.Result
	simulateFleet(t, seed, variant, traceOutput, func(final outcome.Result) {
		if result = final; result.Failure != "" {
			report(result)
		}
	})
	if result.Failure == "" {
		report(result)
	}
}

func simulateFleet(t *testing.T, seed uint64, variant Variant, traceOutput io.Writer, report func(outcome.Result)) {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 0x636f7070696365))
	configuration := generateConfiguration(variant, random)
	defer scheduler.Start(seed, configuration.PreemptRate)()
	cryptotest.SetGlobalRandom(t, seed) // Random keys, and so their signatures, would change the compressed size of frames.
	var f *fleet
	defer func() {
		// The store permanently parks a compaction that reads a damaged table, which synctest reports as a leak.
		if f != nil && slices.ContainsFunc(f.replicas, func(r *replica) bool { return r.isDamaged.Load() }) {
			if cause := recover(); cause != nil && !strings.Contains(fmt.Sprint(cause), "blocked goroutines remain") {
				panic(cause)
			}
		}
	}()
	bubbletest.Run(t, func(*testing.T) {
		// The clock stops when this function returns, so a goroutine that the scheduler has just preempted would count as a leak.
		const maximumPreemption = 33 * time.Millisecond
		if configuration.PreemptRate > 0 {
			defer func() {
				scheduler.DisablePreemption() // A timer may start another goroutine during the sleep.
				time.Sleep(maximumPreemption)
			}()
		}
		f = newFleet(configuration, random)
		f.output = traceOutput
		f.logEvent("fleet", "seed %d: %+v", seed, configuration)
		if variant == VariantAuthentication {
			report(f.buildResult(seed, runAuthentication(f, random)))
			return
		}
		if variant == VariantGroups {
			report(f.buildResult(seed, runGroups(f, random)))
			return
		}
		if variant == VariantShards {
			report(f.buildResult(seed, runShards(f, random)))
			return
		}
		var replicaTasks sync.WaitGroup
		for _, r := range f.replicas {
			replicaRandom := forkRandom(random)
			replicaTasks.Go(func() { r.runProcesses(replicaRandom) })
		}
		if configuration.HasUnreliableLinks {
			f.checkBacklogs(random)
		}
		if configuration.HasSmallDisks {
			f.checkSmallDisks(random)
		}
		if configuration.HasReassignmentWorkload {
			f.createDocuments(random)
		}
		if configuration.HasLegacyDocuments {
			f.loadLegacyDocuments(random)
		}
		if configuration.HasMergeWorkload {
			f.createOrders()
		}
		f.runSteps(random)
		f.removeFaults()
		convergenceTime := f.waitUntilConverged()
		if configuration.Network.Seed%5 != 0 { // The other seeds recover and repair nodes with the quarantine in place.
			f.releaseQuarantine(random)
		}
		if !f.hasFailed() && !configuration.HasMergeWorkload && generatePercent(random, 50) {
			pickOne(random, f.checkRecovery, f.damageDisk)(random)
			f.waitUntilConverged()
		}
		hasFailed := f.hasFailed()
		if hasFailed {
			report(f.buildResult(seed, convergenceTime))
		}
		close(f.finished)
		replicaTasks.Wait()
		f.tasks.Wait()
		if !hasFailed {
			f.checkDiskOffline(pickOne(random, f.replicas...))
			report(f.buildResult(seed, convergenceTime))
		}
	})
}

func newFleet(c configuration, random *rand.Rand) *fleet {
	f := &fleet{
		trace:         trace{startTime: time.Now()},
		configuration: c,
		network:       simnet.New(c.Network),
		healed:        make(chan struct{}),
		finished:      make(chan struct{}),
		counters:      map[string]int{},
	}
	if c.HasAttachments {
		f.blobs = newBlobPool(random)
	}
	for index := range c.DocumentCount {
		f.documents = append(f.documents, &document{
			Document: model.NewDocument(fmt.Sprintf("doc%02d", index)),
			index:    index,
			authors:  map[*model.Revision][]*replica{},
		})
	}
	addReplicas := func(role node.Role, count int) {
		for index := range count {
			f.replicas = append(f.replicas, newReplica(f, role, fmt.Sprintf("%s%d", role, index), random))
		}
	}
	addReplicas(node.RoleHub, c.HubCount)
	addReplicas(node.RoleDepot, c.DepotCount)
	addReplicas(node.RoleTablet, c.TabletCount)
	for _, r := range f.replicas {
		r.generateInitialLink(random)
	}
	if c.HasMergeWorkload {
		f.merges = newMergeWorkload(f, random)
	}
	return f
}

func (f *fleet) listReplicas(role node.Role) []*replica {
	return slices.DeleteFunc(slices.Clone(f.replicas), func(r *replica) bool { return r.role != role })
}

// findReplica accepts a name or a server URL.
func (f *fleet) findReplica(name string) *replica {
	name = strings.TrimPrefix(name, urlPrefix)
	return f.replicas[slices.IndexFunc(f.replicas, func(r *replica) bool { return r.name == name })]
}

// runSteps starts one action per step, without waiting for it to end.
func (f *fleet) runSteps(random *rand.Rand) {
	c := &f.configuration
	var weighted []*action
	for _, candidate := range slices.Concat(actions, mergeActions) {
		weighted = append(weighted, slices.Repeat([]*action{&candidate}, c.ActionWeights[candidate.name])...)
	}
	time.Sleep(pickOne(random, 0, 10*time.Second, 10*time.Second)) // Usually the fleet is up before the first step.
	for step := 0; step < c.StepCount && !f.hasFailed(); step++ {
		action, target, actionRandom := pickOne(random, weighted...), pickOne(random, f.replicas...), forkRandom(random)
		if action.runOnFleet != nil {
			f.countEvent(action.name)
			action.runOnFleet(f, actionRandom)
		} else if p := target.getProcess(); p != nil {
			p.startClient(func() {
				f.countEvent(action.name)
				action.runOnProcess(p, actionRandom)
			})
		}
		if !generatePercent(random, 25) { // Otherwise the next action starts at the same instant.
			time.Sleep(generateDuration(random, c.MeanStepInterval))
		}
	}
}

// waitForFaultEnd blocks for a random fault duration, or until the faults are removed.
func (f *fleet) waitForFaultEnd(random *rand.Rand) {
	timer := time.NewTimer(generateDuration(random, f.configuration.MeanFaultDuration))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-f.healed:
	}
}

func (f *fleet) countEvent(name string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.counters[name]++
}

// withLock runs update under f.mutex.
func (f *fleet) withLock(update func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	update()
}

func (f *fleet) buildResult(seed uint64, convergenceTime time.Duration) outcome.Result {
	result := outcome.Result{Seed: seed, ConvergenceTime: convergenceTime}
	f.withLock(func() { result.Counters = maps.Clone(f.counters) })
	f.trace.mutex.Lock()
	defer f.trace.mutex.Unlock()
	result.Failure, result.Trace = f.failure, slices.Clone(f.lines)
	hash := fnv.New64a()
	for _, line := range result.Trace {
		hash.Write([]byte(line))
	}
	result.TraceHash = hash.Sum64()
	return result
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
