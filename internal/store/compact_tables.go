package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// rewriteThresholdDivisor skips a table of the last level while the newer data in its range is below 1/20 of its size.
const rewriteThresholdDivisor = 20

// compactTables compacts the database one table of the last level at a time, so it
// needs little free space and leaves room for the compactions that writes depend on.
// isExhaustive also rewrites a table for little newer data, which may be the deletion of large values.
func (d *Database) compactTables(ctx context.Context, isExhaustive bool) error {
	e := d.engine
	if err := d.acquire(); err != nil {
		return err
	}
	defer e.release()
	if e.readOnlyCause != nil {
		return e.readOnlyCause
	}
	isDeferred := !e.scheduler.isEnabled.Load()
	if isDeferred && !d.hasSpaceForCompaction() {
		return fmt.Errorf("%w: the free space cannot hold the output of a compaction", ErrDiskFull)
	}
	if isDeferred || isExhaustive || e.db.Metrics().WAL.Size*rewriteThresholdDivisor > d.EstimateDiskBytes() {
		if err := e.store.runThrottled(ctx, func() error { return e.flushMemtable(ctx) }); err != nil {
			return classifyError(err)
		}
	}
	e.scheduler.enable()
	ranges, horizon, err := e.listCompactionRanges(d.space)
	for index := 0; index < len(ranges) && err == nil; index++ {
		var isWorthwhile bool
		if isWorthwhile, err = e.isWorthRewriting(ranges[index]); err == nil && (isWorthwhile || isExhaustive) {
			err = e.compactRange(ctx, ranges[index], horizon)
		}
	}
	return classifyError(err)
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

// listCompactionRanges divides space at the tables of the last level. horizon is the newest write in any of its tables.
func (e *engine) listCompactionRanges(space keyspace) (ranges []keyRange, horizon pebble.SeqNum, err error) {
	lower, upper := space.getBounds()
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(lower, upper))
	if err != nil {
		return nil, 0, err
	}
	for _, table := range slices.Concat(levels...) {
		horizon = max(horizon, table.LargestSeqNum)
	}
	tables := levels[len(levels)-1]
	for _, table := range tables[min(1, len(tables)):] {
		ranges, lower = append(ranges, keyRange{lower: lower, upper: table.Smallest.UserKey}), table.Smallest.UserKey
	}
	return append(ranges, keyRange{lower: lower, upper: upper}), horizon, nil
}

// isWorthRewriting compares the newer data in bounds with the data in the last level.
func (e *engine) isWorthRewriting(bounds keyRange) (bool, error) {
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(bounds.lower, bounds.upper), pebble.WithApproximateSpanBytes())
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

// compactRange moves the writes up to horizon in bounds to the last level, one table per step, highest level first.
func (e *engine) compactRange(ctx context.Context, bounds keyRange, horizon pebble.SeqNum) error {
	for ctx.Err() == nil {
		levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(bounds.lower, bounds.upper))
		if err != nil {
			return err
		}
		tables := slices.Concat(levels[:len(levels)-1]...)
		index := slices.IndexFunc(tables, func(table pebble.SSTableInfo) bool { return table.SmallestSeqNum <= horizon })
		if index < 0 {
			return nil
		}
		// Pebble flushes a memtable that has any key in the requested range, and every second flush, however
		// small, makes it rewrite the whole base level. One key selects the table, and is rarely in a memtable.
		key := slices.MaxFunc([][]byte{bounds.lower, tables[index].Smallest.UserKey}, bytes.Compare)
		if err := e.store.runThrottled(ctx, func() error {
			return errors.Join(e.db.Compact(ctx, key, computeSuccessor(key), false), e.failure.get())
		}); err != nil {
			return err
		}
	}
	return ctx.Err()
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
