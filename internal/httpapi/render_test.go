package httpapi

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestLargeResponseShowsOneVersionDespiteEdits(t *testing.T) {
	t.Parallel()
	const responseBytes = 24 << 20 // more than the socket buffers hold
	for name, leafCount := range map[string]int{"narrow": 12, "wide": 24} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startTestServer(t)
			text := strings.Repeat("x", responseBytes/leafCount)
			for index := range leafCount {
				s.put("/db/hot?new_edits=false", fmt.Sprintf(`{"_rev":"1-%032x","text":"%s"}`, index, text))
			}
			for index, request := range []struct{ method, path, body string }{
				{"GET", "/db/hot?open_revs=all&revs=true", ""},
				{"POST", "/db/_bulk_get?revs=true", `{"docs":[{"id":"hot"}]}`},
			} {
				expected := s.expect(200, request.method, request.path, request.body, "Accept", "application/json").body
				expectEqual(t, request.path+": leaf count", strings.Count(expected, `"_rev"`), leafCount)
				response := s.openRequest(request.method, request.path, strings.NewReader(request.body), "Accept", "application/json")
				// The lowest revision is sent last.
				s.put("/db/hot", fmt.Sprintf(`{"_rev":"1-%032x"}`, index))
				actual, err := io.ReadAll(response.Body)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				expectEqual(t, request.path+": equals the response before the edit", string(actual) == expected, true)
			}
		})
	}
}
