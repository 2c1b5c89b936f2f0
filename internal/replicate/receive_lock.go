package replicate

import (
	"context"
	"fmt"
	"sync"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// Two hubs that list each other as peers have two sessions. A receive lock lets only one of them
// receive at a time, so that nothing is transferred twice, and the other take over when it ends.
type receiveLock struct {
	released     chan struct{}
	caughtUp     chan struct{}
	markCaughtUp func()
	// contact is that of the session that holds the lock.
	contact *contactClock
}

type receiveLockKey struct {
	database    *store.Database
	sourceEpoch uint64
}

// acquireReceiveLock blocks until no other session receives from the source. It calls onCaughtUp
// whenever a session that it waits for has caught up, and fails if abort becomes ready.
func (e *Engine) acquireReceiveLock(ctx context.Context, key receiveLockKey, contact *contactClock, abort <-chan protocol.Message, onCaughtUp func(*receiveLock)) (*receiveLock, error) {
	for {
		e.mutex.Lock()
		current, held := e.receiveLocks[key]
		if !held {
			caughtUp := make(chan struct{})
			current = &receiveLock{make(chan struct{}), caughtUp, sync.OnceFunc(func() { close(caughtUp) }), contact}
			e.receiveLocks[key] = current
		}
		e.mutex.Unlock()
		if !held {
			return current, nil
		}
		for caughtUp, released := current.caughtUp, false; !released; {
			select {
			case <-caughtUp:
				caughtUp = nil
				onCaughtUp(current)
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

func (e *Engine) releaseReceiveLock(key receiveLockKey) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	close(e.receiveLocks[key].released)
	delete(e.receiveLocks, key)
}
