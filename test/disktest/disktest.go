// Package disktest limits the capacity of an in-memory file system, for tests and the simulation.
package disktest

import (
	"io/fs"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS reports the space that its files use, and fails a write with ENOSPC if that would exceed the capacity.
type FS struct {
	vfs.FS
	capacityBytes int64
	foreignBytes  *atomic.Int64
}

// NewFS limits inner, whose root must be "/", to capacityBytes.
func NewFS(inner vfs.FS, capacityBytes int64) *FS {
	return &FS{FS: inner, capacityBytes: capacityBytes, foreignBytes: new(atomic.Int64)}
}

// WithFiles returns the same disk, with the space that Fill took, around the files of inner.
func (f *FS) WithFiles(inner vfs.FS) *FS {
	return &FS{FS: inner, capacityBytes: f.capacityBytes, foreignBytes: f.foreignBytes}
}

// Fill lets another program take all space but availableBytes.
func (f *FS) Fill(availableBytes int64) {
	f.foreignBytes.Store(max(0, f.capacityBytes-MeasureBytes(f.FS, "/")-availableBytes))
}

// Free returns what Fill took.
func (f *FS) Free() { f.foreignBytes.Store(0) }

// AvailableBytes returns the free space.
func (f *FS) AvailableBytes() int64 {
	return max(0, f.capacityBytes-f.foreignBytes.Load()-MeasureBytes(f.FS, "/"))
}

// MeasureBytes returns the size of the files at and below path, or 0 if it does not exist.
func MeasureBytes(fileSystem vfs.FS, path string) (totalBytes int64) {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := fileSystem.List(path) // a directory may be removed meanwhile
	for _, name := range names {
		totalBytes += MeasureBytes(fileSystem, fileSystem.PathJoin(path, name))
	}
	return totalBytes
}

// GetDiskUsage implements vfs.FS.
func (f *FS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	availableBytes := f.AvailableBytes()
	return vfs.DiskUsage{TotalBytes: uint64(f.capacityBytes), AvailBytes: uint64(availableBytes), UsedBytes: uint64(f.capacityBytes - availableBytes)}, nil
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.Create(name, category))
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.wrapFile(f.FS.OpenReadWrite(name, category, options...))
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.ReuseForWrite(oldName, newName, category))
}

func (f *FS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &limitedFile{File: file, fs: f}, nil
}

type limitedFile struct {
	vfs.File
	fs     *FS
	offset int64
}

func (f *limitedFile) checkSpace(endOffset int64) error {
	info, err := f.Stat()
	if err == nil && endOffset > info.Size() && endOffset-info.Size() > f.fs.AvailableBytes() {
		return &fs.PathError{Op: "write", Path: info.Name(), Err: syscall.ENOSPC}
	}
	return err
}

func (f *limitedFile) Write(data []byte) (int, error) {
	if err := f.checkSpace(f.offset + int64(len(data))); err != nil {
		return 0, err
	}
	f.offset += int64(len(data))
	return f.File.Write(data)
}

func (f *limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.checkSpace(offset + int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}
