package coppice_test

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice"
)

func TestWatchQueryYieldsAnExactBodyThatReplacesARoundedOne(t *testing.T) {
	const exactBody, roundedBody = `{"serial":9007199254740993}`, `{"serial":9007199254740992}`
	serverURL, stop := startHub()
	defer stop()
	author, reader := openLinkedDB(t, serverURL), openLinkedDB(t, serverURL)
	revision := must(author.Put("order", "", json.RawMessage(exactBody)))
	carried := fmt.Sprintf(`{"new_edits":false,"docs":[{"_id":"order","_rev":%q,%s]}`, revision, roundedBody[1:])
	request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, serverURL+"/orders/_bulk_docs", strings.NewReader(carried)))
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	must(0, err)
	response.Body.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	next, stopWatch := iter.Pull2(reader.WatchQuery(ctx, coppice.Query{}))
	defer stopWatch()
	for _, expected := range []string{roundedBody, exactBody} {
		must(reader.Sync(t.Context(), nil))
		page, err, _ := next()
		if err != nil || len(page.Documents) != 1 || string(page.Documents[0].Body) != expected {
			t.Fatalf("page = %+v and error = %v, expected the body %s", page, err, expected)
		}
		must(author.Sync(t.Context(), nil))
	}
}
