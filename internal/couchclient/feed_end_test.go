package couchclient_test

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
)

func TestPullContinuesAfterAShortPage(t *testing.T) {
	for name, test := range map[string]struct {
		hiddenRowCount int
		hasPending     bool
	}{"with pending": {5, true}, "without pending": {5, false}, "empty page": {500, true}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, false)
			writeDocuments(t, f.source, "hidden-", test.hiddenRowCount)
			hidden := readLeaves(t, f.source)
			writeDocuments(t, f.source, "order-", 600)
			expected := readLeaves(t, f.source)
			maps.DeleteFunc(expected, func(id string, _ []string) bool { return hidden[id] != nil })
			f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
				if !strings.HasSuffix(r.URL.Path, "/_changes") {
					return false
				}
				recorder, feed := httptest.NewRecorder(), map[string]any{}
				r.Header.Del("Accept-Encoding")
				next.ServeHTTP(recorder, r)
				if err := json.Unmarshal(recorder.Body.Bytes(), &feed); err != nil {
					t.Error(err)
					return true
				}
				feed["results"] = slices.DeleteFunc(feed["results"].([]any), func(row any) bool { return hidden[row.(map[string]any)["id"].(string)] != nil })
				if !test.hasPending {
					delete(feed, "pending")
				}
				return json.MarshalWrite(w, feed) == nil
			})
			f.replicate()
			if copied := readLeaves(t, f.target); len(copied) != len(expected) {
				t.Errorf("the pull copied %d documents, expected %d", len(copied), len(expected))
			}
		})
	}
}
