package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/test/require"
)

func TestReplicationRepeatsAProbeAfterATemporaryError(t *testing.T) {
	t.Parallel()
	source, target := startTestServer(t), startTestServer(t)
	source.put("/db/order", `{}`)
	var probeCount atomic.Int64
	sourceURL := source.startInterceptingProxy(func(w http.ResponseWriter, r *http.Request) bool {
		// The application at the root path stays down.
		isFailing := r.URL.Path == "/" || r.URL.Path == "/db" && probeCount.Add(1) == 1
		if isFailing {
			w.WriteHeader(http.StatusBadGateway)
		}
		return isFailing
	})
	target.expect(200, "POST", "/_replicate", formatPullRequest(sourceURL))
	target.get("/db/order")
}

// startBlockedSource returns a URL of s whose feed answers only after release, and a channel that its first request closes.
func (s *testServer) startBlockedSource() (sourceURL string, reached <-chan struct{}, release func()) {
	requested, released := make(chan struct{}), make(chan struct{})
	markRequested := sync.OnceFunc(func() { close(requested) })
	sourceURL = s.startInterceptingProxy(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/db/_changes" {
			markRequested()
			<-released
		}
		return false
	})
	release = sync.OnceFunc(func() { close(released) })
	s.t.Cleanup(release)
	return sourceURL, requested, release
}

// abandonReplication posts body as user, and disconnects once disconnected is closed.
func (s *testServer) abandonReplication(user, password, body string, disconnected <-chan struct{}) {
	ctx, disconnect := context.WithCancel(s.t.Context())
	go func() {
		<-disconnected
		disconnect()
	}()
	request := httptest.NewRequestWithContext(ctx, "POST", "/_replicate", strings.NewReader(body))
	request.SetBasicAuth(user, password)
	request.Header.Set("Content-Type", "application/json")
	s.server.ServeHTTP(httptest.NewRecorder(), request)
}

func TestAbandonedReplicationEndsWithItsCredential(t *testing.T) {
	t.Parallel()
	source, target := startTestServer(t), startTestServer(t)
	sourceURL, reached, _ := source.startBlockedSource()
	require.NoError(t, target.authenticator.PutUser(t.Context(), auth.User{Name: "operator", Admin: true}, "operator-password"))
	target.abandonReplication("operator", "operator-password", formatPullRequest(sourceURL), reached)
	expectEqual(t, "task count after the disconnection", len(target.node.Tasks()), 1)
	target.expect(200, "DELETE", "/_users/operator", "")
	require.WaitUntil(t, "the replication has ended", func() bool { return len(target.node.Tasks()) == 0 })
}

func TestEqualReplicationsShareOneQueuedRun(t *testing.T) {
	t.Parallel()
	source, target := startTestServer(t), startTestServer(t)
	sourceURL, reached, release := source.startBlockedSource()
	target.abandonReplication(testAdminUser, testAdminPassword, formatPullRequest(sourceURL), reached)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer release()
	for index := range 8 {
		calls.Go(func() {
			path := fmt.Sprint("/db/order-", index)
			source.put(path, `{}`)
			target.expect(200, "POST", "/_replicate", formatPullRequest(sourceURL))
			target.get(path)
		})
	}
	require.WaitUntil(t, "a call is queued", func() bool {
		return len(target.node.Tasks()) > 1 && source.get("/db").query("doc_count") == "8"
	})
	expectEqual(t, "task count", len(target.node.Tasks()), 2)
}
