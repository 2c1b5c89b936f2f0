package node_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/adhoc"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// localDocumentServer stores local documents, and answers every other request with 503.
type localDocumentServer struct {
	isStored sync.Map
	isDown   atomic.Bool
}

func (s *localDocumentServer) RoundTrip(request *http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	_, name, isLocal := strings.Cut(request.URL.Path, "/_local/")
	switch isStored, _ := s.isStored.Load(name); {
	case !isLocal, s.isDown.Load():
		response.WriteHeader(http.StatusServiceUnavailable)
	case request.Method == http.MethodPut:
		body, _ := io.ReadAll(request.Body)
		s.isStored.Store(name, !strings.Contains(string(body), "_deleted"))
	case isStored != true:
		response.WriteHeader(http.StatusNotFound)
	}
	_, _ = response.WriteString(`{"_id":"_local/` + name + `"}`)
	return response.Result(), nil
}

func TestCancellationOnACloneDoesNotSuspendTheRunningOriginal(t *testing.T) {
	checkCancellationOnACopy(t, false)
}

func TestBlockRestoreKeepsACancellationThatTheTargetMissed(t *testing.T) {
	knownbug.ExpectFailure(t, 90, "expected a suspension: true")
	checkCancellationOnACopy(t, true)
}

func checkCancellationOnACopy(t *testing.T, isTargetDown bool) {
	bubbletest.Run(t, func(t *testing.T) {
		transport, target := new(http.Transport), new(localDocumentServer)
		transport.RegisterProtocol("http", target)
		openNode := func(disk vfs.FS) *node.Node {
			n, err := node.Open(node.Options{Store: store.Options{Directory: "data", FS: disk}, Transport: transport})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, n.Close()) })
			return n
		}
		disk := vfs.NewCrashableMem()
		requireSuspendedAfterRestart := func(expected bool) {
			t.Helper()
			restarted := openNode(disk.CrashClone(vfs.CrashCloneCfg{}))
			time.Sleep(time.Second / 2)
			if cause := restarted.Tasks()[0].Error; strings.Contains(cause, "suspended") != expected {
				t.Fatalf("the error of the task is %q, expected a suspension: %t", cause, expected)
			}
		}
		original := openNode(disk)
		// A relay probes its servers first, so it opens no WebSocket, which would bypass transport.
		request := adhoc.Request{Source: adhoc.Endpoint{URL: "http://127.0.0.1/source"}, Target: adhoc.Endpoint{URL: "http://127.0.0.1/orders"}, Continuous: true}
		_, err := original.Replications().Run(t.Context(), request)
		require.NoError(t, err)
		target.isDown.Store(isTargetDown)
		require.NoError(t, openNode(disk.CrashClone(vfs.CrashCloneCfg{})).Replications().Cancel(request.ID()))
		target.isDown.Store(false)
		requireSuspendedAfterRestart(true)
		time.Sleep(6 * time.Minute)
		requireSuspendedAfterRestart(false)
	})
}
