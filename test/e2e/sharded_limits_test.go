package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// The proxy refuses what a sharded hub does in TestShardedHubListsLargeAttachments.
func TestExportRequestsSingleDocumentsFromAHubThatLacksMemory(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	runOnNode(t, hub, 0, "import", database, writeTemporaryFile(t, strings.Repeat(`{"_attachments":{"a.jpg":{"data":"eA=="}}}`+"\n", 3)))
	address, err := url.Parse(hub.AdminURL())
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(address)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.URL.Query().Get("attachments") == "true" && (len(body) == 0 || bytes.ContainsRune(body, ',')) {
			writer.Header().Set("Content-Type", "application/json")
			writer.WriteHeader(http.StatusServiceUnavailable)
			_ = json.MarshalWrite(writer, object{"error": "service_unavailable", "reason": remote.ReasonMemoryExhausted})
			return
		}
		password, _ := address.User.Password()
		request.SetBasicAuth(address.User.Username(), password)
		request.Body = io.NopCloser(bytes.NewReader(body))
		forwarder.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	for _, flag := range []string{"--history=false", "--history"} {
		path := filepath.Join(t.TempDir(), "export")
		runCLI(t, 0, "", "export", database, path, flag, "--url", proxy.URL)
		content, err := os.ReadFile(path)
		if count := strings.Count(string(content), `"data":"eA=="`); err != nil || count != 3 {
			t.Errorf("export %s has %d attachments and error %v, expected 3", flag, count, err)
		}
	}
}

func TestShardedHubListsLargeAttachments(t *testing.T) {
	t.Parallel()
	if bubbletest.IsRaceBuild {
		t.Skip("the race detector needs 40 s for the 60 MiB that exceed the memory for requests")
	}
	knownbug.ExpectFailure(t, 1330, "buffering too many large requests")
	hub, content := startShardedHubs(t)[0], strings.Repeat("x", 12<<20)
	for shardIndex := range apiShardCount {
		header := map[string]string{"Content-Type": "video/mp4"}
		apiRequest{http.MethodPut, "/" + findShardID(shardIndex) + "/video.mp4", content, header}.expect(t, hub, http.StatusCreated)
	}
	response := apiRequest{method: http.MethodGet, path: "/_all_docs?include_docs=true&attachments=true"}.open(t, hub, "") //nolint:bodyclose // see open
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
