package store

import (
	"errors"
	"io"
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	ballastFileName = "ballast"
	minBallastBytes = 512 << 10
)

// A ballast is a file that the store removes when another program has taken the reserve. Freeing an
// attachment needs a commit, and Pebble needs space even to open. See journal/full-tablet.md.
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

// replace writes random bytes, which a file system cannot compress. After an error there is no ballast.
func (b *ballast) replace(size int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.size.Swap(size) == size {
		return
	}
	file, err := b.fs.Create(b.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = io.CopyN(file, rand.NewChaCha8([32]byte{}), size)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		_ = b.fs.Remove(b.path) // the next call replaces the file if this fails
		b.size.Store(0)
	}
}

// adjustBallast keeps the ballast at about a quarter of the attachments, which are what it can help
// to free, up to one memtable. A hub drops no documents, and has none.
func (s *Store) adjustBallast() {
	if s.options.Profile == ProfileServer || s.current.Load() == nil {
		return
	}
	limit := min(s.countAttachmentBytes()/4, s.tuning.MemtableBytes)
	if uint64(s.ballast.size.Load()) > 2*limit {
		s.ballast.release()
	}
	for size := int64(1) << bits.Len64(limit) / 2; size >= minBallastBytes && size > s.ballast.size.Load(); size /= 2 {
		// The ballast must never be what takes the free space below the reserve.
		if s.checkSpace(size-s.ballast.size.Load(), spaceForDownloadStart) == nil || s.checkFreeSpace() != nil && s.hasFreeBytes(3*uint64(size)) {
			s.ballast.replace(size)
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
