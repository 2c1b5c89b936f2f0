package store

import (
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// A lockTable holds exclusive, first-in-first-out locks on documents. Locks are keyed, not
// striped, so concurrent batches and a hot document block only writers of the same id.
type lockTable struct {
	mutex sync.Mutex
	// waiters has an entry for each held lock.
	waiters map[uint64][]chan struct{}
}

// lock acquires the locks of ids, in a global order, and returns the argument for unlock.
func (t *lockTable) lock(ids []string) []uint64 {
	keys := make([]uint64, len(ids))
	for index, id := range ids {
		keys[index] = xxh3.HashString(id)
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.waiters == nil {
		t.waiters = make(map[uint64][]chan struct{})
	}
	for _, key := range keys {
		queue, isHeld := t.waiters[key]
		if !isHeld {
			t.waiters[key] = nil
			continue
		}
		granted := make(chan struct{})
		t.waiters[key] = append(queue, granted)
		t.mutex.Unlock()
		<-granted
		t.mutex.Lock()
	}
	return keys
}

func (t *lockTable) unlock(keys []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range keys {
		if queue := t.waiters[key]; len(queue) > 0 {
			close(queue[0])
			t.waiters[key] = queue[1:]
		} else {
			delete(t.waiters, key)
		}
	}
}
