// Package shardrouter lets any hub answer for a sharded database. It sends requests to the replicas in the hub's own region,
// and merges their responses. A region thus reads its own writes, as a single hub does.
package shardrouter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httputil"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store"
)

// ErrShardUnavailable reports that the replica of a shard in this hub's region gave no answer for it. A write may have been applied.
var ErrShardUnavailable = errors.New("shard unavailable")

// A Scope is what a replica needs beside a forwarded request.
type Scope struct {
	// Access holds the caller's grants.
	Access     store.Access
	ShardIndex int
	// IncarnationID is that of the whole database. It is empty unless the request concerns a local document.
	IncarnationID string
	// IsLiveFeed marks the page of a feed that follows changes, and so does not claim to be complete.
	IsLiveFeed bool
	// IsCheckpointCopy marks a checkpoint that the other region has stored, which any replica of the shard accepts.
	IsCheckpointCopy bool
}

// A Hub holds what the requests of one hub share.
type Hub struct {
	Name, Region string
	// SendRequest sends request, whose URL has only a path and a query, to serverURL with this hub's credential.
	SendRequest func(request *http.Request, serverURL string) (*http.Response, error)

	probes probeCache
}

// A Router sends the requests on behalf of one caller. It is safe for concurrent use while its fields stay unchanged.
type Router struct {
	*Hub
	Map   *shard.Map
	Scope Scope
	// ServeLocally answers a request for a replica of this hub.
	ServeLocally http.HandlerFunc
	// NewReservation returns the account of the memory that one response holds.
	NewReservation func() Reservation
}

// A Reservation is a share of the memory for requests.
type Reservation interface {
	// Reserve raises the share to totalBytes.
	Reserve(totalBytes int64) error
	Release()
}

func (r *Router) findReplica(s shard.Shard) shard.Hub { return r.Map.ListReplicas(s, r.Region)[0] }

// IsLocal reports whether this hub answers for s itself.
func (r *Router) IsLocal(s shard.Shard) bool { return r.findReplica(s).Name == r.Name }

func newUnavailableError(replica shard.Hub, s shard.Shard, cause error) error {
	return fmt.Errorf("%w: hub %q gave no answer for %v: %w", ErrShardUnavailable, replica.Name, s, cause)
}

// roundTrip sends request to the replica of s. Closing the body of the response cancels the request.
func (r *Router) roundTrip(request *http.Request, replica shard.Hub, s shard.Shard) (response *http.Response, err error) {
	scope := r.Scope
	scope.ShardIndex = s.Index
	encodedScope, err := json.Marshal(scope)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	request = request.WithContext(ctx)
	attachScope(request, encodedScope)
	if replica.Name == r.Name {
		response, err = serveInProcess(r.ServeLocally, request)
	} else {
		r.cancelWhenUnresponsive(ctx, cancel, replica.URL)
		response, err = r.SendRequest(request, replica.URL)
	}
	// These concern this hub's credential and not the caller's.
	if err == nil && (response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusTooManyRequests) {
		err = errors.Join(fmt.Errorf("status %d", response.StatusCode), response.Body.Close())
	}
	if err != nil {
		cancel(nil)
		return nil, newUnavailableError(replica, s, err)
	}
	response.Body = &responseBody{response.Body, cancel, func(cause error) error { return newUnavailableError(replica, s, cause) }}
	return response, nil
}

// Forward streams request to the replica of s, and its response to writer. If it returns an error, it has written nothing.
func (r *Router) Forward(writer http.ResponseWriter, request *http.Request, s shard.Shard) (err error) {
	body := &requestBody{ReadCloser: request.Body}
	proxy := httputil.ReverseProxy{
		Rewrite: func(forwarded *httputil.ProxyRequest) {
			forwarded.Out.URL.RawQuery = request.URL.RawQuery // ReverseProxy removes the parameters that net/url cannot parse.
			// This hub answers Expect itself. ReverseProxy would pass a replica's 100 to writer, which takes its first status as final.
			for _, name := range []string{"Authorization", "Cookie", "Expect", "Origin"} {
				forwarded.Out.Header.Del(name)
			}
		},
		Transport: roundTripper(func(forwarded *http.Request) (*http.Response, error) {
			return r.roundTrip(forwarded, r.findReplica(s), s)
		}),
		ModifyResponse: func(response *http.Response) error {
			response.Header.Del("Set-Cookie")
			for name := range response.Header {
				writer.Header().Del(name) // ReverseProxy appends to the headers that are set already.
			}
			return nil
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, cause error) { err = cmp.Or(body.getError(), cause) },
	}
	request = request.WithContext(request.Context())
	request.Body = body
	proxy.ServeHTTP(writer, request)
	return err
}

type roundTripper func(*http.Request) (*http.Response, error)

func (send roundTripper) RoundTrip(request *http.Request) (*http.Response, error) {
	return send(request)
}
