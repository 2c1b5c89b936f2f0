package httpapi

import (
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestLargeResponseNeverOmitsAnExtendedLeaf(t *testing.T) {
	t.Parallel()
	const leafCount = 20
	s := startTestServer(t)
	for index := range leafCount {
		s.expect(201, "PUT", "/db/wide?new_edits=false", fmt.Sprintf(`{"_rev":"1-%032x","text":"%s"}`, index, strings.Repeat("x", maxBufferedLeafBytes/16)))
	}
	response := s.openRequest("GET", "/db/wide?open_revs=all", nil, "Accept", "application/json")
	defer response.Body.Close()
	s.put("/db/wide", fmt.Sprintf(`{"_rev":"1-%032x"}`, 0))
	if body, err := io.ReadAll(response.Body); err == nil {
		expectEqual(t, "leaves in a complete response", strings.Count(string(body), `"_rev"`), leafCount)
	}
}
