package store

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/test/require"
)

func TestCheckNeedsNoWritableDirectory(t *testing.T) {
	f := newFixture(t)
	f.put("order", "body")
	require.NoError(t, f.store.Close())
	for _, cause := range []error{syscall.EROFS, syscall.EACCES} {
		options := f.options
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
				return &os.PathError{Op: "open", Path: operation.Path, Err: cause}
			}
			return nil
		}))
		if report, err := Check(options); err != nil || len(report.Problems) > 0 {
			t.Errorf("Check() with %v = %v, %v, expected no problem", cause, report.Problems, err)
		}
	}
	f.open()
}
