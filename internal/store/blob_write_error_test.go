package store

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/test/require"
)

func TestPutBlobDistinguishesDiskErrorsFromThoseOfItsSource(t *testing.T) {
	var isFailing atomic.Bool
	f := openFixture(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFailing.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(op.Path, blobDirectoryName) {
			return errorfs.ErrInjected
		}
		return nil
	}))})
	_, _, err := f.database.PutBlob(iotest.ErrReader(io.ErrClosedPipe))
	if !errors.Is(err, io.ErrClosedPipe) || errors.Is(err, ErrUnavailable) {
		t.Errorf("PutBlob() = %v, expected only the error of the source", err)
	}
	isFailing.Store(true)
	defer isFailing.Store(false)
	_, _, err = f.database.PutBlob(strings.NewReader("photo"))
	require.ErrorIs(t, err, ErrUnavailable)
}
