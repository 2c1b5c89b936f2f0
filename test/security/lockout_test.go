package security_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/require"
)

func TestEmptyPeerWithoutALinkDoesNotBlockAHealthyHub(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	f.waitForLeaves(f.hub1, "order-1", f.putDocument(f.hub2, "order-1", "", "open", "crew-1"))
	f.runOn(f.hub1, "", "sync", databaseName)
	require.NoError(t, f.hub1.WaitUntilReady(t.Context()))
	require.NoError(t, f.hub2.Kill())
	f.hub2.Config.Data, f.hub2.Config.Links = f.hub2.Config.Data+"-empty", nil
	require.NoError(t, f.hub2.Start(t.Context()))
	f.waitForSyncStatus(f.hub1, func(status node.SyncStatus) bool { return strings.Contains(status.LastError, "not known") })

	// After a restart, hub-1 is ready only once the peer has rejected its request for _auth.
	require.NoError(t, f.hub1.Restart(t.Context()))
	f.waitForLogin(f.hub1, client.Options{Token: f.readToken(f.tablet1)}, 0)
}

func TestStatusCommandExplainsRefusedCredentials(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	f.waitForLogin(f.depot, client.Options{Token: f.readToken(f.tablet1)}, 0)
	f.runOn(f.hub1, "", "credential", "revoke", "depot-1")
	f.waitForLogin(f.depot, client.Options{Token: f.readToken(f.tablet1)}, http.StatusServiceUnavailable)
	if output := f.runOn(f.depot, "", "status"); !strings.Contains(output, "  lag") || !strings.Contains(output, "refusing credentials") {
		t.Errorf("status = %q, expected the lag and the refusal", output)
	}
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

func TestDeviceThatLeaksFeedsDoesNotLockOutAHub(t *testing.T) {
	t.Parallel()
	const maxConnections = 100
	f := startSecuredFleet(t)
	f.hub1.Config.HTTP.MaxConnections = maxConnections
	require.NoError(t, f.hub1.Restart(t.Context()))
	options := client.Options{Token: f.readToken(f.tablet1)}
	f.waitForLogin(f.hub1, options, 0)
	device, refusalCount := f.newClient(f.hub1, options), 0
	for range 3 * maxConnections {
		response, err := device.Do(t.Context(), http.MethodGet, "/orders/_changes?feed=continuous&heartbeat=1000", "", nil)
		if remote.GetStatusCode(err) == http.StatusServiceUnavailable {
			refusalCount++
			continue
		}
		require.NoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
	}
	if refusalCount == 0 {
		t.Errorf("no feed was refused, expected 503 past the credential's share of %d connections", maxConnections)
	}

	f.waitForLogin(f.hub1, client.Options{Token: f.readToken(f.tablet2)}, 0)
	f.runOn(f.hub1, "", "credential", "revoke", "tablet-1")
	f.waitForLogin(f.hub1, options, http.StatusUnauthorized)
}
