package store

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/test/require"
)

func TestPutBlobReportsAFullDisk(t *testing.T) {
	var availableBytes atomic.Uint64
	var failsWrites atomic.Bool
	availableBytes.Store(1 << 30)
	f := openFixture(t, Options{FS: limitedFS{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failsWrites.Load() && op.Kind == errorfs.OpFileWriteAt {
			return kv.ErrSystemDiskFull
		}
		return nil
	})), &availableBytes}})

	failsWrites.Store(true)
	_, _, err := f.db.PutBlob(strings.NewReader("photo"))
	require.ErrorIs(t, err, ErrDiskFull)

	failsWrites.Store(false)
	availableBytes.Store(1 << 20) // below the reserve
	f.db.engine.freeSpaceExpiry.Store(0)
	_, _, err = f.db.PutBlob(strings.NewReader("photo"))
	require.ErrorIs(t, err, ErrDiskFull)
}
