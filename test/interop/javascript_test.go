package interop

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
)

// runScript runs Node.js with SERVER_URL and SERVER_NAME set, and returns the output.
func runScript(t testing.TB, s *server, environment []string, arguments ...string) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), "node", arguments...)
	command.Env = append(append(os.Environ(), "SERVER_URL="+s.url, "SERVER_NAME="+s.name), environment...)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("node %v: %v\n%s", arguments, err, output)
	}
	return output
}

func runJavaScriptTests(t *testing.T, s *server, file string, environment ...string) {
	t.Helper()
	t.Logf("%s", runScript(t, s, environment, "--test", "--test-reporter=spec", "--test-timeout=300000", "javascript/"+file))
}

func TestPouchDB(t *testing.T) {
	forEachServer(t, func(t *testing.T, s *server) { runJavaScriptTests(t, s, "pouchdb.test.js") })
}

func TestNano(t *testing.T) {
	forEachServer(t, func(t *testing.T, s *server) { runJavaScriptTests(t, s, "nano.test.js") })
}

func TestRxDB(t *testing.T) {
	forEachServer(t, func(t *testing.T, s *server) { runJavaScriptTests(t, s, "rxdb.test.js") })
}

// These cases go beyond CouchDB, so they run against Coppice only.
func TestPouchDBWithPrunedHistoryAndChannels(t *testing.T) {
	t.Parallel()
	runJavaScriptTests(t, coppice, "extensions.test.js")
}

func TestPouchDBInChromium(t *testing.T) {
	t.Parallel()
	application := httptest.NewServer(http.FileServer(http.Dir("node_modules/pouchdb/dist")))
	defer application.Close()
	node := startNode(t, "cors", "hub", func(node *cluster.Node) { node.Config.HTTP.CORSOrigins = []string{application.URL} })
	runJavaScriptTests(t, newCoppiceServer(node), "browser.test.js", "APPLICATION_URL="+application.URL)
}

func TestPouchDBGetsADeletionFromBeforeTheMigration(t *testing.T) {
	t.Parallel()
	runJavaScriptTests(t, coppice, "migration.test.js", "COUCHDB_URL="+couchDB.url)
}

func TestGeneratedHistoryHasOneResultOnEveryRoute(t *testing.T) {
	t.Parallel()
	runJavaScriptTests(t, coppice, "routes.test.js", "COUCHDB_URL="+couchDB.url)
}
