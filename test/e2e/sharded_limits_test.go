package e2e

import (
	"bytes"
	"encoding/base64"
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
	"github.com/portmere/coppice/test/require"
)

// The proxy refuses what a sharded hub does while other requests hold its memory.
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
		t.Skip("the race detector needs 40 s for the 60 MiB that exceed the memory for requests; package shardrouter has a test with a smaller budget")
	}
	hub, content := startShardedHubs(t)[0], strings.Repeat("x", 12<<20)
	var entries []object
	for shardIndex := range apiShardCount {
		entries = append(entries, object{"id": findShardID(shardIndex)})
		header := map[string]string{"Content-Type": "video/mp4"}
		apiRequest{http.MethodPut, "/" + findShardID(shardIndex) + "/video.mp4", content, header}.expect(t, hub, http.StatusCreated)
	}
	for _, request := range []apiRequest{
		{method: http.MethodGet, path: "/_all_docs?include_docs=true&attachments=true"},
		{method: http.MethodGet, path: "/_changes?include_docs=true&attachments=true"},
		{method: http.MethodPost, path: "/_bulk_get?attachments=true", body: object{"docs": entries}},
	} {
		response := request.open(t, hub, "") //nolint:bodyclose // see open
		body, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("%s has status %d and error %v, expected 200: %.200s", request.path, response.StatusCode, err, body)
		}
		if count := bytes.Count(body, []byte(base64.StdEncoding.EncodeToString([]byte(content)))); count != apiShardCount {
			t.Errorf("%s has %d attachments, expected %d", request.path, count, apiShardCount)
		}
	}
}

// curl sends this header with a body of over 1 MiB.
func TestShardedHubKeepsTheStatusOfAWriteThatExpectsContinue(t *testing.T) {
	t.Parallel()
	hub := startShardedHubs(t)[0]
	for shardIndex := range apiShardCount {
		request := apiRequest{http.MethodPut, "/" + findShardID(shardIndex), "{}", map[string]string{"Expect": "100-continue"}}
		request.expect(t, hub, http.StatusCreated)
		request.expect(t, hub, http.StatusConflict)
	}
}

func TestShardedHubServesTheLargestGrants(t *testing.T) {
	t.Parallel()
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
	requireStatus := func(request apiRequest, expected int) {
		t.Helper()
		response := request.open(t, hub, issued.Credentials[0].Token) //nolint:bodyclose // see open
		if body, err := io.ReadAll(response.Body); err != nil || response.StatusCode != expected {
			t.Fatalf("%s %s has status %d and error %v, expected %d: %.200s", request.method, request.path, response.StatusCode, err, expected, body)
		}
	}
	for shardIndex := range apiShardCount {
		path := "/" + findShardID(shardIndex)
		requireStatus(apiRequest{method: http.MethodPut, path: path, body: object{"channels": []string{"other"}}}, http.StatusForbidden)
		requireStatus(apiRequest{method: http.MethodPut, path: path, body: object{"channels": channels[4999:]}}, http.StatusCreated)
		requireStatus(apiRequest{method: http.MethodGet, path: path}, http.StatusOK)
	}
	requireStatus(apiRequest{method: http.MethodGet, path: "/_all_docs"}, http.StatusOK)
}
