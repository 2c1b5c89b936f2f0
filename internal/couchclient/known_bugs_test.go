package couchclient_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/md5"
	"errors"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/couchclient"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/objecttest"
	"github.com/portmere/coppice/test/require"
)

func (f *fixture) writeSourceAttachment(name string, content []byte) {
	f.t.Helper()
	writeEdits(f.t, f.source, store.Edit{ID: "order", Attachments: []revtree.Attachment{storeAttachment(f.t, f.source, name, content)}})
}

func (f *fixture) requireOneFailure(expectedWrittenCount int) {
	f.t.Helper()
	if statistics := f.replicate(); int(statistics.DocumentsWritten) != expectedWrittenCount || statistics.WriteFailures != 1 {
		f.t.Errorf("statistics = %+v, expected %d revisions written and 1 failure", statistics, expectedWrittenCount)
	}
}

func TestPushContinuesAfterAnAttachmentInAnUnavailableBucket(t *testing.T) {
	f, bucket := newFixture(t, true), new(objecttest.Server)
	hub, err := node.Open(node.Options{Role: node.RoleHub, Store: store.Options{Directory: "/data", FS: vfs.NewMem(), Objects: bucket}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, hub.Close()) })
	database, err := hub.Store().CreateDatabase(databaseName)
	require.NoError(t, err)
	f.local = database.WithAccess(store.FullAccess)
	f.source = f.local
	f.writeSourceAttachment("photo", bytes.Repeat([]byte("pixel"), 10_000))
	writeDocuments(t, f.source, "text-", 3)
	bucket.SetFault(objecttest.FaultRefused)
	f.requireOneFailure(3)
}

func TestPullContinuesAfterAForbiddenAttachment(t *testing.T) {
	f := newFixture(t, false)
	f.writeSourceAttachment(".hidden", []byte("content"))
	writeDocuments(t, f.source, "text-", 3)
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		isForbidden := strings.HasSuffix(r.URL.Path, "/.hidden")
		if isForbidden {
			w.WriteHeader(http.StatusForbidden)
		}
		return isForbidden
	})
	f.requireOneFailure(3)
}

// CouchDB's digest covers its stored gzip bytes. Behind a proxy that removes Accept-Encoding, it sends the decoded content.
func TestPullAcceptsADecodedTextAttachment(t *testing.T) {
	f, content := newFixture(t, false), []byte("<form><answer>yes</answer></form>")
	f.writeSourceAttachment("form.xml", content)
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, err := compressor.Write(content)
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	formatDigest := func(data []byte) string { return string(document.AppendDigest(nil, md5.Sum(data))) }
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
		return r.URL.Query().Has("att_encoding_info") &&
			rewriteResponse(w, r, next, formatDigest(content), formatDigest(compressed.Bytes())+`","encoding":"gzip`)
	})
	if statistics := f.replicate(); len(statistics.Failures) > 0 {
		t.Fatalf("Failures = %+v, expected none", statistics.Failures)
	}
	f.requireConverged()
}

func TestPullReadsASourceThatAnswers405ToCheckpoints(t *testing.T) {
	f := newFixture(t, false)
	writeDocuments(t, f.source, "order-", 3)
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		if r.Method == http.MethodPut {
			w.WriteHeader(http.StatusMethodNotAllowed)
		}
		return r.Method == http.MethodPut
	})
	f.replicate()
	f.requireConverged()
}

func TestPushNamesEachAttachmentPart(t *testing.T) {
	f := newFixture(t, true)
	f.writeSourceAttachment("photo.png", []byte("pixels"))
	var names atomic.Pointer[[]string]
	f.setInterceptor(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		if _, parameters, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); parameters["boundary"] != "" {
			var partNames []string
			reader := multipart.NewReader(bytes.NewReader(readRequestBody(r)), parameters["boundary"])
			for part, err := reader.NextPart(); err == nil; part, err = reader.NextPart() {
				partNames = append(partNames, part.FileName())
			}
			names.Store(&partNames)
		}
		return false
	})
	f.replicate()
	if names.Load() == nil {
		t.Fatal("the push sent no multipart request")
	}
	if actual := *names.Load(); len(actual) != 2 || actual[1] != "photo.png" {
		t.Errorf("the file names of the parts are %q, expected photo.png after the document", actual)
	}
}

// A padding of 1 MiB in each row stands for the revision ids of a document with many leaves.
func TestPullReadsAFeedWhoseFullPageExceedsTheResponseLimit(t *testing.T) {
	f, padding := newFixture(t, false), strings.Repeat(" ", 1<<20)
	writeDocuments(t, f.source, "order-", 70)
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
		if !strings.HasSuffix(r.URL.Path, "/_changes") {
			return false
		}
		recorder := httptest.NewRecorder()
		r.Header.Del("Accept-Encoding")
		next.ServeHTTP(recorder, r)
		for fragment := range strings.SplitAfterSeq(recorder.Body.String(), `"changes":`) {
			if _, err := io.WriteString(w, fragment+padding); err != nil {
				break
			}
		}
		return true
	})
	// The first failed session ends the test, because each retry parses the limit again.
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	options := f.buildOptions()
	options.OnProgress = func(statistics couchclient.Statistics) {
		if statistics.LastError != "" {
			cancel(errors.New(statistics.LastError))
		}
	}
	_, err := couchclient.Replicate(ctx, options)
	require.NoError(t, err)
	f.requireConverged()
}
