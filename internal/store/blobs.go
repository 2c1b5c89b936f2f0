package store

import (
	"errors"
	"io"

	"github.com/portmere/coppice/internal/blob"
)

// PutBlob stores content durably and pins it until release is called. Like a write, it returns
// ErrDiskFull while the free space is below the reserve.
func (d *Database) PutBlob(content io.Reader) (info blob.Info, release func(), err error) {
	if err := d.engine.checkWritable(); err != nil {
		return blob.Info{}, nil, err
	}
	info, release, err = d.blobs.Put(content)
	// Any other error may be that of content, and is returned unchanged.
	if errors.Is(err, errSystemDiskFull) || errors.Is(err, errSystemQuotaExceeded) {
		err = classifyError(err)
	}
	return info, release, err
}
