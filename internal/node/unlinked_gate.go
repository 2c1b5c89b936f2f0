package node

import (
	"errors"

	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store"
)

// resumeUnlinkedDatabase runs at the start for a database without a source. Only its witnesses can return what it has lost.
func (n *Node) resumeUnlinkedDatabase(name string) error {
	database, err := n.store.Database(name)
	if err != nil {
		return err
	}
	var config readiness.Config
	if n.addWitnesses(database, &config); !config.NeedsWitness {
		return n.clearRecovery(name)
	}
	if database.HasLostData() {
		if err := storeOldDisk(database, true); err != nil {
			return err
		}
	}
	return errors.Join(n.clearRecovery(name), n.startUnlinkedGate(name))
}

// startUnlinkedGate lets a hub's database without a link wait for its depots. It requires configurationMutex.
func (n *Node) startUnlinkedGate(name string) error {
	database, err := n.store.Database(name)
	if n.options.Role != RoleHub || n.getLink(name) != nil || errors.Is(err, store.ErrDatabaseNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if current := n.gates.getGates()[name]; current != nil && current.database == database {
		return nil
	}
	if err := n.supervisor.BeginTask(); err != nil {
		return err
	}
	go n.superviseUnlinkedGate(n.startGate(n.supervisor.Lifetime(), database, nil, readiness.Config{}))
	return nil
}

// superviseUnlinkedGate replaces g when the store reopens. It removes that of a user database once it has a witness.
func (n *Node) superviseUnlinkedGate(g *gate) {
	defer n.supervisor.EndTask()
	name := g.database.Name()
	for !notify.IsClosed(g.database.Closed()) {
		changed := n.gates.watchChange()
		if name != authDatabase && !g.verdict.Load().AwaitsWitness {
			n.gates.removeGate(g)
			return
		}
		select {
		case <-changed:
		case <-g.database.Closed():
		case <-n.supervisor.Lifetime().Done():
			return
		}
	}
	for n.restartUnlinkedGate(name) != nil {
		if !notify.Sleep(n.supervisor.Lifetime(), restartDelay) {
			return
		}
	}
	n.gates.removeGate(g)
}

func (n *Node) restartUnlinkedGate(name string) error {
	defer n.lockConfiguration()()
	return n.startUnlinkedGate(name)
}
