package node_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestHubTokenStaysValidWhileItsPeerIsUnreachable(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		const lifetime = time.Hour
		hub := newFleet(t).add("hub", node.RoleHub, node.Link{})
		server := hub.startAuthentication()
		hub.SetAuthenticator(server.Authenticator)
		issued, err := server.Issue(auth.IssueRequest{Credentials: []auth.Credential{{Name: "hub", Role: auth.RoleHub}}, Lifetime: lifetime})
		require.NoError(t, err)
		hub.SetOnline(false)
		require.NoError(t, hub.SetLink(node.Link{Database: databaseName, Peers: buildURLs("peer"), Token: issued[0].Token}))

		time.Sleep(3 * lifetime)
		renewed, err := hub.getDatabase().GetMetadata(store.RenewedTokenKey)
		require.NoError(t, err)
		_, err = server.VerifyToken(string(renewed))
		require.NoError(t, err)
	})
}

func TestRejectionByARemovedPeerDoesNotBlockTheNextLink(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		hub := f.add("hub", node.RoleHub, node.Link{})
		hub.startAuthentication()
		f.dialError.Store(new(error(&remote.StatusError{StatusCode: http.StatusUnauthorized, Kind: "unauthorized"})))
		require.NoError(t, hub.SetLink(node.Link{Database: databaseName, Peers: buildURLs("removed")}))
		waitUntilQuiescent()
		require.ErrorIs(t, hub.CheckUp(), node.ErrNotReady)

		require.NoError(t, hub.RemoveLink(databaseName))
		f.dialError.Store(nil)
		require.NoError(t, hub.SetLink(node.Link{Database: databaseName, Peers: buildURLs("not-started")}))
		waitUntilQuiescent()
		require.NoError(t, hub.CheckUp())
	})
}

func TestFirstHubOfANewFleetStaysReadyWhenTheSecondStarts(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		// As after fleet init, the first hub has signing keys before it has a link.
		first := f.add("first", node.RoleHub, node.Link{})
		first.startAuthentication()
		first.restartFrom(first.disk, node.Link{Database: databaseName, Peers: buildURLs("second")})
		first.startAuthentication()
		require.NoError(t, first.WaitUntilReady(t.Context(), ""))
		first.edit("a", "crew")
		time.Sleep(time.Minute)

		f.readDelay.Store(int64(5 * time.Millisecond))
		second := f.add("second", node.RoleHub, node.Link{Peers: buildURLs("first")})
		second.startAuthentication()
		for range 10_000 {
			require.NoError(t, first.CheckReady(""))
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, second.CheckReady(""))
		second.requireDocumentCount(1)
	})
}
