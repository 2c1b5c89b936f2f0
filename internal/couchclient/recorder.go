package couchclient

import (
	"context"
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
}

func (r *recorder) recordResults(ctx context.Context, results <-chan *pageResult) error {
	timer := time.NewTimer(idleVerifyInterval)
	defer timer.Stop()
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
				err = r.verifyRemote(ctx)
			}
			if err != nil {
				return err
			}
			if r.hasSpaceForRetry() {
				return errSpaceGained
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
	statistics.DocumentsRead += int64(result.writtenCount + len(result.failures))
	statistics.DocumentsWritten += int64(result.writtenCount)
	statistics.PendingCount = result.pendingCount
	statistics.WriteFailures += int64(len(result.failures))
	for _, failure := range result.failures {
		r.Logger.Warn("revision was not replicated", "id", failure.ID, "revision", failure.Revision, "reason", failure.Reason)
	}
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
