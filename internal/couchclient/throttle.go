package couchclient

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/remote"
)

// retryThrottled repeats send while the server answers 429, for up to stallTimeout. A new session would
// instead repeat every request since the checkpoint, and exceed the rate limit again.
func retryThrottled(ctx context.Context, send func() error) error {
	deadline := time.Now().Add(stallTimeout)
	for attemptCount := 1; ; attemptCount++ {
		err := send()
		status, ok := errors.AsType[*remote.StatusError](err)
		if !ok || status.StatusCode != http.StatusTooManyRequests {
			return err
		}
		delay := status.RetryAfter + generateRetryDelay(attemptCount)
		if time.Until(deadline) < delay {
			return err
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func generateRetryDelay(attemptCount int) time.Duration {
	delay := backoff.Backoff{Min: minRetryDelay, Max: maxRetryDelay}.ComputeDelay(attemptCount - 1)
	return delay/2 + backoff.GenerateJitter(nil, delay/2)
}
