package httpapi

import (
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/test/require"
)

// The order changes while the response is written, after the feed was scanned. A restore undoes that.
func TestFeedListsADocumentWhoseConcurrentEditIsLost(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]string{"selector": `{"channels":["x"],"status":"closed"}`, "reassignment": `{"channels":["y"],"status":"open"}`} {
		t.Run(name, func(t *testing.T) {
			directory, backupDirectory := t.TempDir(), filepath.Join(t.TempDir(), "copy")
			s := openTestServer(t, directory, Options{})
			s.expect(201, "PUT", "/db", "")
			order := `{"channels":["x"],"status":"open","notes":"` + strings.Repeat("n", 4000) + `"}`
			s.expect(201, "POST", "/db/_bulk_docs", `{"docs":[`+strings.Repeat(order+",", 599)+order+`]}`)
			revision := s.put("/db/last", order)
			s.stop()
			require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(directory)))

			const path, filter = "/db/_changes?filter=_selector&include_docs=true", `{"selector":{"status":"open"}}`
			s = openTestServer(t, directory, Options{})
			recorder := &interruptedRecorder{httptest.NewRecorder(), func() { s.put("/db/last?rev="+revision, edit) }}
			s.withChannels("crew", "x").serveDirectly(recorder, "POST", path, strings.NewReader(filter))
			var feed struct {
				Results      []struct{} `json:"results"`
				LastSequence string     `json:"last_seq"`
			}
			require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &feed))
			if len(feed.Results) != 600 {
				t.Fatalf("the first response has %d rows, expected 600", len(feed.Results))
			}
			s.stop()

			restored := openTestServer(t, backupDirectory, Options{}).withChannels("crew", "x")
			restored.expect(200, "POST", path+"&since="+feed.LastSequence, filter).check("results.600.id", "last")
		})
	}
}
