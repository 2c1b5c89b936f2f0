package store

import (
	"context"
	"runtime/debug"

	"github.com/cockroachdb/pebble/v2"
)

// minReleasedBytes is the least content for which the memtables or the block cache are emptied.
const minReleasedBytes = 256 << 10

// ReleaseMemory returns the memtables, the caches of blocks, documents and codebooks, and the free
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
	hasWrites := e.countWrittenBytes()-e.releasedWriteBytes.Load() >= minReleasedBytes && e.checkWritable() == nil
	if hasWrites {
		if err := e.flushMemtable(ctx); err != nil {
			return err
		}
	}
	// A sync.Pool keeps its buffers until the second collection. Without cgo, memtables are on
	// the heap, and the runtime leaves a new one untouched only if it lies in released pages.
	debug.FreeOSMemory()
	defer debug.FreeOSMemory()
	if !hasWrites {
		return nil
	}
	e.releasedWriteBytes.Store(e.countWrittenBytes())
	return e.replaceMemtables(ctx)
}

// countWrittenBytes grows whenever a memtable is filled, by commits or by the replay of a log.
func (e *engine) countWrittenBytes() uint64 {
	m := e.db.Metrics()
	return m.WAL.BytesIn + m.Levels[0].TableBytesFlushed
}

// replaceMemtables leaves Pebble with memtables that were never written to, and so are not resident.
//
// Pebble keeps the last memtable that became obsolete, and reuses it at the next flush. Iterators
// pin the current memtable, the reused one and a new one. They are closed in that order, so that
// Pebble keeps the new one.
func (e *engine) replaceMemtables(ctx context.Context) (err error) {
	var iterators [3]*pebble.Iterator
	for index := 0; index < len(iterators) && err == nil; index++ {
		if iterators[index], err = e.openPointIterator(); err == nil {
			err = e.flushMemtable(ctx)
		}
	}
	for _, iterator := range iterators {
		closeIterator(iterator)
	}
	return err
}
