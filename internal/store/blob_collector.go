package store

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

const (
	// collectionInterval is the least time between two background passes.
	collectionInterval = 500 * time.Millisecond
	// collectionRetryDelay follows a pass that failed, or that a backup prevented.
	collectionRetryDelay = 5 * time.Second
	// maintenanceInterval separates the runs of runMaintenance in a database that takes writes.
	maintenanceInterval = time.Hour
	collectionBatchSize = 256
)

// A collectionPolicy says how long a blob without a reference stays.
type collectionPolicy struct {
	// gracePeriod lets a peer that has just received a state start to fetch its attachments.
	gracePeriod time.Duration
	// leaseTimeout shortens the timeout of every lease.
	leaseTimeout time.Duration
}

var (
	policyDefault = collectionPolicy{gracePeriod: 5 * time.Second, leaseTimeout: downloadLeaseTimeout}
	// policyCompaction answers a request.
	policyCompaction = collectionPolicy{leaseTimeout: downloadLeaseTimeout}
	// policyLowSpace applies when an attachment does not fit, and policyDiskFull below the reserve.
	policyLowSpace = collectionPolicy{leaseTimeout: time.Hour}
	policyDiskFull = collectionPolicy{}
)

// A blobCollector removes the candidates of a blobIndex that have no reference, lease or pin.
// It runs a timer only while a candidate waits for one.
type blobCollector struct {
	index *blobIndex
	// maintenanceWake starts runMaintenance, which last did so at the Unix time lastMaintenance.
	maintenanceWake chan struct{}
	lastMaintenance atomic.Int64
	reclaimer       spaceReclaimer
}

func newBlobCollector(index *blobIndex) *blobCollector {
	return &blobCollector{index: index, maintenanceWake: make(chan struct{}, 1), reclaimer: spaceReclaimer{wake: make(chan struct{}, 1)}}
}

// start runs the collector until the database closes. It must precede any download.
func (c *blobCollector) start() {
	d := c.index.database
	d.blobs.ledger.database.Store(d)
	var partials []blob.Partial
	for key := range c.index.leases.entries {
		if key.kind == leaseDownload {
			partials = append(partials, key.getPartial())
		}
	}
	c.logFailure("removing abandoned downloads failed", d.blobs.RetainPartials(partials))
	c.requestMaintenance()
	c.reclaimer.database = d
	for _, task := range []func(){c.runPasses, c.runMaintenance, c.reclaimer.runUntilClosed} {
		d.engine.store.collectors.Go(task)
	}
}

func (c *blobCollector) logFailure(message string, err error) {
	if d := c.index.database; err != nil && d.closed.Err() == nil && !errors.Is(err, ErrDiskFull) {
		d.engine.store.options.Logger.Warn(message, "database", d.name, "error", err.Error())
	}
}

func (c *blobCollector) runPasses() {
	d := c.index.database
	for {
		policy := policyDefault
		if d.engine.store.checkFreeSpace() != nil {
			policy = policyDiskFull
		}
		var timer <-chan time.Time
		if delay := c.tryCollect(policy); delay > 0 {
			timer = time.After(delay)
		}
		if d.acquire() == nil {
			d.engine.store.adjustBallast()
			d.engine.Release()
		}
		select {
		case <-c.index.wake:
		case <-timer:
		case <-d.closed.Done():
			return
		}
		select {
		case <-time.After(collectionInterval):
		case <-d.closed.Done():
			return
		}
	}
}

// tryCollect runs a pass unless a backup is running. It returns the delay until the next pass, or 0 if none is needed.
func (c *blobCollector) tryCollect(policy collectionPolicy) time.Duration {
	if !c.index.hasEntries() {
		return 0
	}
	s := c.index.database.engine.store
	s.collectionSemaphore <- struct{}{}
	defer func() { <-s.collectionSemaphore }()
	lock := s.blobCollection
	if !lock.TryAcquire(math.MaxInt32) {
		return collectionRetryDelay
	}
	defer lock.Release(math.MaxInt32)
	delay, err := c.collect(policy)
	c.logFailure("removing attachments failed", err)
	if err != nil {
		return collectionRetryDelay
	}
	return delay
}

func (x *blobIndex) hasEntries() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return len(x.candidates)+len(x.leases.entries) > 0
}

// A dueBlob is a candidate as a pass found it.
type dueBlob struct {
	sha       [32]byte
	candidate *candidate
}

// collect requires all of Store.blobCollection. It returns the delay until the next candidate is due, or 0.
func (c *blobCollector) collect(policy collectionPolicy) (delay time.Duration, err error) {
	x := c.index
	x.releaseLeases(func(leases *leaseTable) (expired []leaseKey) {
		for key, l := range leases.entries {
			if policy.computeLeaseDelay(key, l) <= 0 {
				expired = append(expired, key)
			}
		}
		return expired
	})
	if x.phase.Load() < phaseReferences {
		return 0, nil
	}
	due, delay := x.listDueBlobs(policy)
	if len(due) == 0 {
		return delay, nil
	}
	var sequence uint64
	for _, b := range due {
		sequence = max(sequence, b.candidate.sequence)
	}
	return delay, c.removeDueBlobs(due, sequence)
}

// removeDueBlobs takes the last sequence that may have deleted a reference to any of due.
func (c *blobCollector) removeDueBlobs(due []dueBlob, sequence uint64) (err error) {
	x := c.index
	// A power loss must not bring back a reference to a removed file.
	if err := x.waitForCandidates(); err != nil {
		return err
	}
	x.collectedSequence.Store(max(x.collectedSequence.Load(), sequence))
	for batch := range slices.Chunk(due, collectionBatchSize) {
		// On a full disk each batch fails to commit, but removes its files.
		err = errors.Join(err, c.removeBlobs(batch))
	}
	return err
}

// waitForCandidates waits until the commits of all current candidates are durable.
func (x *blobIndex) waitForCandidates() error {
	e := x.database.engine
	return errors.Join(e.WaitForPrepared(), e.Failure.Err())
}

func (p collectionPolicy) computeLeaseDelay(key leaseKey, l lease) time.Duration {
	return min(key.getTimeout(l), p.leaseTimeout) - time.Since(l.lastUse).Abs()
}

// listDueBlobs also returns the delay until another candidate is due, or 0. Unless it is superseded, the lease
// of a download lasts too long for a timer: a later pass finds that it has expired.
func (x *blobIndex) listDueBlobs(policy collectionPolicy) (due []dueBlob, nextDelay time.Duration) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for sha, c := range x.candidates {
		delay := policy.gracePeriod - time.Since(c.time).Abs()
		for key := range x.leases.byBlob[sha] {
			delay = max(delay, policy.computeLeaseDelay(key, x.leases.entries[key]))
		}
		// After a crash or a restore, a leased blob may be counted and have no file.
		if delay <= 0 || !x.hasListedCandidates && c.time.IsZero() {
			due = append(due, dueBlob{sha, c})
		}
		if delay > 0 && delay <= serveLeaseTimeout && (nextDelay == 0 || delay < nextDelay) {
			nextDelay = delay
		}
	}
	for key, l := range x.leases.entries {
		if delay := policy.computeLeaseDelay(key, l); l.isSuperseded && delay > 0 && (nextDelay == 0 || delay < nextDelay) {
			nextDelay = delay // A partial file has no candidate.
		}
	}
	x.hasListedCandidates = true
	return due, nextDelay
}

// isStillDue reports whether b has gained no new candidate since it was listed, and has no leased file.
func (x *blobIndex) isStillDue(b dueBlob) bool {
	x.mutex.Lock()
	isUnchanged, isLeased := x.candidates[b.sha] == b.candidate, len(x.leases.byBlob[b.sha]) > 0
	x.mutex.Unlock()
	return isUnchanged && (!isLeased || x.database.blobs.IsAbsent(b.sha))
}

// removeBlobs removes the files that are garbage, and only then the candidates, also those that have a reference.
func (c *blobCollector) removeBlobs(due []dueBlob) error {
	x, d := c.index, c.index.database
	names := make([]string, len(due))
	for index, b := range due {
		names[index] = string(b.sha[:])
	}
	defer x.locks.unlock(x.locks.lock(names))
	return d.read(func(r *reader) (err error) {
		var resolved []dueBlob
		removedBytes := make(map[[32]byte]int64)
		for _, b := range due {
			var isReferenced bool
			var fileBytes int64
			isRemoved, removeError := d.blobs.Remove(b.sha, func() (_ bool, err error) {
				if fileBytes, err = r.readFileBytes(b.sha); err == nil {
					// A writer pins a blob until its reference is applied, so this sees every reference.
					isReferenced, err = x.isReferenced(b.sha)
				}
				return !isReferenced && x.isStillDue(b), err
			})
			if isRemoved {
				removedBytes[b.sha] = fileBytes
			}
			if isRemoved || isReferenced {
				resolved = append(resolved, b)
			} else if !errors.Is(removeError, blob.ErrPinned) && err == nil {
				err = removeError
			}
		}
		if syncError := d.blobs.SyncRemovals(); syncError != nil {
			return errors.Join(err, syncError)
		}
		return errors.Join(err, x.commitRemovals(resolved, removedBytes))
	})
}

func (x *blobIndex) commitRemovals(resolved []dueBlob, removedBytes map[[32]byte]int64) error {
	// A crash that undoes this commit only repeats the pass.
	return x.database.applyKeys(kv.Commit{IsLazy: true}, func(batch kv.Batch) {
		var totalBytes int64
		for sha, fileBytes := range removedBytes {
			totalBytes += fileBytes
			batch.Delete(x.database.space.AppendBlobKey(nil, layout.SectionFile, sha[:]))
		}
		x.addFileBytes(batch, -totalBytes)
		for _, b := range resolved {
			if x.findCandidate(b.sha) == b.candidate {
				x.deleteCandidate(batch, b.sha)
			}
		}
	})
}

func (c *blobCollector) requestMaintenance() {
	c.lastMaintenance.Store(time.Now().Unix())
	notify.Send(c.maintenanceWake)
}

// noteWrite stands in for a periodic timer: a database without writes needs no more space.
func (c *blobCollector) noteWrite(now time.Time) {
	if now.Sub(time.Unix(c.lastMaintenance.Load(), 0)).Abs() >= maintenanceInterval {
		c.requestMaintenance()
	}
}

// runMaintenance does the work that may take long: it completes the index, and expires staged bodies and leases.
func (c *blobCollector) runMaintenance() {
	d := c.index.database
	for sweepTime := time.Now().Round(0); ; {
		select {
		case <-c.maintenanceWake:
		case <-d.closed.Done():
			return
		}
		ctx, cancel := d.closed.BindContext(context.Background())
		// Until a recovery ends, a file without a reference may belong to a document that is about to return.
		if err := c.index.rebuild(ctx, c.index.phase.Load(), !d.NeedsRecovery()); err != nil {
			c.logFailure("indexing attachments failed", err)
		} else {
			c.logFailure("copying the references of attachments failed", d.updateReferenceSnapshot(ctx))
		}
		c.logFailure("expiring retained attachments failed", d.expireRetainedBlobs(ctx))
		c.logFailure("expiring staged content failed", d.staging.expireItems(ctx, stagedLifetime))
		// The cost of a start or of a requested run must not grow with the unfinished transfers.
		if time.Since(sweepTime).Abs() >= maintenanceInterval || d.staging.index.isEmpty() {
			sweepTime = time.Now().Round(0)
			c.logFailure("expiring staged bodies failed", d.staging.sweepValues(ctx))
		}
		cancel()
		if c.index.hasEntries() || d.AttachmentBytes() > 0 {
			notify.Send(c.index.wake)
		}
	}
}
