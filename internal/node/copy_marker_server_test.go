package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func openIsolatedNode(t *testing.T, directory string, role Role) (*Node, *store.Database) {
	t.Helper()
	n, err := Open(Options{
		Store: store.Options{Directory: directory}, Role: role, Links: []Link{{Database: "orders", Upstreams: []string{"https://hub"}}},
		Connect: func(context.Context, string, string, string) (transport.Connection, error) {
			return transport.Connection{}, errors.New("unreachable")
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.Close()) })
	require.NoError(t, n.WaitUntilReady(t.Context(), "orders"))
	database, err := n.store.Database("orders")
	require.NoError(t, err)
	return n, database
}

func writeEmptyDocument(t *testing.T, database *store.Database, id string) {
	t.Helper()
	results, err := database.WithAccess(store.FullAccess).Write([]store.Edit{{ID: id, Body: []byte("{}")}})
	require.NoError(t, err)
	require.NoError(t, results[0].Err)
}

func TestCopiedServerDeniesNoDocument(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	n, database := openIsolatedNode(t, original, RoleDepot)
	writeEmptyDocument(t, database, "held")
	require.NoError(t, n.Close())
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	for directory, expected := range map[string]error{original: store.ErrNotFound, copied: ErrNotReady} {
		n, database := openIsolatedNode(t, directory, RoleDepot)
		handle, err := n.OpenClientHandle(database, store.FullAccess)
		require.NoError(t, err)
		require.NoError(t, handle.View("held", func(*store.Document) error { return nil }))
		require.ErrorIs(t, handle.View("absent", func(*store.Document) error { return nil }), expected)
	}
}

func TestCopyMarkerIsReplacedAfterAChange(t *testing.T) {
	directory := t.TempDir()
	n, database := openIsolatedNode(t, directory, RoleTablet)
	before, err := os.ReadFile(filepath.Join(directory, directoryIDFileName))
	require.NoError(t, err)
	writeEmptyDocument(t, database, "order")
	n.requestFlush() // as an acknowledgement does
	require.WaitUntil(t, "the record of the marker changes", func() bool {
		after, err := os.ReadFile(filepath.Join(directory, directoryIDFileName))
		return err == nil && string(after) != string(before)
	})
}
