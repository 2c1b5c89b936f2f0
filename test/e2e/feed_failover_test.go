package e2e

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// A feedReader follows _changes with the parameters in query, as a back office does.
type feedReader struct {
	query, since string
	receivedIDs  map[string]bool
}

func newFeedReader(query string) *feedReader {
	return &feedReader{query: query, since: "0", receivedIDs: map[string]bool{}}
}

// readFeed reads to the end of the feed on n, and returns the number of rows that it had received before.
func (r *feedReader) readFeed(t testing.TB, n *cluster.Node) (repeatedCount int) {
	t.Helper()
	var page struct {
		Results []struct {
			ID string `json:"id"`
		} `json:"results"`
		LastSequence string `json:"last_seq"`
	}
	require.NoError(t, n.Client().DoJSON(t.Context(), http.MethodGet, "/orders/_changes?since="+r.since+r.query, nil, &page))
	for _, row := range page.Results {
		if r.receivedIDs[row.ID] {
			repeatedCount++
		}
		r.receivedIDs[row.ID] = true
	}
	r.since = page.LastSequence
	return repeatedCount
}

func writeOrders(ctx context.Context, n *cluster.Node, prefix string, count int) error {
	var documents []string
	for index := range count {
		documents = append(documents, fmt.Sprintf(`{"_id":"%s-%d","channels":["crew-1"]}`, prefix, index))
	}
	return n.Client().DoJSON(ctx, http.MethodPost, "/orders/_bulk_docs", []byte(`{"docs":[`+strings.Join(documents, ",")+`]}`), nil)
}

func listDocumentIDs(t testing.TB, n *cluster.Node) (ids []string) {
	t.Helper()
	var listing struct {
		Rows []struct {
			ID string `json:"id"`
		} `json:"rows"`
	}
	require.NoError(t, n.Client().DoJSON(t.Context(), http.MethodGet, "/orders/_all_docs", nil, &listing))
	for _, row := range listing.Rows {
		ids = append(ids, row.ID)
	}
	return ids
}

// checkFeedFailover kills first, which has been read while it and second took writes, and continues on second.
func checkFeedFailover(t *testing.T, first, second *cluster.Node) {
	const initialCount = 2000
	require.NoError(t, writeOrders(t.Context(), first, "initial", initialCount))
	require.WaitUntil(t, "the second hub has the documents", func() bool { return len(listDocumentIDs(t, second)) == initialCount })
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for _, n := range []*cluster.Node{first, second} {
		writers.Go(func() {
			for index := 0; ctx.Err() == nil && writeOrders(ctx, n, fmt.Sprint(n.Name, "-", index), 1) == nil; index++ {
			}
		})
	}
	readers := []*feedReader{newFeedReader(""), newFeedReader("&channels=crew-1")}
	for _, reader := range readers {
		require.WaitUntil(t, "the position holds on the second hub", func() bool {
			reader.readFeed(t, first)
			probe := newFeedReader(reader.query)
			probe.since = reader.since
			probe.readFeed(t, second)
			for id := range probe.receivedIDs {
				if strings.HasPrefix(id, "initial") {
					return false
				}
			}
			return len(reader.receivedIDs) > initialCount+100
		})
	}
	require.NoError(t, first.Kill())
	require.NoError(t, writeOrders(t.Context(), second, "after", 20))
	cancel()
	writers.Wait()
	ids := listDocumentIDs(t, second)
	for _, reader := range readers {
		laterCount := len(reader.receivedIDs) - initialCount
		repeatedCount := reader.readFeed(t, second)
		t.Logf("query %q: %d of %d rows repeated", reader.query, repeatedCount, initialCount+laterCount)
		if repeatedCount > laterCount {
			t.Errorf("query %q: %d rows were repeated, expected at most the %d latest", reader.query, repeatedCount, laterCount)
		}
		for _, id := range ids {
			if !reader.receivedIDs[id] {
				t.Errorf("query %q: the feed has skipped %s", reader.query, id)
			}
		}
	}
}

func TestFeedPositionSurvivesAFailover(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 2, 0, 0)
	require.NoError(t, c.Start(t.Context()))
	checkFeedFailover(t, fleet.Hubs[0], fleet.Hubs[1])
}

func TestFeedAfterAFailoverListsWhatALostChangeHadHidden(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 2, 0, 0)
	require.NoError(t, c.Start(t.Context()))
	first, second := fleet.Hubs[0], fleet.Hubs[1]
	require.NoError(t, writeOrders(t.Context(), second, "order", 1))
	require.WaitUntil(t, "the first hub can translate past the order", func() bool {
		reader := newFeedReader("")
		reader.readFeed(t, first)
		clear(reader.receivedIDs)
		reader.readFeed(t, second)
		return len(reader.receivedIDs) == 0
	})
	for _, n := range fleet.Hubs {
		require.NoError(t, n.Client().DoJSON(t.Context(), http.MethodPut, "/_online", false, nil))
	}
	winner, err := first.Client().GetWinner(t.Context(), database, "order-0")
	require.NoError(t, err)
	require.NoError(t, first.Client().DoJSON(t.Context(), http.MethodPut, "/orders/order-0?rev="+winner.Revision, []byte(`{"channels":["crew-2"]}`), nil))
	reader := newFeedReader("&channels=crew-1")
	reader.readFeed(t, first)
	reader.readFeed(t, first)
	require.NoError(t, first.Kill())
	if reader.readFeed(t, second); !reader.receivedIDs["order-0"] {
		t.Errorf("the feed has skipped order-0, which is in crew-1 on %s", second.Name)
	}
}

func TestFilteredPositionHoldsOnEachIdlePeerAndAfterItsRestart(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 3, 0, 0)
	require.NoError(t, c.Start(t.Context()))
	for _, n := range fleet.Hubs {
		require.NoError(t, writeOrders(t.Context(), n, n.Name, 10))
	}
	reader := newFeedReader("&channels=crew-1")
	countRepeatedRows := func(peer *cluster.Node) int {
		probe := *reader
		return probe.readFeed(t, peer)
	}
	for _, peer := range fleet.Hubs[1:] {
		require.WaitUntil(t, "the position holds on "+peer.Name, func() bool {
			reader.readFeed(t, fleet.Hubs[0])
			return len(reader.receivedIDs) == 30 && len(listDocumentIDs(t, peer)) == 30 && countRepeatedRows(peer) == 0
		})
		require.NoError(t, peer.Stop(t.Context()))
		require.NoError(t, peer.Start(t.Context()))
		clustertest.WaitUntil(t, func() error { return peer.Client().DoJSON(t.Context(), http.MethodGet, "/orders/_changes", nil, nil) })
		if repeatedCount := countRepeatedRows(peer); repeatedCount != 0 {
			t.Errorf("%s repeats %d rows after a restart, expected 0", peer.Name, repeatedCount)
		}
	}
}
