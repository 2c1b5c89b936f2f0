package shardrouter

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/test/require"
)

// An exclusiveReservation has the smallest budget of a hub: past the free bytes, only a reservation that is alone succeeds.
type exclusiveReservation struct {
	holder *atomic.Pointer[exclusiveReservation]
}

func (r *exclusiveReservation) Reserve(totalBytes int64) error {
	if totalBytes > 256<<10 && r.holder.Load() != r && !r.holder.CompareAndSwap(nil, r) {
		return errors.New("another response holds the memory")
	}
	return nil
}

func (r *exclusiveReservation) Release() { r.holder.CompareAndSwap(r, nil) }

const testShardCount, testRowCount = 3, 15

// buildResponses distributes small and large rows, which start with firstMembers and an id, over the shards in turn.
func buildResponses(t *testing.T, arrayName, firstMembers string) (responses Responses, rows []string) {
	rowsByShard, holder := make([][]string, testShardCount), new(atomic.Pointer[exclusiveReservation])
	for index := range testRowCount {
		length := []int{200 << 10, 150 << 10, 200 << 10, 1, largeRowBytes}[index%5]
		rows = append(rows, fmt.Sprintf(`{%s"id":"%02d","doc":"%s"}`, firstMembers, index, strings.Repeat("x", length)))
		rowsByShard[index%testShardCount] = append(rowsByShard[index%testShardCount], rows[index])
	}
	for _, shardRows := range rowsByShard {
		body := "[\n" + strings.Join(shardRows, ",\n") + "\n]"
		if arrayName != "" {
			body = fmt.Sprintf(`{%q:%s,"last_seq":"end"}`, arrayName, body)
		}
		responses = append(responses, newResponse(&http.Response{Body: io.NopCloser(strings.NewReader(body))}, &exclusiveReservation{holder}))
	}
	t.Cleanup(responses.Close)
	return responses, rows
}

func TestMergeRowsHoldsOneLargeRow(t *testing.T) {
	responses, expected := buildResponses(t, "rows", "")
	require.NoError(t, responses.BeginRows("rows"))
	var rows []string
	hasMore, err := responses.MergeRows(Window{Skip: 1, Limit: testRowCount}, ParseRowID, func(row jsontext.Value, _ []byte) error {
		rows = append(rows, string(row))
		return nil
	})
	if err != nil || hasMore || !slices.Equal(rows, expected[1:]) || string(responses[0].Members["last_seq"]) != `"end"` {
		t.Errorf("MergeRows() = %t, %v, with rows %.12q and members %s", hasMore, err, rows, responses[0].Members)
	}
}

// _find reads the statistics that follow the rows past its limit.
func TestSkipRowsFollowsAPartlyReadRow(t *testing.T) {
	responses, _ := buildResponses(t, "docs", "")
	require.NoError(t, responses.BeginRows("docs"))
	if hasMore, err := responses.MergeRows(Window{Limit: 1}, ParseRowID, func(jsontext.Value, []byte) error { return nil }); err != nil || !hasMore {
		t.Fatalf("MergeRows() = %t, %v, expected true", hasMore, err)
	}
	for index, response := range responses {
		if err := response.SkipRows(); err != nil || string(response.Members["last_seq"]) != `"end"` {
			t.Errorf("SkipRows() of shard %d = %v, with members %s", index, err, response.Members)
		}
	}
}

func TestInterleaveRowsHoldsOneLargeRow(t *testing.T) {
	responses, expected := buildResponses(t, "", "")
	require.NoError(t, responses.BeginRows(""))
	var rows []string
	err := responses.InterleaveRows(slices.Repeat([]int{0, 1, 2}, testRowCount/testShardCount), func(row jsontext.Value) error {
		rows = append(rows, string(row))
		return nil
	})
	if err != nil || !slices.Equal(rows, expected) {
		t.Errorf("InterleaveRows() = %v, with rows %.12q", err, rows)
	}
}

func TestFeedHoldsOneLargeRow(t *testing.T) {
	responses, expected := buildResponses(t, "results", `"seq":"1",`)
	feed, err := (&Router{Map: &shard.Map{Layout: shard.Layout{Count: testShardCount}}}).OpenFeed(t.Context(), Request{}, "now")
	require.NoError(t, err)
	defer feed.Close()
	for index, response := range responses {
		feed.buildRequest(index, testRowCount, "")
		feed.readers.Go(func() { feed.readPage(index, response, nil) })
	}
	var rows []string
	for feed.IsReading() {
		require.NoError(t, feed.Take(<-feed.Events, func(row []byte) { rows = append(rows, `{"seq":"1","id":`+string(row)+"}") }))
	}
	if slices.Sort(rows); !slices.Equal(rows, expected) {
		t.Errorf("the feed has rows %.22q, expected %d", rows, testRowCount)
	}
}
