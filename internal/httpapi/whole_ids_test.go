package httpapi

import (
	"net/http"
	"testing"

	"github.com/portmere/coppice/test/require"
)

// PouchDB with checkpoint "target" or false stores no local document on its source.
func TestReplicatorWithoutACheckpointMakesTabletsGetWholeIDs(t *testing.T) {
	for name, test := range map[string]struct {
		method, path, body string
		isReplicator       bool
	}{
		"pull by _bulk_get": {"POST", "/db/_bulk_get?revs=true&latest=true", `{"docs":[{"id":"a"}]}`, true},
		"pull by open_revs": {"GET", "/db/a?open_revs=all&revs=true&latest=true", "", true},
		"push":              {"POST", "/db/_revs_diff", `{"a":["1-a"]}`, true},
		"export":            {"POST", "/db/_bulk_get?revs=true&routing=true", `{"docs":[{"id":"a"}]}`, false},
		"read of leaves":    {"GET", "/db/a?open_revs=all&revs=true", "", false},
	} {
		t.Run(name, func(t *testing.T) {
			s := startTestServer(t)
			s.put("/db/a", "{}")
			s.expect(http.StatusOK, test.method, test.path, test.body)
			database, err := s.node.Store().Database("db")
			require.NoError(t, err)
			expectEqual(t, "NeedsWholeIDs", database.NeedsWholeIDs(), test.isReplicator)
		})
	}
}
