package coppice_test

import (
	"testing"

	"github.com/portmere/coppice"
	"github.com/portmere/coppice/test/require"
)

func TestWaitUntilReadyFailsAfterClose(t *testing.T) {
	db := openDB(t)
	require.NoError(t, db.WaitUntilReady(t.Context()))
	require.NoError(t, db.Close())
	expectError(t, "WaitUntilReady", db.WaitUntilReady(t.Context()), coppice.ErrClosed)
}
