package kv

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/notify"
)

// The permissions of new directories and files.
const (
	DirectoryMode = 0o700
	FileMode      = 0o600
)

// PrivateFS is the operating system's file system with owner-only permissions on new files.
type PrivateFS struct{ vfs.FS }

func (fs PrivateFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return restrictMode(name, file, err)
}

func (fs PrivateFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return restrictMode(name, file, err)
}

func (fs PrivateFS) Lock(name string) (io.Closer, error) {
	lock, err := fs.FS.Lock(name)
	return restrictMode(name, lock, err)
}

func (fs PrivateFS) MkdirAll(directory string, _ os.FileMode) error {
	return fs.FS.MkdirAll(directory, DirectoryMode)
}

func (fs PrivateFS) Unwrap() vfs.FS { return fs.FS }

func restrictMode[File io.Closer](name string, file File, err error) (File, error) {
	if err != nil {
		return file, err
	}
	if err := os.Chmod(name, FileMode); err != nil {
		var none File
		return none, errors.Join(err, file.Close())
	}
	return file, nil
}

// failStopFS hides write errors from Pebble, which answers an error on its log or manifest by
// panicking with locks held. The first write error is recorded in failure. From then on the
// directory is frozen, exactly as if the process had crashed at that call: mutations report
// success and do nothing, and new files live in memory, so that Pebble can be closed normally.
//
// A successful fsync therefore proves nothing unless failure is still unset afterwards.
type failStopFS struct {
	vfs.FS
	failure *notify.Latch
	overlay *vfs.MemFS
	// onReadError runs before an error from opening or reading a file is returned.
	onReadError   func(error)
	directoryLock io.Closer
	// openTables has each *failStopFile with isOpenTable until it is closed.
	openTables sync.Map
	// beforeFlush runs before a flush creates a table, and may block.
	beforeFlush        func()
	runningRemoveCount atomic.Int32
	readLimiter        DiskLimiter
}

func newFailStopFS(fs vfs.FS, failure *notify.Latch, onReadError func(error), beforeFlush func()) *failStopFS {
	return &failStopFS{FS: fs, failure: failure, overlay: vfs.NewMem(), onReadError: onReadError, beforeFlush: beforeFlush, readLimiter: NewDiskLimiter()}
}

// mutate runs operation unless the directory is frozen, and reports whether it ran and succeeded.
func (fs *failStopFS) mutate(operation func() error) bool {
	defer watchStall(fs.failure)()
	return fs.mutateWithoutTimeout(operation)
}

func (fs *failStopFS) mutateWithoutTimeout(operation func() error) bool {
	if fs.failure.Err() != nil {
		return false
	}
	err := operation()
	if err != nil {
		fs.failure.Set(ClassifyError(err))
	}
	return err == nil
}

func (fs *failStopFS) createFile(name string, category vfs.DiskWriteCategory, create func() (vfs.File, error)) (vfs.File, error) {
	if category == "pebble-memtable-flush" {
		fs.beforeFlush()
	}
	var file vfs.File
	if !fs.mutate(func() (err error) { file, err = create(); return err }) {
		return fs.overlay.Create(fs.PathBase(name), category)
	}
	// Pebble reads a table back after writing it, so a table must not silently lose bytes.
	// It handles errors on tables by retrying, and the retry goes to the overlay.
	if category == "pebble-memtable-flush" || category == "pebble-compaction" {
		return newBufferedFile(&failStopFile{File: file, fs: fs, tablePath: name}), nil
	}
	if category == "pebble-wal" {
		file = &logFile{File: file, getDiskUsage: func() (vfs.DiskUsage, error) { return fs.FS.GetDiskUsage(fs.PathDir(name)) }}
	}
	return &failStopFile{File: file, fs: fs}, nil
}

func (fs *failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble creates a manifest and the marker that names it, and only then syncs the directory.
	// A power loss that kept only the marker's entry would leave a store that cannot be opened.
	if strings.HasPrefix(fs.PathBase(name), "marker.") {
		fs.mutate(func() error { return integrity.SyncDirectory(fs.FS, fs.PathDir(name)) })
	}
	return fs.createFile(name, category, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs *failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.createFile(newName, category, func() (vfs.File, error) { return fs.FS.ReuseForWrite(oldName, newName, category) })
}

func (fs *failStopFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if fs.failure.Err() != nil {
		if file, err := fs.overlay.Open(fs.PathBase(name)); err == nil {
			return file, nil
		}
	}
	file, err := fs.openExisting(name, options...)
	if errors.Is(err, os.ErrNotExist) && strings.HasSuffix(name, ".sst") && fs.failure.Err() == nil {
		err = fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
	}
	if err != nil {
		fs.onReadError(err)
		return nil, err
	}
	opened := &failStopFile{File: file, fs: fs, isOpenTable: strings.HasSuffix(name, ".sst")}
	if opened.isOpenTable {
		fs.openTables.Store(opened, nil)
	}
	return opened, nil
}

func (fs *failStopFS) Lock(name string) (_ io.Closer, err error) {
	fs.directoryLock, err = fs.FS.Lock(name)
	return fs.directoryLock, ClassifyLockError(err)
}

func (fs *failStopFS) OpenDir(name string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &failStopFile{File: directory, fs: fs}, nil
}

func (fs *failStopFS) Rename(oldName, newName string) error {
	fs.mutate(func() error { return fs.FS.Rename(oldName, newName) })
	return nil
}

// Remove passes errors through: an obsolete file that stays behind is harmless.
func (fs *failStopFS) Remove(name string) error {
	if fs.failure.Err() != nil {
		return nil
	}
	fs.runningRemoveCount.Add(1)
	defer fs.runningRemoveCount.Add(-1)
	return fs.FS.Remove(name)
}

// List treats an error like a write error. pebble.Open panics on it after starting background work.
func (fs *failStopFS) List(directory string) ([]string, error) {
	names, err := fs.FS.List(directory)
	if err != nil {
		fs.failure.Set(ClassifyError(err))
	}
	return names, nil
}

// GetDiskUsage keeps a failed reading from being reported as a background error.
func (fs *failStopFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fs.FS.GetDiskUsage(path)
	if err != nil {
		return vfs.DiskUsage{}, vfs.ErrUnsupported
	}
	return usage, nil
}

func (fs *failStopFS) Unwrap() vfs.FS { return fs.FS }

type failStopFile struct {
	vfs.File
	fs *failStopFS
	// tablePath is set for a new table, which reports errors. isIncomplete tells that it has done so.
	tablePath    string
	isIncomplete bool
	// isOpenTable is set for a table that was opened for reading.
	isOpenTable bool
	// readerCount is the number of running reads, less closedOffset after Close. An abandoned instance may still read.
	readerCount atomic.Int64
}

const closedOffset = 1 << 32

// beginRead fails after Close, which otherwise leaves the file to the last endRead.
func (f *failStopFile) beginRead() error {
	for {
		if count := f.readerCount.Load(); count < 0 {
			return os.ErrClosed
		} else if f.readerCount.CompareAndSwap(count, count+1) {
			return nil
		}
	}
}

func (f *failStopFile) endRead() {
	if f.readerCount.Add(-1) == -closedOffset {
		f.closeFile()
	}
}

func (f *failStopFile) mutate(operation func() error) error {
	if f.tablePath == "" {
		f.fs.mutate(operation)
	} else if !f.fs.mutateWithoutTimeout(operation) { // A slow disk may need any time for a whole table.
		f.isIncomplete = true
		return f.fs.failure.Err()
	}
	return nil
}

func (f *failStopFile) Write(data []byte) (int, error) {
	if err := f.mutate(func() error { _, err := f.File.Write(data); return err }); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *failStopFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := 0, f.beginRead()
	if err == nil {
		f.fs.readLimiter.Acquire()
		stop := watchStall(f.fs.failure)
		count, err = f.File.ReadAt(data, offset)
		stop()
		f.fs.readLimiter.Release()
		f.endRead()
	}
	// Pebble reads only tables by offset, and only within their recorded size.
	if errors.Is(err, io.EOF) && count < len(data) {
		err = fmt.Errorf("%w: the table ends before offset %d", pebble.ErrCorruption, offset+int64(len(data)))
	} else if err == nil {
		err = checkLargeBlock(data, offset)
	}
	if err != nil {
		f.fs.onReadError(err)
	}
	return count, err
}

func (f *failStopFile) Stat() (info vfs.FileInfo, err error) {
	if err = f.beginRead(); err == nil {
		info, err = f.File.Stat()
		f.endRead()
	}
	if err != nil {
		f.fs.onReadError(err)
	}
	return info, err
}

func (f *failStopFile) Sync() error     { return f.mutate(f.File.Sync) }
func (f *failStopFile) SyncData() error { return f.mutate(f.File.SyncData) }

func (f *failStopFile) SyncTo(length int64) (fullSync bool, err error) {
	err = f.mutate(func() (err error) { fullSync, err = f.File.SyncTo(length); return err })
	return fullSync, err
}

// Preallocate does nothing: Pebble would reserve a whole memtable's size for every log file.
func (f *failStopFile) Preallocate(_, _ int64) error { return nil }

func (f *failStopFile) Close() error {
	if _, isOpen := f.fs.openTables.LoadAndDelete(f); f.isOpenTable && !isOpen {
		return nil
	}
	if f.readerCount.Add(-closedOffset) == -closedOffset {
		f.closeFile()
	}
	return nil
}

func (f *failStopFile) closeFile() {
	if err := f.File.Close(); err != nil {
		f.fs.failure.Set(ClassifyError(err))
	}
	if f.isIncomplete {
		// No manifest names the table, and it may hold the space that the next open needs.
		_ = f.fs.FS.Remove(f.tablePath)
	}
}
