package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/simulation/model"
)

// failoverDuration bounds a change of servers, and each stage of a hub's recovery.
const failoverDuration = 90 * time.Second

// checkLostMove requires that the first hub of a converged fleet regains a move of d that only depots have, without a release.
func (f *fleet) checkLostMove(d *document, random *rand.Rand) {
	moved := f.loseMove(d, random)
	if f.waitUntilConverged(); moved == nil || f.hasFailed() {
		return
	}
	// A hub that has crashed since shows no leaves.
	if leaves := observeLeaves(f.replicas[0], d); leaves != nil && len(leaves.ListUncovered(moved)) > 0 {
		f.reportFailure(f.replicas[0].name, "%s: has not regained the move %v; the quarantine has %+v", d.ID, moved, f.listQuarantine())
	}
	f.countEvent("checked lost move")
}

// loseMove lets the first hub move d while it reaches only depots, and then replaces its disk. Its peers stay behind. If it knows
// that the disk is old, it must have the move when it first serves. The result is the leaves after the move, or nil if none was lost.
func (f *fleet) loseMove(d *document, random *rand.Rand) model.Frontier {
	hubs, depots, tablets := f.listReplicas(node.RoleHub), f.listReplicas(node.RoleDepot), f.listReplicas(node.RoleTablet)
	hub, old := hubs[0], hubs[0].getProcess()
	if old == nil || len(f.listQuarantine()) > 0 {
		return nil
	}
	defer f.blockRoutes(hubs[1:], depots, false)()
	defer f.blockRoutes(tablets, slices.Concat(hubs, depots), false)()
	unblockPeers := f.blockRoutes(hubs[:1], hubs[1:], false)
	time.Sleep(failoverDuration)

	replacement, knowsLoss := f.captureOldDisk(hub, random)
	var moved model.Frontier
	runOnReplica(hub, func(p *process) {
		if w := p.prepareEdit(d, random); w != nil {
			w.content, w.keepsAttachments = f.generateContent(random, newCrewChannels, false), false
			if p.sendWrites(w) {
				moved = observeLeaves(hub, d)
			}
		}
	})
	time.Sleep(failoverDuration)
	hasMove := func(r *replica) bool { return len(observeLeaves(r, d).ListUncovered(moved)) == 0 }
	isWitness := func(r *replica) bool {
		return !r.link.Manual && r.link.Upstreams[0] == listURLs(hubs[:1])[0] && hasMove(r)
	}
	if replacement == nil || moved == nil || hub.getProcess() != old || !slices.ContainsFunc(depots, isWitness) {
		unblockPeers()
		return nil
	}
	old.replaceDisk("lost move check", *replacement, random)
	f.withLock(func() { f.lostServerDiskCount-- }) // A depot has every lost change, so this loss excuses no quarantine.
	unblockPeers()

	f.checkMoveIsRegained(hub, knowsLoss, func() bool { return hasMove(hub) })
	return moved
}

// checkMoveIsRegained requires that hub serves within failoverDuration, and that hasMove holds failoverDuration later. With knowsLoss it must
// hold when hub first serves. A crash of a server, as one that starts may have, leaves only the check after convergence.
func (f *fleet) checkMoveIsRegained(hub *replica, knowsLoss bool, hasMove func() bool) {
	listProcesses := func() (processes []*process) {
		for _, r := range slices.Concat(f.listReplicas(node.RoleHub), f.listReplicas(node.RoleDepot)) {
			processes = append(processes, r.getProcess())
		}
		return processes
	}
	// The simulator keeps a stopped machine down for a random time, which is no part of its recovery.
	for deadline := time.Now().Add(failoverDuration); hub.getProcess() == nil && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(context.Background(), failoverDuration)
	defer cancel()
	processes := listProcesses()
	reportUnlessCrashed := func(format string, arguments ...any) {
		if slices.Equal(processes, listProcesses()) && !slices.ContainsFunc(processes, func(p *process) bool { return p == nil || p.isCrashed.Load() }) {
			f.reportFailure(hub.name, format, arguments...)
		}
	}
	if hub.waitUntilReady(ctx) == nil {
		reportUnlessCrashed("not ready %v after a disk replacement", failoverDuration)
	} else if knowsLoss && !hasMove() {
		reportUnlessCrashed("served without a move that a reachable depot holds")
	}
	if time.Sleep(failoverDuration); !hasMove() {
		reportUnlessCrashed("has not regained a move after serving for %v", failoverDuration)
	}
}

// captureOldDisk returns a volume snapshot, a backup or an empty disk, and whether hub will know that it lacks changes.
func (f *fleet) captureOldDisk(hub *replica, random *rand.Rand) (replacement *snapshot, knowsLoss bool) {
	if len(hub.link.Peers) > 0 && generatePercent(random, 30) {
		return &snapshot{shown: make([]model.Frontier, len(f.documents))}, true
	}
	runOnReplica(hub, func(p *process) { pickOne(random, p.takeSnapshot, p.takeBackup)(random) })
	f.withLock(func() {
		if count := len(hub.snapshots); count > 0 {
			replacement = new(hub.snapshots[count-1])
		}
	})
	return replacement, replacement != nil && (replacement.backup != nil || f.configuration.HubCount == 1)
}

func observeLeaves(r *replica, d *document) (leaves model.Frontier) {
	runOnReplica(r, func(p *process) {
		if o := p.observeDocument(d); o != nil {
			leaves = o.leaves
		}
	})
	return leaves
}
