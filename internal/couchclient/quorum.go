package couchclient

import (
	"errors"
	"sync"

	"github.com/portmere/coppice/internal/store"
)

var errQuorumMissed = errors.New("the target answered 202 Accepted: fewer copies than its write quorum are stored")

// quorumMark remembers that a write missed the quorum of a CouchDB cluster. _revs_diff reports a
// revision that one copy holds as present, so it cannot tell when that write has become durable.
// Every change up to the mark is therefore sent until it gets a 201, also by later replications.
type quorumMark struct {
	local   *store.Handle
	localID string // of the local document whose version is the marked sequence
	mutex   sync.Mutex
}

// readSequence returns 0 if no write has missed the quorum.
func (m *quorumMark) readSequence() (uint64, error) {
	_, sequence, err := m.local.GetLocal(m.localID)
	if errors.Is(err, store.ErrNotFound) {
		return 0, nil
	}
	return sequence, err
}

// markCurrentSequence covers every change that may have been sent.
func (m *quorumMark) markCurrentSequence() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.local.PutLocal(m.localID, []byte("{}"), m.local.Database().DurableSequence())
}
