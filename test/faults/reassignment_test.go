package faults

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/httpapi"
	"github.com/portmere/coppice/test/faults/history"
	"github.com/portmere/coppice/test/proxy"
)

// reassignmentFixture writes one document on a fleet without load.
type reassignmentFixture struct {
	*injector
	t   *testing.T
	ctx context.Context
	id  string
}

func startReassignmentFixture(t *testing.T) *reassignmentFixture {
	ctx, cancel := context.WithTimeout(t.Context(), 2*recoveryTimeout)
	t.Cleanup(cancel)
	f := &reassignmentFixture{newInjector(newOptions(t)), t, ctx, formatDocumentID(0)}
	requireNoError(t, f.startFleet(ctx))
	return f
}

func (f *reassignmentFixture) findAdmin(name string) *caller {
	return f.load.admins[slices.Index(NodeNames, name)]
}

func (f *reassignmentFixture) writeEdit(name, parent string, crewIndex int) string {
	e := &editor{caller: f.findAdmin(name), name: name}
	revision := e.writeEdits(f.ctx, f.id, []history.Edit{e.buildEdit(parent, listCrewChannels(crewIndex))}, nil)
	if revision == "" {
		f.t.Fatalf("%s refused the write", name)
	}
	return revision
}

func (f *reassignmentFixture) syncNodes(names ...string) {
	for _, name := range names {
		requireNoError(f.t, cluster.WaitUntil(f.ctx, func() error { return f.findAdmin(name).runSync(f.ctx) }))
	}
}

// isolateSecondDepot leaves depot-2 only the links of its tablets, and them no other.
func (f *reassignmentFixture) isolateSecondDepot() {
	f.setLinks(proxy.Reset, func(p *proxy.Proxy) bool {
		return slices.Contains([]string{"depot-2", "tablet-3", "tablet-6"}, p.ClientName) && p.ServerName != "depot-2"
	})
}

// The depot shows the order until a hub has it, but no longer holds its channels, and its tablet made the handover.
func TestFormerHoldersMoveOnTheOnlyBranchIsAListedConflict(t *testing.T) {
	t.Parallel()
	f := startReassignmentFixture(t)
	root := f.writeEdit("hub-1", "", 2)
	f.syncNodes("hub-1", "depot-2", "tablet-6")
	f.isolateSecondDepot()
	handover := f.writeEdit("tablet-6", root, 1)
	f.syncNodes("tablet-6")
	move := f.writeEdit("depot-2", handover, 0)
	requireNoError(t, f.repairFleet(f.ctx, nil))
	f.syncNodes("depot-2", "hub-1", "hub-2")
	f.writeEdit("hub-1", move, 0)
	requireNoError(t, f.load.WaitForConvergence(f.ctx))
	if report := history.Check(f.load.GetRecord()); len(report.Violations) > 0 {
		t.Error(report)
	}
	var conflicts struct {
		Rows []struct {
			IsChannelConflict bool `json:"channel_conflict"`
		} `json:"rows"`
	}
	hub := f.findAdmin("hub-1")
	requireNoError(t, hub.client.DoJSON(f.ctx, http.MethodGet, client.JoinPath(database, "_conflicts"), nil, &conflicts))
	channels := hub.readCurrentChannels(f.ctx, f.id)
	if len(conflicts.Rows) != 1 || !conflicts.Rows[0].IsChannelConflict || !slices.Equal(channels, listCrewChannels(1)) {
		t.Errorf("the hub lists %+v and has the channels %v, expected a channel conflict in %v", conflicts.Rows, channels, listCrewChannels(1))
	}
}

func TestDepotsCorrectionOfAMoveThatAnotherHasMadeTooIsMerged(t *testing.T) {
	t.Parallel()
	f := startReassignmentFixture(t)
	root := f.writeEdit("hub-1", "", 2)
	f.syncNodes("hub-1", "hub-2", "depot-2", "tablet-6")
	f.setLinks(proxy.Reset, func(p *proxy.Proxy) bool {
		return p.ClientName == "depot-2" || p.ClientName == "tablet-6" && !strings.HasPrefix(p.ServerName, "hub")
	})
	f.writeEdit("depot-2", f.writeEdit("depot-2", root, 0), 2)
	f.writeEdit("tablet-6", root, 0)
	f.syncNodes("tablet-6", "hub-1", "hub-2")
	requireNoError(t, f.repairFleet(f.ctx, nil))
	requireNoError(t, f.findAdmin("depot-2").runSync(f.ctx))
	requireNoError(t, f.load.WaitForConvergence(f.ctx))
	if report := history.Check(f.load.GetRecord()); len(report.Violations) > 0 || f.load.releaseCount.Load() > 0 {
		t.Errorf("%d releases, expected none; %v", f.load.releaseCount.Load(), report)
	}
}

// The depot is the tablet's only route to the hubs, so it must store a reassignment out of its own channels.
// It must not pass that revision to the former crew, nor receive the new crew's edit of it.
func TestDepotUploadsItsTabletsReassignment(t *testing.T) {
	t.Parallel()
	f := startReassignmentFixture(t)
	ctx, id, findAdmin, writeEdit, syncNodes := f.ctx, f.id, f.findAdmin, f.writeEdit, f.syncNodes
	root := writeEdit("hub-1", "", 2)
	syncNodes("hub-1", "depot-2", "tablet-3", "tablet-6")
	f.isolateSecondDepot()
	f.setLinks(proxy.Reset, func(p *proxy.Proxy) bool { return p.ClientName == "tablet-3" })
	writeEdit("tablet-3", root, 2)
	move := writeEdit("tablet-6", root, 0)
	syncNodes("tablet-6")
	f.setLinks(proxy.Healthy, func(p *proxy.Proxy) bool { return p.ServerName == "depot-2" })
	syncNodes("tablet-3")
	if leaves, err := findAdmin("depot-2").readLeaves(ctx, id, false); err != nil || len(leaves) != 1 {
		t.Fatalf("depot-2 has the leaves %v (error %v), expected the reassignment", leaves, err)
	}
	var pending httpapi.QuarantinePage
	requireNoError(t, findAdmin("depot-2").client.DoJSON(ctx, http.MethodGet, client.JoinPath(database, "_quarantine"), nil, &pending))
	if len(pending.Rows) != 1 || pending.Rows[0].DocumentID != id || pending.Rows[0].IsRefused {
		t.Fatalf("depot-2 has the pending records %+v, expected the former crew's edit", pending.Rows)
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
