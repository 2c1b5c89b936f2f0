package node_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/golang-jwt/jwt/v5"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// openRegisteringTablet returns a tablet with a manual link for each of databaseCount databases. Its
// sessions reach a hub through the last of upstreams, and its HTTP requests reach upstreams themselves.
func openRegisteringTablet(t *testing.T, databaseCount int, keyPath string, upstreams ...string) *node.Node {
	t.Helper()
	hub, err := node.Open(node.Options{Store: store.Options{Directory: "data", FS: vfs.NewMem()}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, hub.Close()) })
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{
		"sub": "tablet", "role": "tablet", "iat": time.Now().Unix(), "exp": time.Now().Add(time.Hour).Unix(),
	}).SignedString([]byte("key"))
	require.NoError(t, err)
	options := node.Options{Store: store.Options{Directory: "data", FS: vfs.NewMem()}, Role: node.RoleTablet, AttestationKeyPath: keyPath}
	for index := range databaseCount {
		database, err := hub.Store().CreateDatabase(fmt.Sprint("orders-", index))
		require.NoError(t, err)
		options.Links = append(options.Links, node.Link{Database: database.Name(), Upstreams: upstreams, Token: token, Manual: true})
	}
	options.Connect = func(_ context.Context, serverURL, name, _ string) (transport.Connection, error) {
		database, err := hub.Store().Database(name)
		if err != nil || remote.RedactURL(serverURL) != upstreams[len(upstreams)-1] {
			return transport.Connection{}, net.ErrClosed
		}
		client, server := net.Pipe()
		go func() { _ = hub.ServeSync(t.Context(), server, database.WithAccess(store.FullAccess)) }()
		return transport.WrapStream(client), nil
	}
	tablet, err := node.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, tablet.Close()) })
	return tablet
}

// startRegistrationServer passes each request's body to handleRequest, and then answers it.
func startRegistrationServer(t *testing.T, handleRequest func(ctx context.Context, body string)) (serverURL string) {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		handleRequest(request.Context(), string(body))
		_, _ = io.WriteString(w, "{}")
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// A credential takes one key.
func TestAllLinksRegisterOneKeyAtTheServerThatAnswered(t *testing.T) {
	const databaseCount = 9
	bodies := make(chan string, databaseCount)
	tablet := openRegisteringTablet(t, databaseCount, "",
		startRegistrationServer(t, func(context.Context, string) { bodies <- "" }),
		startRegistrationServer(t, func(_ context.Context, body string) { bodies <- body }))
	requestCounts := map[string]int{}
	for _, link := range tablet.Links() {
		_, err := tablet.Sync(t.Context(), link.Database, nil)
		require.NoError(t, err)
		requestCounts[<-bodies]++
	}
	if len(requestCounts) != 1 || requestCounts[""] > 0 {
		t.Errorf("requests by body = %v, expected one key, at the second server", requestCounts)
	}
}

func TestSyncReturnsWhileAKeyRegistrationIsUnanswered(t *testing.T) {
	t.Parallel()
	requests := make(chan context.Context, 1)
	tablet := openRegisteringTablet(t, 1, "", startRegistrationServer(t, func(ctx context.Context, _ string) {
		requests <- ctx
		<-ctx.Done()
	}))
	_, err := tablet.Sync(t.Context(), "orders-0", nil)
	require.NoError(t, err)
	select {
	case <-(<-requests).Done():
		t.Error("Sync returned only after the registration had timed out")
	case <-time.After(100 * time.Millisecond):
	}
}

func TestAttestationKeySurvivesTheLossOfTheStore(t *testing.T) {
	bodies, keyPath := make(chan string, 2), filepath.Join(t.TempDir(), "token.key")
	serverURL := startRegistrationServer(t, func(_ context.Context, body string) { bodies <- body })
	for range 2 {
		_, err := openRegisteringTablet(t, 1, keyPath, serverURL).Sync(t.Context(), "orders-0", nil)
		require.NoError(t, err)
	}
	if first, second := <-bodies, <-bodies; first != second {
		t.Errorf("the new store registered %s, expected %s", second, first)
	}
}
