// Package notify signals events between goroutines, through channels that carry no value and through contexts.
package notify

import (
	"context"
	"time"
)

// Send wakes the receiver of channel, which has a buffer of one. It does nothing if a
// notification is already pending.
func Send(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// IsClosed reports whether channel is closed. Nothing may be sent on channel.
func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// Sleep returns false if ctx ends within duration.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// BindContext returns a context that also ends, with the same cause, when owner does.
func BindContext(ctx, owner context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	if owner.Err() != nil {
		cancel(context.Cause(owner))
	}
	stop := context.AfterFunc(owner, func() { cancel(context.Cause(owner)) })
	return ctx, func(cause error) {
		stop()
		cancel(cause)
	}
}
