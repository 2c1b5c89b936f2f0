package harness

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/test/workload"
)

// Deployment is the part of a running fleet that one program drives: some crews, their tablets
// and depots, and all hubs.
type Deployment struct {
	Fleet workload.Fleet
	Crews []int
	Hubs  []*Node
	// ShardHubs is nil unless Hubs are gateways. In both, elements 2i and 2i+1 are a pair, with one in each region.
	ShardHubs []*Node
	// Depots and Tablets are keyed by their index in Fleet.
	Depots  map[int]*Node
	Tablets map[int]Tablet
	// Network is nil if the nodes use the machine's own network.
	Network *Network
}

// SelectCrews returns a copy of d that drives those of the fleet's crews for which isSelected is true.
func (d *Deployment) SelectCrews(isSelected func(crew int) bool) *Deployment {
	selection := *d
	selection.Crews = d.Fleet.ListCrews(isSelected)
	return &selection
}

// RunParallel calls visit for every item, a bounded number at a time, and stops at the first error.
func RunParallel[T any](ctx context.Context, items []T, visit func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for _, item := range items {
		group.Go(func() error { return visit(ctx, item) })
	}
	return group.Wait()
}

func (d *Deployment) visitCrews(ctx context.Context, visit func(context.Context, *workload.Crew) error) error {
	return RunParallel(ctx, d.Crews, func(ctx context.Context, index int) error { return visit(ctx, d.Fleet.BuildCrew(index)) })
}

// ListTablets returns the tablets of the given crews.
func (d *Deployment) ListTablets(crews ...int) []workload.Tablet {
	var tablets []workload.Tablet
	for _, crew := range crews {
		for slot := range workload.TabletsPerCrew {
			tablets = append(tablets, d.Fleet.GetTablet(crew*workload.TabletsPerCrew+slot))
		}
	}
	return tablets
}

// listServers returns the servers that hold the crew, nearest first: its depot if it has one, the
// hub of its region, then the other hubs.
func (d *Deployment) listServers(crew int) []*Node {
	servers := d.listHubs(crew)
	if depot := d.Depots[d.Fleet.GetDepot(crew)]; depot != nil {
		return append([]*Node{depot}, servers...)
	}
	return servers
}

func (d *Deployment) listHubs(crew int) []*Node {
	hub := d.Fleet.GetCrewHub(crew)
	if d.ShardHubs != nil {
		return []*Node{d.Hubs[hub], d.Hubs[hub^1]}
	}
	return slices.Concat(d.Hubs[hub:], d.Hubs[:hub])
}

// listUpstreams returns the servers that a tablet tries in a storm, in order.
func (d *Deployment) listUpstreams(crew int, isThroughDepot bool) []*Node {
	if isThroughDepot {
		return d.listServers(crew)
	}
	return d.listHubs(crew)
}

// LoadDocuments writes each crew's initial revisions and waits until every server holds them.
func (d *Deployment) LoadDocuments(ctx context.Context) error {
	return d.writeAndConverge(ctx, func(crew *workload.Crew) []workload.Edit {
		return crew.ListEdits(workload.Author{Kind: workload.AuthorLoad})
	})
}

func (d *Deployment) writeAndConverge(ctx context.Context, listEdits func(*workload.Crew) []workload.Edit) error {
	err := d.visitCrews(ctx, func(ctx context.Context, crew *workload.Crew) error {
		return d.writeAtServers(ctx, crew, listEdits(crew))
	})
	if err != nil {
		return err
	}
	return d.WaitUntilServersConverge(ctx)
}

// writeAtServers writes the revisions of AuthorLoad or AuthorServer at the crew's nearest server.
// The load of a sharded fleet goes to the hubs, because a gateway may not have subscribed to the crew yet.
// CouchDB hubs are each given the same replicated revisions, which is faster than their replication.
func (d *Deployment) writeAtServers(ctx context.Context, crew *workload.Crew, edits []workload.Edit) error {
	var ordinary, replicated []workload.Edit
	servers := d.listServers(crew.Index)
	if d.ShardHubs != nil && len(edits) > 0 && edits[0].Author.Kind == workload.AuthorLoad {
		servers = d.listRegionHubs(crew.Index)
	}
	for _, edit := range edits {
		if edit.Document.IsReplicated || servers[0].HasDatabasePerCrew {
			replicated = append(replicated, edit)
		} else {
			ordinary = append(ordinary, edit)
		}
	}
	for index, server := range servers {
		if index == 0 || server.HasDatabasePerCrew {
			if err := server.WriteReplicated(ctx, crew, replicated); err != nil {
				return err
			}
		}
	}
	return servers[0].WriteEdits(ctx, crew, ordinary)
}

// WritePartitionEdits edits the same documents of each crew at one hub. Two hubs that do so while
// they cannot reach each other create true conflicts.
func (d *Deployment) WritePartitionEdits(ctx context.Context, hub int) error {
	return d.visitCrews(ctx, func(ctx context.Context, crew *workload.Crew) error {
		return d.Hubs[hub].WriteEdits(ctx, crew, crew.ListEdits(workload.Author{Kind: workload.AuthorPartition, Index: hub}))
	})
}

// WaitUntilServersConverge returns when all servers of each crew list the same leaves.
func (d *Deployment) WaitUntilServersConverge(ctx context.Context) error {
	return RunParallel(ctx, d.Crews, func(ctx context.Context, crew int) error {
		// A sharded fleet is loaded at a hub, so that is compared first. Two gateways can agree while both lag.
		servers := slices.Insert(d.listServers(crew), 1, d.listRegionHubs(crew)...)
		for index := 1; index < len(servers); index++ {
			hasWaited, err := waitForDifference(ctx, crew, servers[0], servers[index])
			if err != nil {
				return fmt.Errorf("wait until %s and %s converge on crew %d: %w", servers[0].Name, servers[index].Name, crew, err)
			}
			if hasWaited {
				index = 0
			}
		}
		return nil
	})
}

// waitForDifference compares two servers. If a document differs, it polls that document alone
// until it is equal, which costs the servers far less than repeated listings.
func waitForDifference(ctx context.Context, crew int, first, second *Node) (hasWaited bool, err error) {
	firstReplica, err := first.ListRevisions(ctx, crew)
	if err != nil {
		return false, err
	}
	secondReplica, err := second.ListRevisions(ctx, crew)
	id := findDifference(firstReplica, secondReplica)
	if err != nil || id == "" {
		return false, err
	}
	delays := backoff.Backoff{Min: 20 * time.Millisecond, Max: time.Second}
	for delay := delays.Min; ; delay = delays.Double(delay) {
		if err := Sleep(ctx, delay); err != nil {
			return true, fmt.Errorf("document %s still differs: %w", id, err)
		}
		firstRevisions, err := first.readRevisions(ctx, crew, id)
		if err != nil {
			return true, err
		}
		if secondRevisions, err := second.readRevisions(ctx, crew, id); err != nil || slices.Equal(firstRevisions, secondRevisions) {
			return true, err
		}
	}
}

// WriteServerEdits makes the server's edits of period, and waits until every server holds them.
func (d *Deployment) WriteServerEdits(ctx context.Context, period int) error {
	return d.writeAndConverge(ctx, func(crew *workload.Crew) []workload.Edit { return crew.ListServerEdits(period) })
}

// PrepareTablets gives each tablet that goes offline in period, unless it is new, its first sync and its offline edits.
func (d *Deployment) PrepareTablets(ctx context.Context, period int, isThroughDepot func(workload.Tablet) bool) error {
	return RunParallel(ctx, d.ListTablets(d.Crews...), func(ctx context.Context, tablet workload.Tablet) error {
		if tablet.IsNew || tablet.OfflinePeriod != period {
			return nil
		}
		crew := d.Fleet.BuildCrew(tablet.Crew)
		if err := d.syncFirst(ctx, crew, tablet, isThroughDepot(tablet)); err != nil {
			return err
		}
		return d.Tablets[tablet.Index].WriteEdits(ctx, crew, crew.ListEdits(workload.Author{Kind: workload.AuthorTablet, Index: tablet.Index}))
	})
}

// syncFirst gives the tablet the loaded documents from its nearest server and, unless it is meant
// to have none, a checkpoint with the server that it reaches in the storm.
func (d *Deployment) syncFirst(ctx context.Context, crew *workload.Crew, tablet workload.Tablet, isThroughDepot bool) error {
	servers, target := d.listServers(crew.Index), d.listUpstreams(crew.Index, isThroughDepot)[0]
	sources := slices.Compact([]*Node{servers[0], target})
	if tablet.IsRoaming {
		sources = slices.DeleteFunc(servers, func(server *Node) bool { return server == target })
		if len(sources) == 0 {
			return fmt.Errorf("tablet %d must have no checkpoint with %s, which is the only server", tablet.Index, target.Name)
		}
		sources = sources[:1]
	}
	for _, source := range sources {
		if err := d.Tablets[tablet.Index].SetUpstreams(ctx, []string{source.URL()}); err != nil {
			return err
		}
		if err := d.Tablets[tablet.Index].SyncFirst(ctx, crew); err != nil {
			return err
		}
	}
	return nil
}

// SyncAll catches up every tablet with its nearest server, then waits until the servers converge.
func (d *Deployment) SyncAll(ctx context.Context) error {
	err := RunParallel(ctx, d.ListTablets(d.Crews...), func(ctx context.Context, tablet workload.Tablet) error {
		if err := d.Tablets[tablet.Index].SetUpstreams(ctx, []string{d.listServers(tablet.Crew)[0].URL()}); err != nil {
			return err
		}
		_, err := d.Tablets[tablet.Index].CatchUp(ctx)
		return err
	})
	if err != nil {
		return err
	}
	return d.WaitUntilServersConverge(ctx)
}

// FormatTabletName returns the node and credential name of a tablet.
func FormatTabletName(index int) string { return fmt.Sprintf("tablet-%05d", index) }
