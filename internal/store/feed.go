package store

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/store/layout"
)

// channelSlotCount keeps collisions rare among the channels that change during one fsync.
const channelSlotCount = 2048

// A feed tracks the end of a database's change feed through the stages of a commit: started
// (sequences assigned), applied (visible to iterators) and durable (shown to callers and watchers).
type feed struct {
	// applied is guarded by the commit lock.
	applied layout.Counters
	// appliedSequence is visible to every new iterator, and no iterator has seen more than startedSequence.
	appliedSequence, startedSequence atomic.Uint64
	durable                          atomic.Pointer[layout.Counters]
	// ownEditSequence is the last started sequence of a change that did not come from an upstream, or 0 before the first.
	ownEditSequence atomic.Uint64
	// channelSequences holds, by hash of a channel, the last started sequence that added or deleted an entry of it,
	// or else the last sequence before initialize.
	channelSequences [channelSlotCount]atomic.Uint64
	watchers         watcherRegistry
}

// initialize starts f at the stored counters.
func (f *feed) initialize(stored layout.Counters) {
	f.applied = stored
	f.appliedSequence.Store(stored.Sequence)
	f.startedSequence.Store(stored.Sequence)
	f.durable.Store(&stored)
	f.watchers.notifiedSequence = stored.Sequence
	for index := range f.channelSequences {
		f.channelSequences[index].Store(stored.Sequence)
	}
}

// mayHaveChanged is false only if no existing iterator has an entry after cursor.
func (f *feed) mayHaveChanged(cursor Cursor) bool {
	return cursor.Channel == "" || f.channelSequences[xxh3.HashString(cursor.Channel)%channelSlotCount].Load() > cursor.After
}

// findLastChange returns an upper bound of the last started sequence that changed any of channels.
func (f *feed) findLastChange(channels layout.ChannelSet) uint64 {
	if channels == nil {
		return f.startedSequence.Load()
	}
	var sequence uint64
	for name := range channels {
		sequence = max(sequence, f.channelSequences[xxh3.HashString(name)%channelSlotCount].Load())
	}
	return sequence
}

// A feedUpdate is the effect of one commit on a feed. It is a kv.Publisher.
type feedUpdate struct {
	feed     *feed
	counters layout.Counters
	// channels has the channel history of each changed document.
	channels []layout.ChannelList
}

// beginUpdate requires the commit lock, as does addChange.
func (f *feed) beginUpdate() *feedUpdate { return &feedUpdate{feed: f, counters: f.applied} }

// addChange replaces previous with next, which has the highest sequence so far.
func (u *feedUpdate) addChange(previous, next *layout.Header) {
	u.counters.Sequence = next.Sequence
	u.counters.Add(previous, -1)
	u.counters.Add(next, 1)
	u.channels = append(u.channels, next.Channels)
	for _, list := range [...]layout.ChannelList{previous.Channels, next.Channels} {
		for name := range list.All() {
			u.feed.channelSequences[xxh3.Hash(name)%channelSlotCount].Store(next.Sequence)
		}
	}
	u.feed.startedSequence.Store(next.Sequence)
}

func (u *feedUpdate) PublishApplied() {
	u.feed.applied = u.counters
	u.feed.appliedSequence.Store(u.counters.Sequence)
}

func (u *feedUpdate) PublishDurable() {
	u.feed.durable.Store(&u.counters)
	u.feed.watchers.notify(u.channels, u.counters.Sequence)
}
