package shardrouter

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"sync"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/shard"
)

// maxErrorBytes bounds the body of a ReplicaError.
const maxErrorBytes = 64 << 10

// A Request goes to one replica.
type Request struct {
	Method string
	// Path follows the name of the database and its slash, and is escaped.
	Path, RawQuery string
	// Header replaces the default, which announces a body of JSON.
	Header http.Header
	// Body is sent unless Source is set.
	Body   []byte
	Source io.Reader
}

// A ReplicaError is a replica's response with a status of 400 or more, which is also the answer for the whole database.
type ReplicaError struct {
	Status int
	Kind   string `json:"error"`
	Reason string `json:"reason"`
	Header http.Header
}

func (e *ReplicaError) Error() string { return e.Kind + ": " + e.Reason }

// Send returns the response of the replica of s, which the caller must close.
func (r *Router) Send(ctx context.Context, s shard.Shard, request *Request) (*Response, error) {
	return r.SendTo(ctx, r.findReplica(s), s, request)
}

// SendTo is Send for any replica of s.
func (r *Router) SendTo(ctx context.Context, replica shard.Hub, s shard.Shard, request *Request) (*Response, error) {
	source := cmp.Or[io.Reader](request.Source, bytes.NewReader(request.Body))
	sent, err := http.NewRequestWithContext(ctx, request.Method, "/"+url.PathEscape(r.Map.Database)+"/"+request.Path, source)
	if err != nil {
		return nil, err
	}
	sent.URL.RawQuery, sent.Header = request.RawQuery, request.Header.Clone()
	if sent.Header == nil {
		sent.Header = http.Header{"Content-Type": {"application/json"}}
	}
	if request.Source != nil {
		sent.ContentLength = -1
	}
	response, err := r.roundTrip(sent, replica, s)
	if err != nil {
		return nil, err
	}
	if response.StatusCode < http.StatusBadRequest {
		return newResponse(response, r.NewReservation()), nil
	}
	defer response.Body.Close()
	failure := new(ReplicaError)
	if err := json.UnmarshalRead(io.LimitReader(response.Body, maxErrorBytes), failure); err != nil {
		return nil, newUnavailableError(replica, s, err)
	}
	failure.Status, failure.Header = response.StatusCode, response.Header
	return nil, failure
}

// Responses holds the response of each shard by its index, or nil if it got no request.
type Responses []*Response

// Close ends the requests.
func (responses Responses) Close() {
	for _, response := range responses {
		if response != nil {
			response.Close()
		}
	}
}

// Scatter sends to each shard, in parallel, the request that buildRequest returns for its index, unless that is nil.
// It returns once every shard has begun its response. If any fails, the result is the error of the lowest shard.
func (r *Router) Scatter(ctx context.Context, buildRequest func(shardIndex int) *Request) (Responses, error) {
	responses, failures := make(Responses, r.Map.Count), make([]error, r.Map.Count)
	var group sync.WaitGroup
	for _, s := range r.Map.ListShards() {
		if request := buildRequest(s.Index); request != nil {
			group.Go(func() { responses[s.Index], failures[s.Index] = r.Send(ctx, s, request) })
		}
	}
	group.Wait()
	if err := cmp.Or(failures...); err != nil {
		responses.Close()
		return nil, err
	}
	return responses, nil
}

// Gather is Scatter for short responses, which it decodes. A shard without a request has the zero value.
func Gather[T any](ctx context.Context, r *Router, buildRequest func(shardIndex int) *Request) ([]T, error) {
	responses, err := r.Scatter(ctx, buildRequest)
	if err != nil {
		return nil, err
	}
	defer responses.Close()
	values := make([]T, len(responses))
	for index, response := range responses {
		if response != nil {
			err = cmp.Or(err, response.Decode(&values[index]))
		}
	}
	return values, err
}

// Broadcast returns the argument of Scatter that sends request to every shard.
func Broadcast(request *Request) func(int) *Request { return func(int) *Request { return request } }
