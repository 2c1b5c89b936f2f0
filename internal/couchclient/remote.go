package couchclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/remote"
)

const (
	// stallTimeout ends a request that transfers no byte for this long. Feeds send heartbeats.
	stallTimeout = 2 * time.Minute
	// maxResponseBytes bounds a JSON response, or one revision of a streamed response.
	maxResponseBytes = 64 << 20
)

var (
	errStalled          = fmt.Errorf("no bytes transferred for %v", stallTimeout)
	errResponseTooLarge = fmt.Errorf("response exceeds %d bytes", maxResponseBytes)
)

// remoteDatabase sends requests to one database of a CouchDB-compatible server.
type remoteDatabase struct {
	// url has no credentials and no trailing slash, so it is safe to log.
	url     string
	headers http.Header
	client  http.Client
	// failedTransferCount counts the revisions that retryTransfer has set aside for a temporary error since its latest success.
	failedTransferCount atomic.Int64
}

func newRemoteDatabase(rawURL string, headers http.Header, client *http.Client) (*remoteDatabase, error) {
	if parsed, err := remote.ParseURL(rawURL); err != nil || strings.Trim(parsed.Path, "/") == "" {
		return nil, fmt.Errorf("%w: the remote URL must have the form http[s]://[user:password@]host[:port]/database", ErrInvalidOptions)
	}
	address, headers, err := remote.SplitCredentials(rawURL, headers)
	if err != nil {
		return nil, err
	}
	if headers.Get("Accept") == "" {
		headers.Set("Accept", "application/json")
	}
	r := &remoteDatabase{url: address, headers: headers, client: *client}
	r.client.Timeout = 0 // it would cut off large attachments; stallTimeout applies instead
	r.client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return r, nil
}

type request struct {
	method string
	// path is escaped and relative to the database, with a leading slash.
	path    string
	query   url.Values
	headers http.Header
	// A request has a replayable content, a streamed body, or neither.
	content []byte
	body    io.Reader
	length  int64
	// needsQuorum makes the status 202 an error.
	needsQuorum bool
}

// sendRequest returns a response with status 2xx, whose body the caller closes, or an error.
// It repeats a throttled request, unless its body is streamed.
func (r *remoteDatabase) sendRequest(ctx context.Context, specification request) (response *http.Response, err error) {
	if specification.body != nil {
		return r.sendRequestOnce(ctx, specification)
	}
	err = RetryThrottled(ctx, func() error {
		if specification.content != nil {
			specification.body = bytes.NewReader(specification.content)
		}
		response, err = r.sendRequestOnce(ctx, specification)
		return err
	})
	return response, err
}

func (r *remoteDatabase) sendRequestOnce(ctx context.Context, specification request) (*http.Response, error) {
	target := r.url + specification.path
	description := specification.method + " " + target
	if len(specification.query) > 0 {
		target += "?" + specification.query.Encode()
	}
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	release := func() { timer.Stop(); cancel(nil) }

	var body io.Reader
	if specification.body != nil {
		body = &uploadBody{Reader: specification.body, timer: timer}
	}
	httpRequest, err := http.NewRequestWithContext(ctx, specification.method, target, body)
	if err != nil {
		release()
		return nil, err
	}
	httpRequest.ContentLength = specification.length
	httpRequest.Header = r.headers.Clone()
	maps.Copy(httpRequest.Header, specification.headers)
	response, err := r.client.Do(httpRequest)
	if err != nil {
		release()
		return nil, fmt.Errorf("%s: %w", description, errors.Unwrap(err))
	}
	response.Body = &downloadBody{ReadCloser: response.Body, timer: timer, release: release}
	if response.StatusCode/100 == 2 {
		return response, nil
	}
	defer response.Body.Close()
	return nil, fmt.Errorf("%s: %w", description, remote.ReadStatusError(response))
}

// withJSON sets the body of a request to encoded JSON.
func (r request) withJSON(body []byte) request {
	r.headers = http.Header{"Content-Type": {"application/json"}}
	r.content, r.length = body, int64(len(body))
	return r
}

// exchangeJSON sends input, unless it is nil, and decodes the response into output.
func (r *remoteDatabase) exchangeJSON(ctx context.Context, specification request, input, output any) error {
	if input != nil {
		body, err := json.Marshal(input)
		if err != nil {
			return err
		}
		specification = specification.withJSON(body)
	}
	response, err := r.sendRequest(ctx, specification)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if specification.needsQuorum && response.StatusCode == http.StatusAccepted {
		return fmt.Errorf("%s %s%s: %w", specification.method, r.url, specification.path, errQuorumMissed)
	}
	if err := json.UnmarshalRead(&boundedReader{response.Body, maxResponseBytes}, output); err != nil {
		return fmt.Errorf("%s %s%s: read response: %w", specification.method, r.url, specification.path, err)
	}
	return nil
}

// verifyExists checks that the URL names a database, creating it first if create is set.
func (r *remoteDatabase) verifyExists(ctx context.Context, create bool) error {
	var info struct {
		Name string `json:"db_name"`
	}
	err := r.exchangeJSON(ctx, request{method: http.MethodGet}, nil, &info)
	if create && remote.GetStatusCode(err) == http.StatusNotFound {
		err = r.exchangeJSON(ctx, request{method: http.MethodPut}, nil, &struct{}{})
		if remote.GetStatusCode(err) == http.StatusPreconditionFailed {
			return nil
		}
		return err
	}
	if err == nil && info.Name == "" {
		return fmt.Errorf("%w: %s is not a database: the response has no db_name", ErrInvalidOptions, r.url)
	}
	return err
}

// formatDocumentPath escapes a document id. CouchDB redirects "_design%2Fname", so that slash stays.
func formatDocumentPath(id string) string {
	if name, found := strings.CutPrefix(id, document.DesignPrefix); found {
		return "/" + document.DesignPrefix + remote.EscapeSegment(name)
	}
	return "/" + remote.EscapeSegment(id)
}

// uploadBody restarts the stall timer whenever the transport asks for more bytes.
type uploadBody struct {
	io.Reader
	timer *time.Timer
}

func (b *uploadBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(stallTimeout)
	return b.Reader.Read(buffer)
}

// downloadBody runs the stall timer only while a Read waits for the server.
type downloadBody struct {
	io.ReadCloser
	timer   *time.Timer
	release func()
}

func (b *downloadBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(stallTimeout)
	defer b.timer.Stop()
	return b.ReadCloser.Read(buffer)
}

func (b *downloadBody) Close() error {
	defer b.release()
	return b.ReadCloser.Close()
}

// boundedReader fails with errResponseTooLarge after about remaining bytes.
type boundedReader struct {
	reader    io.Reader
	remaining int
}

func (r *boundedReader) Read(buffer []byte) (int, error) {
	if r.remaining <= 0 {
		return 0, errResponseTooLarge
	}
	count, err := r.reader.Read(buffer)
	r.remaining -= count
	return count, err
}
