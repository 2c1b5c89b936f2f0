package store

import (
	"slices"
	"sync"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store/layout"
)

// A Watcher reports durable changes in a set of channels.
type Watcher struct {
	// C receives one signal for any number of changes. It is never closed; see Database.Closed.
	C <-chan struct{}

	signals  chan struct{}
	channels []string
	registry *watcherRegistry
}

// watcherRegistry indexes watchers by channel. The empty channel holds those that watch everything.
type watcherRegistry struct {
	mutex     sync.Mutex
	byChannel map[string]map[*Watcher]struct{}
}

// Watch returns a Watcher for channels, or for the whole feed if channels is nil.
// Call it before the scan that it continues, and close it after use.
func (d *Database) Watch(channels []string) *Watcher {
	if channels == nil {
		channels = []string{""}
	}
	signals := make(chan struct{}, 1)
	r := &d.feed.watchers
	w := &Watcher{C: signals, signals: signals, channels: slices.Clone(channels), registry: r}
	r.mutex.Lock()
	defer r.mutex.Unlock()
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

// Close stops the signals. It may be called repeatedly.
func (w *Watcher) Close() {
	r := w.registry
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, channel := range w.channels {
		delete(r.byChannel[channel], w)
		if len(r.byChannel[channel]) == 0 {
			delete(r.byChannel, channel)
		}
	}
}

// notify signals the watchers of the channel histories in changes.
func (r *watcherRegistry) notify(changes []layout.ChannelList) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.byChannel) == 0 {
		return
	}
	for w := range r.byChannel[""] {
		notify.Send(w.signals)
	}
	notified := make(map[string]struct{})
	for _, list := range changes {
		for name := range list.All() {
			watchers := r.byChannel[string(name)]
			if _, isRepeated := notified[string(name)]; isRepeated || watchers == nil {
				continue
			}
			notified[string(name)] = struct{}{}
			for w := range watchers {
				notify.Send(w.signals)
			}
		}
	}
}
