package couchclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"
)

// recorder turns page results into statistics and checkpoints.
type recorder struct {
	*checkpointer
	// through is the end of the pages that the statistics cover.
	through cursor
	// dirty is set while the statistics are ahead of the stored checkpoint.
	dirty bool
	// overflowed is set once Failures is incomplete. LastSequence then stays, so that the next
	// session meets the unlisted failures in the feed.
	overflowed bool
	// lowestFreeBytes belongs to hasSpaceForRetry.
	lowestFreeBytes uint64
	// retryTime is zero until the session has passed a page of the feed.
	startTime, retryTime time.Time
	// hasReachedEnd is set once the session has reached the end of the feed.
	hasReachedEnd bool
}

// errRetryDue ends a continuous session, because the next one begins with the failed revisions.
var errRetryDue = errors.New("restarting to retry the failed revisions")

// retryDelayFactor keeps retries a small share of the work, also where each session reads the whole feed.
const retryDelayFactor = 10

// isRetryDue waits for the end of the feed if the next session would not resume at this one's position.
func (r *recorder) isRetryDue() bool {
	return r.Continuous && (len(r.statistics.Failures) > 0 || r.overflowed) && !r.retryTime.IsZero() && !time.Now().Before(r.retryTime) &&
		(r.hasReachedEnd || !r.overflowed && !r.isDisabled())
}

func (r *recorder) recordResults(ctx context.Context, results <-chan *pageResult) error {
	timer := time.NewTimer(idleVerifyInterval)
	defer timer.Stop()
	r.startTime = time.Now()
	r.lowestFreeBytes = r.Local.Database().MeasureFreeBytes()
	var (
		current *pageResult
		done    chan struct{}
		queue   = results
		// started is set once the retry page is complete: only then is Failures up to date.
		started, scheduled bool
	)
	for {
		select {
		case current = <-queue:
			if current == nil {
				return r.flushCheckpoint(ctx)
			}
			queue, done = nil, current.done
		case <-done:
			queue, done, started = results, nil, true
			r.addResult(current)
			if r.dirty && !scheduled {
				scheduled = true
				timer.Reset(checkpointInterval)
			}
		case <-timer.C:
			var err error
			if started && r.dirty {
				err = r.flushCheckpoint(ctx)
			} else {
				err = cmp.Or(r.verifyRemote(ctx), r.witness.verifyChanges(ctx))
			}
			if err != nil {
				return err
			}
			if r.hasSpaceForRetry() || r.isRetryDue() {
				return errRetryDue
			}
			scheduled = false
			timer.Reset(idleVerifyInterval)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (r *recorder) addResult(result *pageResult) {
	statistics := &r.statistics
	// The retry page and the feed both list a document that was edited after its failure.
	result.failures = slices.DeleteFunc(result.failures, func(failure Failure) bool {
		return slices.ContainsFunc(statistics.Failures, func(listed Failure) bool { return listed.ID == failure.ID && listed.Revision == failure.Revision })
	})
	statistics.DocumentsRead += int64(result.writtenCount + len(result.failures))
	statistics.DocumentsWritten += int64(result.writtenCount)
	statistics.PendingCount = result.pendingCount
	statistics.WriteFailures += int64(len(result.failures))
	for _, failure := range result.failures {
		r.Logger.Warn("revision was not replicated", "id", failure.ID, "revision", failure.Revision, "reason", failure.Reason)
	}
	isFirstEnd := result.last && !r.hasReachedEnd
	if isFirstEnd || r.retryTime.IsZero() && result.end != r.through {
		r.retryTime = time.Now().Add(min(max(idleVerifyInterval, retryDelayFactor*time.Since(r.startTime)), time.Hour))
	}
	r.hasReachedEnd = r.hasReachedEnd || result.last
	r.overflowed = r.overflowed || len(statistics.Failures)+len(result.failures) > maxFailureCount
	if !r.overflowed {
		statistics.Failures = append(statistics.Failures, result.failures...)
		r.dirty = r.dirty || r.through != result.end
		r.through, statistics.LastSequence = result.end, result.end.Sequence
	}
	if r.dirty || result.last {
		statistics.LastError = ""
	}
	r.reportProgress()
}

func (r *recorder) flushCheckpoint(ctx context.Context) error {
	if !r.dirty {
		return nil
	}
	r.dirty = false
	return r.saveCheckpoints(ctx, r.through, r.statistics.Failures)
}
