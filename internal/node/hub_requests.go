package node

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/url"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/shard"
)

// Region returns Options.Region.
func (n *Node) Region() string { return n.options.Region }

// SendHubRequest sends request, whose URL has only a path and a query, to the hub at serverURL with this hub's credential.
func (n *Node) SendHubRequest(request *http.Request, serverURL string) (*http.Response, error) {
	l := n.getLink(authDatabase)
	if l == nil {
		return nil, ErrNoLink
	} else if !n.IsOnline() {
		return nil, ErrOffline
	}
	baseURL, header, err := remote.SplitCredentials(serverURL, buildTokenHeader(l.getToken()))
	if err != nil {
		return nil, err
	}
	target, err := url.Parse(baseURL)
	if err != nil {
		return nil, err
	}
	// Opaque keeps the caller's escaping, on which the separators of the path depend.
	target.Opaque, target.RawQuery = target.EscapedPath()+cmp.Or(request.URL.RawPath, request.URL.EscapedPath()), request.URL.RawQuery
	request = request.Clone(request.Context())
	request.URL = target
	maps.Copy(request.Header, header)
	return n.httpClient.RoundTrip(request)
}

// callHub sends request, which is nil, an io.Reader or a value for JSON, to path on hub. It decodes the response into reply, unless that is nil.
func (n *Node) callHub(ctx context.Context, hub shard.Hub, method, path string, request, reply any) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("hub %q: %w", hub.Name, err)
		}
	}()
	body, isReader := request.(io.Reader)
	if !isReader && request != nil {
		encoded, err := json.Marshal(request)
		if err != nil {
			return err
		}
		body = bytes.NewReader(encoded)
	}
	httpRequest, err := http.NewRequestWithContext(ctx, method, path, body)
	if err != nil {
		return err
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	response, err := n.SendHubRequest(httpRequest, hub.URL)
	if err != nil {
		return err
	}
	return remote.DecodeReply(response, math.MaxInt64, reply)
}
