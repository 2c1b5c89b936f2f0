package couchclient

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

const (
	// maxAttemptCount bounds the consecutive sessions of a one-shot replication that make no progress.
	maxAttemptCount = 5
	minRetryDelay   = 200 * time.Millisecond
	maxRetryDelay   = 30 * time.Second
	// maxTransferCount bounds the revisions whose attachments are in transit at once.
	maxTransferCount = 8
)

// replication holds the state that outlives a session.
type replication struct {
	Options
	remote       *remoteDatabase
	checkpointID string
	statistics   Statistics
	// witness has changes only in a pull.
	witness *feedWitness
}

// Replicate copies every leaf revision that the target lacks. A one-shot replication returns once
// they are durable on the target; revisions that were refused are listed in the Statistics and are
// no error. A continuous one returns only when ctx ends or the local database closes.
func Replicate(ctx context.Context, options Options) (Statistics, error) {
	if options.Client == nil {
		options.Client = &http.Client{Transport: &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			MaxIdleConnsPerHost: pipelineDepth + maxTransferCount + 2,
		}}
		defer options.Client.CloseIdleConnections()
	}
	r, err := newReplication(options)
	if err != nil {
		return Statistics{}, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-options.Local.Database().Closed():
			cancel(fmt.Errorf("local database %q: %w", options.Local.Database().Name(), store.ErrClosed))
		case <-ctx.Done():
		}
	}()
	err = r.runSessions(ctx)
	return r.statistics, err
}

func newReplication(options Options) (*replication, error) {
	remote, err := newRemoteDatabase(options.RemoteURL, options.Headers, options.Client)
	if err != nil {
		return nil, err
	}
	if options.Locks == nil {
		options.Locks = new(SessionLocks)
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	options.Logger = options.Logger.With("database", options.Local.Database().Name(), "remote", remote.url, "push", options.Push)
	r := &replication{Options: options, remote: remote, witness: &feedWitness{remote: remote, omitsLeaves: len(options.Selector)+len(options.Channels) > 0}}
	if r.checkpointID, err = computeCheckpointID(&options, remote.url); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	_, err = r.newDirection(nil) // validates the filters
	return r, err
}

func (r *replication) runSessions(ctx context.Context) error {
	for attemptCount := 1; ; attemptCount++ {
		writtenBefore, started := r.statistics.DocumentsWritten, time.Now()
		err := r.Locks.runExclusively(ctx, r.checkpointID, r.Continuous, r.runSession)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if errors.Is(err, errRetryDue) {
			attemptCount = 0
			continue
		}
		// After a missed quorum each session writes the same revisions again, which is no progress.
		hasProgressed := r.statistics.DocumentsWritten > writtenBefore && !errors.Is(err, errQuorumMissed)
		if hasProgressed || (r.Continuous && time.Since(started) > maxRetryDelay) {
			attemptCount = 1
		}
		if !r.Continuous && (attemptCount == maxAttemptCount || !isTransient(err)) {
			return err
		}
		r.statistics.LastError = err.Error()
		r.reportProgress()
		delay := generateRetryDelay(attemptCount)
		r.Logger.Warn("replication session failed", "error", err, "retry_delay", delay)
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func isTransient(err error) bool {
	if status := remote.GetStatusCode(err); status != 0 {
		return status >= http.StatusInternalServerError || status == http.StatusRequestTimeout ||
			status == http.StatusConflict || status == http.StatusTooManyRequests
	}
	return !errors.Is(err, ErrInvalidOptions) && !errors.Is(err, store.ErrForbidden) && !errors.Is(err, store.ErrDiskFull)
}

func (r *replication) reportProgress() {
	if r.OnProgress != nil {
		r.OnProgress(r.statistics)
	}
}
