package simulation

import (
	"errors"
	"fmt"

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

// checkHidden requires of hidden leaves what a drop requires, apart from holders.
func (p *process) checkHidden(d *document, leaves model.Frontier) error {
	for _, leaf := range leaves {
		if !p.canDrop(d, leaf) {
			return fmt.Errorf("wrong removal: %v is hidden, but has not left the subscription", leaf)
		}
	}
	p.fleet.counters["hidden read"]++
	return nil
}

// getRequiredCopyCount returns the number of other nodes that must hold a document before one drops it.
func (f *fleet) getRequiredCopyCount() int { return min(2, f.configuration.HubCount) }

// listHolders returns the other servers that have held revisions. A server that cannot be read, or whose
// disk was replaced, counts as one.
func (p *process) listHolders(d *document, revisions model.Frontier) (holders []string) {
	f := p.fleet
	for _, server := range f.replicas {
		if server == p.replica || server.role == node.RoleTablet {
			continue
		}
		isObserved := false
		if serverProcess := server.getProcess(); serverProcess != nil && serverProcess.beginTask() {
			isObserved = serverProcess.observeDocument(d) != nil
			serverProcess.tasks.Done()
		}
		f.withLock(func() {
			if !isObserved || server.hasLostDisk || len(server.everHeld[d.index].ListUncovered(revisions)) == 0 {
				holders = append(holders, server.name)
			}
		})
	}
	return holders
}

// checkDrop requires that enough servers hold what the process has dropped.
func (p *process) checkDrop(d *document, dropped model.Frontier) {
	f := p.fleet
	f.withLock(func() {
		f.counters["drop"]++
		d.dropped = d.dropped.Union(dropped)
	})
	if holders := p.listHolders(d, dropped); len(holders) < f.getRequiredCopyCount() {
		f.reportFailure(p.name, "%s: unsafe drop: %v is held only by %v, expected %d servers", d.ID, dropped, holders, f.getRequiredCopyCount())
	}
}
