package httpapi

import (
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// putWithoutContent stores the document "order", whose attachment "photo" has a missing marker.
func (s *testServer) putWithoutContent(t *testing.T, content []byte) revtree.Leaf {
	photo := revtree.Attachment{
		Name: "photo", ContentType: "image/jpeg", Length: int64(len(content)), SHA256: sha256.Sum256(content), MD5: md5.Sum(content), RevisionPosition: 1, RequiresProof: true,
	}
	leaf := revtree.Leaf{Body: []byte("{}"), Attachments: []revtree.Attachment{photo}}
	leaf.ID = document.ComputeRevisionID(revtree.RevisionID{}, false, leaf.Body, leaf.Attachments)
	database, err := s.node.Store().Database("db")
	require.NoError(t, err)
	var state revtree.State
	_, err = state.AddPath(leaf, []revtree.RevisionID{leaf.ID}, revtree.Options{Writer: 1 << 60})
	require.NoError(t, err)
	state.SetRouting(routing.State{Requests: []routing.Assignment{{Revision: leaf.ID.RoutingRevision()}}})
	transfer, err := revtree.AppendTransfer(nil, &state, nil, revtree.TransferOptions{})
	require.NoError(t, err)
	results, err := database.WithAccess(store.FullAccess).Merge(store.MergeBatch{
		Unobtainable: []store.SoughtAttachment{{ID: "order", SHA256: photo.SHA256, Length: photo.Length}},
		Documents:    []store.Incoming{{ID: "order", Transfer: transfer}},
	})
	require.NoError(t, err)
	require.NoError(t, results[0].Err)
	return leaf
}

func TestRelayCopiesADocumentWithMissingContent(t *testing.T) {
	t.Parallel()
	source, relay, target := startTestServer(t), startTestServer(t), startTestServer(t)
	source.putWithoutContent(t, []byte("photo"))
	request := fmt.Sprintf(`{"source":"%s/db","target":"%s/db"}`, source.getAdminURL(), target.getAdminURL())
	relay.expect(http.StatusOK, "POST", "/_replicate", request).check("docs_read", "1").check("docs_written", "1")
	target.get("/db/order").check("_attachments.photo.revpos", "1")
	expectEqual(t, "the relay has an alarm", relay.node.Store().Damage() != nil, false)
}

// The export command reads this listing.
func TestListingWithAttachmentsOutlastsMissingContent(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	s.putWithoutContent(t, []byte("photo"))
	s.put("/db/other", `{}`)
	s.get("/db/_all_docs?include_docs=true&attachments=true").check("rows.*.id", "order other").check("rows.0.doc._attachments.photo.stub", "true")
	s.get("/db/_changes?include_docs=true&attachments=true").check("results.0.doc._attachments.photo.stub", "true")
}

func TestStockReplicatorGetsADocumentWithMissingContent(t *testing.T) {
	knownbug.ExpectFailure(t, 49, "results.*.id")
	s := startTestServer(t)
	s.putWithoutContent(t, []byte("photo"))
	s.get("/db/_changes?style=all_docs").check("results.*.id", "order")
}

func TestMissingContentIsReportedAndStopsNoStockReplicator(t *testing.T) {
	s, content := startTestServer(t), []byte("photo")
	s.expect(http.StatusCreated, "PUT", "/db/foreign/photo", string(content))
	leaf := s.putWithoutContent(t, content)

	s.get("/db/order").check("_attachments.photo.revpos", "1")
	s.expect(http.StatusServiceUnavailable, "GET", "/db/order/photo", "").check("error", "not_downloaded")
	s.expect(http.StatusServiceUnavailable, "GET", "/db/order?attachments=true", "", "Accept", "application/json")
	s.expect(http.StatusServiceUnavailable, "COPY", "/db/order", "", "Destination", "copy")
	s.get("/db/_changes?style=all_docs").check("results.*.id", "foreign")
	s.get("/db/_changes?since=1").check("results.*.id", "order")

	s.expect(http.StatusCreated, "PUT", fmt.Sprint("/db/order/other?rev=", leaf.ID), string(content))
	s.expect(http.StatusOK, "GET", "/db/order/photo", "")
	s.get("/db/_changes?style=all_docs&since=1").check("results.*.id", "order")
	s.expect(http.StatusCreated, "COPY", "/db/order", "", "Destination", "copy")
}
