package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/model"
)

const (
	// convergenceTimeout bounds the simulated time from the removal of the faults to convergence. A half-open
	// connection takes 50 s to time out, a tablet backs off for up to 30 s, and changes cross up to five links.
	convergenceTimeout = 10 * time.Minute
	// stableDuration is how long no node may store a change once the fleet has converged.
	stableDuration = 3 * time.Second
)

// fleetState holds the observations of each running process, indexed like fleet.documents.
type fleetState map[*replica][]*observation

// waitUntilConverged restarts nothing and reconnects nothing, except that it calls Sync on manual links.
// It returns the simulated time that convergence took.
func (f *fleet) waitUntilConverged() time.Duration {
	if f.merges != nil {
		return f.waitUntilMerged()
	}
	startTime := time.Now()
	var previous fleetState
	for interval := time.Second; !f.hasFailed(); interval = min(interval*3/2, 30*time.Second) {
		for _, p := range f.listProcesses() {
			p.disk.ClearFaults()
			p.startManualSync()
		}
		time.Sleep(interval)
		elapsed := time.Since(startTime)
		current, err := f.observeFleet()
		if err == nil {
			f.withLock(func() { err = f.checkAgreement(current) })
		}
		if err == nil {
			err = f.checkStatuses(current)
		}
		if err == nil {
			time.Sleep(stableDuration)
			previous = current
			if !f.hasFailed() {
				if current, err = f.observeFleet(); err == nil {
					err = f.checkUnchanged(previous, current)
				}
			}
		}
		if err == nil {
			f.checkFinalState(current)
			return elapsed
		}
		if timeout := f.getConvergenceTimeout(); elapsed > timeout {
			f.logFleetState(current)
			f.reportFailure("fleet", "no convergence after %v: %v", timeout, err)
		}
	}
	return 0
}

// startManualSync calls Sync in the background if the link is manual, unless its previous call still runs.
func (p *process) startManualSync() {
	isManual := false
	p.fleet.withLock(func() { isManual = p.link.Manual })
	if isManual && p.isSyncing.CompareAndSwap(false, true) {
		p.startTask(func() {
			defer p.isSyncing.Store(false)
			p.syncOnce(nil)
		})
	}
}

// getConvergenceTimeout allows for a replaced disk that an unreliable link must fill.
func (f *fleet) getConvergenceTimeout() time.Duration {
	if f.configuration.HasUnreliableLinks {
		return backlogTimeout
	}
	return convergenceTimeout
}

// observeFleet fails unless every node is up, ready and done with its clients' writes.
func (f *fleet) observeFleet() (fleetState, error) {
	state := fleetState{}
	var problems []error
	// Downloads take time, so they precede all observations.
	for _, p := range f.listProcesses() {
		if p.beginTask() {
			if err := p.checkOnDemandProgress(); err != nil {
				problems = append(problems, fmt.Errorf("%s: %w", p.name, err))
			}
			p.tasks.Done()
		}
	}
	for _, r := range f.replicas {
		p := r.getProcess()
		if p == nil || !p.beginTask() {
			problems = append(problems, fmt.Errorf("%s is down", r.name))
			continue
		}
		if err := errors.Join(p.node.CheckReady(""), p.node.Store().Statistics().Failure); err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", r.name, err))
		}
		if count := p.clientCount.Load(); count > 0 {
			problems = append(problems, fmt.Errorf("%s has not answered %d clients", r.name, count))
		}
		p.readFeed(nil)
		for _, d := range f.documents {
			o := p.observeDocument(d)
			if records, isRead := p.readPendingRecords(d); !isRead {
				o = nil
			} else if o != nil {
				o.pendingRecords = records
			}
			state[r] = append(state[r], o)
			if o == nil {
				problems = append(problems, fmt.Errorf("%s cannot read %s", r.name, d.ID))
			} else if handle, err := p.getHandle(); err != nil || !p.checkAttachments(handle, d, o, o.leaves) {
				problems = append(problems, fmt.Errorf("%s cannot read an attachment of %s", r.name, d.ID))
			} else if o.hiddenLeaves != nil {
				o.isIncompleteOnHub = len(f.listMissingOnHub(d.ID)) > 0
			}
		}
		p.tasks.Done()
	}
	if len(problems) > 0 {
		return state, problems[0]
	}
	return state, nil
}

// checkAgreement requires the first hub's state on every node that subscribes to it, and nothing on the others.
func (f *fleet) checkAgreement(state fleetState) error {
	for _, d := range f.documents {
		if err := f.checkReassignment(d, state); err != nil {
			return err
		}
		if err := f.checkQuarantine(d, state); err != nil {
			return err
		}
		expected := state[f.replicas[0]][d.index]
		isRefusedOnDepot := slices.ContainsFunc(f.listReplicas(node.RoleDepot), func(r *replica) bool { return r.isRefused(d, state) })
		for _, r := range f.replicas[1:] {
			switch actual := state[r][d.index]; {
			case r.isRefused(d, state), isRefusedOnDepot && r.role != node.RoleHub:
			case r.link.Channels != nil && !model.Intersects(r.link.Channels, expected.currentChannels):
				if actual.leaves != nil {
					return fmt.Errorf("%s: %s subscribes to %v but keeps %v; hub0 has %v in %v", d.ID, r.name, r.link.Channels, actual.leaves, expected.leaves, expected.currentChannels)
				}
				if err := f.checkReleased(r, d, actual); err != nil {
					return err
				}
			case !slices.Equal(actual.leaves, expected.leaves) || actual.digest != expected.digest:
				return fmt.Errorf("%s: %s has %v (digest %x), but hub0 has %v (digest %x)", d.ID, r.name, actual.leaves, actual.digest, expected.leaves, expected.digest)
			case !slices.Equal(actual.bodies, expected.bodies):
				return fmt.Errorf("%s: %s and hub0 have different bodies for the leaves %v", d.ID, r.name, actual.leaves)
			}
		}
	}
	return nil
}

func (f *fleet) checkUnchanged(previous, current fleetState) error {
	for _, r := range f.replicas {
		for _, d := range f.documents {
			if before, after := previous[r][d.index].sequence, current[r][d.index].sequence; before != after {
				return fmt.Errorf("%s: still changing on %s, from sequence %d to %d", d.ID, r.name, before, after)
			}
		}
	}
	return nil
}

// checkFinalState runs the checks that need a fleet at rest.
func (f *fleet) checkFinalState(state fleetState) {
	for _, p := range f.listProcesses() {
		handle, err := p.getHandle()
		if !p.checkError("open database", err) {
			continue
		}
		var expected store.Info
		for _, d := range f.documents {
			o := state[p.replica][d.index]
			f.withLock(func() { err = p.history.feed.checkDocument(d.ID, o) })
			if err != nil {
				p.reportFailure("%s: %v", d.ID, err)
			}
			addToCounts(&expected, o)
		}
		if info := handle.Database().Info(); info.DocumentCount != expected.DocumentCount || info.DeletedCount != expected.DeletedCount || info.ConflictCount != expected.ConflictCount {
			p.reportFailure("wrong counts: %+v, expected %+v", info, expected)
		}
	}
	f.withLock(func() {
		for _, d := range f.documents {
			var held model.Frontier
			for _, r := range f.replicas {
				held = held.Union(state[r][d.index].listHeldLeaves())
			}
			// A lost disk may have had the only fingerprint of a parent.
			mayHaveUnknownParent := func(r *model.Revision) bool { return slices.Contains(d.pathRoots, r) || f.lostServerDiskCount > 0 }
			if err := model.CheckConvergedLeaves(state[f.replicas[0]][d.index].leaves, mayHaveUnknownParent); err != nil {
				f.reportFailure("fleet", "%s: %v", d.ID, err)
			}
			if lost := held.ListUncovered(d.dropped); len(lost) > 0 && f.lostServerDiskCount < f.getRequiredCopyCount() {
				f.reportFailure("fleet", "%s: lost edit: %v was dropped, and no node holds it after the loss of %d server disks", d.ID, lost, f.lostServerDiskCount)
			}
		}
	})
}

func addToCounts(info *store.Info, o *observation) {
	liveCount := len(o.listLiveLeaves())
	if liveCount > 1 || o.hasDeleteConflict || o.hasChannelConflict {
		info.ConflictCount++
	}
	if liveCount > 0 {
		info.DocumentCount++
	} else if o.leaves != nil {
		info.DeletedCount++
	}
}

// checkDiskOffline runs `coppice check` on the disk of a replica that has shut down.
func (f *fleet) checkDiskOffline(r *replica) {
	if r.isDamaged.Load() {
		return // The flipped bit may be in data that nothing has read.
	}
	report, err := store.Check(r.buildStoreOptions(r.image, rand.New(rand.NewPCG(0, 0))))
	if err != nil || len(report.Problems) > 0 {
		f.reportFailure(r.name, "offline check: problems %q, error %v", report.Problems, err)
	}
}

// logFleetState logs what a reader needs to tell why the fleet is stuck.
func (f *fleet) logFleetState(state fleetState) {
	stacks := make([]byte, 4<<20)
	for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		if strings.Contains(stack, "startClient") {
			f.logEvent("fleet", "unanswered client: %s", stack)
		}
	}
	for _, p := range f.listProcesses() {
		status, err := p.node.SyncStatus(databaseName)
		p.logEvent("final status: %+v, error %v", status, err)
		for index, o := range state[p.replica] {
			if o != nil && o.listHeldLeaves() != nil {
				p.logEvent("final %s: %v, hidden %v, at sequence %d, digest %x, routing %+v, records %v", f.documents[index].ID, o.leaves, o.hiddenLeaves, o.sequence, o.digest, o.routing, o.pendingRecords)
			}
		}
	}
}
