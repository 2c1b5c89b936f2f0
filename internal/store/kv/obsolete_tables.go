package kv

import "time"

const (
	// Obsolete tables may take the largest of minObsoleteLimitBytes, obsoleteLimitMemtables memtables and the live tables' size.
	minObsoleteLimitBytes  = 16 << 20
	obsoleteLimitMemtables = 4
	deletionPollInterval   = 10 * time.Millisecond
)

// waitForDeletions blocks a flush, and thereby writes, while the obsolete tables exceed their limit.
// Pebble deletes them on one goroutine, and by itself lets it fall 1,000 flushes and compactions behind.
// It waits only during a deletion, because Pebble may not start the next one before the flush ends.
// A deletion that blocks it for StallTimeout fails the engine.
func (e *Engine) waitForDeletions() {
	for e.isBehindOnDeletions() {
		stop := watchStall(e.fs.failure)
		for count := e.fs.completedRemoveCount.Load(); count == e.fs.completedRemoveCount.Load() && e.isBehindOnDeletions(); {
			time.Sleep(deletionPollInterval)
		}
		stop()
	}
}

func (e *Engine) isBehindOnDeletions() bool {
	if e.fs.runningRemoveCount.Load() == 0 || !e.isOpen.Load() || e.Failure.Err() != nil {
		return false
	}
	tables := e.Metrics().Table
	return tables.ObsoleteSize > max(minObsoleteLimitBytes, obsoleteLimitMemtables*e.options.Tuning.MemtableBytes, tables.Local.LiveSize)
}
