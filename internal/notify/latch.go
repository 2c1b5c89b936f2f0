package notify

import (
	"context"
	"sync"
)

// A Latch records the first error given to Set.
type Latch struct {
	once sync.Once
	done chan struct{}
	err  error
}

// NewLatch returns a latch that is not set.
func NewLatch() *Latch { return &Latch{done: make(chan struct{})} }

// Set records err, which is not nil, unless the latch is already set.
func (l *Latch) Set(err error) {
	l.once.Do(func() {
		l.err = err
		close(l.done)
	})
}

// Done is closed when the latch is set.
func (l *Latch) Done() <-chan struct{} { return l.done }

// Err returns the recorded error, or nil.
func (l *Latch) Err() error {
	if !IsClosed(l.done) {
		return nil
	}
	return l.err
}

// BindContext returns a context that is also cancelled, with the latch's error as its cause, when l is set.
func (l *Latch) BindContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		select {
		case <-l.done:
			cancel(l.err)
		case <-ctx.Done():
		}
	}()
	return ctx, func() { cancel(nil) }
}
