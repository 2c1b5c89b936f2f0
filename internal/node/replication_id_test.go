package node_test

import (
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/adhoc"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestReplicationIsCancelledByAnotherSpellingOfItsFilters(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		buildRequest := func(selector string, documentIDs ...string) adhoc.Request {
			return adhoc.Request{
				Source: adhoc.Endpoint{URL: databaseName}, Target: adhoc.Endpoint{URL: "copy"}, Continuous: true, CreateTarget: true,
				Selector: []byte(selector), DocumentIDs: documentIDs,
			}
		}
		requireTaskCount := func(expected int) {
			t.Helper()
			if tasks := hub.Tasks(); len(tasks) != expected {
				t.Fatalf("tasks = %+v, expected %d", tasks, expected)
			}
		}
		first, second := buildRequest(`{"status":"done","count":1}`, "a", "b"), buildRequest(`{ "count": 1.0, "st\u0061tus": "done" }`, "b", "a", "b")
		for _, request := range []adhoc.Request{first, second} {
			_, err := hub.Replications().Run(t.Context(), request)
			require.NoError(t, err)
			requireTaskCount(1)
		}

		// Release 0.5.0 stored the request under a hash of its text.
		database, err := hub.Store().Database("_replications")
		require.NoError(t, err)
		encoded, err := json.Marshal(second, json.FormatNilSliceAsNull(true))
		require.NoError(t, err)
		require.NoError(t, database.PutMetadata(store.MetadataEntry{Key: "replication/former", Value: encoded}))
		hub.restartFrom(hub.disk)
		requireTaskCount(1)
		require.NoError(t, hub.Replications().Cancel(first.ID()))
		requireTaskCount(0)
		hub.restartFrom(hub.disk)
		requireTaskCount(0)
	})
}
