// Package client is a small client of a node's HTTP API, for the CLI, tests and benchmarks.
package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/remote"
)

// Options say where a node is and how to authenticate.
type Options struct {
	URL            string // server base URL; its userinfo overrides User and Password
	User, Password string
	Token          string // bearer credential; overrides the password
	TLS            *tls.Config
	// DialContext, if not nil, opens every connection, without a proxy.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client is safe for concurrent use.
type Client struct {
	options    Options
	httpClient *http.Client
}

// New validates options.URL. It opens no connection.
func New(options Options) (*Client, error) {
	parsed, err := remote.ParseURL(options.URL)
	if err != nil {
		return nil, err
	}
	if parsed.User != nil {
		options.User = parsed.User.Username()
		if password, ok := parsed.User.Password(); ok {
			options.Password = password
		}
		parsed.User = nil
	}
	options.URL = strings.TrimRight(parsed.String(), "/")
	transport := &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         (&net.Dialer{Timeout: 30 * time.Second}).DialContext,
		TLSClientConfig:     options.TLS,
		TLSHandshakeTimeout: 30 * time.Second,
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}
	if options.DialContext != nil {
		transport.Proxy, transport.DialContext = nil, options.DialContext
	}
	return &Client{options: options, httpClient: &http.Client{Transport: transport}}, nil
}

// URL returns the server's base URL, without credentials.
func (c *Client) URL() string { return c.options.URL }

// CloseIdleConnections releases pooled connections. The client remains usable.
func (c *Client) CloseIdleConnections() { c.httpClient.CloseIdleConnections() }

// JoinPath escapes each segment and joins them into an absolute URL path.
func JoinPath(segments ...string) string {
	var path strings.Builder
	for _, segment := range segments {
		path.WriteByte('/')
		path.WriteString(url.PathEscape(segment))
	}
	return path.String()
}

// Do sends a request for path, which is escaped and may have a query. body may be nil.
// A status of 400 or above is a *remote.StatusError; otherwise the caller closes the response body.
func (c *Client) Do(ctx context.Context, method, path, contentType string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.options.URL+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept", "application/json")
	if contentType != "" {
		request.Header.Set("Content-Type", contentType)
	}
	if c.options.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.options.Token)
	} else if c.options.Password != "" {
		request.SetBasicAuth(c.options.User, c.options.Password)
	}
	response, err := c.httpClient.Do(request)
	if err != nil || response.StatusCode < http.StatusBadRequest {
		return response, remote.ExplainClockError(err)
	}
	defer response.Body.Close()
	return nil, remote.ReadStatusError(response)
}

// DoJSON sends requestBody as JSON and decodes the response into responseBody.
// Either may be nil. A []byte requestBody is sent unchanged.
func (c *Client) DoJSON(ctx context.Context, method, path string, requestBody, responseBody any) error {
	_, err := c.ExchangeJSON(ctx, method, path, requestBody, responseBody)
	return err
}

// ExchangeJSON is DoJSON for a caller that needs the status of a successful response.
func (c *Client) ExchangeJSON(ctx context.Context, method, path string, requestBody, responseBody any) (status int, _ error) {
	encoded, isRaw := requestBody.([]byte)
	if !isRaw && requestBody != nil {
		var err error
		if encoded, err = json.Marshal(requestBody); err != nil {
			return 0, err
		}
	}
	response, err := c.Do(ctx, method, path, "application/json", bytes.NewReader(encoded))
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if responseBody == nil {
		_, err = io.Copy(io.Discard, response.Body)
	} else {
		err = json.UnmarshalRead(response.Body, responseBody)
	}
	if err != nil {
		return 0, fmt.Errorf("read the response to %s %s: %w", method, path, err)
	}
	return response.StatusCode, nil
}
