package security_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func TestTabletBehindTwoDepotsDropsAnOrderAfterItsLateEdit(t *testing.T) {
	t.Parallel()
	f := &securedFleet{t: t, cluster: clustertest.New(t), directory: filepath.Join(t.TempDir(), "fleet")}
	t.Cleanup(f.killNodes)
	f.depot, f.tablet1 = f.addNode("depot-1", "depot"), f.addNode("tablet-1", "tablet")
	upperDepot := f.addNode("depot-0", "depot")
	f.hub1, f.hub2 = f.addNode("hub-1", "hub"), f.addNode("hub-2", "hub")
	list := fmt.Sprintf("name,role,address,upstream,read,write\ndepot-0,depot,%s,,crew-1,*\ndepot-1,depot,%s,depot-0,crew-1,*\ntablet-1,,,depot-1 depot-0,crew-1,crew-1\n",
		upperDepot.Config.Listen, f.depot.Config.Listen)
	runCLI(t, list, "fleet", "init", f.directory, "--database", databaseName, "--list", "-", "--hub", f.hub1.Config.Listen, "--hub", f.hub2.Config.Listen)
	for _, n := range f.cluster.Nodes() {
		f.loadGeneratedConfig(n)
	}
	f.depot.Config.Links[0].Upstreams = f.depot.Config.Links[0].Upstreams[:1]
	require.NoError(t, f.cluster.Start(t.Context()))

	ids, revisions := []string{"a", "b", "c", "d"}, map[string][]string{}
	for _, id := range ids {
		revisions[id] = []string{f.putDocument(f.hub1, id, "", "created", "crew-1")}
		f.waitForLeaves(f.tablet1, id, revisions[id]...)
	}
	f.setOnline(f.tablet1, false)
	for _, id := range ids {
		first := revisions[id][0]
		revisions[id] = []string{f.putDocument(f.tablet1, id, first, "late", "crew-1"), f.putDocument(f.hub1, id, first, "moved", "crew-2")}
		f.waitForLeaves(f.depot, id)
	}
	f.setOnline(f.tablet1, true)
	for _, id := range ids {
		f.waitForLeaves(f.hub1, id, revisions[id]...)
		f.waitForLeaves(f.tablet1, id)
	}
}
