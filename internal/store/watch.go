package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/portmere/coppice/internal/store/layout"
)

// A Watcher reports durable changes in a set of channels.
type Watcher struct {
	// C receives one signal for any number of changes. It is never closed; see Database.Closed.
	C <-chan struct{}

	signals  chan struct{}
	onSignal func()
	channels []string // sorted
	registry *watcherRegistry
	// queue is nil except in an open Follower. registry.mutex guards it.
	queue *sequenceQueue
}

// watcherRegistry indexes watchers by channel. The empty channel holds those that watch everything.
type watcherRegistry struct {
	mutex     sync.Mutex
	byChannel map[string]map[*Watcher]struct{}
	// notifiedSequence is the last durable change that the watchers have been told of.
	notifiedSequence uint64
	followerCount    atomic.Int64
}

// Watch returns a Watcher for channels, or for the whole feed if channels is nil.
// Call it before the scan that it continues, and close it after use.
func (d *Database) Watch(channels []string) *Watcher {
	return d.feed.watchers.add(channels, false, func() {})
}

// OnChange calls callback, which must not block, for each durable change that Watch would report, until stop is called.
func (d *Database) OnChange(channels []string, callback func()) (stop func()) {
	w := &Watcher{onSignal: callback}
	return d.feed.watchers.register(w, channels, false).Close
}

func (r *watcherRegistry) add(channels []string, hasQueue bool, onSignal func()) *Watcher {
	signals := make(chan struct{}, 1)
	return r.register(&Watcher{C: signals, signals: signals, onSignal: onSignal}, channels, hasQueue)
}

func (r *watcherRegistry) register(w *Watcher, channels []string, hasQueue bool) *Watcher {
	if channels == nil {
		channels = []string{""}
	}
	w.channels, w.registry = slices.Sorted(slices.Values(channels)), r
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if hasQueue {
		w.queue = &sequenceQueue{start: r.notifiedSequence}
		r.followerCount.Add(1)
	}
	if r.byChannel == nil {
		r.byChannel = make(map[string]map[*Watcher]struct{})
	}
	for _, channel := range channels {
		if r.byChannel[channel] == nil {
			r.byChannel[channel] = make(map[*Watcher]struct{})
		}
		r.byChannel[channel][w] = struct{}{}
	}
	return w
}

// AfterClose runs callback in its own goroutine once Closed is closed, unless stop is called before.
func (d *Database) AfterClose(callback func()) (stop func() bool) { return d.closed.AfterSet(callback) }

// Close stops the signals. It may be called repeatedly.
func (w *Watcher) Close() {
	r := w.registry
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if w.queue != nil {
		w.queue = nil
		r.followerCount.Add(-1)
	}
	for _, channel := range w.channels {
		delete(r.byChannel[channel], w)
		if len(r.byChannel[channel]) == 0 {
			delete(r.byChannel, channel)
		}
	}
}

// takeQueue returns the queue of w and the sequence that it reaches, and starts the next.
func (w *Watcher) takeQueue() (queue sequenceQueue, through uint64, isQueued bool) {
	r := w.registry
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if w.queue == nil {
		return sequenceQueue{}, 0, false
	}
	queue, *w.queue = *w.queue, sequenceQueue{start: r.notifiedSequence}
	return queue, r.notifiedSequence, true
}

// notify signals the watchers of the channel histories in changes, whose sequences end at lastSequence.
func (r *watcherRegistry) notify(changes []layout.ChannelList, lastSequence uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.notifiedSequence = lastSequence
	if len(r.byChannel) == 0 {
		return
	}
	// No queue gets a bulk commit, so each channel is visited once.
	isBulk, notified := len(changes) > maxRecentCommitCount, make(map[string]struct{})
	notifyChannel := func(name []byte, sequence uint64) {
		watchers := r.byChannel[string(name)]
		if _, isRepeated := notified[string(name)]; isRepeated || watchers == nil {
			return
		}
		if isBulk {
			notified[string(name)] = struct{}{}
		}
		for w := range watchers {
			switch {
			case w.queue == nil:
			case isBulk:
				*w.queue = sequenceQueue{start: lastSequence}
			default:
				w.queue.add(sequence)
			}
			select {
			case w.signals <- struct{}{}:
				w.onSignal()
			default:
				if w.signals == nil {
					w.onSignal()
				}
			}
		}
	}
	for index, list := range changes {
		sequence := lastSequence - uint64(len(changes)-1-index)
		notifyChannel(nil, sequence)
		for name := range list.All() {
			notifyChannel(name, sequence)
		}
	}
}
