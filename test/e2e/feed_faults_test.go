package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// A leafReader follows the feed of either hub, and retains the highest generation that it was shown of each document.
type leafReader struct {
	query, since string
	generations  map[string]int
}

// readPage returns the number of rows, or -1 if n does not serve.
func (r *leafReader) readPage(t testing.TB, n *cluster.Node, limit int, stopsAtLastRow bool) int {
	status, body := apiRequest{method: http.MethodGet, path: fmt.Sprintf("/_changes?limit=%d&since=%s%s", limit, r.since, r.query)}.send(t, n, "")
	if status != http.StatusOK {
		return -1
	}
	rows := body.(object)["results"].([]any)
	for _, value := range rows {
		row := value.(object)
		generationText, _, _ := strings.Cut(row["changes"].([]any)[0].(object)["rev"].(string), "-")
		generation, _ := strconv.Atoi(generationText)
		r.generations[row["id"].(string)], r.since = max(r.generations[row["id"].(string)], generation), row["seq"].(string)
	}
	if !stopsAtLastRow {
		r.since = body.(object)["last_seq"].(string)
	}
	return len(rows)
}

// Each round ends with a fault, and then requires that readers who roam between the hubs have seen every surviving change or a later one.
func TestFeedSkipsNothingAcrossPartitionsCrashesAndLostDisks(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 2, 0, 0)
	require.NoError(t, c.Start(t.Context()))
	g := &requestGenerator{Rand: rand.New(rand.NewPCG(1, 0))}
	readers := []*leafReader{{"", "0", map[string]int{}}, {"&channels=crew-1", "0", map[string]int{}}}
	setOnline := func(isOnline bool, hubs ...*cluster.Node) {
		for _, n := range hubs {
			require.NoError(t, n.Client().DoJSON(t.Context(), http.MethodPut, "/_online", isOnline, nil))
		}
	}
	for round := range 6 {
		// The victim changes after the partition what the survivor has created, and its readers then fail over.
		victim, survivor := fleet.Hubs[round%2], fleet.Hubs[1-round%2]
		for step := range 120 {
			writer := pick(g, fleet.Hubs...)
			if step == 90 {
				setOnline(false, fleet.Hubs...)
			}
			path := fmt.Sprintf("/order-%d-%d", round, g.IntN(30))
			body := object{"channels": []string{pick(g, "crew-1", "crew-1", "crew-2")}, "step": step}
			if status, current := (apiRequest{method: http.MethodGet, path: path}).send(t, writer, ""); status == http.StatusOK {
				body["_rev"] = current.(object)["_rev"]
			}
			apiRequest{method: http.MethodPut, path: path, body: body}.send(t, writer, "")
			if g.IntN(8) == 0 {
				pick(g, readers...).readPage(t, pick(g, victim, victim, victim, survivor), pick(g, 2, 1000, 1000), g.IntN(2) == 0)
			}
		}
		for _, reader := range readers {
			reader.readPage(t, victim, pick(g, 2, 1000, 1000), false)
		}
		require.NoError(t, victim.Kill())
		for _, reader := range readers {
			checkNothingSkipped(t, reader, survivor)
		}
		if round%3 > 0 {
			require.NoError(t, os.RemoveAll(victim.Config.Data))
		}
		setOnline(true, survivor)
		require.NoError(t, victim.Start(t.Context()))
		clustertest.WaitUntil(t, func() error {
			_, first := apiRequest{method: http.MethodGet, path: "/_all_docs"}.send(t, victim, "")
			if _, second := (apiRequest{method: http.MethodGet, path: "/_all_docs"}).send(t, survivor, ""); !reflect.DeepEqual(first, second) {
				return fmt.Errorf("the hubs list %v and %v, expected the same", first, second)
			}
			return nil
		})
		for _, reader := range readers {
			checkNothingSkipped(t, reader, victim)
		}
	}
}

func checkNothingSkipped(t *testing.T, reader *leafReader, n *cluster.Node) {
	t.Helper()
	// This reader goes first, so that a concurrent change is no failure.
	fresh := &leafReader{reader.query, "0", map[string]int{}}
	require.WaitUntil(t, "the hub lists its feed", func() bool { return fresh.readPage(t, n, 10_000, false) >= 0 })
	require.WaitUntil(t, "the reader reaches the end", func() bool { return reader.readPage(t, n, 10_000, false) == 0 })
	for id, generation := range fresh.generations {
		if reader.generations[id] < generation {
			t.Fatalf("query %q: the reader has seen generation %d of %s, but %s lists %d", reader.query, reader.generations[id], id, n.Name, generation)
		}
	}
}
