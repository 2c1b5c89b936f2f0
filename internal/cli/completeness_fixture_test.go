package cli

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/httpapi"
	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

const (
	testDirectory  = "data"
	testDocumentID = "the-only-order"
	testPassword   = "test-password"
)

// A testHub serves a node of this process. Its links reach nobody.
type testHub struct {
	t       *testing.T
	node    *node.Node
	handler http.Handler
	stop    func()
}

func startTestHub(t *testing.T, disk vfs.FS, links ...node.Link) *testHub {
	t.Helper()
	refuseDial := func(context.Context, string, string, string) (transport.Connection, error) {
		return transport.Connection{}, syscall.ECONNREFUSED
	}
	n, err := node.Open(node.Options{
		Store: store.Options{Directory: testDirectory, FS: disk, CacheBytes: 1 << 20}, Name: "hub-1", Links: links, Connect: refuseDial,
		Transport: &http.Transport{DialTLSContext: func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }},
	})
	require.NoError(t, err)
	authenticator, err := auth.New(auth.Options{Store: n.Store(), AdminUser: "admin", AdminPassword: testPassword})
	require.NoError(t, err)
	hub := &testHub{t: t, node: n, handler: httpapi.New(httpapi.Options{Node: n, Authenticator: authenticator, Metrics: httpapi.NewMetrics()})}
	hub.stop = sync.OnceFunc(func() {
		authenticator.Close()
		_ = n.Close() // Its storage may have failed.
	})
	t.Cleanup(hub.stop)
	return hub
}

// startPopulatedHub stores testDocumentID in the database "orders".
func startPopulatedHub(t *testing.T, disk vfs.FS) *testHub {
	t.Helper()
	hub := startTestHub(t, disk)
	hub.expectResponse(http.MethodPut, "/orders", "", http.StatusCreated, "")
	hub.expectResponse(http.MethodPut, "/orders/"+testDocumentID, "{}", http.StatusCreated, "")
	return hub
}

// expectResponse requires a response with expectedStatus whose body contains expectedText.
func (h *testHub) expectResponse(method, path, body string, expectedStatus int, expectedText string) {
	h.t.Helper()
	request, response := httptest.NewRequestWithContext(h.t.Context(), method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.SetBasicAuth("admin", testPassword)
	request.Header.Set("Content-Type", "application/json")
	h.handler.ServeHTTP(response, request)
	if response.Code != expectedStatus || !strings.Contains(response.Body.String(), expectedText) {
		h.t.Errorf("%s %s: status %d and %.200q, expected %d and %q", method, path, response.Code, response.Body, expectedStatus, expectedText)
	}
}

// runCommand returns the exit code of a command line that is sent to handler, and its diagnostics.
func runCommand(t *testing.T, handler http.Handler, arguments string) (exitCode int, diagnostics string) {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		request.SetBasicAuth("admin", testPassword)
		handler.ServeHTTP(w, request)
	}))
	defer server.Close()
	var output bytes.Buffer
	root := newRootCommand(&globalOptions{})
	root.SetArgs(append(strings.Fields(arguments), "--url", server.URL))
	root.SetIn(strings.NewReader(`{"history_days":45}`)) // It is a document, a policy and a password.
	root.SetOut(io.Discard)
	root.SetErr(&output)
	// The end of its context would make the command exit the process.
	if err := root.ExecuteContext(context.WithoutCancel(t.Context())); err != nil {
		return getExitCode(err), output.String() + err.Error()
	}
	return exitSuccess, output.String()
}

// damageNewestLog overwrites the commit of testDocumentID on the disk of a stopped hub.
func damageNewestLog(t *testing.T, disk vfs.FS) {
	t.Helper()
	directory := integrity.Directory{FS: disk, Path: disk.PathJoin(testDirectory, "documents")}
	names, err := disk.List(directory.Path)
	require.NoError(t, err)
	name := slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") }))
	content, err := directory.ReadFile(name)
	require.NoError(t, err)
	require.NoError(t, directory.ReplaceFile(name, bytes.ReplaceAll(content, []byte(testDocumentID), make([]byte, len(testDocumentID)))))
}

// incompleteStates start a hub, with a link to a peer, that lacks both documents and credentials.
var incompleteStates = map[string]func(*testing.T, node.Link) *testHub{
	"empty": func(t *testing.T, link node.Link) *testHub { return startTestHub(t, vfs.NewMem(), link) },
	"restored": func(t *testing.T, link node.Link) *testHub {
		var backup bytes.Buffer
		disk := vfs.NewMem()
		require.NoError(t, startPopulatedHub(t, vfs.NewMem()).node.Store().Backup(t.Context(), &backup))
		require.NoError(t, store.Restore(&backup, store.Options{Directory: testDirectory, FS: disk}))
		return startTestHub(t, disk, link)
	},
	"recovering": func(t *testing.T, link node.Link) *testHub {
		disk := vfs.NewMem()
		hub := startPopulatedHub(t, disk)
		for _, name := range hub.node.Store().DatabaseNames() {
			database, err := hub.node.Store().Database(name)
			require.NoError(t, err)
			require.NoError(t, database.MarkIncomplete())
		}
		hub.stop()
		return startTestHub(t, disk, link)
	},
	"damaged": func(t *testing.T, link node.Link) *testHub {
		disk := vfs.NewMem()
		startPopulatedHub(t, disk).stop()
		damageNewestLog(t, disk)
		return startTestHub(t, disk, link)
	},
	"failed": func(t *testing.T, link node.Link) *testHub {
		var isFailing atomic.Bool
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			if isFailing.Load() {
				return syscall.EIO
			}
			return nil
		}))
		startPopulatedHub(t, disk).stop()
		hub := startTestHub(t, disk, link)
		database, err := hub.node.Store().Database("orders")
		require.NoError(t, errors.Join(err, hub.node.OverrideRecovery("orders"), hub.node.CheckReady("")))
		isFailing.Store(true)
		_ = database.PutMetadata(store.EncodeMetadata("test", true)) // It fails the engine.
		<-database.Closed()
		return hub
	},
}

func forEachIncompleteHub(t *testing.T, test func(*testing.T, *testHub)) {
	t.Helper()
	for state, start := range incompleteStates {
		for mode, isManual := range map[string]bool{"manual": true, "continuous": false} {
			t.Run(state+"/"+mode, func(t *testing.T) {
				t.Parallel()
				test(t, start(t, node.Link{Database: "orders", Peers: []string{"https://hub-2.invalid"}, Manual: isManual}))
			})
		}
	}
}
