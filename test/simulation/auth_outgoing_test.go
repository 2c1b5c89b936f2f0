package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/test/require"
)

func (s *authServer) setUpstreams(t *testing.T, upstreams ...*authServer) {
	t.Helper()
	s.link.Upstreams = nil
	for _, upstream := range upstreams {
		s.link.Upstreams = append(s.link.Upstreams, urlPrefix+upstream.name)
	}
	require.NoError(t, s.process.node.SetLink(s.link))
	time.Sleep(quietTime)
}

func (s *authServer) putOrder(t *testing.T, id string) {
	t.Helper()
	if status, reply := s.sendRequest("", http.MethodPut, "/orders/"+id, "{}"); status != http.StatusCreated {
		t.Fatalf("PUT /orders/%s on %s: %d %s", id, s.name, status, reply)
	}
}

func TestRevocationEndsTheIdleSessionsOfADepotWithThatHub(t *testing.T) {
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, depot *authServer) {
		current, revoked := f.hubs[0], f.hubs[1]
		depot.setUpstreams(t, revoked, current)
		defer f.blockRoutes(f.replicas[:1], f.replicas[1:2], false)()
		require.NoError(t, current.process.authenticator.Revoke(revoked.name, false))
		time.Sleep(2 * time.Second)
		require.NoError(t, revoked.process.authenticator.PutUser(t.Context(), auth.User{Name: "late", Admin: true}, "late-password"))
		revoked.putOrder(t, "from-revoked")
		depot.putOrder(t, "from-depot")
		time.Sleep(quietTime)
		depot.requireReply(t, "", "GET /_users", http.StatusOK, `"users":[]`)
		depot.requireReply(t, "", "GET /orders/from-revoked", http.StatusNotFound, "")
		revoked.requireReply(t, "", "GET /orders/from-depot", http.StatusNotFound, "")
		current.requireReply(t, "", "GET /orders/from-depot", http.StatusOK, "")

		// Nor does the depot give that hub a client's token.
		depot.requireReply(t, f.fleetToken, "POST /_renew", http.StatusOK, "")
		current.losePower()
		depot.requireReply(t, f.fleetToken, "POST /_renew", http.StatusServiceUnavailable, "")
	})
}

func TestRevocationEndsTheIdleSessionsOfAHubWithThatPeer(t *testing.T) {
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, depot *authServer) {
		current, revoked := f.hubs[0], f.hubs[1]
		depot.losePower()
		// Without a link, the revoked hub never learns of its revocation.
		require.NoError(t, revoked.process.node.RemoveLink(databaseName))
		time.Sleep(quietTime)
		require.NoError(t, current.process.authenticator.Revoke(revoked.name, false))
		time.Sleep(2 * time.Second)
		revoked.putOrder(t, "from-revoked")
		time.Sleep(quietTime)
		current.requireReply(t, "", "GET /orders/from-revoked", http.StatusNotFound, "")
	})
}
