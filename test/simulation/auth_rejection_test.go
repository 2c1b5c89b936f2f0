package simulation

import (
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func (s *authServer) installNewToken(t *testing.T, issuer *authServer) {
	t.Helper()
	issued, err := issuer.process.authenticator.Issue(auth.IssueRequest{Replace: true, Credentials: []auth.Credential{
		{Name: s.name, Role: auth.RoleDepot, Grants: auth.Grants{databaseName: {Read: []string{"*"}, Write: []string{"*"}}}},
	}})
	require.NoError(t, err)
	s.link.Token = issued[0].Token
	require.NoError(t, s.process.node.SetLink(s.link))
}

func TestRejectedDepotsDoNotVouchForEachOther(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		f := newAuthFleet(newFleet(configuration{HubCount: 1, DepotCount: 2, HubTopology: peerMesh}, random), random)
		defer f.stopServers()
		f.startServers()
		hub, depots := f.hubs[0], f.servers[1:]
		for index, depot := range depots {
			depot.setUpstreams(t, hub, depots[1-index])
		}
		credential, _ := auth.ParseServerCredential(auth.FormatServerCredential(f.fleetToken))
		hub.losePower()
		unblock := f.blockRoutes(f.replicas[:1], f.replicas[1:], false)
		hub.startProcess()
		require.NoError(t, hub.process.authenticator.RevokeKey(credential.KeyID))
		hub.requireReply(t, "", "POST /orders/_override_recovery", http.StatusOK, "")
		unblock()
		time.Sleep(2 * quietTime)
		for _, depot := range depots {
			depot.requireReply(t, f.fleetToken, "GET /orders", http.StatusServiceUnavailable, "was revoked")
			depot.installNewToken(t, hub)
		}
		time.Sleep(quietTime)
		for _, depot := range depots {
			depot.requireReply(t, f.fleetToken, "GET /orders", http.StatusUnauthorized, "was revoked")
		}
	})
}

func TestRevocationOfADepotCountsUntilItsHubIsRevoked(t *testing.T) {
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, depot *authServer) {
		other, revoker := f.hubs[0], f.hubs[1]
		depot.setUpstreams(t, other, revoker)
		defer f.blockRoutes(f.replicas[:1], f.replicas[1:2], false)()
		depot.losePower() // A last batch could hold the revocation, which the depot would pass on to the other hub.
		require.NoError(t, revoker.process.authenticator.Revoke(depot.name, false))
		depot.startProcess()
		time.Sleep(quietTime)
		depot.requireReply(t, f.fleetToken, "GET /orders", http.StatusServiceUnavailable, "was revoked")

		// Neither a new delivery nor the loss of the hub that knows ends the block.
		revoker.losePower()
		other.losePower()
		other.startProcess()
		other.requireReply(t, "", "POST /orders/_override_recovery", http.StatusOK, "")
		time.Sleep(quietTime)
		depot.requireReply(t, f.fleetToken, "GET /orders", http.StatusServiceUnavailable, "was revoked")

		require.NoError(t, other.process.authenticator.Revoke(revoker.name, false))
		time.Sleep(5 * time.Second)
		other.requireReply(t, depot.link.Token, "GET /orders", http.StatusOK, "")
		depot.requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
	})
}

func TestHubGetsRevocationsFromEveryUpstream(t *testing.T) {
	runAuthScenario(t, 3, func(t *testing.T, f *authFleet, depot *authServer) {
		depot.losePower()
		hub := f.hubs[2]
		for index, upstream := range f.hubs[:2] {
			upstream.link.Peers = []string{urlPrefix + f.hubs[1-index].name}
			require.NoError(t, upstream.process.node.SetLink(upstream.link))
		}
		hub.link.Peers = nil
		hub.setUpstreams(t, f.hubs[:2]...)
		defer f.blockRoutes(f.replicas[:1], f.replicas[1:2], false)()
		require.NoError(t, f.hubs[1].process.authenticator.Revoke("fleet", false))
		time.Sleep(quietTime)
		hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusUnauthorized, "was revoked")
	})
}
