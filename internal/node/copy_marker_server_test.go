package node

import (
	"context"
	"errors"
	"net"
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

func TestCopiedServerEndsNoRecovery(t *testing.T) {
	createDirectories := func(role Role) (original, copied string) {
		original, copied = t.TempDir(), t.TempDir()
		n, database := openIsolatedNode(t, original, role)
		writeEmptyDocument(t, database, string(role))
		require.NoError(t, n.Close())
		require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
		return original, copied
	}
	original, copied := createDirectories(RoleDepot)
	for directory, expected := range map[string]error{original: store.ErrNotFound, copied: ErrNotReady} {
		depot, depotDatabase := openIsolatedNode(t, directory, RoleDepot)
		_, tabletDirectory := createDirectories(RoleTablet)
		tablet, err := Open(Options{
			Store: store.Options{Directory: tabletDirectory}, Role: RoleTablet,
			Links: []Link{{Database: "orders", Upstreams: []string{"https://depot"}, Manual: true}},
			Connect: func(context.Context, string, string, string) (transport.Connection, error) {
				client, server := net.Pipe()
				depot.StartSync(t.Context(), server, depotDatabase.WithAccess(store.FullAccess), func(error) {})
				return transport.Connection{Close: client.Close, Upgrade: func(context.Context, transport.EarlyData) (net.Conn, error) { return client, nil }}, nil
			},
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, tablet.Close()) })
		if _, err = tablet.Sync(t.Context(), "orders", nil); directory == copied {
			require.ErrorIs(t, err, ErrIncomplete)
		} else {
			require.NoError(t, err)
		}
		database, err := tablet.store.Database("orders")
		require.NoError(t, err)
		handle, err := tablet.OpenClientHandle(database, store.FullAccess)
		require.NoError(t, err)
		require.NoError(t, handle.View("depot", func(*store.Document) error { return nil }))
		require.ErrorIs(t, handle.View("absent", func(*store.Document) error { return nil }), expected)
	}
}
