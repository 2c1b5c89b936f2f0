package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

const apiShardCount = 5

type object = map[string]any

// startShardedHubs returns four hubs. Those at even indexes are in one region, and the first two hold the even shards.
func startShardedHubs(t *testing.T) []*cluster.Node {
	t.Helper()
	c := clustertest.New(t)
	fleet, err := c.AddFleet(cluster.Topology{Database: database, HubCount: 4, GatewayCount: 2, ShardCount: apiShardCount, RevsLimit: revsLimit})
	require.NoError(t, err)
	require.NoError(t, c.Start(t.Context()))
	for _, hub := range fleet.Hubs {
		clustertest.WaitUntil(t, func() error { return hub.Client().DoJSON(t.Context(), http.MethodGet, "/orders", nil, nil) })
	}
	return fleet.Hubs
}

// findShardID returns an id of the shard with shardIndex.
func findShardID(shardIndex int) string {
	for number := 0; ; number++ {
		if id := fmt.Sprint("order-", number); shard.ComputeIndex(id, apiShardCount) == shardIndex {
			return id
		}
	}
}

// An apiRequest has a path below /orders. Its body is JSON text, or a value to encode.
type apiRequest struct {
	method, path string
	body         any
	header       map[string]string
}

func (r apiRequest) encodeBody() string {
	if text, isText := r.body.(string); isText || r.body == nil {
		return text
	}
	encoded, _ := json.Marshal(r.body, json.Deterministic(true))
	return string(encoded)
}

// open sends r with token, or as the administrator if that is empty. The body is closed at the end of the test.
func (r apiRequest) open(t testing.TB, n *cluster.Node, token string) *http.Response {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), r.method, n.AdminURL()+"/orders"+r.path, strings.NewReader(r.encodeBody()))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	for name, value := range r.header {
		request.Header.Set(name, value)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	return response
}

// send returns the status and the decoded body, or its text if it is not JSON.
func (r apiRequest) send(t testing.TB, n *cluster.Node, token string) (status int, body any) {
	t.Helper()
	response := r.open(t, n, token) //nolint:bodyclose // see open
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	if json.Unmarshal(data, &body) != nil {
		body = string(data)
	}
	return response.StatusCode, body
}

func (r apiRequest) expect(t testing.TB, n *cluster.Node, expectedStatus int) object {
	t.Helper()
	status, body := r.send(t, n, "")
	if status != expectedStatus {
		t.Fatalf("%s %s on %s: status %d, expected %d: %.300v", r.method, r.path, n.Name, status, expectedStatus, body)
	}
	members, _ := body.(object)
	return members
}

// issueCrewToken returns a token for the channel crew-1 that every one of hubs accepts.
func issueCrewToken(t testing.TB, hubs ...*cluster.Node) string {
	t.Helper()
	var issued struct {
		Credentials []struct {
			Token string `json:"token"`
		} `json:"credentials"`
	}
	request := []byte(`{"credentials":[{"name":"crew","grants":{"orders":{"read":["crew-1"],"write":["crew-1"]}}}]}`)
	clustertest.WaitUntil(t, func() error {
		return hubs[0].Client().DoJSON(t.Context(), http.MethodPost, "/_credentials", request, &issued)
	})
	for _, hub := range hubs {
		require.WaitUntil(t, "the hub accepts the token", func() bool {
			status, _ := apiRequest{method: http.MethodGet}.send(t, hub, issued.Credentials[0].Token)
			return status == http.StatusOK
		})
	}
	return issued.Credentials[0].Token
}
