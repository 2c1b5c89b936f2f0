package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/node"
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
		// A manual link asks nobody, and a refused push exists on no server.
		isEligible = !r.link.Manual && len(r.link.Upstreams)+len(r.link.Peers) > 0 && !f.configuration.HasRestrictedAccess
		replacements = append(replacements, slices.DeleteFunc(slices.Clone(r.snapshots), func(s snapshot) bool {
			return s.image != nil && !r.canDetectOldDisk()
		})...)
	})
	if !isEligible {
		return
	}
	required := old.getShown()
	index := random.IntN(len(replacements))
	f.logEvent("fleet", "check the recovery of %s (empty disk: %v, backup: %v)", r.name, index == 0, replacements[index].backup != nil)
	old.replaceDisk("recovery check", replacements[index], random)

	ctx, cancel := context.WithTimeout(context.Background(), f.getConvergenceTimeout())
	defer cancel()
	p := r.getProcess()
	for ; p == nil && ctx.Err() == nil && !f.hasFailed(); p = r.getProcess() {
		time.Sleep(time.Millisecond)
	}
	if p == nil || p.node.WaitUntilReady(ctx, databaseName) != nil {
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

// canDetectOldDisk reports whether the first server that r asks is sure to have seen its latest state.
// A tablet serves without asking, because offline work is its purpose.
func (r *replica) canDetectOldDisk() bool {
	return r.role != node.RoleTablet && len(r.link.Upstreams) <= 1 && !r.hasLostDisk
}
