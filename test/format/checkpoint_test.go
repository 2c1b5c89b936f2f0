package format

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// Real time would add heartbeats to the bytes, and a reconnection can lose the count of pushed documents.
func TestStoredCheckpointsStayValid(t *testing.T) {
	for _, directory := range listFixtures(t) {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				control, result := syncInProcess(t, directory, false), syncInProcess(t, directory, true)
				// Offering the whole feed adds at least 600 bytes. The order of messages changes either count by under 100.
				const minSavedBytes = 400
				if control.BytesReceived-result.BytesReceived < minSavedBytes {
					t.Errorf("sync received %d bytes, expected at least %d fewer than the %d without a checkpoint", result.BytesReceived, minSavedBytes, control.BytesReceived)
				}
			})
		})
	}
}

// syncInProcess runs the sync that was pending when the fixture was written, on a copy of it.
func syncInProcess(t *testing.T, fixtureDirectory string, keepsCheckpoints bool) replicate.Result {
	openCopy := func(options node.Options) (*node.Node, *store.Database) {
		options.Name, options.Store.Directory = string(options.Role), t.TempDir()
		require.NoError(t, os.CopyFS(options.Store.Directory, os.DirFS(filepath.Join(fixtureDirectory, options.Name))))
		n, err := node.Open(options)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, n.Close()) })
		d, err := n.Store().Database(database)
		require.NoError(t, err)
		return n, d
	}
	hub, hubDatabase := openCopy(node.Options{Role: node.RoleHub})
	tablet, tabletDatabase := openCopy(node.Options{
		Role:  node.RoleTablet,
		Links: []node.Link{{Database: database, Upstreams: []string{"https://hub"}, Channels: []string{channel}, Manual: true}},
		Connect: func(context.Context, string, string, string) (transport.Connection, error) {
			client, server := net.Pipe()
			hub.StartSync(t.Context(), server, hubDatabase.WithAccess(store.FullAccess), func(error) {}) // The tablet reports any failure.
			return transport.WrapStream(client), nil
		},
	})
	if !keepsCheckpoints {
		require.NoError(t, replicate.DeleteSubscriptionCheckpoints(tabletDatabase))
	}
	pullCount, pushCount := countPendingChanges(fixtureDirectory)
	result, err := tablet.Sync(t.Context(), database, nil)
	if err != nil || !result.CaughtUp || result.Pull.Changed != pullCount || result.Push.Changed != pushCount {
		t.Errorf("sync = %+v, %v; expected to catch up with %d documents pulled and %d pushed", result, err, pullCount, pushCount)
	}
	return result
}
