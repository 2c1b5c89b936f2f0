package integrity

import (
	"errors"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pageLength is the unit in which the operating system reports an unreadable sector.
const pageLength = 4096

// ZeroFillFS reads each page that fails with EIO as zeros, which then fail their checksum like any
// other damage. An outage of the whole device gives the same error, so only an explicit repair may use it.
type ZeroFillFS struct{ vfs.FS }

// Open implements vfs.FS.
func (fs ZeroFillFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return &zeroFillFile{File: file}, nil
}

// Unwrap implements vfs.FS.
func (fs ZeroFillFS) Unwrap() vfs.FS { return fs.FS }

type zeroFillFile struct {
	vfs.File
	readOffset int64
}

func (f *zeroFillFile) Read(data []byte) (int, error) {
	count, err := f.ReadAt(data, f.readOffset)
	f.readOffset += int64(count)
	return count, err
}

func (f *zeroFillFile) ReadAt(data []byte, offset int64) (int, error) {
	if count, err := f.File.ReadAt(data, offset); !errors.Is(err, syscall.EIO) {
		return count, err
	}
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	end := max(offset, min(offset+int64(len(data)), info.Size()))
	for start := offset; start < end; {
		page := data[start-offset : min(start-start%pageLength+pageLength, end)-offset]
		if count, err := f.File.ReadAt(page, start); errors.Is(err, syscall.EIO) {
			clear(page)
		} else if count < len(page) {
			return int(start-offset) + count, err
		}
		start += int64(len(page))
	}
	if count := int(end - offset); count < len(data) {
		return count, io.EOF
	}
	return len(data), nil
}
