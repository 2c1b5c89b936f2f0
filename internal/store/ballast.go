package store

import (
	"context"
	"errors"
	"io"
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	ballastFileName = "ballast"
	minBallastBytes = 512 << 10
	// commitBallastBytes is the part that only commits of documents release. It exceeds minFreeBytes.
	commitBallastBytes = 128 << 10
	// ballastDelay lets the commits that requested an adjustment finish.
	ballastDelay = 100 * time.Millisecond
	// minLogBallastBytes covers a log that a write in the reserve could flush anyway.
	minLogBallastBytes = minFreeBytes
	// idleFlushDelay is how long a server without writes keeps a log that needs minBallastBytes.
	idleFlushDelay = 10 * time.Minute
)

// A ballast is a file that the store removes when another program has taken the reserve. Freeing an
// attachment needs a commit, and Pebble opens for writes only after it has flushed its logs. See journal/full-tablet.md.
type ballast struct {
	fs   vfs.FS
	path string
	// mutex serializes changes of the file.
	mutex sync.Mutex
	size  atomic.Int64
}

func newBallast(fs vfs.FS, directory string) *ballast {
	b := &ballast{fs: fs, path: fs.PathJoin(directory, ballastFileName)}
	if info, err := fs.Stat(b.path); err == nil {
		b.size.Store(info.Size())
	}
	return b
}

// release reports whether it freed space.
func (b *ballast) release() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.size.Swap(0) > 0 && b.fs.Remove(b.path) == nil
}

// shrink replaces a larger ballast with one of size bytes, and reports whether it freed space.
func (b *ballast) shrink(size int64) bool {
	if b.size.Load() <= size || !b.release() {
		return false
	}
	b.extend(size)
	return true
}

// extend appends random bytes, which a file system cannot compress. After an error there is no ballast.
func (b *ballast) extend(size int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	offset := b.size.Load()
	if offset >= size {
		return
	}
	b.size.Store(size)
	file, err := b.fs.OpenReadWrite(b.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = io.CopyN(io.NewOffsetWriter(file, offset), rand.NewChaCha8([32]byte{byte(bits.Len64(uint64(offset)))}), size-offset)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		_ = b.fs.Remove(b.path) // the next call replaces the file if this fails
		b.size.Store(0)
	}
}

// computeBallastLimit returns the bytes of which the ballast is the next lower power of two. A server's ballast
// has room for the flush of its logs, so that it stores revocations after any restart. That of a tablet or
// depot has about a quarter of the attachments, which are what it can help to free, up to one memtable.
func (e *engine) computeBallastLimit() (limit uint64, minBytes int64) {
	s := e.store
	if s.options.Profile != ProfileServer {
		limit = min(s.countAttachmentBytes()/4, s.tuning.MemtableBytes)
	}
	if logLimit := min(e.peakLogBytes.Load()*5/2, 2*s.tuning.MemtableBytes); logLimit >= minLogBallastBytes {
		return max(limit, logLimit), minLogBallastBytes
	}
	return limit, minBallastBytes
}

// computeCompactionBallast returns the room for one compaction of a small store, or 0 while its tables are smaller than the
// reserve. Compacting those could not regain the reserve from a free space that holds no compaction.
func (e *engine) computeCompactionBallast() int64 {
	tuning := e.store.tuning
	if !tuning.IsSmall || uint64(e.Metrics().Total().TablesSize) < tuning.reserveDiskBytes {
		return 0
	}
	return smallCompactionTableCount * tuning.TableBytes
}

// runBallastAdjustments follows the growth of a server's log until e closes. An idle server flushes instead.
func (e *engine) runBallastAdjustments() {
	for {
		var idle <-chan time.Time
		if e.peakLogBytes.Load()*5/2 >= minBallastBytes {
			idle = time.After(idleFlushDelay)
		}
		isIdle := false
		select {
		case <-e.ballastWake:
			select {
			case <-time.After(ballastDelay):
			case <-e.Closing.Done():
			}
		case <-idle:
			isIdle = true
		case <-e.Closing.Done():
		}
		if e.Acquire() != nil {
			return
		}
		ctx, cancel := e.Closing.BindContext(context.Background())
		if isIdle && e.store.checkFreeSpace() == nil && e.FlushMemtable(ctx) == nil {
			e.peakLogBytes.Store(0)
		}
		cancel()
		e.peakLogBytes.Store(max(e.peakLogBytes.Load(), e.Metrics().WAL.Size))
		e.store.adjustBallast()
		e.Release()
	}
}

// adjustBallast requires a reference to the current engine.
func (s *Store) adjustBallast() {
	g := s.current.Load()
	if g == nil || g.engine == nil {
		return
	}
	limit, minBytes := g.engine.computeBallastLimit()
	compactionBytes := g.engine.computeCompactionBallast()
	if uint64(s.ballast.size.Load()) > max(2*limit, uint64(compactionBytes)) {
		s.ballast.release()
	}
	// The store's own writes stop at the reserve, where a compaction fits, so this part is taken only from ample free space.
	if compactionBytes > s.ballast.size.Load() && s.hasFreeBytes(uint64(compactionBytes)+3*s.tuning.reserveDiskBytes) {
		s.ballast.extend(compactionBytes)
	}
	for size := int64(1) << bits.Len64(limit) / 2; size >= minBytes && size > s.ballast.size.Load(); size /= 2 {
		// The ballast must never be what takes the free space below the reserve.
		if s.checkSpace(size-s.ballast.size.Load(), spaceForDownloadStart) == nil || s.checkFreeSpace() != nil && s.hasFreeBytes(3*uint64(size)) {
			s.ballast.extend(size)
			return
		}
	}
}

func (s *Store) countAttachmentBytes() (totalBytes uint64) {
	for _, d := range s.getOpenDatabases() {
		totalBytes += d.AttachmentBytes()
	}
	return totalBytes
}
