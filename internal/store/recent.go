package store

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

const (
	// A commit of more than maxRecentCommitCount documents is a bulk load, which readers scan efficiently.
	maxRecentCommitCount = 64
	maxRecentRecordBytes = 8 << 10
	// recentChanges has a slot for each cacheBytesPerRecentChange of the document cache.
	cacheBytesPerRecentChange = 16 << 10
	// maxQueuedSequences bounds the queue of a Follower.
	maxQueuedSequences = 256
)

// recentChanges is a ring of an engine's latest changes, so that the followers of a channel share one copy of
// an edit, and none of them reads it from the engine. A slot equals the applied feed entry and record of its sequence,
// which may not be durable yet. An empty ring holds nothing. See journal/connected-tablets.md.
type recentChanges []atomic.Pointer[recentChange]

// A recentChange is immutable once it is in a slot.
type recentChange struct {
	space layout.Keyspace
	entry Entry
	// routingDigest is the part of entry.Digest that release 0.4.0 lacks.
	routingDigest revtree.Digest
	record        layout.Record
	// successor, unless 0, is the sequence of the change that has replaced this one, and only entry.Sequence is set.
	successor uint64
}

func (r recentChanges) getSlot(space layout.Keyspace, sequence uint64) *atomic.Pointer[recentChange] {
	const spaceStride = 0x9e3779b9
	return &r[(sequence+uint64(space)*spaceStride)%uint64(len(r))]
}

// find returns nil if the ring lacks the change.
func (r recentChanges) find(space layout.Keyspace, sequence uint64) *recentChange {
	if len(r) > 0 {
		if found := r.getSlot(space, sequence).Load(); found != nil && found.space == space && found.entry.Sequence == sequence {
			return found
		}
	}
	return nil
}

// findRecord returns the record at sequence, unless the ring lacks it or it was replaced.
func (r recentChanges) findRecord(space layout.Keyspace, id string, sequence uint64) (layout.Record, bool) {
	if found := r.find(space, sequence); found != nil && found.successor == 0 && found.entry.ID == id {
		return found.record, true
	}
	return layout.Record{}, false
}

// applyChange requires the commit lock. c has a new record, and its final sequence.
func (r recentChanges) applyChange(space layout.Keyspace, c *change) {
	if r.find(space, c.previous.Sequence) != nil {
		var replaced *recentChange
		if c.isModified {
			replaced = &recentChange{space: space, entry: Entry{Sequence: c.previous.Sequence}, successor: c.next.Sequence}
		}
		r.getSlot(space, c.previous.Sequence).Store(replaced)
	}
	if c.recent != nil {
		c.recent.entry.Sequence = c.next.Sequence
		r.getSlot(space, c.next.Sequence).Store(c.recent)
	}
}

func (r recentChanges) clear() {
	for index := range r {
		r[index].Store(nil)
	}
}

// prepareRecentChanges copies, outside the commit lock, the changes that a Follower may take.
func (t *transaction) prepareRecentChanges() {
	d := t.database
	if len(t.changes) > maxRecentCommitCount || d.feed.watchers.followerCount.Load() == 0 {
		return
	}
	for index := range t.changes {
		c := &t.changes[index]
		if !c.isModified || !c.next.IsVisible() || c.next.Flags&layout.FlagWide != 0 || len(c.record) > maxRecentRecordBytes {
			continue
		}
		recent := &recentChange{space: d.space, entry: Entry{ID: strings.Clone(c.id), Origin: c.origin}, routingDigest: c.next.RoutingDigest}
		var err error
		if recent.record, err = layout.DecodeRecord(bytes.Clone(c.record)); err == nil && fillEntry(&recent.entry, &c.next, false) == nil {
			c.recent = recent
		}
	}
}

// A Follower is a Watcher that also remembers which changes it has signalled.
type Follower struct {
	*Watcher
	handle *Handle
}

// sequenceQueue lists each durable change after the sequence start that has an entry in the channels of a Watcher.
type sequenceQueue struct {
	start     uint64
	sequences []uint64
}

func (q *sequenceQueue) add(sequence uint64) {
	switch count := len(q.sequences); {
	case count > 0 && q.sequences[count-1] == sequence, sequence <= q.start:
	case count == maxQueuedSequences:
		*q = sequenceQueue{start: sequence}
	default:
		q.sequences = append(q.sequences, sequence)
	}
}

// Follow is Database.Watch for a reader that tries TakePage before each Scan. It calls onSignal, which
// must not block, after each signal that it adds to C.
func (h *Handle) Follow(channels []string, onSignal func()) *Follower {
	d := h.database
	return &Follower{d.feed.watchers.add(channels, len(d.engine.recent) > 0, onSignal), h}
}

// TakePage returns the complete page that a Scan with SyncOnly would have returned at the end of the last fsync. It neither
// reads the engine nor waits. The cursors must name the channels of f. It returns false, and the caller must
// scan, unless each change is in memory and concerns a visible document that is in one of the channels.
func (f *Follower) TakePage(cursors []Cursor, limit int) (_ Page, isTaken bool) {
	d := f.handle.database
	queue, through, isQueued := f.takeQueue()
	if !isQueued || len(cursors) == 0 || d.closed.Err() != nil {
		return Page{}, false
	}
	after := cursors[0].After
	if after < queue.start || after > through || len(queue.sequences) > limit || slices.ContainsFunc(cursors, func(cursor Cursor) bool { return cursor.After != after }) {
		return Page{}, false
	}
	page := Page{Through: through, HighWatermark: through, Complete: true}
	for _, sequence := range queue.sequences {
		switch found := d.engine.recent.find(d.space, sequence); {
		case sequence <= after, found != nil && found.successor != 0 && found.successor <= through:
		case found == nil || found.successor != 0 || !f.isInChannels(found.record.Channels):
			return Page{}, false
		default:
			entry := found.entry
			entry.Digest = f.handle.convertDigest(entry.Digest, found.routingDigest)
			page.Entries = append(page.Entries, entry)
		}
	}
	page.Entries = f.handle.omitOtherShards(page.Entries)
	return page, f.handle.checkStaleEntries(page.Entries) == nil
}

func (f *Follower) isInChannels(list layout.ChannelList) bool {
	if len(f.channels) > 0 && f.channels[0] == "" {
		return f.handle.read.MeetsCurrentChannels(list)
	}
	for name, isCurrent := range list.All() {
		if _, isFollowed := slices.BinarySearch(f.channels, string(name)); isFollowed && isCurrent && f.handle.read.Contains(name) {
			return true
		}
	}
	return false
}
