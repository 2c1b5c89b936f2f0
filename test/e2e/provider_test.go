package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-json-experiment/json"
	"github.com/golang-jwt/jwt/v5"

	"github.com/portmere/coppice"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// A testProvider serves the discovery document and the keys of an OpenID Connect provider on loopback.
type testProvider struct {
	*httptest.Server
	t         *testing.T
	publicKey atomic.Pointer[jose.JSONWebKey]
}

func startProvider(t *testing.T, publicKey any) *testProvider {
	p, mux := &testProvider{t: t}, http.NewServeMux()
	p.publishKey(publicKey)
	mux.HandleFunc("/.well-known/openid-configuration", func(w http.ResponseWriter, r *http.Request) {
		_ = json.MarshalWrite(w, map[string]string{"issuer": "http://" + r.Host, "jwks_uri": "http://" + r.Host + "/keys"})
	})
	mux.HandleFunc("/keys", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.MarshalWrite(w, map[string]any{"keys": []any{map[string]string{"kty": "unknown"}, p.publicKey.Load()}})
	})
	p.Server = httptest.NewServer(mux)
	t.Cleanup(p.Close)
	return p
}

func (p *testProvider) publishKey(publicKey any) {
	p.publicKey.Store(&jose.JSONWebKey{Key: publicKey, Use: "sig"})
}

// signToken returns a token of the user ana, in the provider's group "Crew One", with changes applied.
func (p *testProvider) signToken(method jwt.SigningMethod, key any, changes jwt.MapClaims) string {
	claims := jwt.MapClaims{
		"iss": p.URL, "aud": []string{"other", "coppice"}, "sub": "ana", "iat": time.Now().Unix(), "exp": time.Now().Add(time.Hour).Unix(),
		"realm": map[string]any{"groups": []string{"Crew One", "crew-2"}},
	}
	maps.Copy(claims, changes)
	token, err := jwt.NewWithClaims(method, claims).SignedString(key)
	require.NoError(p.t, err)
	return token
}

// openWithToken sends GET path to n. The caller must close the body.
func openWithToken(t *testing.T, n *cluster.Node, token, path string) *http.Response {
	tlsConfig, err := n.Config.TLS.LoadClientConfig()
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n.URL()+path, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	return response
}

// checkOrder1 requires the status and the body of a request for order-1 to match pattern.
func checkOrder1(t *testing.T, n *cluster.Node, token, pattern string) error {
	response := openWithToken(t, n, token, "/orders/order-1")
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return requireText(fmt.Sprint(response.StatusCode, " ", string(body)), pattern)
}

func TestServersAcceptTheTokensOfAProvider(t *testing.T) {
	t.Parallel()
	firstKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	secondKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	nodes, p := startGroupedFleet(t), startProvider(t, firstKey.Public())
	hub, depot := nodes["hub-1"], nodes["depot-1"]
	waitForReply := func(n *cluster.Node, token, pattern string) {
		t.Helper()
		clustertest.WaitUntil(t, func() error { return checkOrder1(t, n, token, pattern) })
	}
	expectText(t, runOnNode(t, hub, 2, "provider", "set", "company", "--issuer", p.URL+"/", "--audience", "coppice"), "did not match")
	runOnNode(t, hub, 0, "provider", "set", "company", "--issuer", p.URL, "--audience", "coppice", "--groups-claim", "realm.groups", "--map", "Crew One=crew-1")
	firstToken := p.signToken(jwt.SigningMethodRS256, firstKey, nil)
	waitForReply(depot, firstToken, "^200")

	// The key rotates. A hub fetches it when it first meets it, and the withdrawn one stops working.
	p.publishKey(secondKey.Public())
	sign := func(changes jwt.MapClaims) string { return p.signToken(jwt.SigningMethodES256, secondKey, changes) }
	token := sign(nil)
	waitForReply(hub, token, "^200")
	waitForReply(depot, firstToken, "^401.*signing key")

	publicKeyBytes, err := x509.MarshalPKIXPublicKey(secondKey.Public())
	require.NoError(t, err)
	for refused, pattern := range map[string]string{
		sign(jwt.MapClaims{"exp": time.Now().Add(-time.Second).Unix()}):           "^401.*expired",
		sign(jwt.MapClaims{"exp": nil}):                                           "^401",
		sign(jwt.MapClaims{"nbf": time.Now().Add(time.Hour).Unix()}):              "^401.*not valid yet",
		sign(jwt.MapClaims{"iss": p.URL + "/other"}):                              "^401.*issuer and audience",
		sign(jwt.MapClaims{"aud": "other"}):                                       "^401.*issuer and audience",
		sign(jwt.MapClaims{"sub": ""}):                                            "^401.*sub",
		sign(jwt.MapClaims{"realm": nil, "role": "hub"}):                          "^403",
		p.signToken(jwt.SigningMethodHS256, publicKeyBytes, nil):                  "^401.*algorithm",
		p.signToken(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, nil): "^401.*algorithm",
	} {
		require.NoError(t, checkOrder1(t, depot, refused, pattern))
	}

	// An app syncs the channels of the mapped group, and not those of the unmapped value crew-2.
	authority, err := os.ReadFile(hub.Config.TLS.CAFile)
	require.NoError(t, err)
	app, err := coppice.Open(t.TempDir(), database, coppice.Options{})
	require.NoError(t, err)
	defer app.Close()
	require.NoError(t, app.SetLink(coppice.Link{Upstreams: []string{hub.URL()}, Token: token, Authority: string(authority), Manual: true}))
	if progress, err := app.Sync(t.Context(), nil); err != nil || progress.Downloaded != 1 {
		t.Errorf("Sync() = %+v, %v, expected one document", progress, err)
	}

	revokedToken := sign(jwt.MapClaims{"sub": "bo"})
	feed := openWithToken(t, depot, revokedToken, "/orders/_changes?feed=continuous&heartbeat=100")
	defer feed.Body.Close()
	runOnNode(t, hub, 0, "credential", "revoke", "company:bo")
	_, _ = io.Copy(io.Discard, feed.Body) // The revocation ends the feed.
	require.NoError(t, checkOrder1(t, depot, revokedToken, "^401.*revoked"))

	// The depot restarts without the provider and the hubs, and verifies a token that it has never seen.
	p.Close()
	require.NoError(t, hub.Kill())
	require.NoError(t, nodes["hub-2"].Kill())
	require.NoError(t, depot.Restart(t.Context()))
	require.NoError(t, checkOrder1(t, depot, sign(jwt.MapClaims{"sub": "cy"}), "^200"))

	require.NoError(t, hub.Start(t.Context()))
	runOnNode(t, hub, 0, "provider", "remove", "company")
	waitForReply(depot, token, "^401.*no provider")
}
