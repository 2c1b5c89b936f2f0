package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/require"
)

func TestIndexOfATabletStaysThere(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 1, 0, 1)
	require.NoError(t, c.Start(t.Context()))
	tablet := fleet.Tablets[0]
	runOnNode(t, tablet, 0, "sync", database)
	runOnNode(t, tablet, 0, "index", "create", database, "by-due", "due")
	expectText(t, runOnNode(t, tablet, 0, "index", "list", database), "by-due")
	runOnNode(t, tablet, 0, "find", database, `{"due":{"$gt":0}}`, "--sort", "due")
	err := tablet.Client().DoJSON(t.Context(), http.MethodPut, "/orders/_design/raw", []byte(`{"language":"query"}`), nil)
	if remote.GetStatusCode(err) != http.StatusForbidden {
		t.Errorf("PUT of an index's design document = %v, expected status 403", err)
	}
	runOnNode(t, tablet, 0, "sync", database)
	runOnNode(t, tablet, 0, "index", "delete", database, "by-due")
}

func TestIndexOfADepotWritesNoDesignDocument(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 1, 1, 0)
	require.NoError(t, c.Start(t.Context()))
	depot := fleet.Depots[0]
	runOnNode(t, depot, 0, "sync", database)
	require.NoError(t, depot.Client().DoJSON(t.Context(), http.MethodPost, "/orders/_index", []byte(`{"ddoc":"by-due","name":"by-due","index":{"fields":["due"]}}`), nil))
	runOnNode(t, depot, 0, "sync", database)
	if err := fleet.Hubs[0].Client().DoJSON(t.Context(), http.MethodGet, "/orders/_design/by-due", nil, nil); remote.GetStatusCode(err) != http.StatusNotFound {
		t.Errorf("GET of the design document on the hub = %v, expected status 404", err)
	}
	runOnNode(t, depot, 0, "find", database, `{"due":{"$gt":0}}`, "--sort", "due")
	runOnNode(t, depot, 0, "index", "delete", database, "by-due")
}

func TestDepotRefusesAnIndexChangeThatTheHubWouldIgnore(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 1, 1, 0)
	require.NoError(t, c.Start(t.Context()))
	hub, depot := fleet.Hubs[0], fleet.Depots[0]
	formatCreation := func(name string) []byte {
		return fmt.Appendf(nil, `{"ddoc":"search","name":%q,"index":{"fields":[%[1]q]},"channels":[%q]}`, name, depot.Config.Links[0].Channels[0])
	}
	require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPost, "/orders/_index", formatCreation("due"), nil))
	runOnNode(t, depot, 0, "sync", database)
	for _, err := range []error{
		depot.Client().DoJSON(t.Context(), http.MethodPost, "/orders/_index", formatCreation("status"), nil),
		depot.Client().DoJSON(t.Context(), http.MethodDelete, "/orders/_index/search/json/due", nil, nil),
	} {
		if remote.GetStatusCode(err) != http.StatusForbidden {
			t.Errorf("change of the hub's index = %v, expected status 403", err)
		}
	}
}

func TestIndexFromBeforeTheFirstLinkFailsNoSync(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 1, 0, 0)
	require.NoError(t, c.Start(t.Context()))
	hub := fleet.Hubs[0]
	for _, role := range []string{"depot", "tablet"} {
		n, err := c.AddNode(role, role)
		require.NoError(t, err)
		require.NoError(t, n.Start(t.Context()))
		runOnNode(t, n, 0, "create", database)
		runOnNode(t, n, 0, "index", "create", database, role+"-due", "due")
		require.NoError(t, n.Stop(t.Context()))
		token := runOnNode(t, hub, 0, "credential", "issue", role, "--role", role, "--database", database, "--read", "crew-1", "--write", "crew-1")
		n.Config.Links = []config.Link{{Database: database, Upstreams: []string{hub.URL()}, Channels: []string{"crew-1"}, Token: strings.TrimSpace(token), Manual: true}}
		require.NoError(t, n.Start(t.Context()))
		for range 3 {
			runOnNode(t, n, 0, "sync", database)
		}
		expectText(t, runOnNode(t, n, 0, "index", "list", database), role+"-due")
		runOnNode(t, n, 0, "index", "delete", database, role+"-due")
		runOnNode(t, n, 0, "sync", database)
	}
}

func TestLocalIndexOverridesAReplicatedOneOfItsName(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 1, 0, 1)
	require.NoError(t, c.Start(t.Context()))
	hub, tablet := fleet.Hubs[0], fleet.Tablets[0]
	link := tablet.Config.Links[0]
	channels := fmt.Sprintf(`"channels":[%q]`, link.Channels[0])
	createIndex := func(n *cluster.Node, members string) {
		require.NoError(t, n.Client().DoJSON(t.Context(), http.MethodPost, "/orders/_index", []byte(`{"ddoc":"jobs","name":"jobs",`+members+`}`), nil))
	}
	createIndex(hub, channels+`,"index":{"fields":["due"],"partial_filter_selector":{"status":"open"}}`)
	runOnNode(t, hub, 0, "put", database, "finished", `{`+channels+`,"status":"done","due":1}`)
	runOnNode(t, tablet, 0, "sync", database)

	createIndex(tablet, `"index":{"fields":["due","status"],"partial_filter_selector":{"status":"done"}}`)
	expectText(t, runOnNode(t, tablet, 0, "find", database, `{"due":1,"status":{"$exists":true}}`, "--index", "jobs"), "finished")

	db := openApp(t, t.TempDir(), database)
	require.NoError(t, db.Enroll(runOnNode(t, hub, 0, "credential", "issue", "app", "--database", database, "--read", link.Channels[0], "--upstream", hub.URL())))
	_, err := db.Sync(t.Context(), nil)
	require.NoError(t, err)
	require.NoError(t, db.CreateIndex(coppice.Index{Name: "jobs", Fields: []string{"due", "status"}, Filter: `{"status":"done"}`}))
	if page, err := db.Find(t.Context(), coppice.Query{Selector: `{"due":1,"status":{"$exists":true}}`, Index: "jobs"}); err != nil || len(page.Documents) != 1 {
		t.Errorf("Find() = %d documents, %v, expected 1", len(page.Documents), err)
	}
}
