package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/faults"
	"github.com/portmere/coppice/test/require"
)

// startGroupedFleet runs the directories of `coppice fleet init` with TLS and tokens. crew-1 is at depot-1, and crew-2 at depot-2.
func startGroupedFleet(t *testing.T) (nodes map[string]*cluster.Node) {
	c, directory := clustertest.New(t), filepath.Join(t.TempDir(), "fleet")
	nodes = map[string]*cluster.Node{}
	for _, name := range []string{"hub-1", "hub-2", "depot-1", "depot-2", "tablet-1"} {
		var err error
		nodes[name], err = c.AddNode(name, "")
		require.NoError(t, err)
	}
	list := fmt.Sprintf("name,role,address,read,write\ndepot-1,depot,%s,depot-1,*\ndepot-2,depot,%s,depot-2,*\ntablet-1,tablet,,crew-0,crew-0\n",
		nodes["depot-1"].Config.Listen, nodes["depot-2"].Config.Listen)
	runCLI(t, 0, list, "fleet", "init", directory, "--database", database, "--list", "-", "--hub", nodes["hub-1"].Config.Listen, "--hub", nodes["hub-2"].Config.Listen)
	for name, n := range nodes {
		settings, err := faults.LoadConfig(filepath.Join(directory, name, "coppice.toml"))
		require.NoError(t, err)
		settings.Admin.Password, settings.Listen = c.AdminPassword(), n.Config.Listen
		n.Config = settings
	}
	require.NoError(t, c.Start(t.Context()))
	for _, number := range []string{"1", "2"} {
		depot, crew := "depot-"+number, "crew-"+number
		runOnNode(t, nodes["hub-1"], 0, "group", "set", "at-"+depot, "--upstream", nodes[depot].URL(), "--server", depot)
		runOnNode(t, nodes["hub-1"], 0, "group", "set", crew, "--group", "at-"+depot, "--database", database, "--read", crew, "--write", crew)
		runOnNode(t, nodes["hub-1"], 0, "put", database, "order-"+number, fmt.Sprintf(`{"channels":[%q]}`, crew))
	}
	return nodes
}

// enrollApp returns an embedded tablet of group, which syncs only on request and first contacts hub.
func enrollApp(t *testing.T, hub *cluster.Node, name, group string) *coppice.DB {
	db, err := coppice.Open(t.TempDir(), database, coppice.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	link, err := db.ParseEnrollment(runOnNode(t, hub, 0, "credential", "issue", name, "--group", group, "--upstream", hub.URL()))
	require.NoError(t, err)
	link.Manual = true
	require.NoError(t, db.SetLink(link))
	return db
}

// waitForDocuments waits until n has exactly the documents ids.
func waitForDocuments(t *testing.T, n *cluster.Node, ids ...string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		var listing struct {
			Rows []struct {
				ID string `json:"id"`
			} `json:"rows"`
		}
		err := n.Client().DoJSON(t.Context(), "GET", "/"+database+"/_all_docs", nil, &listing)
		if actual := strings.NewReplacer("{", "", "}", "").Replace(fmt.Sprint(listing.Rows)); err == nil && actual != fmt.Sprint(ids) {
			return fmt.Errorf("%s has %s, expected %v", n.Name, actual, ids)
		}
		return err
	})
}

func TestOneCommandMovesATabletOrACrew(t *testing.T) {
	t.Parallel()
	nodes := startGroupedFleet(t)
	hub, tablet := nodes["hub-1"], nodes["tablet-1"]
	app := enrollApp(t, hub, "app", "crew-1")
	syncApp := func(expectedServer *cluster.Node) {
		t.Helper()
		_, err := app.Sync(t.Context(), nil)
		require.NoError(t, err)
		if status, err := app.Status(); err != nil || status.Server != expectedServer.URL() || !status.CaughtUp {
			t.Fatalf("Status() = %+v, %v, expected caught up with %s", status, err, expectedServer.Name)
		}
	}
	// The sync ends the backfill, before which the depot sends its clients to their next upstream.
	waitForCaughtUp := func(depot *cluster.Node, ids ...string) {
		waitForDocuments(t, depot, ids...)
		runOnNode(t, depot, 0, "sync", database)
	}
	waitForCaughtUp(nodes["depot-1"], "order-1")
	syncApp(nodes["depot-1"])

	runOnNode(t, hub, 0, "group", "move", "tablet-1", "--to", "crew-1", "--drop-grants")
	waitForDocuments(t, tablet, "order-1")
	order, err := app.Get("order-1")
	require.NoError(t, err)
	revision, err := app.Put("order-1", order.Revision, map[string]any{"channels": []string{"crew-1"}, "status": "done"})
	require.NoError(t, err)

	runOnNode(t, hub, 0, "group", "move", "crew-1", "--to", "at-depot-2")
	waitForDocuments(t, nodes["depot-1"])
	waitForCaughtUp(nodes["depot-2"], "order-1", "order-2")
	runOnNode(t, hub, 0, "group", "move", "app", "tablet-1", "--to", "crew-2")
	waitForDocuments(t, tablet, "order-2")
	clustertest.WaitUntil(t, func() error {
		return requireText(runOnNode(t, nodes["depot-2"], 0, "credential", "list"), `(?m)^app .*groups \[crew-2\]`)
	})
	syncApp(nodes["depot-2"])
	_, err = app.Get("order-2")
	require.NoError(t, err)
	clustertest.WaitUntil(t, func() error { return requireText(runOnNode(t, hub, 0, "get", database, "order-1"), revision) })
	clustertest.WaitUntil(t, func() error {
		return requireText(runOnNode(t, hub, 0, "history", database, "order-1"), revision+" by app ")
	})

	// tablet-1 may have reached depot-2 during its backfill, and then uses another upstream for minutes.
	clustertest.WaitUntil(t, func() error {
		return requireText(runOnNode(t, nodes["hub-2"], 0, "devices", database, "--group", "crew-2", "--last-server", "depot-2"), `(?m)^app +tablet .* depot-2 +\w+$`)
	})
	clustertest.WaitUntil(t, func() error {
		return requireText(runOnNode(t, nodes["hub-2"], 0, "devices", database, "--group", "crew-2", "--limit", "1"), `(?m)^(app|tablet-1) +tablet .*\n1 of 2 devices`)
	})
	expectText(t, runOnNode(t, hub, 0, "group", "list"), "crew-1", nodes["depot-2"].URL())
	expectText(t, runOnNode(t, hub, 2, "group", "move", "at-depot-2", "--to", "crew-1"), "member of itself")
	expectText(t, runOnNode(t, hub, 3, "group", "move", "app", "--to", "crew-9"), `"crew-9"`)
	expectText(t, runOnNode(t, hub, 4, "group", "remove", "crew-2"), "has members")
	runOnNode(t, hub, 0, "group", "remove", "crew-1")
}
