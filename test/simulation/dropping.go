package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/model"
)

// readStoredState is readState, but also returns the state of a document that the node hides from its clients.
func readStoredState(handle *store.Handle, id string) (o observation, leaves []model.Leaf, isHidden bool, err error) {
	if o, leaves, err = readState(handle.WithHidden(), id); err == nil && leaves != nil {
		err = handle.View(id, func(*store.Document) error { return nil })
	}
	if errors.Is(err, store.ErrNotFound) {
		return o, leaves, true, nil
	}
	return o, leaves, false, err
}

// checkHidden requires of hidden leaves what a drop requires, apart from full replicas.
func (p *process) checkHidden(d *document, leaves model.Frontier) error {
	for _, leaf := range leaves {
		if !p.canDrop(d, leaf) {
			return fmt.Errorf("wrong removal: %v is hidden, but has not left the subscription", leaf)
		}
	}
	p.fleet.counters["hidden read"]++
	return nil
}

// getRequiredCopyCount returns the number of hubs that must hold a document before a node drops it.
func (f *fleet) getRequiredCopyCount() int { return min(2, f.configuration.HubCount) }

// listFullReplicas returns the other servers that have held revisions. A server that cannot be read, or whose
// disk was replaced, counts as one.
func (p *process) listFullReplicas(d *document, revisions model.Frontier) (fullReplicas []string) {
	f := p.fleet
	for _, server := range f.replicas {
		if server == p.replica || server.role == node.RoleTablet {
			continue
		}
		isObserved := false
		if serverProcess := server.getProcess(); serverProcess != nil && serverProcess.beginTask() {
			// A push moves from a record into the document, and a displaced creation the other way.
			_, isReadBefore := serverProcess.readPendingRecords(d)
			isObserved = serverProcess.observeDocument(d) != nil
			_, isReadAfter := serverProcess.readPendingRecords(d)
			isObserved = isObserved && isReadBefore && isReadAfter
			serverProcess.tasks.Done()
		}
		f.withLock(func() {
			if !isObserved || server.hasLostDisk || len(server.everHeld[d.index].ListUncovered(revisions)) == 0 {
				fullReplicas = append(fullReplicas, server.name)
			}
		})
	}
	return fullReplicas
}

// checkDrop requires that enough hubs hold what the process has dropped. A depot is no full replica, because
// it may drop too, but the base protocol confirms a removal that a depot and one hub hold.
func (p *process) checkDrop(d *document, dropped model.Frontier) {
	f := p.fleet
	var ownEdit *model.Revision
	f.withLock(func() {
		dropped = slices.DeleteFunc(dropped, func(revision *model.Revision) bool { return p.mayHaveDiscarded(d, revision) })
		f.counters["drop"]++
		d.dropped, ownEdit = d.dropped.Union(dropped), p.findRetainedEdit(d, dropped)
	})
	if ownEdit != nil {
		f.reportFailure(p.name, "%s: unsafe drop: a restore of the single hub would lose %v", d.ID, ownEdit)
	}
	servers := p.listFullReplicas(d, dropped)
	fullReplicas := slices.DeleteFunc(slices.Clone(servers), func(name string) bool { return f.findReplica(name).role != node.RoleHub })
	if len(fullReplicas) < f.getRequiredCopyCount() {
		f.reportFailure(p.name, "%s: unsafe drop: %v is held only by %v, expected %d hubs", d.ID, dropped, servers, f.getRequiredCopyCount())
	}
}

// recordBackedUpRevisions follows a backup, which holds no revision that is written later.
func (p *process) recordBackedUpRevisions() {
	if p.role != node.RoleHub {
		return
	}
	p.fleet.withLock(func() {
		for _, d := range p.fleet.documents {
			d.backedUpCount = len(d.Revisions)
		}
	})
}

// findRetainedEdit returns an edit of the replica's own that dropped covers, if it is surely in no backup of the only hub.
func (p *process) findRetainedEdit(d *document, dropped model.Frontier) *model.Revision {
	f := p.fleet
	if f.configuration.HubCount > 1 || p.hasLostDisk || p.isDamaged.Load() {
		return nil
	}
	for _, revision := range d.Revisions[d.backedUpCount:] {
		if slices.Equal(d.authors[revision], []*replica{p.replica}) && !revision.IsImported && !p.mayHaveDiscarded(d, revision) && dropped.Covers(revision) {
			return revision
		}
	}
	return nil
}

// checkReleased requires that a converged node has dropped what it hid, unless it may have to retain it.
// No hub holds a document with missing content whole; checkMissingContent requires a cause for that.
func (f *fleet) checkReleased(r *replica, d *document, o *observation) error {
	if o.hiddenLeaves != nil && f.configuration.HubCount > 1 && !o.isIncompleteOnHub {
		return fmt.Errorf("%s: %s still keeps the hidden leaves %v", d.ID, r.name, o.hiddenLeaves)
	}
	return nil
}

// addDepotUpstream may chain the second depot behind the first, and let the first fail over to the
// second, which closes a cycle while it reaches no hub.
func (r *replica) addDepotUpstream(hubs []*replica, random *rand.Rand) []*replica {
	switch depots := r.fleet.listReplicas(node.RoleDepot); {
	case len(depots) < 2 || generatePercent(random, 25):
		return hubs
	case r == depots[0]:
		return append(hubs, depots[1])
	default:
		return slices.Concat(depots[:1], hubs)
	}
}

// reassignWithoutHubs moves documents while the depots and tablets reach only each other.
func (f *fleet) reassignWithoutHubs(random *rand.Rand) {
	const failoverDuration = 30 * time.Second
	hubs := f.listReplicas(node.RoleHub)
	others := f.replicas[len(hubs):]
	f.logEvent("network", "partition the hubs from %v", listURLs(others))
	defer f.blockRoutes(hubs, others, false)()
	for _, step := range []func(*process, *rand.Rand){(*process).reassignDocument, (*process).syncOnce, (*process).readDocuments} {
		time.Sleep(failoverDuration)
		for _, r := range others {
			if p, stepRandom := r.getProcess(), forkRandom(random); p != nil {
				p.startClient(func() { step(p, stepRandom) })
			}
		}
	}
	time.Sleep(time.Second)
}
