package couchclient

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/remote"
)

// RetryThrottled repeats send while the server answers 429, for up to stallTimeout. A new session would
// instead repeat every request since the checkpoint, and exceed the rate limit again.
func RetryThrottled(ctx context.Context, send func() error) error {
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

// RetryTransient repeats run like the sessions of a one-shot replication, unless isPermanent accepts its error.
func RetryTransient(ctx context.Context, isPermanent func(error) bool, run func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := run()
		if err == nil || attemptCount == maxAttemptCount || !isTransient(err) || isPermanent(err) {
			return err
		}
		if !notify.Sleep(ctx, generateRetryDelay(attemptCount)) {
			return context.Cause(ctx)
		}
	}
}

// retryTransfer repeats transfer, whose requests concern one revision. It decides whose failure an error is: it returns a
// refusalError if the server has answered for the database after each attempt. Any other error ends the session.
// Once maxTransferCount transfers in a row have kept failing, each gets one attempt until one succeeds: their delays would hold back the feed.
func (r *remoteDatabase) retryTransfer(ctx context.Context, transfer func() error) error {
	var sessionError error
	internalErrorCount := 0
	err := RetryTransient(ctx, func(err error) bool {
		// CouchDB answers 500 for a failed validation function or an unreadable file, which no delay cures.
		return sessionError != nil || isRefusal(err) || internalErrorCount > 1 || r.failedTransferCount.Load() >= maxTransferCount
	}, func() error {
		err := transfer()
		switch status := remote.GetStatusCode(err); {
		case err == nil || isRefusal(err):
		case status == http.StatusTooManyRequests || errors.Is(err, errQuorumMissed):
			sessionError = err
		default:
			if sessionError = r.verifyExists(ctx, false); status == http.StatusInternalServerError {
				internalErrorCount++
			}
		}
		return err
	})
	switch {
	case err == nil:
		r.failedTransferCount.Store(0)
		return nil
	case sessionError != nil || ctx.Err() != nil:
		return cmp.Or(sessionError, err)
	case isTransient(err) && !isRefusal(err):
		r.failedTransferCount.Add(1)
	}
	return refusalError{err}
}

func generateRetryDelay(attemptCount int) time.Duration {
	delay := backoff.Backoff{Min: minRetryDelay, Max: maxRetryDelay}.ComputeDelay(attemptCount - 1)
	return delay/2 + backoff.GenerateJitter(nil, delay/2)
}
