package store

import (
	"slices"
	"strings"
	"sync"

	"github.com/portmere/coppice/internal/shard"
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

// unconfirmedQueues has an unconfirmedQueue for each shard, because a gateway has an upstream for each.
type unconfirmedQueues []unconfirmedQueue

func (queues unconfirmedQueues) findQueue(id string) *unconfirmedQueue {
	return &queues[shard.ComputeIndex(id, len(queues))]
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
func (h *Handle) ProbeUnconfirmedRemoval() { h.getUnconfirmedQueue().releaseOldest() }

func (h *Handle) getUnconfirmedQueue() *unconfirmedQueue {
	return &h.database.refetches.unconfirmed[max(0, slices.Index(h.database.partitioning.heldShards, h.shard))]
}

// confirmingUpstreamKey holds the argument of NoteConfirmingUpstream.
const confirmingUpstreamKey = "link/confirming-upstream"

// NoteConfirmingUpstream takes the name of an upstream that has confirmed a removal. A failure only delays drops.
func (d *Database) NoteConfirmingUpstream(name string) {
	if !d.refetches.retained.isEmpty() {
		_ = d.PutMetadataLazily(MetadataEntry{Key: confirmingUpstreamKey, Value: []byte(name)})
	}
}

// ProbeRetainedDocument is ProbeUnconfirmedRemoval for the documents that await a backup. It asks no other depot than that
// of NoteConfirmingUpstream, because one that lacks the reassignment would answer with a state, which shows the document again.
func (d *Database) ProbeRetainedDocument(upstream string, isHub bool) {
	if d.refetches.retained.isEmpty() {
		return
	}
	if confirming, _ := d.GetMetadata(confirmingUpstreamKey); isHub || string(confirming) == upstream {
		d.refetches.retained.releaseOldest()
	}
}

func (q *unconfirmedQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.members) == 0
}

func (q *unconfirmedQueue) releaseOldest() {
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
func (h *Handle) ReleaseUnconfirmedRemovals() int { return h.getUnconfirmedQueue().releaseAll() }

// ReleaseRefusableRemovals makes the hidden documents due whose refusal upstream concerns this node.
// A tablet has no clients, so it omits those that it has only pulled.
func (h *Handle) ReleaseRefusableRemovals() {
	queue := h.getUnconfirmedQueue()
	if h.database.isTablet() && !queue.isEmpty() {
		if ids, err := h.database.ListHiddenEdits(); err == nil {
			queue.releaseIDs(ids)
			return
		}
	}
	queue.releaseAll()
}

// ReleaseRetainedDocuments is ReleaseUnconfirmedRemovals for the documents that await a backup of the only hub.
func (d *Database) ReleaseRetainedDocuments() int { return d.refetches.retained.releaseAll() }

// CountRetainedDocuments returns the number of hidden documents that await a backup of the only hub.
func (d *Database) CountRetainedDocuments() (count int) {
	d.refetches.mutex.RLock()
	defer d.refetches.mutex.RUnlock()
	for _, marker := range d.refetches.ids {
		if marker.retainedAt != 0 {
			count++
		}
	}
	return count
}

func (q *unconfirmedQueue) releaseIDs(ids []string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, id := range ids {
		delete(q.members, id)
	}
	q.order = slices.DeleteFunc(q.order, func(id string) bool { return !q.members[id] })
}

func (q *unconfirmedQueue) releaseAll() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := len(q.members)
	q.order, q.members = nil, nil
	return count
}
