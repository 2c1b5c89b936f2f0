package simulation

import (
	"context"
	"time"

	"github.com/portmere/coppice/internal/node"
)

// checkReplicationWait requires that two hubs hold the leaves of d once the wait of p has succeeded. A hub that cannot be
// read counts as holding them, and so does one that has ever had another disk or damage.
func (p *process) checkReplicationWait(d *document) {
	f, o := p.fleet, p.observeDocument(d)
	handle, err := p.getHandle()
	if o == nil || o.leaves == nil || err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(p.lifetime, 20*time.Second)
	defer cancel()
	if p.node.WaitUntilReplicated(ctx, handle.Database(), d.ID) != nil {
		return
	}
	f.countEvent("checked replication wait")
	hubs := f.listReplicas(node.RoleHub)
	holderCount := len(hubs)
	for _, hub := range hubs {
		runOnReplica(hub, func(server *process) {
			held := server.observeDocument(d)
			f.withLock(func() {
				if held != nil && len(held.listHeldLeaves().ListUncovered(o.leaves)) > 0 && !hub.hasLostDisk && !server.isDamaged.Load() {
					holderCount--
				}
			})
		})
	}
	if holderCount < 2 {
		p.reportFailure("%s: the wait for two hubs has succeeded, but only %d hold %v", d.ID, holderCount, o.leaves)
	}
}
