package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/require"
)

// catchUpCase starts with every node at generation 60. The tablet is then offline.
type catchUpCase struct {
	name string
	// hasConflict starts with two leaves at 61 instead. The hub deletes one and extends the other.
	hasConflict                   bool
	hubEditCount, tabletEditCount int
	isDeletedOnHub                bool
	expectedLiveGenerations       []string
}

var catchUpCases = []catchUpCase{
	{name: "unedited-tablet", hubEditCount: 840, expectedLiveGenerations: []string{"900"}},
	{name: "offline-branch", hubEditCount: 840, tabletEditCount: 5, expectedLiveGenerations: []string{"900", "65"}},
	{name: "tablet-ahead", tabletEditCount: 200, expectedLiveGenerations: []string{"260"}},
	{name: "deleted", hubEditCount: 839, isDeletedOnHub: true},
	{name: "resolved", hasConflict: true, hubEditCount: 839, expectedLiveGenerations: []string{"900"}},
}

// catchUpOrder is one case on one tablet.
type catchUpOrder struct {
	catchUpCase
	*cluster.TrackedDocument
	tablet, upstream *cluster.Node
	fork, loser      string
}

// Nine tablets, one for each upstream and sync order, go through every case on their own channel.
func TestCatchUpAcrossPrunedHistory(t *testing.T) {
	for _, crash := range []bool{false, true} {
		t.Run(fmt.Sprintf("crash=%t", crash), func(t *testing.T) {
			t.Parallel()
			runCatchUp(t, crash)
		})
	}
}

func runCatchUp(t *testing.T, crash bool) {
	ctx := t.Context()
	c, fleet := addFleet(t, 2, 1, 9)
	hub, servers := fleet.Hubs[0], slices.Concat(fleet.Hubs, fleet.Depots)
	var orders []*catchUpOrder
	var documents []*cluster.TrackedDocument
	requests := map[*cluster.Node][]map[string]any{} // two per tablet; nil is a sync over its link
	for index, tablet := range fleet.Tablets {
		upstream, syncOrder := servers[index%3], []string{"push-first", "pull-first", "both-directions"}[index/3]
		channel, link, depotLink := upstream.Name+"-"+syncOrder, &tablet.Config.Links[0], &fleet.Depots[0].Config.Links[0]
		link.Upstreams, link.Channels, link.Manual = cluster.ListAdminURLs(upstream), []string{channel}, true
		depotLink.Channels = append(depotLink.Channels, channel)
		remote := upstream.AdminURL() + "/" + database
		push := map[string]any{"source": database, "target": remote}
		pull := map[string]any{"source": remote, "target": database, "channels": link.Channels}
		requests[tablet] = [][]map[string]any{{push, pull}, {pull, push}, {nil, nil}}[index/3]
		for _, test := range catchUpCases {
			d := &cluster.TrackedDocument{Database: database, ID: channel + "-" + test.name, Channels: link.Channels}
			orders, documents = append(orders, &catchUpOrder{catchUpCase: test, TrackedDocument: d, tablet: tablet, upstream: upstream}), append(documents, d)
		}
	}
	require.NoError(t, c.Start(ctx))
	forEachOrder := func(visit func(*catchUpOrder) error) {
		t.Helper()
		var group errgroup.Group
		for _, o := range orders {
			group.Go(func() error { return visit(o) })
		}
		require.NoError(t, group.Wait())
	}
	syncTablets := func() {
		t.Helper()
		require.NoError(t, cluster.ForEach(ctx, fleet.Tablets, func(ctx context.Context, n *cluster.Node) error { return n.Client().Sync(ctx, database) }))
	}

	forEachOrder(func(o *catchUpOrder) (err error) {
		o.fork, err = o.Extend(ctx, hub, "", 60)
		return err
	})
	waitUntilConverged(t, documents, servers...)
	syncTablets()
	for _, o := range orders {
		if o.hasConflict {
			o.loser = extendDocument(t, o.TrackedDocument, o.tablet, o.fork, 1)
			o.fork = extendDocument(t, o.TrackedDocument, hub, o.fork, 1)
		}
	}
	syncTablets()
	waitUntilConverged(t, documents, servers...)
	syncTablets()
	forEachOrder(func(o *catchUpOrder) error { return o.Verify(ctx, o.tablet) })

	// The tablets are offline from here on. Every server prunes the fork before they return.
	// The servers are cut off from each other meanwhile, so they too sync across pruned history.
	setServersOnline := func(online bool) {
		require.NoError(t, cluster.ForEach(ctx, servers, func(ctx context.Context, n *cluster.Node) error { return n.Client().SetOnline(ctx, online) }))
	}
	setServersOnline(false)
	forEachOrder(func(o *catchUpOrder) error { return o.editOnHub(ctx, hub) })
	setServersOnline(true)
	waitUntilConverged(t, documents, servers...)
	forEachOrder(func(o *catchUpOrder) error {
		_, err := o.Extend(ctx, o.tablet, o.fork, o.tabletEditCount)
		return err
	})
	for _, o := range orders {
		if o.tabletEditCount > revsLimit {
			expectHistoryLength(t, o.tablet, o.ID, revsLimit)
		} else if !o.isDeletedOnHub {
			expectHistoryLength(t, o.upstream, o.ID, revsLimit)
		}
	}

	for step := range 2 {
		if crash {
			crashAndRestart(t, c)
		}
		require.NoError(t, cluster.ForEach(ctx, fleet.Tablets, func(ctx context.Context, n *cluster.Node) error {
			if request := requests[n][step]; request != nil {
				return n.Client().DoJSON(ctx, http.MethodPost, "/_replicate", request, nil)
			} else if step == 1 {
				return n.Client().Sync(ctx, database)
			}
			return nil
		}))
	}
	if crash {
		crashAndRestart(t, c)
	}

	// A finished sync is durable on both sides, so these two need no polling.
	forEachOrder(func(o *catchUpOrder) error { return errors.Join(o.Verify(ctx, o.tablet), o.Verify(ctx, o.upstream)) })
	waitUntilConverged(t, documents, servers...)
	for _, o := range orders {
		var generations []string
		for _, revision := range o.ListLiveLeaves() {
			generations = append(generations, strings.Split(revision, "-")[0])
		}
		if !slices.Equal(generations, o.expectedLiveGenerations) {
			t.Errorf("%s: live leaves have generations %v, expected %v", o.ID, generations, o.expectedLiveGenerations)
		}
		for _, n := range append(slices.Clone(servers), o.tablet) {
			expectWriteConflict(t, n, o.ID, o.fork)
		}
	}
}

func (o *catchUpOrder) editOnHub(ctx context.Context, hub *cluster.Node) error {
	revision, err := o.Extend(ctx, hub, o.fork, o.hubEditCount)
	if err == nil && o.hasConflict {
		revision, err = o.Extend(ctx, hub, o.loser, 150)
	}
	if err == nil && (o.hasConflict || o.isDeletedOnHub) {
		_, err = o.Delete(ctx, hub, revision)
	}
	return err
}

func expectHistoryLength(t *testing.T, n *cluster.Node, id string, expected int) {
	t.Helper()
	var winner struct {
		Revisions struct {
			IDs []string `json:"ids"`
		} `json:"_revisions"`
	}
	require.NoError(t, n.Client().DoJSON(t.Context(), http.MethodGet, client.JoinPath(database, id)+"?revs=true", nil, &winner))
	if length := len(winner.Revisions.IDs); length != expected {
		t.Fatalf("%s keeps %d revision ids of %s, expected %d", n.Name, length, id, expected)
	}
}

func expectWriteConflict(t *testing.T, n *cluster.Node, id, parent string) {
	t.Helper()
	_, putError := n.Client().PutDocument(t.Context(), database, id, parent, []byte(`{"stale":true}`))
	_, deleteError := n.Client().DeleteDocument(t.Context(), database, id, parent)
	if remote.GetStatusCode(putError) != http.StatusConflict || remote.GetStatusCode(deleteError) != http.StatusConflict {
		t.Errorf("writes to %s at %s on %s: PUT error = %v, DELETE error = %v, expected 409", id, parent, n.Name, putError, deleteError)
	}
}

func TestWriteOnSupersededRevisionIsRefused(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 2, 1, 1)
	require.NoError(t, c.Start(t.Context()))
	d := newDocument("order")
	pruned := extendDocument(t, d, fleet.Hubs[0], "", 1)
	retained := extendDocument(t, d, fleet.Hubs[0], pruned, 150)
	extendDocument(t, d, fleet.Hubs[0], retained, 1)
	for range 2 {
		waitUntilConverged(t, []*cluster.TrackedDocument{d}, c.Nodes()...)
		for _, n := range c.Nodes() {
			expectWriteConflict(t, n, d.ID, pruned)
			expectWriteConflict(t, n, d.ID, retained)
			require.NoError(t, d.Verify(t.Context(), n))
		}
		crashAndRestart(t, c)
	}
}

func TestTabletFailsOverWhenItsUpstreamDiesOrFreezes(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 2, 1, 1)
	tablet, d := fleet.Tablets[0], newDocument("order")
	tablet.Config.Links[0].Manual = true
	require.NoError(t, c.Start(t.Context()))
	revision := extendDocument(t, d, tablet, "", 60)
	require.NoError(t, tablet.Client().Sync(t.Context(), database))

	require.NoError(t, fleet.Depots[0].Kill())
	require.NoError(t, fleet.Hubs[0].Pause())
	extendDocument(t, d, tablet, revision, 200)
	require.NoError(t, tablet.Client().Sync(t.Context(), database))
	require.NoError(t, d.Verify(t.Context(), fleet.Hubs[1]))

	require.NoError(t, fleet.Hubs[0].Resume())
	require.NoError(t, c.Start(t.Context()))
	waitUntilConverged(t, []*cluster.TrackedDocument{d}, c.Nodes()...)
}

func TestLinkSurvivesRestartWithoutConfiguration(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 1, 0, 1)
	require.NoError(t, c.Start(t.Context()))
	tablet := fleet.Tablets[0]
	tablet.Config.Links = nil
	require.NoError(t, tablet.Restart(t.Context()))

	other, own := newDocument("other-crew"), newDocument("own-crew")
	other.Channels = []string{"crew-2"}
	extendDocument(t, other, fleet.Hubs[0], "", 1)
	extendDocument(t, own, fleet.Hubs[0], "", 1)
	waitUntilConverged(t, []*cluster.TrackedDocument{own}, tablet)
	if _, err := tablet.Client().GetLeaves(t.Context(), database, other.ID); remote.GetStatusCode(err) != http.StatusNotFound {
		t.Errorf("document outside the subscription: error = %v, expected 404", err)
	}
}
