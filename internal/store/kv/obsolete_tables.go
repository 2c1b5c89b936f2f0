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
// A wait of StallTimeout fails the engine.
func (e *Engine) waitForDeletions() {
	defer watchStall(e.fs.failure)()
	for e.fs.runningRemoveCount.Load() > 0 && e.isOpen.Load() && e.Failure.Err() == nil {
		tables := e.Metrics().Table
		if tables.ObsoleteSize <= max(minObsoleteLimitBytes, obsoleteLimitMemtables*e.options.Tuning.MemtableBytes, tables.Local.LiveSize) {
			return
		}
		time.Sleep(deletionPollInterval)
	}
}
