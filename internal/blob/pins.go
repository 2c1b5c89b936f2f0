package blob

import "sync"

// pinTable has a mutex of its own, so that Protect never waits for an fsync of the shard.
type pinTable struct {
	mutex sync.Mutex
	pins  map[[32]byte]*pin
}

type pin struct {
	count int
	// isWatched asks for Ledger.NotifyUnpinned when count reaches 0.
	isWatched bool
}

// Protect is Pin without I/O: it does not tell whether the blob is present. Every Remove that
// starts later fails until release, which is idempotent.
func (s *Store) Protect(sha [32]byte) (release func()) {
	table := &s.shards[sha[0]].pins
	table.add(sha)
	return sync.OnceFunc(func() {
		if table.remove(sha) {
			s.ledger.NotifyUnpinned()
		}
	})
}

func (t *pinTable) add(sha [32]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pins == nil {
		t.pins = map[[32]byte]*pin{}
	}
	if t.pins[sha] == nil {
		t.pins[sha] = new(pin)
	}
	t.pins[sha].count++
}

// remove reports whether it removed the last pin of a watched blob.
func (t *pinTable) remove(sha [32]byte) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.pins[sha]
	p.count--
	if p.count > 0 {
		return false
	}
	delete(t.pins, sha)
	return p.isWatched
}

// watch reports whether sha is pinned and, if so, marks it as watched.
func (t *pinTable) watch(sha [32]byte) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.pins[sha]
	if p != nil {
		p.isWatched = true
	}
	return p != nil
}
