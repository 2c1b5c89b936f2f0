package interop

import (
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/node/devices"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

var screenshotDirectory = flag.String("screenshots", "", "directory that receives screenshots of the console")

// storeDevices writes the records that deviceCount syncs would leave. One device in a hundred is stale.
func storeDevices(t *testing.T, directory, databaseName string, deviceCount int) {
	t.Helper()
	opened, err := store.Open(store.Options{Directory: directory})
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	stored, err := opened.CreateDatabase(databaseName)
	require.NoError(t, err)
	entries := make([]store.MetadataEntry, deviceCount)
	for index := range entries {
		hours := index % 23
		switch percentile := index % 100; {
		case percentile == 0:
			hours += 22*24 + index/100
		case percentile < 8:
			hours += (7 + percentile) * 24
		case percentile < 30:
			hours += 2 * 24
		}
		contact := time.Now().Add(-time.Duration(hours) * time.Hour)
		device := devices.Device{Name: fmt.Sprintf("tablet-%05d", index), Role: "tablet", FirstContact: contact, LastContact: contact, LastCaughtUp: contact}
		entries[index].Key = "device/" + device.Name
		entries[index].Value, err = json.Marshal(device)
		require.NoError(t, err)
	}
	require.NoError(t, stored.PutMetadata(entries...))
}

func newInspection(status, inspector string, pressure float64, notes string) object {
	return object{
		"channels": []string{"depot-north", "crew-12"}, "asset": "Pressure relief valve PRV-2217",
		"status": status, "inspector": inspector, "pressure_bar": pressure, "notes": notes,
	}
}

func TestConsole(t *testing.T) {
	t.Parallel()
	const name = "work-orders"
	hub := startNode(t, "hub-north", "hub", func(n *cluster.Node) { storeDevices(t, n.Config.Data, name, 40_000) })
	orders := database{newCoppiceServer(hub), name}
	orders.call(t, http.MethodPut, "/_revs_limit", 100, nil)
	orders.writeDocuments(t, true, generateWorkOrders(t, 0, 3000)...)
	branches := []object{
		newBranch("WO-48213", "depot", 900, 900, newInspection("scheduled", "unassigned", 8.4, "Retest after the gasket is delivered.")),
		newBranch("WO-48213", "crew-a", 60, 65, newInspection("failed", "crew-12", 6.1, "Seat is pitted and leaks at 6 bar.")),
		newBranch("WO-48213", "crew-b", 60, 62, newInspection("in progress", "crew-12", 8.4, "Isolated and drained.")),
		newBranch("WO-48213", "office", 842, 845, object{"_deleted": true}),
	}
	for index := range 2000 {
		fork := 1 + index%90
		branches = append(branches, newBranch("wide", fmt.Sprint(index), fork, fork+5, object{"branch": index}))
	}
	for index := range 120 {
		branches = append(branches, newBranch(fmt.Sprintf("conflict-%03d", index/2), fmt.Sprint(index), 1, 2, object{"channels": []string{fmt.Sprint("crew-", index/2%20)}}))
	}
	orders.writeDocuments(t, false, branches...)

	tablet := startNode(t, "tablet-live", "tablet", func(n *cluster.Node) {
		n.Config.Links = []config.Link{{Database: name, Upstreams: cluster.ListAdminURLs(hub), Channels: []string{"crew-3"}}}
	})
	require.NoError(t, tablet.Client().Sync(t.Context(), name))
	runJavaScriptTests(t, orders.server, "console.test.js", "SCREENSHOT_DIRECTORY="+*screenshotDirectory)
}

func TestConsoleInterruptions(t *testing.T) {
	t.Parallel()
	hub := startNode(t, "hub-south", "hub", func(n *cluster.Node) { storeDevices(t, n.Config.Data, "orders", 300) })
	damaged := startNode(t, "hub-damaged", "hub", func(n *cluster.Node) {
		storeDevices(t, n.Config.Data, "orders", 1)
		require.NoError(t, os.RemoveAll(filepath.Join(n.Config.Data, "documents")))
	})
	address, err := url.Parse(hub.URL())
	require.NoError(t, err)
	proxy := httptest.NewTLSServer(http.StripPrefix("/fleet", httputil.NewSingleHostReverseProxy(address)))
	defer proxy.Close()
	runJavaScriptTests(t, newCoppiceServer(hub), "console_interruptions.test.js", "DAMAGED_URL="+damaged.URL(), "PROXY_URL="+proxy.URL+"/fleet")
}
