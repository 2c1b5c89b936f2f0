package couchclient

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/portmere/coppice/internal/store"
)

const (
	pageLength    = 500
	pipelineDepth = 8
	// maxBatchBytes is the size at which the bodies collected for one write are flushed.
	maxBatchBytes      = 4 << 20
	checkpointInterval = time.Second
	// idleVerifyInterval is how often an idle session checks the remote side for a rollback.
	idleVerifyInterval = 30 * time.Second
	maxFailureCount    = 1000
	maxReasonBytes     = 500
)

// change names leaf revisions of one document.
type change struct {
	id        string
	revisions []string
	// isDeleted tells that the remote source has no live leaf.
	isDeleted bool
	// needsResend overrides the answer of _revs_diff; see quorumMark.
	needsResend bool
}

// page is a section of the source's feed.
type page struct {
	changes []change
	// end is the point after the page.
	end cursor
	// last is set if the page reached the end of the feed.
	last         bool
	pendingCount *int64
	// isFull tells that a remote feed has returned as many rows as were requested.
	isFull bool
	// retry marks the page made of the failures of earlier sessions.
	retry bool
}

// direction is the half of the protocol that differs between push and pull. It serves one session.
type direction interface {
	// readPage returns the changes after start. With wait, it blocks until there are some.
	readPage(ctx context.Context, start cursor, wait bool) (page, error)
	// copyPage makes each missing revision durable on the target or records its failure.
	copyPage(ctx context.Context, p page, result *pageResult) error
}

// barrierWriter is checkpointer.writeBarrier.
type barrierWriter func(context.Context) error

func (r *replication) newDirection(writeBarrier barrierWriter) (direction, error) {
	if r.Push {
		return newPusher(&r.Options, r.remote, r.checkpointID, writeBarrier)
	}
	return newPuller(&r.Options, r.remote, r.witness, writeBarrier)
}

// pageResult accumulates the outcome of one page. Its methods are safe for concurrent use.
type pageResult struct {
	// deletedIDs has the documents of a pulled page that have no live leaf at the source. It changes only between batches.
	deletedIDs map[string]bool
	// parentChannels has store.Edit.ParentChannels for tombstones of the current batch.
	parentChannels map[revisionReference][]string

	end          cursor
	last         bool
	pendingCount *int64
	// done is closed once the page was copied without error.
	done chan struct{}

	mutex        sync.Mutex
	writtenCount int
	failures     []Failure
}

func (r *pageResult) addWritten(count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writtenCount += count
}

func (r *pageResult) addFailure(id, revision string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	reason := err.Error()
	reason = strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "")
	r.failures = append(r.failures, Failure{ID: id, Revision: revision, Reason: reason, isDiskFull: errors.Is(err, store.ErrDiskFull)})
}

// runSession replicates from the shared checkpoint until the feed ends or an error occurs.
func (r *replication) runSession(ctx context.Context) error {
	checkpoints, start, failures, err := r.loadCheckpoints(ctx)
	if err != nil {
		return err
	}
	direction, err := r.newDirection(checkpoints.writeBarrier)
	if err != nil {
		return err
	}
	// The session retries the listed failures, and counts those that repeat.
	r.statistics.WriteFailures -= int64(len(r.statistics.Failures))
	r.statistics.DocumentsRead -= int64(len(r.statistics.Failures))
	r.statistics.LastSequence, r.statistics.Failures = start.Sequence, nil

	// The results are queued in feed order, and the queue's capacity bounds the pages in flight.
	results := make(chan *pageResult, pipelineDepth-1)
	group, groupContext := errgroup.WithContext(ctx)
	startPage := func(p page) error {
		result := &pageResult{end: p.end, last: p.last, pendingCount: p.pendingCount, done: make(chan struct{})}
		select {
		case results <- result:
		case <-groupContext.Done():
			return groupContext.Err()
		}
		group.Go(func() error {
			if len(p.changes) > 0 {
				if err := direction.copyPage(groupContext, p, result); err != nil {
					return err
				}
			}
			close(result.done)
			return nil
		})
		return nil
	}
	group.Go(func() error {
		current := newRetryPage(start, failures)
		for {
			if err := startPage(current); err != nil {
				return err
			}
			if current.last && !r.Continuous {
				close(results)
				return nil
			}
			var err error
			if current, err = direction.readPage(groupContext, current.end, current.last); err != nil {
				return err
			}
		}
	})
	recorder := &recorder{checkpointer: checkpoints, through: start, dirty: len(failures) > 0}
	group.Go(func() error { return recorder.recordResults(groupContext, results) })
	return group.Wait()
}

func newRetryPage(start cursor, failures []Failure) page {
	p := page{end: start, retry: true}
	for _, failure := range failures {
		if count := len(p.changes); count == 0 || p.changes[count-1].id != failure.ID {
			p.changes = append(p.changes, change{id: failure.ID})
		}
		last := &p.changes[len(p.changes)-1]
		last.revisions = append(last.revisions, failure.Revision)
	}
	return p
}

// refusalError marks an error that concerns one revision only, and that repeating the request cannot cure.
type refusalError struct{ error }

func (r refusalError) Unwrap() error { return r.error }

func isRefusal(err error) bool { return errors.As(err, new(refusalError)) }

// recordRefusal records err and returns nil if it is a refusal. Otherwise it returns err.
func (r *pageResult) recordRefusal(id, revision string, err error) error {
	if !isRefusal(err) {
		return err
	}
	r.addFailure(id, revision, err)
	return nil
}

// runTransfers calls transfer for each item, concurrently within the limit that all pages share.
func runTransfers[T any](ctx context.Context, limit *semaphore.Weighted, items []T, transfer func(context.Context, T) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	for _, item := range items {
		if err := limit.Acquire(groupContext, 1); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			defer limit.Release(1)
			return transfer(groupContext, item)
		})
	}
	return group.Wait()
}
