package store

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// diskProbeInterval is how often a slow fsync of an attachment checks whether the disk still answers.
const diskProbeInterval = time.Second

// stallAwareFS fails an fsync with ErrStalled once the disk has stalled. A large file may need any time,
// so a slow fsync is not timed itself: it makes the engine sync its log, which is.
type stallAwareFS struct {
	vfs.FS
	store *Store
}

func (fs stallAwareFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &stallAwareFile{File: file, store: fs.store}, nil
}

func (fs stallAwareFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrapFile(fs.FS.Create(name, category))
}

func (fs stallAwareFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.wrapFile(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs stallAwareFS) OpenDir(name string) (vfs.File, error) {
	return fs.wrapFile(fs.FS.OpenDir(name))
}

type stallAwareFile struct {
	vfs.File
	store *Store
	// syncs holds the running fsync. isAbandoned tells that its caller has stopped waiting.
	syncs       sync.WaitGroup
	isAbandoned bool
}

func (f *stallAwareFile) Sync() error     { return f.waitForSync(f.File.Sync) }
func (f *stallAwareFile) SyncData() error { return f.waitForSync(f.File.SyncData) }

func (f *stallAwareFile) waitForSync(syncFile func() error) error {
	if f.isAbandoned {
		return ErrStalled
	}
	result := make(chan error, 1)
	f.syncs.Go(func() { result <- syncFile() })
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(diskProbeInterval):
		}
		if f.isAbandoned = errors.Is(f.store.probeDisk(), ErrStalled); f.isAbandoned {
			return ErrStalled
		}
	}
}

func (f *stallAwareFile) Close() error {
	if !f.isAbandoned {
		return f.File.Close()
	}
	_ = f.store.abandonedFiles.Acquire(context.Background(), 1) // The context never ends.
	go func() {
		defer f.store.abandonedFiles.Release(1)
		f.syncs.Wait()
		_ = f.File.Close() // Sync has reported the failure.
	}()
	return nil
}

// waitForAbandonedFiles keeps a descriptor from outliving the Store.
func (s *Store) waitForAbandonedFiles() {
	_ = s.abandonedFiles.Acquire(context.Background(), math.MaxInt32) // The context never ends.
	s.abandonedFiles.Release(math.MaxInt32)
}

// probeDisk returns once the log has been synced, or the engine has failed.
func (s *Store) probeDisk() error {
	g := s.current.Load()
	if g.engine == nil || g.engine.ReadOnlyCause != nil || g.engine.Acquire() != nil {
		return s.CheckAvailable()
	}
	defer g.engine.Release()
	return g.engine.ProbeLog()
}
