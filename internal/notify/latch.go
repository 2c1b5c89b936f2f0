package notify

import "context"

// A Latch records the first error given to Set.
type Latch struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// NewLatch returns a latch that is not set.
func NewLatch() *Latch {
	ctx, cancel := context.WithCancelCause(context.Background())
	return &Latch{ctx, cancel}
}

// Set records err, which is not nil, unless the latch is already set.
func (l *Latch) Set(err error) { l.cancel(err) }

// Done is closed when the latch is set.
func (l *Latch) Done() <-chan struct{} { return l.ctx.Done() }

// Err returns the recorded error, or nil.
func (l *Latch) Err() error { return context.Cause(l.ctx) }

// AfterSet is context.AfterFunc for l.
func (l *Latch) AfterSet(callback func()) (stop func() bool) {
	return context.AfterFunc(l.ctx, callback)
}

// BindContext returns a context that is also cancelled, with the latch's error as its cause, when l is set.
func (l *Latch) BindContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := BindContext(parent, l.ctx)
	return ctx, func() { cancel(nil) }
}
