package node_test

import (
	"fmt"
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

// cancellationFixture has a node that runs a continuous replication. A clone of disk is a volume snapshot.
type cancellationFixture struct {
	t         *testing.T
	transport http.Transport
	target    localDocumentServer
	disk      *vfs.MemFS
	original  *node.Node
	request   adhoc.Request
}

func runCancellationTest(t *testing.T, urlPrefix string, test func(*cancellationFixture)) {
	bubbletest.Run(t, func(t *testing.T) {
		f := &cancellationFixture{t: t, disk: vfs.NewCrashableMem()}
		f.transport.RegisterProtocol("http", &f.target)
		f.original = f.openNode(f.disk)
		for _, name := range []string{"source", "orders"} {
			_, err := f.original.Store().OpenOrCreateDatabase(name)
			require.NoError(t, err)
		}
		// A relay probes its servers first, so it opens no WebSocket, which would bypass transport.
		f.request = adhoc.Request{Source: adhoc.Endpoint{URL: urlPrefix + "source"}, Target: adhoc.Endpoint{URL: urlPrefix + "orders"}, Continuous: true}
		_, err := f.original.Replications().Run(t.Context(), f.request)
		require.NoError(t, err)
		test(f)
	})
}

func (f *cancellationFixture) openNode(disk vfs.FS) *node.Node {
	n, err := node.Open(node.Options{Store: store.Options{Directory: "data", FS: disk}, Transport: &f.transport})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, n.Close()) })
	return n
}

// cancelOnACopy returns the disk of the stopped copy.
func (f *cancellationFixture) cancelOnACopy(isTargetDown bool) vfs.FS {
	disk := f.disk.CrashClone(vfs.CrashCloneCfg{})
	f.target.isDown.Store(isTargetDown)
	n := f.openNode(disk)
	require.NoError(f.t, n.Replications().Cancel(f.request.ID()))
	require.NoError(f.t, n.Close())
	f.target.isDown.Store(false)
	return disk
}

func (f *cancellationFixture) requireSuspendedAfterRestart(expected bool) {
	f.t.Helper()
	restarted := f.openNode(f.disk.CrashClone(vfs.CrashCloneCfg{}))
	time.Sleep(time.Second / 2)
	if cause := restarted.Tasks()[0].Error; strings.Contains(cause, "suspended") != expected {
		f.t.Fatalf("the error of the task is %q, expected a suspension: %t", cause, expected)
	}
}

const localDocumentServerURL = "http://127.0.0.1/"

func TestCancellationOnACloneDoesNotSuspendTheRunningOriginal(t *testing.T) {
	runCancellationTest(t, localDocumentServerURL, func(f *cancellationFixture) {
		f.cancelOnACopy(false)
		f.requireSuspendedAfterRestart(true)
		time.Sleep(6 * time.Minute)
		f.requireSuspendedAfterRestart(false)
	})
}

func TestCancellationReachesATargetThatWasDown(t *testing.T) {
	runCancellationTest(t, localDocumentServerURL, func(f *cancellationFixture) {
		f.disk = f.disk.CrashClone(vfs.CrashCloneCfg{})
		f.target.isDown.Store(true)
		require.NoError(f.t, f.original.Replications().Cancel(f.request.ID()))
		time.Sleep(time.Minute)
		f.target.isDown.Store(false)
		time.Sleep(time.Minute)
		f.requireSuspendedAfterRestart(true)
	})
}

func TestPendingCancellationSurvivesARestart(t *testing.T) {
	runCancellationTest(t, localDocumentServerURL, func(f *cancellationFixture) {
		f.openNode(f.cancelOnACopy(true))
		time.Sleep(2 * time.Second)
		f.requireSuspendedAfterRestart(true)
	})
}

func TestBlockRestoreKeepsTheCancellationOfARequestWithoutANonce(t *testing.T) {
	runCancellationTest(t, localDocumentServerURL, func(f *cancellationFixture) {
		database, err := f.original.Store().Database("_replications")
		require.NoError(f.t, err)
		stored := fmt.Appendf(nil, `{"source":{"url":%q},"target":{"url":%q},"continuous":true}`, f.request.Source.URL, f.request.Target.URL)
		require.NoError(f.t, database.PutMetadata(store.MetadataEntry{Key: "replication/" + f.request.ID(), Value: stored}))
		f.cancelOnACopy(false)
		f.requireSuspendedAfterRestart(true)
	})
}

func TestBlockRestoreKeepsACancellationThatTheTargetMissed(t *testing.T) {
	knownbug.ExpectFailure(t, 90, "expected a suspension: true")
	runCancellationTest(t, localDocumentServerURL, func(f *cancellationFixture) {
		f.cancelOnACopy(true)
		f.requireSuspendedAfterRestart(true)
	})
}

func TestBlockRestoreKeepsACancellationBetweenLocalDatabases(t *testing.T) {
	knownbug.ExpectFailure(t, 90, "expected a suspension: true")
	runCancellationTest(t, "", func(f *cancellationFixture) {
		f.cancelOnACopy(false)
		f.requireSuspendedAfterRestart(true)
	})
}
