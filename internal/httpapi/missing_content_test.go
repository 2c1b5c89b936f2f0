package httpapi

import (
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/revtreetest"
)

func TestMissingContentIsReportedAndStopsNoStockReplicator(t *testing.T) {
	s, content := startTestServer(t), []byte("photo")
	s.expect(http.StatusCreated, "PUT", "/db/foreign/photo", string(content))
	photo := revtree.Attachment{
		Name: "photo", ContentType: "image/jpeg", Length: int64(len(content)), SHA256: sha256.Sum256(content), MD5: md5.Sum(content), RevisionPosition: 1, RequiresProof: true,
	}
	leaf := revtree.Leaf{Body: []byte("{}"), Attachments: []revtree.Attachment{photo}}
	leaf.ID = document.ComputeRevisionID(revtree.RevisionID{}, false, leaf.Body, leaf.Attachments)
	database, err := s.node.Store().Database("db")
	require.NoError(t, err)
	results, err := database.WithAccess(store.FullAccess).Merge(store.MergeBatch{
		Unobtainable: []store.SoughtAttachment{{ID: "order", SHA256: photo.SHA256, Length: photo.Length}},
		Documents:    []store.Incoming{{ID: "order", Transfer: revtreetest.EncodeTransfer(leaf, []revtree.RevisionID{leaf.ID}, revtree.Options{Writer: 1 << 60}, nil)}},
	})
	require.NoError(t, err)
	require.NoError(t, results[0].Err)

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
