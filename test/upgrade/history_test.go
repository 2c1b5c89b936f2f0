//go:build upgrade

package upgrade

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/require"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestRandomHistories")
	seedCount = flag.Uint64("seeds", 2, "the number of fleets that TestRandomHistories runs")
)

const (
	thirdChannel   = "crew-3"
	ordersPerPhase = 30
	stepsPerPhase  = 24
)

var crewChannels = []string{sharedChannel, otherChannel, thirdChannel}

// historyTopology lets every tablet use every server.
var historyTopology = []topologyRow{
	{"hub-1", "", ""},
	{"hub-2", "", ""},
	{"depot-1", "hub-1", strings.Join(crewChannels, " ")},
	{"tablet-1", "depot-1", sharedChannel},
	{"tablet-2", "depot-1", otherChannel},
	{"tablet-3", "depot-1", sharedChannel + " " + otherChannel},
	{"tablet-4", "depot-1", otherChannel + " " + thirdChannel},
}

// A history makes random writes on a fleet whose links run only when it says so.
type history struct {
	*fleet
	random           *rand.Rand
	servers, tablets []*cluster.Node
	orders           []*order
}

// TestRandomHistories upgrades a fleet whose nodes all have unsent edits, moves, deletions and resolutions.
// Tablets roam between lagging servers throughout. history_model_test.go has the expectations.
func TestRandomHistories(t *testing.T) {
	skipUnlessReleaseSyncs(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			f := startTopology(t, historyTopology)
			h := &history{fleet: f, random: rand.New(rand.NewPCG(seed, 0)), servers: f.nodes[:3], tablets: f.nodes[3:]}
			for _, tablet := range h.tablets {
				h.setUpstream(tablet, h.servers[0])
			}
			h.runPhase()
			h.runPhase(append(slices.Clone(h.servers), h.tablets[seed%4])...)
			h.runPhase()
			h.runPhase(h.tablets...)
			f.stopAndCheck()
		})
	}
}

// runPhase upgrades the nodes in order, between random steps, and then requires convergence.
func (h *history) runPhase(upgraded ...*cluster.Node) {
	for range ordersPerPhase {
		o := &order{id: fmt.Sprint("order-", len(h.orders)), leaves: map[string]bool{}}
		h.orders = append(h.orders, o)
		creator := h.nodes[h.random.IntN(len(h.nodes))]
		channels := filterChannels(crewChannels, func(channel string) bool { return isSubscriber(creator, []string{channel}) })
		h.writeLeaf(creator, o, orderView{}, orderLeaf{Channels: []string{channels[h.random.IntN(len(channels))]}}, event{isMove: true})
	}
	h.waitUntilOrdersConverge()
	h.setOnline(false)
	for step := range stepsPerPhase {
		if step >= stepsPerPhase/3 && step%4 == 0 && len(upgraded) > 0 {
			h.logStep("upgrade %s", upgraded[0].Name)
			h.restartWith(upgraded[0], currentBinary)
			require.NoError(h.t, upgraded[0].Client().SetOnline(h.t.Context(), false))
			upgraded = upgraded[1:]
		}
		n := h.nodes[h.random.IntN(len(h.nodes))]
		for _, o := range h.orders {
			if h.random.IntN(6) == 0 {
				h.writeRandomly(n, o)
			}
		}
		h.syncRandomNode()
	}
	h.waitUntilOrdersConverge()
}

func (h *history) setUpstream(tablet, server *cluster.Node) {
	link := &tablet.Config.Links[0]
	link.Upstreams, link.Manual = []string{server.URL()}, true
	require.NoError(h.t, tablet.Restart(h.t.Context()))
}

func (h *history) syncRandomNode() {
	n, upstreamName := h.nodes[h.random.IntN(len(h.nodes))], "its link"
	if slices.Contains(h.tablets, n) {
		server := h.servers[h.random.IntN(len(h.servers))]
		h.setUpstream(n, server)
		upstreamName = server.Name
	}
	require.NoError(h.t, n.Client().SetOnline(h.t.Context(), true))
	err := n.Client().Sync(h.t.Context(), database) // The version gate or a lagging server may refuse it.
	require.NoError(h.t, n.Client().SetOnline(h.t.Context(), false))
	h.logStep("sync %s with %s: %.60v", n.Name, upstreamName, err)
}

func (h *history) logStep(format string, arguments ...any) {
	for _, o := range h.orders {
		o.trace = append(o.trace, "  "+fmt.Sprintf(format, arguments...))
	}
}

func filterChannels(channels []string, isIncluded func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(channels), func(channel string) bool { return !isIncluded(channel) })
}

func (h *history) writeRandomly(n *cluster.Node, o *order) {
	// The draws precede the read, so that one order's timing does not change the others' histories.
	action, leafIndex, channelIndex := h.random.IntN(10), h.random.Int(), h.random.Int()
	view, err := h.readOrder(n, o.id)
	if remote.GetStatusCode(err) == http.StatusServiceUnavailable {
		return
	}
	require.NoError(h.t, err)
	if len(view.leaves) == 0 || !isSubscriber(n, view.Channels) {
		return
	}
	live := view.listLiveLeaves()
	if len(live) == 0 {
		h.writeLeaf(n, o, view, orderLeaf{Revision: view.Winner, Channels: view.Channels}, event{isMove: true, overridesDeletions: true})
		return
	}
	leaf := live[leafIndex%len(live)]
	targets := filterChannels(crewChannels, func(channel string) bool {
		return !slices.Contains(leaf.Channels, channel) && !slices.Contains(view.Channels, channel)
	})
	switch {
	case action < 4 && (len(live) > 1 || view.HasDeleteConflict):
		h.resolveConflict(n, o, view, leaf)
	case action == 4 && len(live) == 1:
		leaf.Deleted = true
		h.writeLeaf(n, o, view, leaf, event{isDeletion: true})
	case action >= 7 && len(targets) > 0:
		leaf.Channels = []string{targets[channelIndex%len(targets)]}
		h.writeLeaf(n, o, view, leaf, event{isMove: true})
	default:
		h.writeLeaf(n, o, view, leaf, event{})
	}
}

// writeLeaf writes leaf as the child of leaf.Revision.
func (h *history) writeLeaf(n *cluster.Node, o *order, view orderView, leaf orderLeaf, e event) {
	parent := leaf.Revision
	if len(view.listLiveLeaves()) == 0 {
		leaf.Revision = "" // This extends the winning tombstone.
	}
	leaf.Events = append(view.listEvents(), len(o.events))
	var result client.WriteResult
	h.sendRequest(n, http.MethodPut, client.JoinPath(database, o.id), leaf, &result)
	delete(o.leaves, parent)
	o.recordWrite(n, view, leaf, result.Revision, e)
}

func (h *history) resolveConflict(n *cluster.Node, o *order, view orderView, kept orderLeaf) {
	body := orderLeaf{Channels: kept.Channels, Events: append(view.listEvents(), len(o.events))}
	var result client.WriteResult
	h.sendRequest(n, http.MethodPost, client.JoinPath(database, "_resolve", o.id), map[string]any{"leaves": slices.Sorted(maps.Keys(view.leaves)), "doc": body}, &result)
	for _, leaf := range view.listLiveLeaves() {
		delete(o.leaves, leaf.Revision)
	}
	o.recordWrite(n, view, body, result.Revision, event{isMove: true, overridesDeletions: true})
}
