package console

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestOverviewReportsTheRefusedEditOfAManualLink(t *testing.T) {
	openNode := func(options node.Options) (*node.Node, *store.Database) {
		options.Store = store.Options{Directory: "data", FS: vfs.NewMem()}
		n, err := node.Open(options)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, n.Close()) })
		database, err := n.Store().OpenOrCreateDatabase("orders")
		require.NoError(t, err)
		return n, database
	}
	hub, hubDatabase := openNode(node.Options{})
	tablet, database := openNode(node.Options{
		Role: node.RoleTablet, Links: []node.Link{{Database: "orders", Upstreams: []string{"https://hub"}, Manual: true}},
		Connect: func(context.Context, string, string, string) (transport.Connection, error) {
			client, server := net.Pipe()
			access := store.Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew"}}
			go func() { _ = hub.ServeSync(t.Context(), server, hubDatabase.WithAccess(access)) }()
			return transport.WrapStream(client), nil
		},
	})
	if problems := readOverview(tablet).Problems; len(problems) > 0 {
		t.Errorf("Problems = %q before the edit, expected none", problems)
	}
	_, err := database.WithAccess(store.FullAccess).Write([]store.Edit{{ID: "order", Body: []byte(`{"channels":["other"]}`), Channels: []string{"other"}}})
	require.NoError(t, err)
	_, err = tablet.Sync(t.Context(), "orders", nil)
	require.ErrorIs(t, err, node.ErrIncomplete)
	if problems := readOverview(tablet).Problems; !strings.Contains(strings.Join(problems, "\n"), "refused by a server: 1") {
		t.Errorf("Problems = %q, expected the refusal", problems)
	}
}
