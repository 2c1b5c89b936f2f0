package blob

import (
	"context"
	"io/fs"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
)

// A fencedFS refuses every modification once it is closed. A write can outlast its Store, because it waits for
// its caller's content, and the next Store of the directory uses the same file names.
type fencedFS struct {
	vfs.FS
	// operations is a read-write lock whose waiters let a simulated clock advance. It guards closeCause.
	operations *semaphore.Weighted
	closeCause error
}

const maxOperationCount = math.MaxInt32

func newFencedFS(fileSystem vfs.FS) *fencedFS {
	return &fencedFS{FS: fileSystem, operations: semaphore.NewWeighted(maxOperationCount)}
}

// close waits for the running operations.
func (f *fencedFS) close(cause error) {
	_ = f.operations.Acquire(context.Background(), maxOperationCount) // fails only if its context ends
	defer f.operations.Release(maxOperationCount)
	f.closeCause = cause
}

func (f *fencedFS) runIfOpen(operation func() error) error {
	_ = f.operations.Acquire(context.Background(), 1)
	defer f.operations.Release(1)
	if f.closeCause != nil {
		return f.closeCause
	}
	return operation()
}

func (f *fencedFS) openForWriting(open func() (vfs.File, error)) (vfs.File, error) {
	file := &fencedFile{fence: f}
	if err := f.runIfOpen(func() (err error) {
		file.File, err = open()
		return err
	}); err != nil {
		return nil, err
	}
	return file, nil
}

func (f *fencedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *fencedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

func (f *fencedFS) Rename(oldName, newName string) error {
	return f.runIfOpen(func() error { return f.FS.Rename(oldName, newName) })
}

func (f *fencedFS) Remove(name string) error {
	return f.runIfOpen(func() error { return f.FS.Remove(name) })
}

func (f *fencedFS) RemoveAll(name string) error {
	return f.runIfOpen(func() error { return f.FS.RemoveAll(name) })
}

func (f *fencedFS) MkdirAll(directory string, mode fs.FileMode) error {
	return f.runIfOpen(func() error { return f.FS.MkdirAll(directory, mode) })
}

// A fencedFile is written only with WriteAt.
type fencedFile struct {
	vfs.File
	fence *fencedFS
}

func (f *fencedFile) WriteAt(content []byte, offset int64) (count int, err error) {
	err = f.fence.runIfOpen(func() (err error) {
		count, err = f.File.WriteAt(content, offset)
		return err
	})
	return count, err
}
