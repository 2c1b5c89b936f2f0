// Package demo shows catch-up across pruned history on a fleet of real processes.
package demo

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
)

// RevsLimit is the pruning limit that the demo's edits exceed.
const RevsLimit = 100

const (
	forkGeneration       = 60
	serverGeneration     = 900
	tabletGeneration     = 260
	branchEditCount      = 5
	ordinaryOrderCount   = 30 // per crew
	reportCountPerTablet = 3
)

// Conflict is a document with more than one live leaf.
type Conflict struct {
	ID     string   `json:"id"`
	Leaves []string `json:"leaves"` // winner first
}

// Result summarizes a demo in which every node was verified.
type Result struct {
	NodeCount      int        `json:"node_count"`
	DocumentCount  int        `json:"document_count"`
	CatchUpSeconds float64    `json:"catch_up_seconds"`
	Conflicts      []Conflict `json:"conflicts"`
}

// order is a document and the edits that it gets while the tablets are offline.
type order struct {
	cluster.TrackedDocument
	initialEditCount int
	fork             string // the revision that all nodes hold when the tablets go offline
	offlineEdits     []branch
}

type branch struct {
	node      *cluster.Node
	editCount int
	isDeleted bool
}

type demo struct {
	cluster  *cluster.Cluster
	topology cluster.Topology
	fleet    cluster.Fleet
	orders   []*order
	output   io.Writer
	start    time.Time
}

// Run starts topology, which needs at least one tablet, in the empty cluster c, and
// reports each step to output. It returns an error unless every node ends in the expected state.
func Run(ctx context.Context, c *cluster.Cluster, topology cluster.Topology, output io.Writer) (Result, error) {
	d := &demo{cluster: c, topology: topology, output: output, start: time.Now()}
	var result Result
	for _, step := range []func(context.Context, *Result) error{d.startFleet, d.setPolicy, d.createOrders, d.editOffline, d.reconnect, d.verifyFleet, d.showMerge} {
		if err := step(ctx, &result); err != nil {
			return result, err
		}
	}
	return result, nil
}

func (d *demo) printStep(format string, arguments ...any) {
	fmt.Fprintf(d.output, "[%4.1f s] %s\n", time.Since(d.start).Seconds(), fmt.Sprintf(format, arguments...))
}

func (d *demo) printDetail(format string, arguments ...any) {
	fmt.Fprintf(d.output, "           "+format+"\n", arguments...)
}

func (d *demo) startFleet(ctx context.Context, _ *Result) (err error) {
	d.printStep("Starting %d hubs, %d depots and %d tablets as processes. Each keeps %d revision ids per leaf.",
		d.topology.HubCount, d.topology.DepotCount, d.topology.TabletCount, d.topology.RevsLimit)
	if d.fleet, err = d.cluster.AddFleet(d.topology); err != nil {
		return err
	}
	return d.cluster.Start(ctx)
}

func (d *demo) planOrders() {
	addOrder := func(crewIndex int, name string, initialEditCount int, offlineEdits ...branch) {
		depotChannel, crewChannel := cluster.FormatChannels(crewIndex)
		d.orders = append(d.orders, &order{
			TrackedDocument:  cluster.TrackedDocument{Database: d.topology.Database, ID: crewChannel + "-" + name, Channels: []string{crewChannel, depotChannel}},
			initialEditCount: initialEditCount, offlineEdits: offlineEdits,
		})
	}
	const serverEditCount = serverGeneration - forkGeneration
	for crewIndex := range min(d.topology.CrewCount(), len(d.fleet.Tablets)) {
		tablet, hub := d.fleet.Tablets[crewIndex], d.fleet.Hubs[crewIndex%len(d.fleet.Hubs)]
		server := hub
		if len(d.fleet.Depots) > 0 {
			server = d.fleet.Depots[crewIndex]
		}
		addOrder(crewIndex, "pump", forkGeneration, branch{node: server, editCount: serverEditCount})
		addOrder(crewIndex, "valve", forkGeneration, branch{node: hub, editCount: serverEditCount}, branch{node: tablet, editCount: branchEditCount})
		addOrder(crewIndex, "meter", forkGeneration, branch{node: tablet, editCount: tabletGeneration - forkGeneration})
		addOrder(crewIndex, "boiler", forkGeneration, branch{node: hub, editCount: serverEditCount - 1, isDeleted: true})
		for index := range ordinaryOrderCount {
			addOrder(crewIndex, fmt.Sprintf("order-%d", index+1), 1, branch{node: server, editCount: index % 3})
		}
	}
	for tabletIndex, tablet := range d.fleet.Tablets {
		for index := range reportCountPerTablet {
			addOrder(tabletIndex%d.topology.CrewCount(), fmt.Sprintf("%s-report-%d", tablet.Name, index+1), 0, branch{node: tablet, editCount: 1})
		}
	}
}

func (d *demo) forEachOrder(visit func(*order) error) error {
	var group errgroup.Group
	group.SetLimit(128)
	for _, o := range d.orders {
		group.Go(func() error { return visit(o) })
	}
	return group.Wait()
}

func (d *demo) createOrders(ctx context.Context, _ *Result) error {
	d.planOrders()
	d.printStep("Creating work orders on hub-1. Four per crew are edited up to generation %d, and every node syncs.", forkGeneration)
	err := d.forEachOrder(func(o *order) (err error) {
		o.fork, err = o.Extend(ctx, d.fleet.Hubs[0], "", o.initialEditCount)
		return err
	})
	if err != nil {
		return err
	}
	return d.waitUntilConverged(ctx, slices.DeleteFunc(slices.Clone(d.orders), func(o *order) bool { return o.fork == "" }))
}

func (d *demo) editOffline(ctx context.Context, _ *Result) error {
	d.printStep("Taking the tablets offline and editing on both sides, past the pruning limit:")
	d.printDetail("pump    servers reach generation %d; tablets stay at %d", serverGeneration, forkGeneration)
	d.printDetail("valve   servers reach %d; one tablet makes %d edits from %d", serverGeneration, branchEditCount, forkGeneration)
	d.printDetail("meter   one tablet reaches %d; servers stay at %d", tabletGeneration, forkGeneration)
	d.printDetail("boiler  servers delete it at %d; tablets stay at %d", serverGeneration, forkGeneration)
	d.printDetail("Each tablet also writes %d new reports.", reportCountPerTablet)
	err := cluster.ForEach(ctx, d.fleet.Tablets, func(ctx context.Context, tablet *cluster.Node) error {
		return tablet.Client().SetOnline(ctx, false)
	})
	if err != nil {
		return err
	}
	return d.forEachOrder(func(o *order) error {
		for _, edits := range o.offlineEdits {
			revision, err := o.Extend(ctx, edits.node, o.fork, edits.editCount)
			if err == nil && edits.isDeleted {
				_, err = o.Delete(ctx, edits.node, revision)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (d *demo) reconnect(ctx context.Context, result *Result) error {
	d.printStep("Reconnecting the tablets.")
	start, total := time.Now(), len(d.fleet.Tablets)
	var mutex sync.Mutex
	doneCount := 0
	err := cluster.ForEach(ctx, d.fleet.Tablets, func(ctx context.Context, tablet *cluster.Node) error {
		if err := tablet.Client().SetOnline(ctx, true); err != nil {
			return err
		}
		if err := tablet.Client().Sync(ctx, d.topology.Database); err != nil {
			return fmt.Errorf("sync %s: %w", tablet.Name, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		doneCount++
		if doneCount*4/total > (doneCount-1)*4/total {
			filled := doneCount * 20 / total
			d.printDetail("[%s%s] %d of %d caught up after %d ms",
				strings.Repeat("#", filled), strings.Repeat(".", 20-filled), doneCount, total, time.Since(start).Milliseconds())
		}
		return nil
	})
	result.CatchUpSeconds = time.Since(start).Seconds()
	return err
}

// waitUntilConverged returns when every node holds exactly those of orders that are in its channels.
func (d *demo) waitUntilConverged(ctx context.Context, orders []*order) error {
	return cluster.ForEach(ctx, d.cluster.Nodes(), func(ctx context.Context, n *cluster.Node) error {
		subscription, expectedCount := n.Config.Links[0].Channels, 0
		for _, o := range orders {
			if subscription != nil && !slices.Contains(subscription, o.Channels[0]) {
				continue
			}
			expectedCount++
			if err := cluster.WaitUntil(ctx, func() error { return o.Verify(ctx, n) }); err != nil {
				return err
			}
		}
		var info struct {
			LiveCount    int `json:"doc_count"`
			DeletedCount int `json:"doc_del_count"`
		}
		if err := n.Client().DoJSON(ctx, http.MethodGet, client.JoinPath(d.topology.Database), nil, &info); err != nil {
			return err
		}
		if count := info.LiveCount + info.DeletedCount; count != expectedCount {
			return fmt.Errorf("%s holds %d documents, expected %d", n.Name, count, expectedCount)
		}
		return nil
	})
}

func (d *demo) verifyFleet(ctx context.Context, result *Result) error {
	result.NodeCount, result.DocumentCount = len(d.cluster.Nodes()), len(d.orders)
	d.printStep("Verifying leaves, bodies and winners of %d documents on %d nodes against the unpruned edit history.", result.DocumentCount, result.NodeCount)
	if err := d.waitUntilConverged(ctx, d.orders); err != nil {
		return err
	}
	d.printStep("Verified: no lost edit and no false conflict. The true conflicts, on every node that holds them:")
	for _, o := range d.orders {
		if leaves := o.ListLiveLeaves(); len(leaves) > 1 {
			result.Conflicts = append(result.Conflicts, Conflict{o.ID, leaves})
			d.printDetail("%s  winner %s  conflict %s", o.ID, leaves[0], strings.Join(leaves[1:], " "))
		}
	}
	return nil
}
