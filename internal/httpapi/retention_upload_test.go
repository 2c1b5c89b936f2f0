package httpapi

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
)

func TestUploadOfARetainedAttachmentSendsEachByteAtMostOnce(t *testing.T) {
	const contentBytes, maxRequestBytes = 250_000, 100_000
	for writeChannel, expectedBytes := range map[string]int64{"crew": contentBytes, "other": 0} {
		t.Run("write grant for "+writeChannel, func(t *testing.T) {
			hub := startTestServer(t)
			hub.put("/db/order", `{"channels":["crew"]}`)
			issued, err := hub.authenticator.Issue(auth.IssueRequest{Credentials: []auth.Credential{
				{Name: "depot", Role: auth.RoleDepot, Grants: auth.Grants{"db": {Read: []string{"crew"}, Write: []string{writeChannel}}}},
			}})
			require.NoError(t, err)
			var receivedBytes atomic.Int64
			front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				if request.Method == http.MethodPut && request.URL.Path == "/db/_retained" {
					part, _ := io.ReadAll(io.LimitReader(request.Body, maxRequestBytes))
					receivedBytes.Add(int64(len(part)))
					request.Body = io.NopCloser(bytes.NewReader(part))
					if len(part) == maxRequestBytes {
						request.Body = io.NopCloser(io.MultiReader(request.Body, iotest.ErrReader(io.ErrUnexpectedEOF)))
						hub.server.ServeHTTP(httptest.NewRecorder(), request)
						panic(http.ErrAbortHandler)
					}
				}
				hub.server.ServeHTTP(w, request)
			}))
			defer front.Close()
			depot, err := node.Open(node.Options{
				Store: store.Options{Directory: t.TempDir()}, Role: node.RoleDepot, ManualOnly: true,
				Links: []node.Link{{Database: "db", Upstreams: []string{front.URL}, Token: issued[0].Token, Channels: []string{"crew"}, Manual: true}},
			})
			require.NoError(t, err)
			defer func() { require.NoError(t, depot.Close()) }()
			database, err := depot.Store().Database("db")
			require.NoError(t, err)
			content := bytes.Repeat([]byte("p"), contentBytes)
			retention := store.Retention{Key: fmt.Appendf(nil, "%s%sorder", layout.RetainedPrefix, sha256.Sum256(content)), Seconds: time.Now().Unix()}
			require.NoError(t, depot.ImportRetention(t.Context(), database.WithAccess(store.FullAccess), retention, bytes.NewReader(content)))

			_, err = depot.Sync(t.Context(), "db", nil)
			require.NoError(t, err)
			expectEqual(t, "uploaded bytes", receivedBytes.Load(), expectedBytes)
			hubDatabase, err := hub.node.Store().Database("db")
			require.NoError(t, err)
			missing, err := hubDatabase.WithAccess(store.FullAccess).MatchRetentions(t.Context(), []store.Retention{retention})
			require.NoError(t, err)
			expectEqual(t, "the hub retains the attachment", len(missing) == 0, expectedBytes > 0)
		})
	}
}
