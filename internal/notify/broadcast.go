package notify

import "sync/atomic"

// A Broadcast wakes every waiter at each change, and costs one load while there is none. Its zero value is ready for use.
type Broadcast struct{ changed atomic.Pointer[chan struct{}] }

// Watch returns a channel that the next Announce closes. It must precede the read of the watched state.
func (b *Broadcast) Watch() <-chan struct{} {
	for {
		if changed := b.changed.Load(); changed != nil {
			return *changed
		}
		b.changed.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// Announce follows a change of the watched state.
func (b *Broadcast) Announce() {
	if b.changed.Load() == nil {
		return
	}
	if changed := b.changed.Swap(nil); changed != nil {
		close(*changed)
	}
}
