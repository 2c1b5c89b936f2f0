package security_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// Only hub1 has the history, which takes much longer to upload than the documents.
func TestConversionCarriesTheRevsLimitAndEndsAfterTheHistory(t *testing.T) {
	t.Parallel()
	const revsLimit, documentCount, editCount = 2000, 50, 300
	f := startSecuredFleet(t)
	require.NoError(t, f.hub1.Client().DoJSON(t.Context(), http.MethodPut, "/orders/_revs_limit", revsLimit, nil))
	hubs := f.beginConversion()
	f.restartAsGateway(f.hub2)
	documents := make([]map[string]any, documentCount)
	for index := range documents {
		documents[index] = map[string]any{"_id": fmt.Sprint("order-", index), "channels": []string{"archive"}}
	}
	for editIndex := range editCount {
		var results []map[string]any
		require.NoError(t, f.hub1.Client().DoJSON(t.Context(), http.MethodPost, "/orders/_bulk_docs", map[string]any{"docs": documents}, &results))
		for index, result := range results {
			documents[index]["_rev"], documents[index]["edit"] = result["rev"], editIndex
		}
	}
	f.restartAsGateway(f.hub1)
	hub := hubs[0].Client() // It is in the region of hub1.
	require.WaitUntil(t, "the new hub serves", func() bool { return hub.DoJSON(t.Context(), http.MethodGet, "/orders", nil, nil) == nil })
	require.NoError(t, f.hub1.Kill())
	require.NoError(t, f.hub2.Kill())
	var history struct {
		Rows []struct{} `json:"rows"`
	}
	var actualLimit int
	require.NoError(t, hub.DoJSON(t.Context(), http.MethodGet, fmt.Sprint("/orders/_history/order-0?limit=", editCount), nil, &history))
	require.NoError(t, hub.DoJSON(t.Context(), http.MethodGet, "/orders/_revs_limit", nil, &actualLimit))
	if len(history.Rows) != editCount || actualLimit != revsLimit {
		t.Errorf("the new hub has %d rows of history and the revs_limit %d, expected %d and %d", len(history.Rows), actualLimit, editCount, revsLimit)
	}
}

func TestConversionRefusesAHubWithAnotherDatabase(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	require.NoError(t, f.hub1.Client().DoJSON(t.Context(), http.MethodPut, "/assets", nil, nil))
	output, err := clustertest.NewCommand(t, "fleet", "shard", f.directory, "--shards", "2",
		"--hub", "east=hub-3.example:5984", "--hub", "west=hub-4.example:5984", "--config", f.hub1.ConfigPath()).CombinedOutput()
	if _, statError := os.Stat(filepath.Join(f.directory, "hub-3")); err == nil || statError == nil || !strings.Contains(string(output), `"assets"`) {
		t.Errorf("fleet shard = %v, %q; expected a refusal that names the database, and no new directory", err, output)
	}
}
