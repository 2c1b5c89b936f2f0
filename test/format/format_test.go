// Package format checks that this version opens the data directories of every released
// disk format. testdata/README.md describes the fixtures.
package format

import (
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

const (
	database = "orders"
	channel  = "crew-1"
	// adminPassword is stored in the tablet's link.
	adminPassword = "fixture"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// addNodes returns a hub and a tablet, stopped and without links.
func addNodes(t *testing.T) (hub, tablet *cluster.Node) {
	t.Helper()
	c := clustertest.New(t)
	addNode := func(role string) *cluster.Node {
		n, err := c.AddNode(role, role)
		require.NoError(t, err)
		n.Config.Admin.Password = adminPassword
		return n
	}
	return addNode("hub"), addNode("tablet")
}

// copyFixture returns the stopped nodes of a copy of the fixture.
func copyFixture(t *testing.T, fixtureDirectory string) (hub, tablet *cluster.Node) {
	t.Helper()
	hub, tablet = addNodes(t)
	for _, n := range []*cluster.Node{hub, tablet} {
		require.NoError(t, os.CopyFS(n.Config.Data, os.DirFS(filepath.Join(fixtureDirectory, n.Name))))
	}
	return hub, tablet
}

func linkTablet(tablet, hub *cluster.Node) {
	tablet.Config.Links = []config.Link{{Database: database, Upstreams: []string{hub.AdminURL()}, Channels: []string{channel}, Manual: true}}
}

// serverPrefix starts a path that is relative to the server, and not to the database.
const serverPrefix = "/.."

func sendRequest(t *testing.T, n *cluster.Node, method, path string, body any) (response any) {
	t.Helper()
	serverPath, isServerPath := strings.CutPrefix(path, serverPrefix)
	if !isServerPath {
		serverPath = "/" + database + path
	}
	if err := n.Client().DoJSON(t.Context(), method, serverPath, body, &response); err != nil {
		t.Fatalf("%s %s on %s: %v", method, path, n.Name, err)
	}
	return response
}

func syncTablet(t *testing.T, tablet *cluster.Node) (result replicate.Result) {
	t.Helper()
	require.NoError(t, tablet.Client().DoJSON(t.Context(), http.MethodPost, "/"+database+"/_sync", nil, &result))
	return result
}

// containsValue is equality of JSON values, except that objects in actual may have further members.
func containsValue(actual, expected any) bool {
	switch expected := expected.(type) {
	case map[string]any:
		object, ok := actual.(map[string]any)
		for name, member := range expected {
			ok = ok && containsValue(object[name], member)
		}
		return ok
	case []any:
		array, ok := actual.([]any)
		ok = ok && len(array) == len(expected)
		for index, element := range expected {
			ok = ok && containsValue(array[index], element)
		}
		return ok
	}
	return actual == expected
}

func listFixtures(t *testing.T) []string {
	t.Helper()
	directories, err := filepath.Glob("testdata/version-*")
	if err != nil || len(directories) == 0 {
		t.Fatalf("fixture directories = %v, %v; expected some", directories, err)
	}
	return directories
}

func TestFixtures(t *testing.T) {
	for _, directory := range listFixtures(t) {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			t.Parallel()
			checkWholeContent(t, directory)
			checkResumedSync(t, directory)
			checkRewrittenRecords(t, directory)
			checkStoredReassignmentHolds(t, directory)
		})
	}
}

func checkWholeContent(t *testing.T, fixtureDirectory string) {
	hub, tablet := copyFixture(t, fixtureDirectory)
	for _, n := range []*cluster.Node{hub, tablet} {
		report, err := store.Check(store.Options{Directory: n.Config.Data})
		if err != nil || len(report.Problems) > 0 || report.BlobCount == 0 {
			t.Fatalf("check of %s = %+v, %v; expected attachments and no problem", n.Name, report, err)
		}
		require.NoError(t, n.Start(t.Context()))
		var status struct {
			Damage *store.Damage `json:"damage"`
		}
		if err := n.Client().DoJSON(t.Context(), http.MethodGet, "/_status", nil, &status); err != nil || status.Damage != nil {
			t.Errorf("damage of %s = %v, %v; expected none", n.Name, status.Damage, err)
		}
		checkResponses(t, n, filepath.Join(fixtureDirectory, n.Name+".json"))
	}
}

func compactDatabase(t *testing.T, n *cluster.Node) {
	t.Helper()
	sendRequest(t, n, http.MethodPost, "/_compact", nil)
	require.WaitUntil(t, n.Name+" has compacted", func() bool {
		return containsValue(sendRequest(t, n, http.MethodGet, "", nil), object{"compact_running": false})
	})
}

// checkRewrittenRecords prunes every document, which replaces its record and keeps its index entries.
func checkRewrittenRecords(t *testing.T, fixtureDirectory string) {
	hub, tablet := copyFixture(t, fixtureDirectory)
	for _, n := range []*cluster.Node{hub, tablet} {
		require.NoError(t, n.Start(t.Context()))
		sendRequest(t, n, http.MethodPut, "/_revs_limit", 1)
		compactDatabase(t, n)
		require.NoError(t, n.Stop(t.Context()))
		if report, err := store.Check(store.Options{Directory: n.Config.Data}); err != nil || len(report.Problems) > 0 {
			t.Errorf("check of %s after a compaction = %+v, %v; expected no problem", n.Name, report, err)
		}
	}
}

// checkResponses compares n with the file that saveResponses has written.
func checkResponses(t *testing.T, n *cluster.Node, filePath string) {
	t.Helper()
	content, err := os.ReadFile(filePath)
	require.NoError(t, err)
	var responseByPath map[string]any
	require.NoError(t, json.Unmarshal(content, &responseByPath))
	for path, expected := range responseByPath {
		if actual := sendRequest(t, n, http.MethodGet, path, nil); !containsValue(actual, expected) {
			t.Errorf("GET %s on %s = %v, expected %v", path, n.Name, actual, expected)
		}
	}
}

// resumeSync starts a copy of the fixture and runs the sync that was pending when it was written.
func resumeSync(t *testing.T, fixtureDirectory string, hub, tablet *cluster.Node) {
	t.Helper()
	linkTablet(tablet, hub)
	require.NoError(t, hub.Start(t.Context()))
	require.NoError(t, tablet.Start(t.Context()))
	pullCount, _ := countPendingChanges(fixtureDirectory)
	if result := syncTablet(t, tablet); !result.CaughtUp || result.Pull.Changed != pullCount {
		t.Errorf("sync = %+v, expected to catch up with %d documents pulled", result, pullCount)
	}
}

func checkResumedSync(t *testing.T, fixtureDirectory string) {
	hub, tablet := copyFixture(t, fixtureDirectory)
	resumeSync(t, fixtureDirectory, hub, tablet)
	for id, expectedCount := range map[string]int{"pruned": 1, "edited-offline": 2, "conflicted": 2, "wide": wideLeafCount} {
		hubLeaves, err := hub.Client().GetLeaves(t.Context(), database, id)
		require.NoError(t, err)
		tabletLeaves, err := tablet.Client().GetLeaves(t.Context(), database, id)
		require.NoError(t, err)
		if len(hubLeaves) != expectedCount || !reflect.DeepEqual(hubLeaves, tabletLeaves) {
			t.Errorf("leaves of %s are %v on the hub and %v on the tablet, expected the same %d", id, hubLeaves, tabletLeaves, expectedCount)
		}
	}
}

// The reassignment has no register in the fixtures of releases up to 0.2.0.
func checkStoredReassignmentHolds(t *testing.T, fixtureDirectory string) {
	hub, tablet := copyFixture(t, fixtureDirectory)
	resumeSync(t, fixtureDirectory, hub, tablet)
	sendRequest(t, tablet, http.MethodPut, "/reassigned", map[string]any{"channels": []string{channel}})
	syncTablet(t, tablet)
	syncTablet(t, tablet)
	tree := sendRequest(t, hub, http.MethodGet, "/_tree/reassigned", nil)
	if expected := map[string]any{"channels": []any{"crew-2"}, "leaves": []any{map[string]any{}, map[string]any{}}}; !containsValue(tree, expected) {
		t.Errorf("tree on the hub = %v, expected two leaves in crew-2", tree)
	}
	if err := tablet.Client().DoJSON(t.Context(), http.MethodGet, "/"+database+"/reassigned", nil, new(any)); err == nil {
		t.Error("the tablet reads the document that it has created again, expected a removal")
	}
}

// countPendingChanges returns the number of documents that the first sync of a fixture changes in each direction.
func countPendingChanges(fixtureDirectory string) (pullCount, pushCount int64) {
	switch name := filepath.Base(fixtureDirectory); {
	case name < "version-4":
		return 2, 1
	case name <= "version-5": // It has the edits of writeUnsentEdits, whose move returns as a removal.
		return 3, 1 + unsentDocumentCount
	default: // The hub also assigns the unsent creation, and its backup lets the tablet drop two documents that it has edited.
		return 6, 1 + unsentDocumentCount
	}
}
