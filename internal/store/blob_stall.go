package store

import (
	"context"
	"errors"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// diskProbeInterval is how often a slow operation on an attachment checks whether the disk still answers.
const diskProbeInterval = time.Second

// watchDisk calls onStall once the disk has stalled, unless stop was called. A large file may need any time,
// so a slow operation is not timed itself: it makes the engine sync its log, which is.
func (s *Store) watchDisk(onStall func()) (stop func()) {
	var isStopped atomic.Bool
	var checkDisk func()
	checkDisk = func() {
		switch {
		case isStopped.Load():
		case errors.Is(s.probeDisk(), ErrStalled):
			onStall()
		default:
			time.AfterFunc(diskProbeInterval, checkDisk)
		}
	}
	timer := time.AfterFunc(diskProbeInterval, checkDisk)
	return func() {
		isStopped.Store(true)
		timer.Stop()
	}
}

// runUnlessStalled returns the result of operation, or abandons it once the disk has stalled. It then calls
// onAbandon before it returns ErrStalled, and the result of onAbandon when operation has ended.
func runUnlessStalled[T any](s *Store, operation func() (T, error), onAbandon func() (finish func(T, error))) (T, error) {
	var value T
	var err error
	finished, stalled := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(finished)
		s.blobLimiter.Acquire()
		defer s.blobLimiter.Release()
		value, err = operation()
	}()
	defer s.watchDisk(func() { close(stalled) })()
	select {
	case <-finished:
		return value, err
	case <-stalled:
	}
	finish := onAbandon()
	_ = s.abandonedFiles.Acquire(context.Background(), 1) // The context never ends.
	go func() {
		defer s.abandonedFiles.Release(1)
		<-finished
		finish(value, err)
	}()
	return *new(T), ErrStalled
}

// stallAwareFS fails an operation with ErrStalled once the disk has stalled. A read of a file only detects the stall.
type stallAwareFS struct {
	vfs.FS
	store *Store
}

// runPathOperation refuses to start while an abandoned change may still take effect, such as the
// removal of a file that the caller would find and refer to. discard receives a result that comes too late.
func runPathOperation[T any](s *Store, operation func() (T, error), discard func(T)) (T, error) {
	if s.abandonedChangeCount.Load() > 0 {
		return *new(T), ErrStalled
	}
	return runUnlessStalled(s, operation, func() func(T, error) {
		s.abandonedChangeCount.Add(1)
		return func(value T, err error) {
			if err == nil && discard != nil {
				discard(value)
			}
			s.abandonedChangeCount.Add(-1)
		}
	})
}

func (fs stallAwareFS) changePath(change func() error) error {
	_, err := runPathOperation(fs.store, func() (struct{}, error) { return struct{}{}, change() }, nil)
	return err
}

func (fs stallAwareFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	file, err := runPathOperation(fs.store, open, func(file vfs.File) { _ = file.Close() })
	if err != nil {
		return nil, err
	}
	return &stallAwareFile{File: file, store: fs.store}, nil
}

func (fs stallAwareFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openFile(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs stallAwareFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.openFile(func() (vfs.File, error) { return fs.FS.Open(name, options...) })
}

func (fs stallAwareFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.openFile(func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

func (fs stallAwareFS) OpenDir(name string) (vfs.File, error) {
	return fs.openFile(func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

func (fs stallAwareFS) Stat(name string) (vfs.FileInfo, error) {
	return runPathOperation(fs.store, func() (vfs.FileInfo, error) { return fs.FS.Stat(name) }, nil)
}

func (fs stallAwareFS) List(directory string) ([]string, error) {
	return runPathOperation(fs.store, func() ([]string, error) { return fs.FS.List(directory) }, nil)
}

func (fs stallAwareFS) Rename(oldName, newName string) error {
	return fs.changePath(func() error { return fs.FS.Rename(oldName, newName) })
}

func (fs stallAwareFS) Remove(name string) error {
	return fs.changePath(func() error { return fs.FS.Remove(name) })
}

func (fs stallAwareFS) RemoveAll(name string) error {
	return fs.changePath(func() error { return fs.FS.RemoveAll(name) })
}

func (fs stallAwareFS) MkdirAll(directory string, mode os.FileMode) error {
	return fs.changePath(func() error { return fs.FS.MkdirAll(directory, mode) })
}

// A stallAwareFile allows no concurrent calls but those of ReadAt.
type stallAwareFile struct {
	vfs.File
	store *Store
	// syncs holds the abandoned operation until it ends, and isAbandoned tells that there was one.
	syncs       sync.WaitGroup
	isAbandoned bool
	writeBuffer []byte
}

// runFileOperation adds changeCount to Store.abandonedChangeCount for as long as operation is abandoned.
func runFileOperation[T any](f *stallAwareFile, changeCount int32, operation func() (T, error)) (T, error) {
	if f.isAbandoned {
		return *new(T), ErrStalled
	}
	return runUnlessStalled(f.store, operation, func() func(T, error) {
		f.isAbandoned = true
		f.syncs.Add(1)
		f.store.abandonedChangeCount.Add(changeCount)
		return func(T, error) {
			f.store.abandonedChangeCount.Add(-changeCount)
			f.syncs.Done()
		}
	})
}

func (f *stallAwareFile) Sync() error {
	_, err := runFileOperation(f, 0, func() (struct{}, error) { return struct{}{}, f.File.Sync() })
	return err
}

func (f *stallAwareFile) SyncTo(length int64) (isFullSync bool, err error) {
	return runFileOperation(f, 0, func() (bool, error) { return f.File.SyncTo(length) })
}

func (f *stallAwareFile) Stat() (vfs.FileInfo, error) { return runFileOperation(f, 0, f.File.Stat) }

// WriteAt copies content, which the caller may reuse while an abandoned write is running.
func (f *stallAwareFile) WriteAt(content []byte, offset int64) (int, error) {
	if f.isAbandoned {
		return 0, ErrStalled
	}
	f.writeBuffer = append(f.writeBuffer[:0], content...)
	return runFileOperation(f, 1, func() (int, error) { return f.File.WriteAt(f.writeBuffer, offset) })
}

func (f *stallAwareFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.store.watchDisk(func() {})()
	f.store.blobLimiter.Acquire()
	defer f.store.blobLimiter.Release()
	return f.File.ReadAt(buffer, offset)
}

func (f *stallAwareFile) Close() error {
	if !f.isAbandoned {
		defer f.store.watchDisk(func() {})()
		return f.closeFile()
	}
	_ = f.store.abandonedFiles.Acquire(context.Background(), 1) // The context never ends.
	go func() {
		defer f.store.abandonedFiles.Release(1)
		f.syncs.Wait()
		_ = f.closeFile() // The abandoned operation has reported the failure.
	}()
	return nil
}

func (f *stallAwareFile) closeFile() error {
	f.store.blobLimiter.Acquire()
	defer f.store.blobLimiter.Release()
	return f.File.Close()
}

// waitForAbandonedFiles keeps a descriptor from outliving the Store.
func (s *Store) waitForAbandonedFiles() {
	_ = s.abandonedFiles.Acquire(context.Background(), math.MaxInt32) // The context never ends.
	s.abandonedFiles.Release(math.MaxInt32)
}

// probeDisk returns once the log has been synced, or the engine has failed.
func (s *Store) probeDisk() error {
	g := s.current.Load()
	if g == nil {
		return nil // The store is being opened or restored.
	}
	if g.engine == nil || g.engine.ReadOnlyCause != nil || g.engine.Acquire() != nil {
		return s.current.Load().checkOpened()
	}
	defer g.engine.Release()
	return g.engine.ProbeLog()
}
