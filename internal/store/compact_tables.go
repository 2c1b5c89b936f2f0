package store

import (
	"context"
	"fmt"

	"github.com/portmere/coppice/internal/store/kv"
)

// compactTables compacts the database one table of the last level at a time, so it
// needs little free space and leaves room for the compactions that writes depend on.
// isExhaustive also rewrites a table for little newer data, which may be the deletion of large values.
func (c *compactor) compactTables(ctx context.Context, isExhaustive bool) error {
	d := c.database
	e := d.engine
	if err := d.acquire(); err != nil {
		return err
	}
	defer e.Release()
	if e.ReadOnlyCause != nil {
		return e.ReadOnlyCause
	}
	isDeferred := !e.AreCompactionsEnabled()
	if isDeferred && !c.hasSpaceForCompaction() {
		return fmt.Errorf("%w: the free space cannot hold the output of a compaction", ErrDiskFull)
	}
	if isDeferred || isExhaustive || e.Metrics().WAL.Size*kv.RewriteThresholdDivisor > d.EstimateDiskBytes() {
		if err := e.store.throttle.RunStep(ctx, func() error { return e.FlushMemtable(ctx) }); err != nil {
			return kv.ClassifyError(err)
		}
		// The flush may have started an automatic compaction, which is throttled only during a step of this one.
		isExhaustive = isExhaustive || e.IsLevelZeroDue()
	}
	e.EnableCompactions()
	ranges, highWatermark, err := e.ListCompactionRanges(d.space.GetBounds())
	for index := 0; index < len(ranges) && err == nil; index++ {
		var isWorthwhile bool
		if isWorthwhile, err = e.IsWorthRewriting(ranges[index]); err == nil && (isWorthwhile || isExhaustive) {
			err = e.CompactRange(ctx, ranges[index], highWatermark, &e.store.throttle)
		}
	}
	return kv.ClassifyError(err)
}
