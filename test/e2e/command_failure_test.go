package e2e

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func serveText(t *testing.T, text string) (serverURL string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, text) }))
	t.Cleanup(server.Close)
	return server.URL
}

func TestBackupVerifiesWhatItSaves(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	backup, _ := runCLI(t, 0, "", "backup", "-", "--config", hub.ConfigPath())
	for _, response := range []string{"<html>Back soon</html>", backup[:len(backup)-1]} {
		path := filepath.Join(t.TempDir(), "backup")
		runCLI(t, 6, "", "backup", path, "--url", serveText(t, response))
		if _, err := os.Stat(path); err == nil {
			t.Error("the failed backup left its file")
		}
	}
}

func TestCommandsThatMeetDamageExitWith7(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	runOnNode(t, hub, 0, "put", database, "order", `{"_attachments":{"photo":{"data":"aGk="}}}`)
	paths, err := filepath.Glob(filepath.Join(hub.Config.Data, "blobs", "*", "??", "*"))
	require.NoError(t, errors.Join(err, os.Remove(paths[0])))
	runOnNode(t, hub, 7, "backup", "-")
	runOnNode(t, hub, 7, "export", database)
	runCLI(t, 7, "", "restore", writeTemporaryFile(t, ""), "--data", t.TempDir())
}

func TestCompactReportsAFailure(t *testing.T) {
	t.Parallel()
	_, stderr := runCLI(t, 1, "", "compact", database, "--url", serveText(t, `{"compact_running":false,"compact_error":"disk is full"}`))
	expectText(t, stderr, "disk is full")
}

func TestFlagsOverrideVariables(t *testing.T) {
	t.Parallel()
	hub := startHub(t)
	command := clustertest.NewCommand(t, "put", database, "order", "{}", "--config", hub.ConfigPath(), "--admin-password-file", writeTemporaryFile(t, hub.Config.Admin.Password))
	command.Env = append(command.Env, "COPPICE_URL="+serveText(t, "{}"), "COPPICE_TOKEN=other")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("put: %v\n%s", err, output)
	}
	runOnNode(t, hub, 0, "get", database, "order")
}

func TestImportSendsALargeDocumentAsMultipart(t *testing.T) {
	t.Parallel()
	hub, video := startHub(t), bytes.Repeat([]byte("frame"), 2<<20)
	attachments := fmt.Sprintf(`"_attachments":{"video":{"data":%q},"note":{"content_type":"text/plain","data":"aGk="}}`, base64.StdEncoding.EncodeToString(video))
	edit := `{"_id":"edit","state":"done",` + attachments + "}\n"
	runOnNode(t, hub, 0, "import", database, writeTemporaryFile(t, edit+`{"_id":"history","_rev":"2-b","_revisions":{"start":2,"ids":["b","a"]},`+attachments+"}\n"), "--unedited")
	expectText(t, runOnNode(t, hub, 0, "get", database, "edit"), `"done"`, "text/plain")
	for _, path := range []string{"edit/video", "history/video?rev=2-b"} {
		response, err := hub.Client().Do(t.Context(), http.MethodGet, "/"+database+"/"+path, "", nil)
		require.NoError(t, err)
		content, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		if !bytes.Equal(content, video) {
			t.Errorf("%s has %d other bytes, expected the video", path, len(content))
		}
	}
	expectText(t, runOnNode(t, hub, 4, "import", database, writeTemporaryFile(t, edit)), "conflict")
}

func TestFleetAddRefusesAPeerForAHubWhoseKeyWasRevoked(t *testing.T) {
	t.Parallel()
	hub, directory := startHub(t), filepath.Join(t.TempDir(), "fleet")
	runCLI(t, 0, "", "fleet", "init", directory, "--database", database, "--hub", "localhost:1")
	issueToken := func() string {
		return runOnNode(t, hub, 0, "credential", "issue", "hub-1", "--role", "hub", "--replace")
	}
	credential, _ := auth.ParseServerCredential(auth.FormatServerCredential(strings.TrimSpace(issueToken())))
	runOnNode(t, hub, 0, "key", "revoke", credential.KeyID)
	listPath := writeTemporaryFile(t, "name,role,address,read,write\nhub-2,hub,localhost:2,,\n")
	expectText(t, runOnNode(t, hub, 2, "fleet", "add", directory, "--list", listPath), "credential issue hub-1 --replace")
	issueToken()
	runOnNode(t, hub, 0, "fleet", "add", directory, "--list", listPath)
}

func TestFleetAddTellsTheHubsOrRefuses(t *testing.T) {
	t.Parallel()
	hub, directory := startHub(t), filepath.Join(t.TempDir(), "fleet")
	runCLI(t, 0, "", "fleet", "init", directory, "--database", database, "--hub", "localhost:1")
	addNode := func(expectedExitCode int, row string) string {
		return runOnNode(t, hub, expectedExitCode, "fleet", "add", directory, "--list", writeTemporaryFile(t, "name,role,address,database,read,write\n"+row+"\n"))
	}
	expectText(t, addNode(2, "tablet-1,tablet,,assets,crew-1,crew-1"), `"assets"`, "[[link]]")
	expectText(t, addNode(0, "hub-2,hub,localhost:2,,,"), "hub-1 must learn")
	content, err := os.ReadFile(filepath.Join(directory, "hub-1", "coppice.toml"))
	require.NoError(t, err)
	expectText(t, string(content), "peers = ['https://localhost:2']", "token_file = 'token'")

	require.NoError(t, os.RemoveAll(filepath.Join(directory, "hub-1")))
	if output := addNode(0, "hub-3,hub,localhost:3,,,"); !strings.Contains(output, `from them: add ["https://localhost:3"]`) {
		t.Errorf("the output has no manual step for the moved hub:\n%s", output)
	}
}

func TestFleetAddLinksEveryDatabaseOfTheOnlyHub(t *testing.T) {
	t.Parallel()
	hub, directory := startHub(t), filepath.Join(t.TempDir(), "fleet")
	runCLI(t, 0, "", "fleet", "init", directory, "--database", database, "--hub", "localhost:1")
	runOnNode(t, hub, 0, "create", "parts")
	runOnNode(t, hub, 0, "fleet", "add", directory, "--list", writeTemporaryFile(t, "name,role,address,read,write\nhub-2,hub,localhost:2,,\n"))
	for name, peerURL := range map[string]string{"hub-1": "https://localhost:2", "hub-2": "https://localhost:1"} {
		content, err := os.ReadFile(filepath.Join(directory, name, "coppice.toml"))
		require.NoError(t, err)
		expectText(t, string(content), "database = 'parts'")
		if count := strings.Count(string(content), "peers = ['"+peerURL+"']"); count != 2 {
			t.Errorf("%s has %d links to %s, expected 2:\n%s", name, count, peerURL, content)
		}
	}
}
