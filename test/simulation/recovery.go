package simulation

import (
	"context"
	"math/rand/v2"
	"net/url"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/model"
)

// checkRecovery gives one node of a converged fleet an old or empty disk. Its servers are reachable, so it
// must have caught up by the time that it first accepts a client.
func (f *fleet) checkRecovery(random *rand.Rand) {
	r := pickOne(random, f.replicas...)
	old := r.getProcess()
	replacements := []snapshot{{shown: make([]model.Frontier, len(f.documents))}}
	isEligible := false
	f.withLock(func() {
		// A manual link asks nobody, and a refused push is in no server's document.
		isEligible = !r.link.Manual && len(r.link.Upstreams)+len(r.link.Peers) > 0 && !f.configuration.HasRestrictedAccess
		replacements = append(replacements, slices.DeleteFunc(slices.Clone(r.snapshots), func(s snapshot) bool {
			return s.image != nil && !r.canDetectOldDisk()
		})...)
	})
	if !isEligible || len(f.listQuarantine()) > 0 {
		return
	}
	required := old.getShown()
	index := random.IntN(len(replacements))
	f.logEvent("fleet", "check the recovery of %s (empty disk: %v, backup: %v)", r.name, index == 0, replacements[index].backup != nil)
	old.replaceDisk("recovery check", replacements[index], random)

	ctx, cancel := context.WithTimeout(context.Background(), f.getConvergenceTimeout())
	defer cancel()
	p := r.waitUntilReady(ctx)
	if p == nil {
		f.reportFailure(r.name, "not ready %v after a disk replacement", f.getConvergenceTimeout())
		return
	}
	p.logEvent("ready")
	f.countEvent("checked recovery")
	for _, d := range f.documents {
		if o := p.observeDocument(d); o != nil {
			f.withLock(func() {
				if missing := o.leaves.ListUncovered(required[d.index]); len(missing) > 0 && !r.mayHaveDropped(d) {
					p.reportFailure("%s: served before catching up: has %v, but had %v before the disk was replaced", d.ID, o.leaves, missing)
				}
			})
		}
	}
}

// waitUntilReady returns the process of r once that serves, or nil.
func (r *replica) waitUntilReady(ctx context.Context) *process {
	p := r.getProcess()
	for ; p == nil && ctx.Err() == nil && !r.fleet.hasFailed(); p = r.getProcess() {
		time.Sleep(time.Millisecond)
	}
	if p == nil || p.node.WaitUntilReady(ctx, databaseName) != nil {
		return nil
	}
	return p
}

// canDetectOldDisk reports whether r waits for a witness, or the first server that it asks is sure to have seen its latest state.
// A tablet serves without asking, because offline work is its purpose.
func (r *replica) canDetectOldDisk() bool {
	return r.role == node.RoleHub || r.role == node.RoleDepot && len(r.link.Upstreams) <= 1 && !r.hasLostDisk
}

func (p *process) acceptRollbackReport(access store.Access, query url.Values) error {
	database, err := p.node.Store().Database(databaseName)
	if err != nil {
		return err
	}
	p.fleet.countEvent("rollback report")
	return p.node.AcceptRollbackReport(database.WithAccess(access), query)
}
