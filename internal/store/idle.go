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
	if err := e.acquire(); err != nil {
		return err
	}
	defer e.release()
	e.documents.clear()
	e.compression.codebooks.Purge()
	if e.blocks.Size() >= minReleasedBytes {
		e.blocks.Reserve(int(e.blocks.MaxSize()))()
	}
	if e.countWrittenBytes()-e.releasedWriteBytes.Load() >= minReleasedBytes && e.checkWritable() == nil {
		if err := e.flushMemtable(ctx); err != nil {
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
	m := e.db.Metrics()
	return m.WAL.BytesIn + m.Levels[0].TableBytesFlushed
}
