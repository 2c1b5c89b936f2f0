package httpapi

import (
	"net/http"
	"strings"
	"testing"
)

func TestQueryThatNamesAnUnsupportedPartialIndexIsRefused(t *testing.T) {
	for _, definition := range []string{
		`{"fields":["due"],"partial_filter_selector":{"status":{"$regex":"^(?!done)"}}}`,
		`{"fields":[{"due":"asc"},{"status":"desc"}],"selector":{"status":"open"}}`,
	} {
		s := startQueryServer(t)
		s.putPath("_design/migrated", `"language":"query","views":{"open":{"options":{"def":`+definition+`}}},`, "a")
		const request = `{"selector":{"due":{"$gt":0}},"use_index":"migrated/open"}`
		for _, path := range []string{"/db/_find", "/db/_explain", "/db/_count"} {
			s.expect(http.StatusBadRequest, http.MethodPost, path, request).check("error", "invalid_index")
		}
		s.find(`{"selector":{"due":{"$gt":0}}}`).check("docs.*._id", "a b c")
		expectEqual(t, "the index is listed with its definition", strings.Contains(s.get("/db/_index").body, definition), true)
		expectEqual(t, "a warning names the index", strings.Contains(s.get("/db").query("warnings.*"), "_design/migrated"), true)

		s.expect(http.StatusOK, http.MethodPost, "/db/_index", `{"index":{"fields":["due"],"partial_filter_selector":{"status":"done"}},"ddoc":"migrated","name":"open"}`)
		s.find(request).check("docs.*._id", "c")
	}
}
