package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/simulation/model"
)

// The functions of this file run before the first step, and so before any fault.

// runOnReplica calls run with the process of r, if it has one.
func runOnReplica(r *replica, run func(p *process)) {
	if p := r.getProcess(); p != nil && p.beginTask() {
		defer p.tasks.Done()
		run(p)
	}
}

// makeDocumentWide gives d enough resolved conflicts that it travels as a difference.
func (f *fleet) makeDocumentWide(d *document, random *rand.Rand) {
	const conflictCount = 17
	runOnReplica(f.replicas[0], func(p *process) {
		o := p.observeDocument(d)
		if o == nil || len(o.leaves) == 0 {
			return
		}
		branches := make([]*model.Revision, conflictCount+1)
		for index := range branches {
			branches[index] = p.addForeignRevision(d, o.leaves[0], random)
		}
		p.importRevisions(d, random, branches...)
		p.resolveDocument(d, random)
		f.countEvent("wide routed document")
	})
}

// checkCarriedDeletion deletes d on a depot without hubs, and edits it on a hub. The tablets then carry
// the tombstone to the hubs, which must list a delete conflict.
func (f *fleet) checkCarriedDeletion(d *document, random *rand.Rand) {
	hubs, depots, tablets := f.listReplicas(node.RoleHub), f.listReplicas(node.RoleDepot), f.listReplicas(node.RoleTablet)
	lacksGrant := func(r *replica) bool {
		access := r.getAccess()
		return !access.WriteAll && !slices.Contains(access.Write, formerCrewChannels[0])
	}
	countHubLeaves := func() (count int) {
		runOnReplica(hubs[0], func(p *process) {
			if o := p.observeDocument(d); o != nil {
				count = len(o.leaves)
			}
		})
		return count
	}
	depot, leafCount := pickOne(random, depots...), countHubLeaves()
	unblockDepots, unblockTablets := f.blockRoutes(hubs, depots, false), f.blockRoutes(hubs, tablets, false)
	acknowledgedCount := 0
	for _, r := range []*replica{depot, hubs[0]} {
		runOnReplica(r, func(p *process) {
			w := p.prepareEdit(d, random)
			if w == nil || w.parent == nil {
				return
			}
			if r.role == node.RoleDepot {
				w.content, w.keepsAttachments = plainTombstone, false
			}
			if !p.sendWrites(w) {
				return
			}
			// A tombstone that leaves another live leaf resolves a conflict, and deletes no document.
			if o := p.observeDocument(d); r.role == node.RoleHub || o == nil || len(o.listLiveLeaves()) == 0 {
				acknowledgedCount++
			}
		})
	}
	syncTablets := func() {
		for _, r := range tablets {
			if p, syncRandom := r.getProcess(), forkRandom(random); p != nil {
				p.startClient(func() { p.syncOnce(syncRandom) })
			}
		}
		time.Sleep(failoverDuration)
	}
	syncTablets()
	unblockTablets()
	unblockTablets = f.blockRoutes(depots, tablets, false)
	syncTablets()
	unblockTablets()
	unblockDepots()
	if !lacksGrant(depot) && slices.ContainsFunc(depots, lacksGrant) {
		syncTablets() // The convergence check does not wait for a document that another depot may not write.
	}
	f.waitUntilConverged()
	// A depot that has fallen back to one without the grant returns to a hub only after minutes.
	mayUseUngrantedDepot := slices.ContainsFunc(depots, func(r *replica) bool {
		access := r.getAccess()
		lacksReadGrant := !access.ReadAll && !slices.Contains(access.Read, formerCrewChannels[0]) // isPushForbidden excuses that too.
		return (lacksGrant(r) || lacksReadGrant) && slices.Contains(depot.link.Upstreams, listURLs([]*replica{r})[0])
	})
	for deadline := time.Now().Add(convergenceTimeout); acknowledgedCount == 2 && !lacksGrant(depot) && mayUseUngrantedDepot && countHubLeaves() <= leafCount && time.Now().Before(deadline); {
		time.Sleep(failoverDuration)
	}
	runOnReplica(hubs[0], func(p *process) {
		o := p.observeDocument(d)
		if o == nil || acknowledgedCount < 2 || lacksGrant(depot) && len(o.leaves) <= leafCount {
			return
		}
		f.countEvent("checked delete conflict")
		if !o.hasDeleteConflict {
			p.reportFailure("%s: lost deletion: the leaves %v have no delete conflict", d.ID, o.leaves)
		}
	})
}
