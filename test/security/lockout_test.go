package security_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/require"
)

func TestEmptyPeerWithoutALinkDoesNotBlockAHealthyHub(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	require.NoError(t, f.hub1.WaitUntilReady(t.Context()))
	require.NoError(t, f.hub2.Kill())
	f.hub2.Config.Data, f.hub2.Config.Links = f.hub2.Config.Data+"-empty", nil
	require.NoError(t, f.hub2.Start(t.Context()))
	f.waitForSyncStatus(f.hub1, func(status node.SyncStatus) bool { return strings.Contains(status.LastError, "not known") })

	// After a restart, hub-1 is ready only once the peer has rejected its request for _auth.
	require.NoError(t, f.hub1.Restart(t.Context()))
	f.waitForLogin(f.hub1, client.Options{Token: f.readToken(f.tablet1)}, 0)
}

// The default role is hub, and a hub asks its upstream for _auth.
func TestNodeWithTheDefaultRoleAndATabletTokenIsUp(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	revision := f.putDocument(f.hub1, "order-1", "", "open", "crew-1")
	require.NoError(t, f.tablet1.Kill())
	f.tablet1.Config.Data, f.tablet1.Config.Role = f.tablet1.Config.Data+"-empty", "hub"
	require.NoError(t, f.tablet1.Start(t.Context()))
	f.waitForLeaves(f.tablet1, "order-1", revision)
	require.NoError(t, f.tablet1.Client().DoJSON(t.Context(), http.MethodGet, "/_up", nil, nil))
}
