package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/simulation/model"
)

// With arbitrary writes, the right current channel set of a conflict depends on the order of events. This workload
// restricts the writes so that it does not: only hubs move a document to newCrewChannel, and nobody
// who may read it there moves it on. The other tablets write whatever they like, before and after.

const newCrewChannel = "b"

var (
	formerCrewChannels = []string{"a", "c"}
	newCrewChannels    = []string{newCrewChannel}
)

func (c *configuration) selectReassignmentWorkload() {
	c.HasReassignmentWorkload, c.HasSubscriptions = true, true
	c.DepotCount, c.TabletCount = max(c.DepotCount, 1), 3
	c.ActionWeights["reassign"] = max(c.ActionWeights["reassign"], 12)
	c.ActionWeights["lose reassignment"] *= 4
	if c.HubCount == 1 {
		c.ActionWeights["lose reassignment"] = max(c.ActionWeights["lose reassignment"], 20)
	}
	// These copy a revision without its assignments, change who may read it, or let a hub meet another creation first.
	for _, name := range append([]string{"receive defective state", "sync ad hoc", "change subscription", "use empty disk", "mistype channel"}, copyingActions...) {
		delete(c.ActionWeights, name)
	}
}

// createDocuments gives every node its documents before the first step.
func (f *fleet) createDocuments(random *rand.Rand) {
	for _, d := range f.documents {
		for isCreated := false; !isCreated && !f.hasFailed(); time.Sleep(time.Second) {
			if p := f.replicas[0].getProcess(); p != nil && p.beginTask() {
				o := p.observeDocument(d)
				isCreated = o != nil && (o.leaves != nil || p.sendWrites(&write{document: d, content: f.generateContent(random, formerCrewChannels[:1], false)}))
				p.tasks.Done()
			}
		}
	}
	// The network's seed selects these, so that they draw nothing from random in the other runs.
	if f.configuration.Network.Seed%2 == 0 {
		f.makeDocumentWide(f.documents[0], random)
	}
	f.waitUntilConverged()
	if f.configuration.Network.Seed%3 == 0 {
		f.checkCarriedDeletion(f.pickDocument(random), random)
	}
	f.withLock(func() { f.restrictsWrites = true })
	if f.configuration.Network.Seed%3 == 1 {
		f.checkLostMove(f.pickDocument(random), random)
	}
}

// loseReassignment lets a hub reassign documents while it reaches only tablets, and then restores its disk.
// In half of the calls, the tablets return to their depots before that.
func (f *fleet) loseReassignment(random *rand.Rand) {
	hub := pickOne(random, f.listReplicas(node.RoleHub)...)
	p, isEligible := hub.getProcess(), false
	f.withLock(func() { isEligible = f.restrictsWrites && f.lostServerDiskCount == 0 })
	if p == nil || !isEligible {
		return
	}
	isConnected := func(r *replica) bool { return r == hub || r.role == node.RoleTablet }
	others := slices.DeleteFunc(slices.Clone(f.replicas), isConnected)
	f.logEvent("network", "partition %s and the tablets from %v", hub.name, listURLs(others))
	defer f.blockRoutes([]*replica{hub}, others, false)()
	tablets, hubRandom := f.listReplicas(node.RoleTablet), forkRandom(random)
	unblockTablets := f.blockRoutes(tablets, others, false)
	p.startClient(func() {
		p.takeSnapshot(hubRandom)
		for range f.documents {
			p.reassignDocument(hubRandom)
		}
		if p.sleep(2 * failoverDuration) {
			p.useOldDisk(hubRandom)
		}
	})
	time.Sleep(failoverDuration)
	if generatePercent(random, 50) {
		unblockTablets()
		f.logEvent("network", "the tablets reach %v, and no longer %s", listURLs(others), hub.name)
		unblockTablets = f.blockRoutes(tablets, []*replica{hub}, false)
	}
	defer unblockTablets()
	time.Sleep(failoverDuration + time.Second)
}

func (r *replica) isFormerCrew() bool {
	return r.role == node.RoleTablet && r.link.Channels != nil && !slices.Contains(r.link.Channels, newCrewChannel)
}

// isSecret reports whether revision is in newCrewChannel, or deletes one that is.
func isSecret(revision *model.Revision) bool {
	return revision.IsInChannels(newCrewChannels) || revision.Deleted && revision.Parent != nil && revision.Parent.IsInChannels(newCrewChannels)
}

// isWriteAllowed applies the restrictions of the workload. The caller holds fleet.mutex.
func (r *replica) isWriteAllowed(w *write) bool {
	channels := w.content.Channels
	switch {
	case !r.fleet.restrictsWrites:
		return true
	case r.isFormerCrew():
		return !slices.Contains(channels, newCrewChannel)
	case w.parent == nil || w.parent.Deleted:
		return false
	case w.content.Deleted:
		return slices.Equal(w.parent.Channels, newCrewChannels)
	default:
		return slices.Equal(channels, w.parent.Channels) || r.role == node.RoleHub && slices.Equal(channels, newCrewChannels)
	}
}

// areWritesAllowed is isWriteAllowed for one call of the store.
func (p *process) areWritesAllowed(writes ...*write) (areAllowed bool) {
	p.fleet.withLock(func() { areAllowed = !slices.ContainsFunc(writes, func(w *write) bool { return !p.isWriteAllowed(w) }) })
	return areAllowed
}

// isResolutionAllowed reports whether a resolution may extend its kept leaf with w, which routes the document by w's channels.
func (p *process) isResolutionAllowed(w *write) (isAllowed bool) {
	p.fleet.withLock(func() {
		isAllowed = p.isWriteAllowed(w) && (!p.fleet.restrictsWrites || p.isFormerCrew() || slices.Equal(w.parent.Channels, newCrewChannels))
	})
	return isAllowed
}

// checkSecrecy requires that no tablet of a former crew stores a revision of the new crew.
func (p *process) checkSecrecy(leaves model.Frontier) error {
	if index := slices.IndexFunc(leaves, isSecret); index >= 0 && p.fleet.restrictsWrites && p.isFormerCrew() {
		return fmt.Errorf("leak: received %v, which follows the reassignment, but may read only %v", leaves[index], p.link.Channels)
	}
	return nil
}

// checkReassignment requires of a converged fleet that each reassignment which any node still has is in
// effect on the hubs, unless they have quarantined it after the loss of a disk.
func (f *fleet) checkReassignment(d *document, state fleetState) error {
	hub := state[f.replicas[0]][d.index]
	for _, r := range f.replicas {
		leaves := state[r][d.index].listStoredLeaves()
		if !f.restrictsWrites || !slices.ContainsFunc(leaves, isSecret) || r.isRefused(d, state) {
			continue
		}
		f.counters["checked reassignment"]++
		if missing := hub.leaves.ListUncovered(leaves); len(missing) > 0 || !slices.Equal(hub.currentChannels, newCrewChannels) {
			return fmt.Errorf("%s: %s has the reassigned leaves %v, but hub0 has %v in %v", d.ID, r.name, leaves, hub.leaves, hub.currentChannels)
		}
	}
	return nil
}
