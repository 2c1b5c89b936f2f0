package e2e

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// startHubWithLargeRows returns a sharded hub whose first row of each shard exceeds its share of the memory for requests.
func startHubWithLargeRows(t *testing.T) *cluster.Node {
	t.Helper()
	hub, content := startShardedHubs(t)[0], strings.Repeat("x", 12<<20)
	for shardIndex := range apiShardCount {
		header := map[string]string{"Content-Type": "video/mp4"}
		apiRequest{http.MethodPut, "/" + findShardID(shardIndex) + "/video.mp4", content, header}.expect(t, hub, http.StatusCreated)
	}
	return hub
}

func TestShardedHubExportsLargeAttachments(t *testing.T) {
	t.Parallel()
	output := runOnNode(t, startHubWithLargeRows(t), 0, "export", database, filepath.Join(t.TempDir(), "export"), "--json")
	expectText(t, output, fmt.Sprintf(`"exported":%d`, apiShardCount))
}

func TestShardedHubListsLargeAttachments(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1330, "buffering too many large requests")
	response := apiRequest{method: http.MethodGet, path: "/_all_docs?include_docs=true&attachments=true"}.open(t, startHubWithLargeRows(t), "") //nolint:bodyclose // see open
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("the listing has status %d and error %v, expected 200: %.200s", response.StatusCode, err, body)
	}
}

func TestShardedHubServesTheLargestGrants(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1331, "shard_unavailable")
	hub, channels := startShardedHubs(t)[0], make([]string, 5000)
	issueCrewToken(t, hub) // waits until the hub manages credentials
	for index := range channels {
		channels[index] = fmt.Sprintf("customer-site-%06d", index)
	}
	request, err := json.Marshal(object{"credentials": []object{{"name": "dispatcher", "grants": object{database: object{"read": channels, "write": channels}}}}})
	require.NoError(t, err)
	var issued struct {
		Credentials []struct {
			Token string `json:"token"`
		} `json:"credentials"`
	}
	require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPost, "/_credentials", request, &issued))
	if status, body := (apiRequest{method: http.MethodGet, path: "/_all_docs"}).send(t, hub, issued.Credentials[0].Token); status != http.StatusOK {
		t.Fatalf("the listing has status %d, expected 200: %.200v", status, body)
	}
}
