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

// maxCompactionPause keeps a suspended process or a stalled disk from prolonging the pause between steps.
const maxCompactionPause = time.Second

// rewriteThresholdDivisor skips a table of the last level while the newer data in its range is below 1/50 of its size.
const rewriteThresholdDivisor = 50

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
	return r.scan(newPrefixRange(r.database.space.appendPrefix(nil, kindPointer)), func(key, value []byte) error {
		pointer, err := decodePointer(value)
		if err != nil || pointer.flags&flagAttachments == 0 {
			return errors.Join(err, ctx.Err())
		}
		id := string(key[keyPrefixLength:])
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

// compactTables compacts the database one table of the last level at a time, and pauses after each
// for as long as it took. It needs little free space and leaves room for the compactions that writes depend on.
func (d *Database) compactTables(ctx context.Context) error {
	if err := d.acquire(); err != nil {
		return err
	}
	defer d.engine.release()
	if d.engine.readOnlyCause != nil {
		return d.engine.readOnlyCause
	}
	steps, err := d.planCompaction(ctx)
	if err != nil {
		return classifyError(err)
	}
	var pause time.Duration
	for _, step := range steps {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return ctx.Err()
		}
		start := time.Now()
		if err := errors.Join(d.engine.db.Compact(ctx, step.lower, step.upper, false), d.engine.failure.get()); err != nil {
			return classifyError(err)
		}
		pause = min(time.Since(start), maxCompactionPause)
	}
	return nil
}

// planCompaction returns the ranges worth rewriting. Unlike in other keyRanges, upper is inclusive.
func (d *Database) planCompaction(ctx context.Context) ([]keyRange, error) {
	flushed, err := d.engine.db.AsyncFlush()
	if err != nil {
		return nil, err
	}
	select {
	case <-flushed:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	lower, upper := d.space.getBounds()
	levels, err := d.engine.db.SSTables(pebble.WithKeyRangeFilter(lower, upper))
	if err != nil {
		return nil, err
	}
	tables := levels[len(levels)-1]
	if len(tables) <= 1 {
		return []keyRange{{lower: lower, upper: upper}}, nil
	}
	var steps []keyRange
	for index, table := range tables {
		step := keyRange{lower: lower, upper: table.Largest.UserKey}
		if index == len(tables)-1 {
			step.upper = upper
		}
		if bytes.Compare(step.lower, step.upper) >= 0 {
			continue
		}
		size, err := d.engine.db.EstimateDiskUsage(step.lower, step.upper)
		if err != nil {
			return nil, err
		}
		// The first and the last table may be shared with other databases, so their sizes say nothing.
		isShared := decodeKeyspace(table.Smallest.UserKey) != d.space || decodeKeyspace(table.Largest.UserKey) != d.space
		if isShared || size > table.Size+table.Size/rewriteThresholdDivisor {
			steps = append(steps, step)
		}
		lower = computeSuccessor(step.upper)
	}
	return steps, nil
}
