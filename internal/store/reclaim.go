package store

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store/kv"
)

const (
	// reclamationDelay lets the drops of one sync round accumulate, and reclamationPauseFactor
	// times the duration of a run must pass before the next.
	reclamationDelay, reclamationPauseFactor = 5 * time.Second, 20
	// compactionMarginBytes covers a new log, the manifest and the indexes of the tables.
	compactionMarginBytes = 512 << 10
	// smallCompactionTableCount is the usual output of one compaction of a small store. After one that did not fit, all live keys must.
	smallCompactionTableCount = 8
	// minReclaimedDropCount is the lowest number of drops that starts a compaction.
	minReclaimedDropCount = 4096
)

// A spaceReclaimer frees, after a write was short of space or most documents were dropped, what costs more than a pass of the blobCollector:
// files that the blob index does not cover, idle staged content, and obsolete data in the tables.
type spaceReclaimer struct {
	database *Database
	wake     chan struct{}
	// compactedChangeCount is the result of countChanges before the last compaction.
	compactedChangeCount uint64
	// droppedCount counts the drops since the last compaction, or since the store was opened.
	droppedCount atomic.Uint64
}

func (s *Store) requestReclamation() {
	for _, d := range s.getOpenDatabases() {
		notify.Send(d.collector.reclaimer.wake)
	}
}

func (r *spaceReclaimer) runUntilClosed() {
	d := r.database
	ctx, cancel := d.closed.BindContext(context.Background())
	defer cancel()
	if d.engine.store.checkFreeSpace() != nil {
		notify.Send(r.wake)
	}
	for delay := reclamationDelay; ; {
		select {
		case <-r.wake:
		case <-ctx.Done():
			return
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
		startTime := time.Now()
		d.collector.logFailure("reclaiming disk space failed", r.reclaimSpace(ctx))
		delay = max(reclamationDelay, reclamationPauseFactor*time.Since(startTime))
	}
}

func (r *spaceReclaimer) noteDrop(d *Database) {
	if r.droppedCount.Add(1); r.hasDroppedMost(d) {
		notify.Send(r.wake)
	}
}

// hasDroppedMost limits the cost of the compactions to a constant for each drop.
func (r *spaceReclaimer) hasDroppedMost(d *Database) bool {
	counters := d.feed.durable.Load()
	return r.droppedCount.Load() >= max(minReclaimedDropCount, counters.Live+counters.Deleted)
}

func (r *spaceReclaimer) countChanges() uint64 {
	return r.database.feed.appliedSequence.Load() + r.database.staging.index.removalCount.Load()
}

func (r *spaceReclaimer) reclaimSpace(ctx context.Context) error {
	d, e := r.database, r.database.engine
	removalCount := d.staging.index.removalCount.Load()
	err := errors.Join(d.staging.expireItems(ctx, policyLowSpace.leaseTimeout), d.expireRetainedBlobs(ctx))
	if e.isOutOfSpace() && d.blobIndex.phase.Load() < phaseFiles {
		err = errors.Join(err, d.compactor.collectBlobs(ctx))
	}
	// Pebble compacts only after further writes, which a full disk refuses. A hub's tables are too large to rewrite unasked.
	changeCount, needsSpace := r.countChanges(), e.isOutOfSpace() || d.staging.index.removalCount.Load() > removalCount || r.hasDroppedMost(d)
	if needsSpace && changeCount != r.compactedChangeCount && e.store.options.Profile != ProfileServer && d.compactor.makeSpaceForCompaction() {
		r.compactedChangeCount = changeCount
		r.droppedCount.Store(0)
		err = errors.Join(err, d.compactor.compactTables(ctx, true))
	}
	return err
}

// hasCompactionReserve is false for a small store, whose reserve may be smaller than one compaction.
func (s *Store) hasCompactionReserve(level spaceLevel) bool {
	return !s.tuning.IsSmall && s.checkSpace(0, level) == nil
}

// removeObsoleteFiles removes flushed logs and the output of interrupted compactions, which Pebble does only after
// it has written a table. It requires that repairFiles has validated the manifest, and reports whether it freed space.
func (s *Store) removeObsoleteFiles(readOnlyCause error) (hasRemoved bool) {
	e, err := s.openEngine(engineDirectoryName, readOnlyCause)
	if err != nil {
		return false
	}
	levels, err := e.ListTables()
	directory := s.joinPath(engineDirectoryName)
	names, listError := s.options.FS.List(directory)
	if errors.Join(err, listError, e.Close(ErrClosed), s.syncLogs(), integrity.SyncDirectory(s.options.FS, directory)) != nil {
		return false
	}
	isLive := make(map[string]bool)
	for _, table := range slices.Concat(levels...) {
		isLive[table.BackingSSTNum.String()+".sst"] = true
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") || isLive[name] })
	_ = s.inspectFiles(false, func(inspection *integrity.Inspection) error { // After an error the logs stay.
		names = append(names, inspection.ListFlushedLogs()...)
		return nil
	})
	for _, name := range names {
		if s.options.FS.Remove(s.joinPath(engineDirectoryName, name)) == nil {
			hasRemoved = true
		}
	}
	return hasRemoved
}

// makeSpaceForCompaction is hasSpaceForCompaction, and first removes a ballast that has the room for one.
func (c *compactor) makeSpaceForCompaction() bool {
	s := c.database.engine.store
	return c.hasSpaceForCompaction() ||
		s.tuning.IsSmall && s.ballast.size.Load() >= smallCompactionTableCount*s.tuning.TableBytes && s.ballast.release() && c.hasSpaceForCompaction()
}

// hasSpaceForCompaction reports whether the output of a flush and of a compaction fits.
func (c *compactor) hasSpaceForCompaction() bool {
	d := c.database
	freeBytes := d.MeasureFreeBytes()
	if s := d.engine.store; !s.hasRunOutOfSpace.Load() {
		if s.hasCompactionReserve(spaceForCompactions) || s.tuning.IsSmall && freeBytes >= uint64(smallCompactionTableCount*s.tuning.TableBytes) {
			return true
		}
	}
	return d.read(func(r *reader) error {
		requiredBytes := d.engine.Metrics().WAL.Size + compactionMarginBytes
		return r.scan(kv.Range{}, func(key, value []byte) error {
			requiredBytes += uint64(len(key) + len(value))
			if requiredBytes > freeBytes {
				return ErrDiskFull
			}
			return nil
		})
	}) == nil
}
