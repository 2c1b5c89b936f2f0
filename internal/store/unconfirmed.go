package store

import (
	"slices"
	"strings"
	"sync"
)

// An unconfirmedQueue holds the hidden documents whose removal one upstream epoch has not confirmed.
// The hubs replicate in feed order, so the oldest stands for all: a round of refetches requests only
// that one, until a confirmation releases the others. It is in memory, and losing it costs requests.
type unconfirmedQueue struct {
	mutex sync.Mutex
	epoch uint64
	// order may list ids that have left members.
	order   []string
	members map[string]bool
}

func (q *unconfirmedQueue) add(id string, epoch uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.members == nil || q.epoch != epoch {
		q.epoch, q.order, q.members = epoch, nil, make(map[string]bool)
	}
	if !q.members[id] {
		id = strings.Clone(id)
		q.order, q.members[id] = append(q.order, id), true
	}
}

func (q *unconfirmedQueue) remove(id string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.members, id)
}

func (q *unconfirmedQueue) contains(id string, epoch uint64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.epoch == epoch && q.members[id]
}

// ProbeUnconfirmedRemoval makes the oldest hidden document due. It rejoins the queue at the end if its removal is still unconfirmed.
func (d *Database) ProbeUnconfirmedRemoval() {
	q := &d.refetches.unconfirmed
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.IndexFunc(q.order, func(id string) bool { return q.members[id] })
	if index < 0 {
		q.order = nil
		return
	}
	delete(q.members, q.order[index])
	q.order = q.order[index+1:]
}

// ReleaseUnconfirmedRemovals makes every hidden document due once more, and returns how many were not.
func (d *Database) ReleaseUnconfirmedRemovals() int {
	q := &d.refetches.unconfirmed
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := len(q.members)
	q.order, q.members = nil, nil
	return count
}
