package provider

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/remote"
)

const (
	fetchTimeout     = 10 * time.Second
	maxResponseBytes = 256 << 10
)

// secureTransport refuses plain HTTP off loopback, also after a redirect, and bounds each response.
type secureTransport struct{ *http.Transport }

func (t secureTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme != "https" && !remote.IsLoopbackHost(request.URL.Hostname()) {
		return nil, errors.New("expected https://, because anyone on the network could replace the keys")
	}
	response, err := t.Transport.RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxResponseBytes)
	}
	return response, err
}

// FetchKeys returns the provider's public signing keys as sorted JSON Web Keys, of which there is at least one.
func FetchKeys(ctx context.Context, settings Settings) (keys []string, err error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: &tls.Config{}}
	defer transport.CloseIdleConnections()
	if settings.Authority != "" {
		if transport.TLSClientConfig.RootCAs = x509.NewCertPool(); !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(settings.Authority)) {
			return nil, errors.New("the authority holds no PEM certificate")
		}
	}
	client := &http.Client{Transport: secureTransport{transport}, Timeout: fetchTimeout}
	discovered, err := oidc.NewProvider(oidc.ClientContext(ctx, client), settings.Issuer)
	if err != nil {
		return nil, fmt.Errorf("discover the provider: %.400s", err.Error())
	}
	var metadata struct {
		KeysURL string `json:"jwks_uri"`
	}
	var set struct {
		Keys []jsontext.Value `json:"keys"`
	}
	if err = discovered.Claims(&metadata); err == nil {
		err = fetchJSON(ctx, client, metadata.KeysURL, &set)
	}
	if err != nil {
		return nil, fmt.Errorf("fetch the provider's keys: %w", err)
	}
	for _, text := range set.Keys {
		if key, isUsable := parseKey(text); isUsable {
			encoded, err := (jose.JSONWebKey{Key: key.Key, KeyID: key.KeyID}).MarshalJSON()
			if err != nil {
				return nil, err
			}
			keys = append(keys, string(encoded))
		}
	}
	if slices.Sort(keys); len(keys) == 0 {
		return nil, fmt.Errorf("%.300s has no public signing key", metadata.KeysURL)
	}
	return keys, nil
}

func fetchJSON(ctx context.Context, client *http.Client, url string, target any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%.300s answers %s", url, response.Status)
	}
	return json.UnmarshalRead(response.Body, target)
}
