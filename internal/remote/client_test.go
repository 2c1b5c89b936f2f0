package remote_test

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/require"
)

func TestSyncClientMarksTheHandshakeOfAWebSocket(t *testing.T) {
	offered := make(chan []string, 1)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		offered <- hello.SupportedProtos
		return server.TLS, nil
	}}
	server.StartTLS()
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, http.NoBody)
	require.NoError(t, err)
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"websocket"}}
	response, err := remote.NewSyncClient(server.Client().Transport.(*http.Transport).TLSClientConfig).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	if protocols := <-offered; !slices.Contains(protocols, remote.SyncProtocolID) {
		t.Errorf("offered protocols = %q, expected %q among them", protocols, remote.SyncProtocolID)
	}
}
