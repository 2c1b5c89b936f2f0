package auth

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// unreliableHubTransport answers each request after half of exchangeRequestTimeout. The request after each answer fails,
// alternately by a reset and by silence.
type unreliableHubTransport struct {
	hub          *Authenticator
	requestCount int
}

func (u *unreliableHubTransport) RoundTrip(httpRequest *http.Request) (*http.Response, error) {
	switch u.requestCount++; u.requestCount % 4 {
	case 2:
		return nil, io.ErrUnexpectedEOF
	case 0:
		<-httpRequest.Context().Done()
		return nil, context.Cause(httpRequest.Context())
	}
	time.Sleep(exchangeRequestTimeout / 2)
	var request ExchangeRequest
	if err := json.UnmarshalRead(httpRequest.Body, &request); err != nil {
		return nil, err
	}
	reply, err := u.hub.AnswerExchange(Sender{}, request, TrustPinned)
	if err != nil {
		return nil, err
	}
	body, err := json.Marshal(reply)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func TestExchangeOutlastsItsRequestTimeoutAndItsConnections(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub := openAuthenticator(t, Options{})
		token := issueToken(t, hub, "tablet")
		restored := copyNode(t, hub, RoleHub)
		for index := range 100 { // Their statements take several pages.
			require.NoError(t, hub.Revoke(fmt.Sprint("retired-", index), true))
		}
		require.NoError(t, hub.Revoke("tablet", false))
		call := NewExchangeCall(t.Context(), &http.Client{Transport: &unreliableHubTransport{hub: restored}}, "https://hub", http.Header{})
		require.NoError(t, new(ExchangeClient).SendStatements(copyNode(t, hub, RoleDepot), call, ScopeAll, TrustPinned))
		requireInvalidToken(t, restored, token)
	})
}
