package store

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/test/require"
)

// A reportedSpaceFS reports freeBytes, whatever it stores.
type reportedSpaceFS struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (f *reportedSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: f.freeBytes.Load()}, nil
}

func TestCheckpointMayUseTheReserve(t *testing.T) {
	fs := &reportedSpaceFS{FS: vfs.NewMem()}
	fs.freeBytes.Store(1 << 40)
	f := openFixture(t, Options{FS: fs})
	fs.freeBytes.Store(8 << 20)
	f.db.engine.freeSpaceExpiry.Store(0)
	require.NoError(t, f.PutLocal("checkpoint", make([]byte, 20<<10), 1))
	require.ErrorIs(t, f.PutLocal("large", make([]byte, 1<<20), 1), ErrDiskFull)
	fs.freeBytes.Store(1 << 20)
	require.ErrorIs(t, f.PutLocal("checkpoint", []byte("{}"), 2), ErrDiskFull)
	fs.freeBytes.Store(1 << 40)
}
