package faults

import (
	"context"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/faults/history"
	"github.com/portmere/coppice/test/proxy"
)

// The depot is the tablet's only route to the hubs, so it must store a reassignment out of its own channels.
// It must not pass that revision to the former crew, nor receive the new crew's edit of it.
func TestDepotUploadsItsTabletsReassignment(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*recoveryTimeout)
	defer cancel()
	f := newInjector(newOptions(t))
	requireNoError(t, f.startFleet(ctx))
	findAdmin := func(name string) *caller { return f.load.admins[slices.Index(NodeNames, name)] }
	id := formatDocumentID(0)
	writeEdit := func(name, parent string, crewIndex int) string {
		e := &editor{caller: findAdmin(name), name: name}
		revision := e.writeEdits(ctx, id, []history.Edit{e.buildEdit(parent, listCrewChannels(crewIndex))}, nil)
		if revision == "" {
			t.Fatalf("%s refused the write", name)
		}
		return revision
	}
	syncNodes := func(names ...string) {
		for _, name := range names {
			requireNoError(t, cluster.WaitUntil(ctx, func() error { return findAdmin(name).runSync(ctx) }))
		}
	}
	root := writeEdit("hub-1", "", 2)
	syncNodes("hub-1", "depot-2", "tablet-3", "tablet-6")
	f.setLinks(proxy.Reset, func(p *proxy.Proxy) bool {
		return slices.Contains([]string{"depot-2", "tablet-3", "tablet-6"}, p.ClientName) && p.ServerName != "depot-2"
	})
	f.setLinks(proxy.Reset, func(p *proxy.Proxy) bool { return p.ClientName == "tablet-3" })
	writeEdit("tablet-3", root, 2)
	move := writeEdit("tablet-6", root, 0)
	syncNodes("tablet-6")
	f.setLinks(proxy.Healthy, func(p *proxy.Proxy) bool { return p.ServerName == "depot-2" })
	syncNodes("tablet-3")
	if leaves, err := findAdmin("depot-2").readLeaves(ctx, id, false); err != nil || len(leaves) != 2 {
		t.Fatalf("depot-2 has the leaves %v (error %v), expected the edit and the reassignment", leaves, err)
	}
	_, err := findAdmin("tablet-3").readLeaves(ctx, id, false) // The checker judges the reply.
	requireNoError(t, err)

	requireNoError(t, f.repairFleet(ctx, nil))
	syncNodes("depot-2", "hub-1", "depot-1", "tablet-1")
	writeEdit("tablet-1", move, 0)
	requireNoError(t, f.load.WaitForConvergence(ctx))
	if report := history.Check(f.load.GetRecord()); len(report.Violations) > 0 || report.Counts[history.CountHeldReassignments] == 0 {
		t.Error(report)
	}
}
