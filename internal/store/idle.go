package store

import (
	"context"
	"runtime"
	"runtime/debug"
)

// minReleasedBytes is the least content for which the memtables or the block cache are emptied.
const minReleasedBytes = 256 << 10

// ReleaseMemory flushes the memtable, and returns the caches of blocks, documents and codebooks, and the free
// heap to the operating system. It is meant for a small, idle store, whose next reads come from the
// page cache. See journal/tablet-memory.md.
func (s *Store) ReleaseMemory(ctx context.Context) error {
	g := s.current.Load()
	e := g.engine
	if e == nil {
		return g.err
	}
	if err := e.Acquire(); err != nil {
		return err
	}
	defer e.Release()
	e.documents.clear()
	e.recent.clear()
	e.codebooks.Purge()
	e.ClearBlockCache(minReleasedBytes)
	if e.countWrittenBytes()-e.releasedWriteBytes.Load() >= minReleasedBytes && e.checkWritable() == nil {
		if err := e.FlushMemtable(ctx); err != nil {
			return err
		}
		if err := e.DropInitialMemtables(ctx); err != nil {
			return err
		}
		e.releasedWriteBytes.Store(e.countWrittenBytes())
	}
	// A sync.Pool keeps its buffers until the second collection.
	runtime.GC()
	debug.FreeOSMemory()
	return nil
}

// countWrittenBytes grows whenever a memtable is filled, by commits or by the replay of a log.
func (e *engine) countWrittenBytes() uint64 {
	m := e.Metrics()
	return m.WAL.BytesIn + m.Levels[0].TableBytesFlushed
}
