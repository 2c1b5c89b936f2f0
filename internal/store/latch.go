package store

import (
	"context"
	"sync"
)

// A latch records the first error given to set.
type latch struct {
	once sync.Once
	done chan struct{}
	err  error
}

func newLatch() *latch { return &latch{done: make(chan struct{})} }

func (l *latch) set(err error) {
	l.once.Do(func() {
		l.err = err
		close(l.done)
	})
}

func (l *latch) get() error {
	select {
	case <-l.done:
		return l.err
	default:
		return nil
	}
}

// bindContext returns a context that is also cancelled, with the latch's error as its cause, when l is set.
func (l *latch) bindContext(parent context.Context) (context.Context, context.CancelFunc) {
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
