package security_test

import (
	"bufio"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

const placedListHeader = "name,role,address,region,gateway,upstream,read,write\n"

// addNodes runs `fleet add` with rows, which describe nodes, and starts those.
func (f *shardedFleet) addNodes(rows string, nodes ...*cluster.Node) {
	f.t.Helper()
	f.runOn(f.hubs[1], placedListHeader+rows, "fleet", "add", f.directory, "--list", "-")
	for _, n := range nodes {
		f.loadGeneratedConfig(n)
		require.NoError(f.t, n.Start(f.t.Context()))
	}
}

func hasServer(status node.SyncStatus, servers []*cluster.Node) bool {
	return slices.ContainsFunc(servers, func(server *cluster.Node) bool { return server.URL() == status.Server })
}

func (f *shardedFleet) waitForServer(n *cluster.Node, servers ...*cluster.Node) {
	f.t.Helper()
	f.waitForSyncStatus(n, func(status node.SyncStatus) bool { return status.CaughtUp && hasServer(status, servers) })
}

func TestGatewaysHoldTheChannelsOfLaterCredentials(t *testing.T) {
	f := startShardedFleet(t)
	revisions := map[string]string{}
	for _, id := range f.ids {
		revisions[id] = f.putDocument(f.hubs[0], id, "", "created", "crew-3")
	}
	tablet := f.addNode("tablet-3", "tablet")
	f.addNodes("tablet-3,,,west,pair-1,,crew-3,crew-3\n", tablet)
	f.expectDocuments(revisions, tablet, f.gateways[2])
	f.waitForServer(tablet, f.gateways[2:]...) // It uses the gateway that completes the backfill first.
	if first := tablet.Config.Links[0].Upstreams[0]; first != f.gateways[3].URL() {
		t.Errorf("the tablet's first upstream is %s, expected the gateway of its region", first)
	}
	err := f.newClient(f.hubs[1], client.Options{Token: f.readToken(tablet)}).DoJSON(t.Context(), http.MethodGet, "/orders/_sync", nil, nil)
	if remote.GetStatusCode(err) != http.StatusMisdirectedRequest || !strings.Contains(err.Error(), f.gateways[3].URL()) {
		t.Errorf("a sync with a hub returned %v, expected 421 with the tablet's gateways", err)
	}

	f.runOn(f.hubs[2], "", "credential", "issue", "tablet-4", "--group", "pair-0", "--database", databaseName, "--read", "crew-3")
	f.expectDocuments(revisions, f.gateways[:2]...)

	for rows, expected := range map[string]string{
		"tablet-5,,,,pair-9,,crew-1,\n":                  `expected one of ["pair-0" "pair-1"]`,
		"tablet-5,,,,pair-1,depot-1,crew-1,\n":           "expected that of its depot",
		"tablet-5,,,,pair-1,,*,\n":                       "must read named channels",
		"gateway-5,gateway,localhost:1,east,pair-2,,,\n": "one gateway in each of two regions",
		"hub-5,hub,localhost:1,north,,,,\n":              "expected two regions",
	} {
		command := clustertest.NewCommand(t, "fleet", "add", f.directory, "--list", "-", "--config", f.hubs[0].ConfigPath())
		command.Stdin = strings.NewReader(placedListHeader + rows)
		if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), expected) {
			t.Errorf("fleet add of %q printed %q, expected the error %q", rows, output, expected)
		}
	}
}

func TestDrainedGatewaysAreReplacedWhileDevicesWork(t *testing.T) {
	f := startShardedFleet(t)
	revisions, oldPair := f.createDocuments(), f.gateways[:2]
	var rows string
	var newPair []*cluster.Node
	for index, region := range cluster.Regions {
		newPair = append(newPair, f.addNode(fmt.Sprint("gateway-", index+5), "gateway"))
		rows += fmt.Sprintf("%s,gateway,%s,%s,pair-2,,,\n", newPair[index].Name, newPair[index].Config.Listen, region)
	}
	f.addNodes(rows, newPair...)
	stopWriters := f.startWriters(f.tablet1)
	f.runOn(f.hubs[0], "", "gateway", "drain", "pair-0")
	// The depot need never be caught up while its tablet writes, but it must exchange all earlier changes with the new pair.
	var moveTime time.Time
	f.waitForSyncStatus(f.depot, func(status node.SyncStatus) bool {
		usesNewPair := status.Connected && hasServer(status, newPair)
		if usesNewPair && moveTime.IsZero() {
			moveTime = time.Now()
		}
		return usesNewPair && status.LastComplete.After(moveTime)
	})
	for _, gateway := range oldPair {
		f.waitForSyncStatus(gateway, func(status node.SyncStatus) bool { return status.CaughtUp })
		f.waitForLeaves(gateway, f.ids[0])
		require.NoError(t, gateway.Kill())
	}
	f.expectDocuments(stopWriters(), f.hubs[1], newPair[0], newPair[1])
	f.waitForServer(f.depot, newPair...)

	// A tablet that is offline during its assignment keeps its edit, and the depot's tablet has the new gateways behind its depot.
	f.setOnline(f.tablet2, false)
	offlineRevision := f.putDocument(f.tablet2, "offline", "", "created", "crew-2")
	output := f.runOn(f.hubs[3], "", "gateway", "assign", "tablet-2", "pair-2")
	if fields := strings.Fields(output); len(fields) != 12 || fields[4] != "0" || fields[7] != "0" || fields[10] != "3" {
		t.Errorf("gateway assign printed %q, expected all 3 credentials in pair-2", output)
	}
	f.setOnline(f.tablet2, true)
	f.waitForServer(f.tablet2, newPair...)
	f.waitForLeaves(f.hubs[0], "offline", offlineRevision)
	require.NoError(t, f.depot.Kill())
	f.waitForLeaves(f.hubs[0], f.ids[0], f.putDocument(f.tablet1, f.ids[0], revisions[0], "edited", "crew-1"))
}

func TestFormerPairServesATabletUntilItsNewPairHasBackfilled(t *testing.T) {
	f := startShardedFleet(t)
	newPair, formerPair := f.gateways[:2], f.gateways[2:]
	revision := f.putDocument(f.hubs[0], "order", "", "created", "crew-2")
	f.waitForLeaves(f.tablet2, "order", revision)
	for _, gateway := range newPair {
		require.NoError(t, gateway.Kill())
	}
	// The command is killed once it has announced its wait for the new pair.
	command := clustertest.NewCommand(t, "gateway", "assign", f.tablet2.Name, "pair-0", "--config", f.hubs[0].ConfigPath())
	messages, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, _ = bufio.NewReader(messages).ReadString('\n')
	_, _ = command.Process.Kill(), command.Wait()
	// A gateway that has the channel of a later member has also applied the assignment.
	f.runOn(f.hubs[0], "", "credential", "issue", "tablet-3", "--group", "pair-1", "--database", databaseName, "--read", "crew-3")
	for _, id := range f.ids {
		later := f.putDocument(f.hubs[0], id, "", "created", "crew-3")
		f.expectDocuments(map[string]string{id: later}, formerPair...)
	}
	revision = f.putDocument(f.hubs[0], "order", revision, "edited", "crew-2")
	f.expectDocuments(map[string]string{"order": revision}, formerPair[0], formerPair[1], f.tablet2)

	require.NoError(t, newPair[0].Start(t.Context()))
	f.waitForLeaves(newPair[0], "order", revision)
	f.waitForSyncStatus(newPair[0], func(status node.SyncStatus) bool { return status.CaughtUp })
	f.runOn(f.hubs[0], "", "gateway", "assign", f.tablet2.Name, "pair-0")
	for _, gateway := range formerPair {
		f.waitForLeaves(gateway, "order")
	}
	f.waitForServer(f.tablet2, newPair[0])
}
