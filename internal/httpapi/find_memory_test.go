package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/query"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// writeMany writes documentCount documents with the member "n". Each id has at least idBytes.
func (s *testServer) writeMany(documentCount, idBytes int) {
	documents := make([]string, documentCount)
	for index := range documents {
		documents[index] = fmt.Sprintf(`{"_id":"%0*d","n":%d}`, idBytes, index, index)
	}
	s.expect(http.StatusCreated, "POST", "/db/_bulk_docs", `{"docs":[`+strings.Join(documents, ",")+`]}`)
}

func TestStalledQueryHoldsNoMoreRowsThanAResponseBuffer(t *testing.T) {
	s := startTestServer(t)
	s.writeMany(1000, 1000)
	database, err := s.node.Store().Database("db")
	require.NoError(t, err)
	request, err := query.ParseRequest([]byte(`{"selector":{},"limit":1000}`))
	require.NoError(t, err)
	results, err := query.Start(database.WithAccess(store.FullAccess), request)
	require.NoError(t, err)
	defer results.Close()
	rows, err := results.ReadPage(t.Context())
	require.NoError(t, err)
	if byteCount := len(rows) * len(rows[0].JSON); byteCount > 2*flushThresholdBytes {
		t.Errorf("the first page has %d bytes, expected at most %d", byteCount, 2*flushThresholdBytes)
	}
}

func TestSortedIDsOfAQueryCountAgainstTheMemoryBudget(t *testing.T) {
	s := startTestServer(t)
	s.writeMany(1000, 1000)
	// Only a sweep evaluates a filter on _conflicts.
	s.expect(http.StatusOK, "POST", "/db/_index", `{"index":{"fields":["n"],"partial_filter_selector":{"_conflicts":{"$exists":false}}},"ddoc":"d","name":"n"}`)
	const request = `{"selector":{"n":{"$gte":0}},"use_index":"d/n","fields":["n"],"limit":%d}`
	s.find(fmt.Sprintf(request, 1000)).check("docs.999.n", "999")
	s.server.budget.usedBytes.Add(DefaultRequestMemoryBytes)
	s.expect(http.StatusServiceUnavailable, "POST", "/db/_find", fmt.Sprintf(request, 1000))
	s.find(fmt.Sprintf(request, 100)).check("docs.99.n", "99")
}
