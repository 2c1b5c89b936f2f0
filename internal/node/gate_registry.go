package node

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/portmere/coppice/internal/notify"
)

// gateRegistry holds the current gate of each database. It is safe for concurrent use, and a
// lookup, which every request makes, takes no lock.
type gateRegistry struct {
	byDatabase atomic.Pointer[map[string]*gate]

	// mutex serializes the updates of byDatabase.
	mutex   sync.Mutex
	changes notify.Broadcast
}

func newGateRegistry() *gateRegistry {
	r := new(gateRegistry)
	r.byDatabase.Store(&map[string]*gate{})
	return r
}

// getGates returns a map that must not be modified.
func (r *gateRegistry) getGates() map[string]*gate { return *r.byDatabase.Load() }

func (r *gateRegistry) putGate(g *gate) {
	r.updateGates(func(gates map[string]*gate) { gates[g.database.Name()] = g })
}

// removeGate does nothing if g has been replaced.
func (r *gateRegistry) removeGate(g *gate) {
	r.updateGates(func(gates map[string]*gate) {
		maps.DeleteFunc(gates, func(_ string, current *gate) bool { return current == g })
	})
}

func (r *gateRegistry) updateGates(update func(map[string]*gate)) {
	defer r.announceChange()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	gates := maps.Clone(r.getGates())
	update(gates)
	r.byDatabase.Store(&gates)
}

func (r *gateRegistry) announceChange() { r.changes.Announce() }

// watchChange returns a channel that is closed when a verdict may have changed.
func (r *gateRegistry) watchChange() <-chan struct{} { return r.changes.Watch() }
