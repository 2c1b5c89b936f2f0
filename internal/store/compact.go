package store

import (
	"bytes"
	"context"
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/portmere/coppice/internal/revtree"
)

// stagedBodyLifetime exceeds the three weeks that a tablet may stay offline.
const stagedBodyLifetime = 30 * 24 * time.Hour

// rewriteThresholdDivisor skips a table of the last level while the newer data in its range is below 1/20 of its size.
const rewriteThresholdDivisor = 20

// Compact reclaims space while the database stays online. It prunes documents to a lowered
// revs_limit, expires staged bodies, removes unreferenced blobs and rewrites the tables at a
// limited rate. Concurrent calls run one after another.
func (d *Database) Compact(ctx context.Context) error {
	select {
	case d.compactionSemaphore <- struct{}{}:
		defer func() { <-d.compactionSemaphore }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, cancel := d.closed.bindContext(ctx)
	defer cancel()
	for _, step := range []func(context.Context) error{d.collectBlobs, d.expireStagedBodies, d.pruneDocuments, d.compactTables} {
		// A full disk refuses the small writes of one step, but the other steps can still free space.
		if err := step(ctx); ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil && !errors.Is(err, ErrDiskFull) {
			return err
		}
	}
	return d.engine.readOnlyCause
}

func (d *Database) expireStagedBodies(ctx context.Context) error {
	return d.scanPaged(newPrefixRange(d.space.appendPrefix(nil, kindStaged)), func(key, value []byte) error {
		if stagedAt, _, err := decodeStaged(value); err == nil && time.Since(stagedAt).Abs() < stagedBodyLifetime {
			return ctx.Err()
		}
		return d.commitKeys(func(batch writeBatch) { batch.delete(key) })
	})
}

func (d *Database) pruneDocuments(ctx context.Context) error {
	if !d.settings.Load().NeedsPruning {
		return nil
	}
	limit := d.RevsLimit()
	err := d.scanPaged(newPrefixRange(d.space.appendPrefix(nil, kindPointer)), func(key, value []byte) error {
		pointer, err := decodePointer(value)
		var entry Entry
		if err != nil || pointer.isStub() || pointer.fillEntry(&entry, true) != nil ||
			entry.LeafCount == 1 && entry.Winner.Generation() <= uint64(limit) {
			return errors.Join(err, ctx.Err())
		}
		id := string(key[keyPrefixLength:])
		return d.update([]string{id}, new(durabilityPoint), func(t *transaction) error {
			c := t.byID[id]
			if err := t.load(c); err != nil {
				return err
			}
			c.isRewritten = c.state.Prune(t.buildOptions(c, nil))
			return ctx.Err()
		})
	})
	if err != nil {
		return err
	}
	return d.updateSettings(func(s *settings) error {
		s.NeedsPruning = s.RevsLimit < limit
		return nil
	})
}

// collectBlobs removes nothing if any document with attachments is unreadable.
func (d *Database) collectBlobs(ctx context.Context) error {
	lock := d.engine.store.blobCollection
	if err := lock.Acquire(ctx, math.MaxInt32); err != nil {
		return err
	}
	defer lock.Release(math.MaxInt32)
	_, err := d.blobs.Collect(ctx, func(add func([32]byte)) error {
		return d.read(func(r *reader) error {
			if err := r.visitAttachments(ctx, func(attachment *revtree.Attachment) { add(attachment.SHA256) }); err != nil {
				return err
			}
			return d.WaitUntilDurable()
		})
	})
	return err
}

// visitAttachments visits the attachments of every leaf in the snapshot.
func (r *reader) visitAttachments(ctx context.Context, visit func(*revtree.Attachment)) error {
	return r.scan(newPrefixRange(r.database.space.appendPrefix(nil, kindAttached)), func(key, _ []byte) error {
		id := string(key[keyPrefixLength:])
		pointer, err := r.readHeader(id)
		if err != nil {
			return err
		}
		state, err := r.loadPrivateState(id, &pointer)
		if err != nil {
			return r.database.noteReadError(id, err)
		}
		for _, leaf := range state.Leaves() {
			for index := range leaf.Attachments {
				visit(&leaf.Attachments[index])
			}
		}
		return ctx.Err()
	})
}

// compactTables compacts the database one table of the last level at a time, so it
// needs little free space and leaves room for the compactions that writes depend on.
func (d *Database) compactTables(ctx context.Context) error {
	if err := d.acquire(); err != nil {
		return err
	}
	defer d.engine.release()
	if d.engine.readOnlyCause != nil {
		return d.engine.readOnlyCause
	}
	ends, err := d.listCompactionSteps(ctx)
	if err != nil {
		return classifyError(err)
	}
	lower, _ := d.space.getBounds()
	for _, end := range ends {
		isWorthwhile, err := d.engine.isWorthRewriting(lower, end)
		if err == nil && isWorthwhile {
			err = d.engine.store.runThrottled(ctx, func() error {
				return errors.Join(d.engine.db.Compact(ctx, lower, end, false), d.engine.failure.get())
			})
		}
		if err != nil {
			return classifyError(err)
		}
		lower = computeSuccessor(end)
	}
	return nil
}

// listCompactionSteps flushes the memtable if it holds a significant share of the data, and
// returns the inclusive ends of the ranges to compact.
func (d *Database) listCompactionSteps(ctx context.Context) ([][]byte, error) {
	if d.engine.db.Metrics().WAL.Size*rewriteThresholdDivisor > d.EstimateDiskBytes() {
		if err := d.engine.store.runThrottled(ctx, func() error { return d.engine.flushMemtable(ctx) }); err != nil {
			return nil, err
		}
	}
	lower, upper := d.space.getBounds()
	levels, err := d.engine.db.SSTables(pebble.WithKeyRangeFilter(lower, upper))
	if err != nil {
		return nil, err
	}
	var ends [][]byte
	tables := levels[len(levels)-1]
	for _, table := range tables[:max(0, len(tables)-1)] {
		if end := table.Largest.UserKey; bytes.Compare(lower, end) < 0 {
			ends, lower = append(ends, end), computeSuccessor(end)
		}
	}
	return append(ends, upper), nil
}

func (e *engine) flushMemtable(ctx context.Context) error {
	flushed, err := e.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// isWorthRewriting compares the newer data in a key range with the data in the last level.
func (e *engine) isWorthRewriting(lower, upper []byte) (bool, error) {
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(lower, upper), pebble.WithApproximateSpanBytes())
	var newerBytes, lastLevelBytes uint64
	for index, level := range levels {
		for _, table := range level {
			if index == len(levels)-1 {
				lastLevelBytes += table.ApproximateSpanBytes
			} else {
				newerBytes += table.ApproximateSpanBytes
			}
		}
	}
	return newerBytes*rewriteThresholdDivisor > lastLevelBytes, err
}

// minReclaimBytes leaves the tables of a small deleted database to the automatic compactions.
const minReclaimBytes = 256 << 10

// reclaimKeyspace compacts a deleted database in the background. Without further writes, Pebble would keep its tables.
func (e *engine) reclaimKeyspace(space keyspace) {
	lower, upper := space.getBounds()
	if size, _ := e.db.EstimateDiskUsage(lower, upper); size < minReclaimBytes || e.acquire() != nil {
		return
	}
	go func() {
		defer e.release()
		ctx, cancel := e.closing.bindContext(context.Background())
		defer cancel()
		_ = e.db.Compact(ctx, lower, upper, false) // a failure is also reported as a background error
	}()
}
