package couchclient_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/couchclient"
	"github.com/portmere/coppice/internal/httpapi"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

const (
	databaseName = "orders"
	password     = "correct-password"
)

// interceptor sees each request before the server. It returns true if it has answered.
type interceptor func(w http.ResponseWriter, r *http.Request, next http.Handler) bool

// fixture is a local database and a remote one behind Coppice's own CouchDB API.
// test/interop runs the client against a real CouchDB.
type fixture struct {
	t                       *testing.T
	push                    bool
	local, remote           *store.Handle
	source, target          *store.Handle
	url                     string
	localStore, remoteStore *store.Store

	mutex     sync.Mutex
	intercept interceptor
	requests  []string
}

func openDatabase(t *testing.T) (*node.Node, *store.Handle) {
	t.Helper()
	opened, err := node.Open(node.Options{Store: store.Options{Directory: "/data", FS: vfs.NewMem()}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	database, err := opened.Store().CreateDatabase(databaseName)
	require.NoError(t, err)
	return opened, database.WithAccess(store.FullAccess)
}

func newFixture(t *testing.T, push bool) *fixture {
	t.Parallel()
	f := &fixture{t: t, push: push}
	var localNode, remoteNode *node.Node
	localNode, f.local = openDatabase(t)
	remoteNode, f.remote = openDatabase(t)
	f.localStore, f.remoteStore = localNode.Store(), remoteNode.Store()
	f.source, f.target = f.remote, f.local
	if push {
		f.source, f.target = f.local, f.remote
	}
	authenticator, err := auth.New(auth.Options{Store: remoteNode.Store(), AdminUser: "admin", AdminPassword: password})
	require.NoError(t, err)
	t.Cleanup(func() { authenticator.Close() })
	api := httpapi.New(httpapi.Options{Node: remoteNode, Authenticator: authenticator})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f.mutex.Lock()
		f.requests = append(f.requests, r.Method+" "+r.URL.String())
		intercept := f.intercept
		f.mutex.Unlock()
		if intercept == nil || !intercept(w, r, api) {
			api.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	f.url = strings.Replace(server.URL, "://", "://admin:"+password+"@", 1) + "/" + databaseName
	return f
}

func forEachDirection(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	t.Run("pull", func(t *testing.T) { test(t, newFixture(t, false)) })
	t.Run("push", func(t *testing.T) { test(t, newFixture(t, true)) })
}

func (f *fixture) setInterceptor(intercept interceptor) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.intercept = intercept
}

// takeRequestCount counts the requests that contain text, and forgets all requests.
func (f *fixture) takeRequestCount(text string) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	count := strings.Count(strings.Join(f.requests, "\n"), text)
	f.requests = nil
	return count
}

// hasCheckpoint tells whether a checkpoint is complete. The local document is written last.
func (f *fixture) hasCheckpoint() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, _, err := f.local.GetLocal(regexp.MustCompile(`coppice-[0-9a-f]+`).FindString(strings.Join(f.requests, "\n")))
	return err == nil
}

func (f *fixture) buildOptions() couchclient.Options {
	return couchclient.Options{Local: f.local, LocalID: "test", RemoteURL: f.url, Push: f.push}
}

func (f *fixture) replicate() couchclient.Statistics {
	f.t.Helper()
	statistics, err := couchclient.Replicate(f.t.Context(), f.buildOptions())
	require.NoError(f.t, err)
	return statistics
}

// startContinuous replicates until the test ends.
func (f *fixture) startContinuous() {
	options := f.buildOptions()
	options.Continuous = true
	done := make(chan error)
	go func() {
		_, err := couchclient.Replicate(f.t.Context(), options)
		done <- err
	}()
	f.t.Cleanup(func() {
		if err := <-done; !errors.Is(err, context.Canceled) {
			f.t.Errorf("continuous replication returned %v, expected context.Canceled", err)
		}
	})
}

func writeEdits(t *testing.T, handle *store.Handle, edits ...store.Edit) revtree.RevisionID {
	t.Helper()
	results, err := handle.Write(edits)
	require.NoError(t, err)
	for _, result := range results {
		require.NoError(t, result.Err)
	}
	return results[0].Revision
}

func writeDocuments(t *testing.T, handle *store.Handle, prefix string, count int) {
	t.Helper()
	edits := make([]store.Edit, count)
	for index := range edits {
		edits[index] = store.Edit{ID: fmt.Sprint(prefix, index), Body: fmt.Appendf(nil, `{"index":%d,"exact":1.50}`, index)}
	}
	writeEdits(t, handle, edits...)
}

func storeAttachment(t *testing.T, handle *store.Handle, name string, content []byte) revtree.Attachment {
	t.Helper()
	info, release, err := handle.Database().Blobs().Put(bytes.NewReader(content))
	require.NoError(t, err)
	t.Cleanup(release)
	return revtree.Attachment{Name: name, ContentType: "image/png", Length: info.Length, SHA256: info.SHA256, MD5: info.MD5}
}

// readLeaves describes every leaf by document id: path, body and attachments.
func readLeaves(t *testing.T, handle *store.Handle) map[string][]string {
	t.Helper()
	page, err := handle.Scan(store.ScanOptions{Cursors: []store.Cursor{{}}})
	require.NoError(t, err)
	leaves := map[string][]string{}
	for _, entry := range page.Entries {
		require.NoError(t, handle.View(entry.ID, func(stored *store.Document) error {
			for _, leaf := range stored.State.Leaves() {
				leaf, err := stored.LoadLeaf(leaf)
				if err != nil {
					return err
				}
				leaves[entry.ID] = append(leaves[entry.ID], fmt.Sprint(stored.State.Path(leaf.ID), leaf.Deleted, string(leaf.Body), fmt.Sprint(leaf.Attachments)))
			}
			return nil
		}))
	}
	return leaves
}

func (f *fixture) isConverged() bool {
	return reflect.DeepEqual(readLeaves(f.t, f.source), readLeaves(f.t, f.target))
}

func (f *fixture) requireConverged() {
	f.t.Helper()
	if !f.isConverged() {
		f.t.Fatalf("source holds %.600s\ntarget holds %.600s", fmt.Sprint(readLeaves(f.t, f.source)), fmt.Sprint(readLeaves(f.t, f.target)))
	}
}

func readRequestBody(r *http.Request) []byte {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	return body
}

// rewriteResponse answers with the server's response after replacing old in its body.
func rewriteResponse(w http.ResponseWriter, r *http.Request, next http.Handler, old, replacement string) bool {
	recorder := httptest.NewRecorder()
	r.Header.Del("Accept-Encoding")
	next.ServeHTTP(recorder, r)
	w.WriteHeader(recorder.Code)
	w.Write(bytes.ReplaceAll(recorder.Body.Bytes(), []byte(old), []byte(replacement)))
	return true
}
