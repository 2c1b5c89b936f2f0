package e2e

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/require"
)

func getChangeFeed(t *testing.T, n *cluster.Node) string {
	t.Helper()
	var feed jsontext.Value
	require.NoError(t, n.Client().DoJSON(t.Context(), http.MethodGet, "/orders/_changes?style=all_docs", nil, &feed))
	return string(feed)
}

func TestBadInputIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	hub, d := startHub(t), newDocument("existing")
	extendDocument(t, d, hub, "", 3)
	feedBefore := getChangeFeed(t, hub)

	const put, post = http.MethodPut, http.MethodPost
	for _, test := range []struct {
		name, method, path, body string
		expectedStatus           int
	}{
		{"malformed JSON", put, "/orders/a", `{"a":`, 400},
		{"trailing data", put, "/orders/a", `{} {}`, 400},
		{"empty body", put, "/orders/a", ``, 400},
		{"not an object", put, "/orders/a", `[1]`, 400},
		{"invalid UTF-8", put, "/orders/a", "{\"a\":\"\xff\"}", 400},
		{"duplicate key", put, "/orders/a", `{"a":1,"a":2}`, 400},
		{"nested duplicate key", put, "/orders/a", `{"b":{"a":1,"\u0061":2}}`, 400},
		{"reserved id", put, "/orders/_secret", `{}`, 400},
		{"invalid UTF-8 id", put, "/orders/%FF", `{}`, 400},
		{"long id", put, "/orders/" + strings.Repeat("x", 5000), `{}`, 400},
		{"numeric id", post, "/orders", `{"_id":7}`, 400},
		{"empty id", post, "/orders", `{"_id":""}`, 400},
		{"bad revision", put, "/orders/existing", `{"_rev":"three"}`, 400},
		{"bad revision parameter", put, "/orders/existing?rev=-1-a", `{}`, 400},
		{"unknown special member", put, "/orders/a", `{"_colour":1}`, 400},
		{"channels is a string", put, "/orders/a", `{"channels":"crew-1"}`, 400},
		{"channel is a number", put, "/orders/a", `{"channels":[1]}`, 400},
		{"oversized body", put, "/orders/a", `{"a":"` + strings.Repeat("x", 8_000_001) + `"}`, 413},
		{"deep nesting", put, "/orders/a", `{"a":` + strings.Repeat("[", 100_000) + strings.Repeat("]", 100_000) + `}`, 400},
		{"truncated bulk request", post, "/orders/_bulk_docs", `{"docs":[{"_id":"a"},{"_id":"b"`, 400},
		{"bulk request with an illegal id", post, "/orders/_bulk_docs", `{"docs":[{"_id":"a"},{"_id":"_b"}]}`, 400},
		{"history longer than its generation", post, "/orders/_bulk_docs", `{"new_edits":false,"docs":[{"_id":"a","_revisions":{"start":1,"ids":["b","a"]}}]}`, 400},
		{"zero revs_limit", put, "/orders/_revs_limit", `0`, 400},
		{"illegal database name", put, "/Orders", ``, 400},
	} {
		err := hub.Client().DoJSON(t.Context(), test.method, test.path, []byte(test.body), nil)
		if statusError, ok := errors.AsType[*remote.StatusError](err); !ok || statusError.StatusCode != test.expectedStatus || statusError.Reason == "" {
			t.Errorf("%s: error = %v, expected status %d with a reason", test.name, err, test.expectedStatus)
		}
	}

	if feed := getChangeFeed(t, hub); feed != feedBefore {
		t.Errorf("change feed = %s, expected %s", feed, feedBefore)
	}
	require.NoError(t, d.Verify(t.Context(), hub))
}

func TestCorruptSyncFramesEndOnlyTheirSession(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 1, 0, 1)
	require.NoError(t, c.Start(t.Context()))
	hub, d := fleet.Hubs[0], newDocument("existing")
	revision := extendDocument(t, d, hub, "", 3)
	feedBefore := getChangeFeed(t, hub)

	for name, data := range map[string]string{
		"text": strings.Repeat("not a frame ", 100), "zeros": strings.Repeat("\x00", 1000), "huge length": strings.Repeat("\xff", 1000),
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		connection, _, err := websocket.Dial(ctx, hub.AdminURL()+"/orders/_sync", nil)
		require.NoError(t, err)
		err = connection.Write(ctx, websocket.MessageBinary, []byte(data))
		for err == nil {
			_, _, err = connection.Read(ctx)
		}
		if ctx.Err() != nil {
			t.Errorf("%s: the server did not end the session", name)
		}
		_ = connection.CloseNow()
	}

	if feed := getChangeFeed(t, hub); feed != feedBefore {
		t.Errorf("change feed = %s, expected %s", feed, feedBefore)
	}
	extendDocument(t, d, hub, revision, 1)
	waitUntilConverged(t, []*cluster.TrackedDocument{d}, c.Nodes()...)
}
