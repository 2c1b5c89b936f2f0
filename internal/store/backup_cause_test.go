package store

import (
	"context"
	"errors"
	"testing"

	"github.com/portmere/coppice/test/require"
)

// writerFunction is an io.Writer.
type writerFunction func(data []byte) (int, error)

func (w writerFunction) Write(data []byte) (int, error) { return w(data) }

func TestInterruptedBackupNamesTheCause(t *testing.T) {
	f, cause := newFixture(t), errors.New("the cause of the interruption")
	// The backup's own error races with that of its cancellation.
	for range 200 {
		ctx, cancel := context.WithCancelCause(t.Context())
		err := f.store.Backup(ctx, writerFunction(func(data []byte) (int, error) {
			cancel(cause)
			return len(data), nil
		}))
		cancel(nil)
		require.ErrorIs(t, err, cause)
	}
}
