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

// A KeySet is what a provider has published.
type KeySet struct {
	// Keys holds the public signing keys as sorted JSON Web Keys. It is empty if the provider has withdrawn all.
	Keys []string
	// Time is the provider's clock, in whole seconds. It is zero if the response does not state it.
	Time time.Time
}

// FetchKeys returns the provider's present keys.
func FetchKeys(ctx context.Context, settings Settings) (fetched KeySet, err error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: &tls.Config{}}
	defer transport.CloseIdleConnections()
	if settings.Authority != "" {
		if transport.TLSClientConfig.RootCAs = x509.NewCertPool(); !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(settings.Authority)) {
			return fetched, errors.New("the authority holds no PEM certificate")
		}
	}
	client := &http.Client{Transport: secureTransport{transport}, Timeout: fetchTimeout}
	discovered, err := oidc.NewProvider(oidc.ClientContext(ctx, client), settings.Issuer)
	if err != nil {
		return fetched, fmt.Errorf("discover the provider: %.400s", err.Error())
	}
	var metadata struct {
		KeysURL string `json:"jwks_uri"`
	}
	var set struct {
		Keys []jsontext.Value `json:"keys"`
	}
	if err = discovered.Claims(&metadata); err == nil {
		fetched.Time, err = fetchJSON(ctx, client, metadata.KeysURL, &set)
	}
	if err != nil {
		return fetched, fmt.Errorf("fetch the provider's keys: %w", err)
	}
	for _, text := range set.Keys {
		if key, isUsable := parseKey(text); isUsable {
			encoded, err := (jose.JSONWebKey{Key: key.Key, KeyID: key.KeyID}).MarshalJSON()
			if err != nil {
				return fetched, err
			}
			fetched.Keys = append(fetched.Keys, string(encoded))
		}
	}
	if slices.Sort(fetched.Keys); set.Keys == nil {
		return fetched, fmt.Errorf("%.300s has no member \"keys\"", metadata.KeysURL)
	}
	return fetched, nil
}

func fetchJSON(ctx context.Context, client *http.Client, url string, target any) (date time.Time, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return date, err
	}
	response, err := client.Do(request)
	if err != nil {
		return date, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return date, fmt.Errorf("%.300s answers %s", url, response.Status)
	}
	date, _ = http.ParseTime(response.Header.Get("Date")) // The header is optional.
	return date, json.UnmarshalRead(response.Body, target)
}
