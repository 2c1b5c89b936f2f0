package kv

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const tableWriteBufferBytes = 128 << 10

// A bufferedFile merges the writes to a table. Pebble would make two system calls per block.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func newBufferedFile(file vfs.File) *bufferedFile {
	return &bufferedFile{File: file, buffer: bufio.NewWriterSize(file, tableWriteBufferBytes)}
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }
func (f *bufferedFile) Sync() error                    { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f *bufferedFile) SyncData() error                { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f *bufferedFile) Close() error                   { return errors.Join(f.buffer.Flush(), f.File.Close()) }

func (f *bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
