package replicate

import (
	"context"
	"fmt"
	"sync"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// Two hubs that list each other as peers have two sessions. A lease lets only one of them
// receive at a time, so that nothing is transferred twice, and the other take over when it ends.
type lease struct {
	released     chan struct{}
	caughtUp     chan struct{}
	markCaughtUp func()
}

type leaseKey struct {
	database    *store.Database
	sourceEpoch uint64
}

// acquireLease blocks until no other session receives from the source. It calls onCaughtUp
// whenever a session that it waits for has caught up, and fails if abort becomes ready.
func (e *Engine) acquireLease(ctx context.Context, key leaseKey, abort <-chan protocol.Message, onCaughtUp func()) (*lease, error) {
	for {
		e.mutex.Lock()
		current, held := e.leases[key]
		if !held {
			caughtUp := make(chan struct{})
			current = &lease{make(chan struct{}), caughtUp, sync.OnceFunc(func() { close(caughtUp) })}
			e.leases[key] = current
		}
		e.mutex.Unlock()
		if !held {
			return current, nil
		}
		for caughtUp, released := current.caughtUp, false; !released; {
			select {
			case <-caughtUp:
				caughtUp = nil
				onCaughtUp()
			case <-current.released:
				released = true
			case <-abort:
				return nil, fmt.Errorf("hub ended a standby session of database %q", key.database.Name())
			case <-ctx.Done():
				return nil, context.Cause(ctx)
			}
		}
	}
}

func (e *Engine) releaseLease(key leaseKey) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	close(e.leases[key].released)
	delete(e.leases, key)
}
