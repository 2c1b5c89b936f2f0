package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// A winnerReader applies the rows of _changes in order, as a back office does.
type winnerReader struct {
	query, since string
	winners      map[string]string
}

func newWinnerReader(query string) *winnerReader {
	return &winnerReader{query: query, since: "0", winners: map[string]string{}}
}

func (r *winnerReader) readPage(t testing.TB, n *cluster.Node) (rowCount int) {
	t.Helper()
	var page struct {
		Results []struct {
			ID      string `json:"id"`
			Changes []struct {
				Revision string `json:"rev"`
			} `json:"changes"`
		} `json:"results"`
		LastSequence string `json:"last_seq"`
	}
	require.NoError(t, n.Client().DoJSON(t.Context(), http.MethodGet, "/orders/_changes?since="+r.since+r.query, nil, &page))
	for _, row := range page.Results {
		r.winners[row.ID] = row.Changes[0].Revision
	}
	r.since = page.LastSequence
	return len(page.Results)
}

func setHubsOnline(t testing.TB, isOnline bool, hubs ...*cluster.Node) {
	t.Helper()
	for _, n := range hubs {
		require.NoError(t, n.Client().DoJSON(t.Context(), http.MethodPut, "/_online", isOnline, nil))
	}
}

func editOrder(t testing.TB, n *cluster.Node, id string) (revision string) {
	t.Helper()
	winner, err := n.Client().GetWinner(t.Context(), database, id)
	require.NoError(t, err)
	var result struct {
		Revision string `json:"rev"`
	}
	require.NoError(t, n.Client().DoJSON(t.Context(), http.MethodPut, "/orders/"+id+"?rev="+winner.Revision, object{"channels": []string{"crew-1"}, "hub": n.Name}, &result))
	return result.Revision
}

// startPartitionedHubs returns two hubs that both have orderCount orders, and have been taken offline.
func startPartitionedHubs(t *testing.T, orderCount int) (first, second *cluster.Node) {
	c, fleet := addFleet(t, 2, 0, 0)
	require.NoError(t, c.Start(t.Context()))
	first, second = fleet.Hubs[0], fleet.Hubs[1]
	require.NoError(t, writeOrders(t.Context(), first, "order", orderCount))
	require.WaitUntil(t, "the second hub has the orders", func() bool { return len(listDocumentIDs(t, second)) == orderCount })
	setHubsOnline(t, false, first, second)
	return first, second
}

func TestFeedRepeatsAStateAfterAnOlderRowOfALaggingHub(t *testing.T) {
	t.Parallel()
	first, second := startPartitionedHubs(t, 5)
	revision := editOrder(t, first, "order-0")
	for _, query := range []string{"", "&limit=2", "&limit=2&feed=longpoll&timeout=1", "&channels=crew-1&limit=2"} {
		// Without an earlier position on the second hub, it lists its older state.
		reader := newWinnerReader(query)
		for _, n := range []*cluster.Node{first, second, first} {
			for reader.readPage(t, n) > 0 {
			}
			if isCurrent := reader.winners["order-0"] == revision; n == first && !isCurrent {
				t.Errorf("query %q: the last row of order-0 has %s, expected %s", query, reader.winners["order-0"], revision)
			}
		}
	}
}

func TestReaderThatAlternatesBetweenHubsReachesTheEnd(t *testing.T) {
	t.Parallel()
	const orderCount, limit = 40, 3
	first, second := startPartitionedHubs(t, orderCount)
	hubs, reader := []*cluster.Node{first, second}, newWinnerReader(fmt.Sprint("&limit=", limit))
	for index := range orderCount {
		editOrder(t, hubs[index%2], fmt.Sprint("order-", index))
	}
	for pageCount := 0; reader.readPage(t, hubs[pageCount%2]) == limit; pageCount++ {
		if pageCount > 2*orderCount {
			t.Fatalf("no short page among %d during the partition", pageCount)
		}
	}
	setHubsOnline(t, true, hubs...)
	require.WaitUntil(t, "both feeds are idle, and the reader has every edit", func() bool {
		rowCount := reader.readPage(t, first) + reader.readPage(t, second)
		for _, revision := range reader.winners {
			if revision[0] != '2' {
				return false
			}
		}
		return rowCount == 0 && len(reader.winners) == orderCount
	})
}

func TestFeedAfterAFailoverListsAnEditThatALostWinnerHadHidden(t *testing.T) {
	t.Parallel()
	first, second := startPartitionedHubs(t, 1)
	// The second hub defers the longer branch, because that has a photo.
	require.NoError(t, second.Client().DoJSON(t.Context(), http.MethodPut, "/_attachments_paused", true, nil))
	parent := editOrder(t, first, "order-0")
	require.NoError(t, first.Client().DoJSON(t.Context(), http.MethodPut, "/orders/order-0/photo?rev="+parent, []byte("content"), nil))
	revision := editOrder(t, second, "order-0")
	require.NoError(t, writeOrders(t.Context(), second, "later", 1))
	setHubsOnline(t, true, first, second)
	require.WaitUntil(t, "the first hub translates a replicator's position past the edit", func() bool {
		replicator := newWinnerReader("&style=all_docs")
		replicator.readPage(t, first)
		return len(replicator.winners) == 2 && replicator.readPage(t, second) == 0
	})
	readers := []*winnerReader{newWinnerReader(""), newWinnerReader("&style=all_docs&include_docs=true")}
	for _, reader := range readers {
		reader.readPage(t, first)
	}
	require.NoError(t, first.Kill())
	for _, reader := range readers {
		if reader.readPage(t, second); reader.winners["order-0"] != revision {
			t.Errorf("query %q: the last row of order-0 has %s, expected %s", reader.query, reader.winners["order-0"], revision)
		}
	}
}

func TestPendingIncludesTheRemovalsOfDroppedDocuments(t *testing.T) {
	t.Parallel()
	const orderCount = 10
	c, fleet := addFleet(t, 1, 0, 1)
	require.NoError(t, c.Start(t.Context()))
	hub, tablet := fleet.Hubs[0], fleet.Tablets[0]
	require.NoError(t, writeOrders(t.Context(), hub, "order", orderCount))
	require.WaitUntil(t, "the tablet has the orders", func() bool { return len(listDocumentIDs(t, tablet)) == orderCount })
	for _, id := range listDocumentIDs(t, hub) {
		winner, err := hub.Client().GetWinner(t.Context(), database, id)
		require.NoError(t, err)
		require.NoError(t, hub.Client().DoJSON(t.Context(), http.MethodPut, "/orders/"+id+"?rev="+winner.Revision, object{"channels": []string{"other"}}, nil))
	}
	require.WaitUntil(t, "the tablet has removed the orders", func() bool { return len(listDocumentIDs(t, tablet)) == 0 })
	var page struct {
		PendingCount int `json:"pending"`
	}
	require.NoError(t, tablet.Client().DoJSON(t.Context(), http.MethodGet, "/orders/_changes?removals=true&limit=3", nil, &page))
	if page.PendingCount < orderCount-3 {
		t.Errorf("pending is %d, expected at least %d", page.PendingCount, orderCount-3)
	}
}

// startServerPair returns two servers that both have orderCount orders: a hub and its depot, or two gateways.
func startServerPair(t *testing.T, hasGateways bool, orderCount int) (first, second *cluster.Node) {
	c, topology := clustertest.New(t), cluster.Topology{Database: database, HubCount: 1, DepotCount: 1, RevsLimit: revsLimit}
	if hasGateways {
		topology.HubCount, topology.GatewayCount, topology.ShardCount, topology.DepotCount = 2, 2, 2, 0
	}
	fleet, err := c.AddFleet(topology)
	require.NoError(t, err)
	require.NoError(t, c.Start(t.Context()))
	if hasGateways {
		first, second = fleet.Gateways[0], fleet.Gateways[1]
	} else {
		first, second = fleet.Hubs[0], fleet.Depots[0]
	}
	require.NoError(t, writeOrders(t.Context(), first, "order", orderCount))
	require.WaitUntil(t, "the second server has the orders", func() bool { return len(listDocumentIDs(t, second)) == orderCount })
	return first, second
}

// checkReturnFromLaggingServer reads the first server of a pair, the second, which lacks a photo's revision, and the first again.
func checkReturnFromLaggingServer(t *testing.T, hasGateways, staysConnected bool) {
	first, second := startServerPair(t, hasGateways, 5)
	if staysConnected {
		require.NoError(t, second.Client().DoJSON(t.Context(), http.MethodPut, "/_attachments_paused", true, nil))
	} else {
		setHubsOnline(t, false, second)
	}
	winner, err := first.Client().GetWinner(t.Context(), database, "order-0")
	require.NoError(t, err)
	require.NoError(t, first.Client().DoJSON(t.Context(), http.MethodPut, "/orders/order-0/photo?rev="+winner.Revision, []byte("content"), nil))
	for _, query := range []string{"", "&limit=2"} {
		reader := newWinnerReader(query)
		for _, n := range []*cluster.Node{first, second, first} {
			for reader.readPage(t, n) > 0 {
			}
		}
		if reader.winners["order-0"] == winner.Revision {
			t.Errorf("query %q: the last row of order-0 has %s, expected its child", query, winner.Revision)
		}
	}
}

func TestFeedRepeatsAStateAfterAnOlderRowOfALaggingDepotOrGateway(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ hasGateways, staysConnected bool }{
		"offline depot": {}, "offline gateway": {hasGateways: true}, "depot that defers the change": {staysConnected: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkReturnFromLaggingServer(t, test.hasGateways, test.staysConnected)
		})
	}
}

func TestFeedRepeatsAStateAfterAnOlderRowOfAConnectedGateway(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 940, "expected its child")
	// A gateway that happens to reconnect requires the rewind.
	for attempt := 0; attempt < 3 && !t.Failed(); attempt++ {
		checkReturnFromLaggingServer(t, true, true)
	}
}

func TestReaderThatAlternatesWithAConnectedDepotOrGatewayReachesTheEnd(t *testing.T) {
	t.Parallel()
	for _, hasGateways := range []bool{false, true} {
		t.Run(fmt.Sprint("gateways=", hasGateways), func(t *testing.T) {
			t.Parallel()
			first, second := startServerPair(t, hasGateways, 5)
			reader := newWinnerReader("")
			for index, n := range []*cluster.Node{first, second, first} {
				id := fmt.Sprint("order-", index)
				revision := editOrder(t, n, id)
				require.WaitUntil(t, "both feeds are idle, and the reader has the edit", func() bool {
					return reader.readPage(t, first)+reader.readPage(t, second) == 0 && reader.winners[id] == revision
				})
			}
		})
	}
}

// The depot's position in the feed of its hub stays before the change of the other channel.
func TestReaderThatAlternatesBetweenPeeredHubsAndADepotReachesTheEnd(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t)
	fleet, err := c.AddFleet(cluster.Topology{Database: database, HubCount: 2, DepotCount: 1, RevsLimit: revsLimit})
	require.NoError(t, err)
	require.NoError(t, c.Start(t.Context()))
	depot := fleet.Depots[0]
	require.NoError(t, writeOrders(t.Context(), fleet.Hubs[0], "order", 5))
	require.WaitUntil(t, "the depot has the orders", func() bool { return len(listDocumentIDs(t, depot)) == 5 })
	require.NoError(t, fleet.Hubs[0].Client().DoJSON(t.Context(), http.MethodPut, "/orders/other", object{"channels": []string{"unserved"}}, nil))
	for _, hub := range fleet.Hubs {
		require.WaitUntil(t, "the hub has every document", func() bool { return len(listDocumentIDs(t, hub)) == 6 })
		reader := newWinnerReader("")
		require.WaitUntil(t, "both feeds are idle", func() bool { return reader.readPage(t, hub)+reader.readPage(t, depot) == 0 })
	}
}

// Neither depot changes while it is offline, so each needs to repeat its feed at most once. They have different hubs, so no positions are comparable.
func TestReaderThatAlternatesBetweenOfflineDepotsReachesTheEnd(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1085, "expected a round without rows")
	const orderCount, roundCount = 5, 10
	c, fleet := addFleet(t, 2, 2, 0)
	first, second := &fleet.Depots[0].Config.Links[0], &fleet.Depots[1].Config.Links[0]
	first.Upstreams, second.Upstreams, second.Channels = first.Upstreams[:1], first.Upstreams[1:], first.Channels
	require.NoError(t, c.Start(t.Context()))
	require.NoError(t, writeOrders(t.Context(), fleet.Hubs[0], "order", orderCount))
	for _, depot := range fleet.Depots {
		require.WaitUntil(t, "the depot has the orders", func() bool { return len(listDocumentIDs(t, depot)) == orderCount })
	}
	setHubsOnline(t, false, fleet.Depots...)
	reader := newWinnerReader("")
	var rowCounts []int
	for range roundCount {
		rowCount := reader.readPage(t, fleet.Depots[0]) + reader.readPage(t, fleet.Depots[1])
		if rowCount == 0 {
			return
		}
		rowCounts = append(rowCounts, rowCount)
	}
	t.Errorf("the rounds had %v rows, expected a round without rows", rowCounts)
}

func TestFeedOfADepotRepeatsItsEditAfterAnOlderRowOfTheOnlyHub(t *testing.T) {
	t.Parallel()
	hub, depot := startServerPair(t, false, 5)
	setHubsOnline(t, false, depot)
	revision, reader := editOrder(t, depot, "order-0"), newWinnerReader("")
	for _, n := range []*cluster.Node{depot, hub, depot} {
		for reader.readPage(t, n) > 0 {
		}
	}
	if reader.winners["order-0"] != revision {
		t.Errorf("the last row of order-0 has %s, expected %s", reader.winners["order-0"], revision)
	}
}

func TestRowOfAHubMakesADepotRepeatOnlyItsLatestChanges(t *testing.T) {
	t.Parallel()
	const orderCount = 20
	c := clustertest.New(t)
	fleet, err := c.AddFleet(cluster.Topology{Database: database, HubCount: 2, DepotCount: 1, RevsLimit: revsLimit})
	require.NoError(t, err)
	require.NoError(t, c.Start(t.Context()))
	depot := fleet.Depots[0]
	require.NoError(t, writeOrders(t.Context(), fleet.Hubs[0], "order", orderCount))
	for _, n := range []*cluster.Node{fleet.Hubs[1], depot} {
		require.WaitUntil(t, "the server has the orders", func() bool { return len(listDocumentIDs(t, n)) == orderCount })
	}
	// One is the depot's upstream, and the other has merged that hub's feed.
	for index, hub := range fleet.Hubs {
		reader := newWinnerReader("")
		reader.readPage(t, hub)
		require.WaitUntil(t, "the depot repeats fewer than all orders", func() bool {
			reader.readPage(t, depot)
			editOrder(t, hub, fmt.Sprint("order-", index))
			return reader.readPage(t, hub) > 0 && reader.readPage(t, depot) < orderCount/2
		})
	}
}

func TestReaderThatAlternatesBetweenAShardedHubAndAGatewayReachesTheEnd(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1373, "expected a round without rows")
	const orderCount, roundCount = 5, 10
	c := clustertest.New(t)
	fleet, err := c.AddFleet(cluster.Topology{Database: database, HubCount: 2, GatewayCount: 2, ShardCount: 2, RevsLimit: revsLimit})
	require.NoError(t, err)
	require.NoError(t, c.Start(t.Context()))
	for _, hub := range fleet.Hubs {
		clustertest.WaitUntil(t, func() error { return hub.Client().DoJSON(t.Context(), http.MethodGet, "/orders", nil, nil) })
	}
	// The hub's rows suffice: it repeats them if the token loses its position.
	require.NoError(t, writeOrders(t.Context(), fleet.Hubs[0], "order", orderCount))
	clustertest.WaitUntil(t, func() error {
		return fleet.Gateways[0].Client().DoJSON(t.Context(), http.MethodGet, "/orders/_changes", nil, nil)
	})
	reader := newWinnerReader("")
	for range roundCount {
		if reader.readPage(t, fleet.Hubs[0])+reader.readPage(t, fleet.Gateways[0]) == 0 {
			return
		}
	}
	t.Errorf("each of %d rounds has rows, expected a round without rows", roundCount)
}
