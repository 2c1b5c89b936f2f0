package kv

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// RewriteThresholdDivisor skips a table of the last level while the newer data in its range is below 1/20 of its size.
const RewriteThresholdDivisor = 20

// EnableCompactions starts the automatic compactions, and lets manual ones proceed.
func (e *Engine) EnableCompactions() { e.scheduler.enable() }

// AreCompactionsEnabled reports whether EnableCompactions was called.
func (e *Engine) AreCompactionsEnabled() bool { return e.scheduler.isEnabled.Load() }

// IsLevelZeroDue reports whether Pebble compacts level 0 by itself, which it does from half its threshold of sublevels on.
func (e *Engine) IsLevelZeroDue() bool {
	return 2*int(e.Metrics().Levels[0].Sublevels) >= e.options.Tuning.getL0CompactionThreshold()
}

// isLevelZeroNegligible tells that compactions can wait for the next flush or request. Each Open flushes the few
// keys of the log, which span the base level, so that every second restart of an idle hub would rewrite that level.
func (e *Engine) isLevelZeroNegligible() bool {
	const extraSublevelCount = 4
	level, tuning := e.Metrics().Levels[0], e.options.Tuning
	return !tuning.IsSmall && e.IsLevelZeroDue() && level.TablesSize < minReclaimBytes && int(level.Sublevels) < tuning.getL0CompactionThreshold()+extraSublevelCount
}

// ListTables returns the tables of each level.
func (e *Engine) ListTables() ([][]pebble.SSTableInfo, error) { return e.db.SSTables() }

// EstimateDiskBytes returns the approximate size of [lower, upper) in the tables.
func (e *Engine) EstimateDiskBytes(lower, upper []byte) uint64 {
	size, _ := e.db.EstimateDiskUsage(lower, upper) // fails only for inverted bounds
	return size
}

// Compact compacts [lower, upper) in one step.
func (e *Engine) Compact(ctx context.Context, lower, upper []byte) error {
	e.scheduler.pacing.Load().end()
	return e.compact(ctx, lower, upper)
}

func (e *Engine) compact(ctx context.Context, lower, upper []byte) error {
	e.scheduler.resume()
	return errors.Join(e.db.Compact(ctx, lower, upper, false), e.Failure.Err())
}

// FlushMemtable writes the memtable to tables.
func (e *Engine) FlushMemtable(ctx context.Context) error {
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

// DropInitialMemtables lets the garbage collector free the small memtables with which Pebble starts, once it uses one of the full size.
// Without cgo they are on the heap, and the array behind Pebble's queue refers to them until appends have replaced it.
func (e *Engine) DropInitialMemtables(ctx context.Context) (err error) {
	// The queue reaches five memtables before its first flush, so the array has room for three more.
	const rotationCount = 4
	if e.db.Metrics().MemTable.Size < e.options.Tuning.MemtableBytes || e.hasDroppedInitialMemtables.Swap(true) {
		return nil
	}
	for index := 0; index < rotationCount && err == nil; index++ {
		err = e.FlushMemtable(ctx)
	}
	return err
}

// ListCompactionRanges divides [lower, upper) at the tables of the last level. highWatermark is the newest write in any of its tables.
func (e *Engine) ListCompactionRanges(lower, upper []byte) (ranges []Range, highWatermark pebble.SeqNum, err error) {
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(lower, upper))
	if err != nil {
		return nil, 0, err
	}
	for _, table := range slices.Concat(levels...) {
		highWatermark = max(highWatermark, table.LargestSeqNum)
	}
	tables := levels[len(levels)-1]
	for _, table := range tables[min(1, len(tables)):] {
		ranges, lower = append(ranges, Range{Lower: lower, Upper: table.Smallest.UserKey}), table.Smallest.UserKey
	}
	return append(ranges, Range{Lower: lower, Upper: upper}), highWatermark, nil
}

// IsWorthRewriting compares the newer data in bounds with the data in the last level.
func (e *Engine) IsWorthRewriting(bounds Range) (bool, error) {
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(bounds.Lower, bounds.Upper), pebble.WithApproximateSpanBytes())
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
	return newerBytes*RewriteThresholdDivisor > lastLevelBytes, err
}

// CompactRange moves the writes up to highWatermark in bounds to the last level, one table per step, highest level first.
func (e *Engine) CompactRange(ctx context.Context, bounds Range, highWatermark pebble.SeqNum, throttle Throttle) error {
	for ctx.Err() == nil {
		levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(bounds.Lower, bounds.Upper))
		if err != nil {
			return err
		}
		tables := slices.Concat(levels[:len(levels)-1]...)
		index := slices.IndexFunc(tables, func(table pebble.SSTableInfo) bool { return table.SmallestSeqNum <= highWatermark })
		if index < 0 {
			return nil
		}
		// Pebble flushes a memtable that has any key in the requested range, and every second flush, however
		// small, makes it rewrite the whole base level. One key selects the table, and is rarely in a memtable.
		key := slices.MaxFunc([][]byte{bounds.Lower, tables[index].Smallest.UserKey}, bytes.Compare)
		if err := e.runPacedStep(ctx, throttle, func() error { return e.compact(ctx, key, ComputeSuccessor(key)) }); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// minReclaimBytes leaves the tables of a small deleted range to the automatic compactions.
const minReclaimBytes = 256 << 10

// ReclaimRange compacts a deleted range in the background. Without further writes, Pebble would keep its tables.
func (e *Engine) ReclaimRange(lower, upper []byte) {
	if e.EstimateDiskBytes(lower, upper) < minReclaimBytes || e.Acquire() != nil {
		return
	}
	go func() {
		defer e.Release()
		ctx, cancel := e.Closing.BindContext(context.Background())
		defer cancel()
		_ = e.Compact(ctx, lower, upper) // a failure is also reported as a background error
	}()
}
