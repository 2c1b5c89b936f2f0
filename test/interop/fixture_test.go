package interop

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/workload"
)

func generateBytes(seed byte, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func newAttachment(contentType string, data []byte) object {
	return object{"content_type": contentType, "data": data}
}

func generateWorkOrders(t testing.TB, firstIndex, count int) []object {
	t.Helper()
	documents := make([]object, count)
	for offset := range documents {
		index := uint64(firstIndex + offset)
		channels := []string{fmt.Sprintf("crew-%d", index%10)}
		require.NoError(t, json.Unmarshal(workload.AppendBody(nil, 1, index, 1, channels), &documents[offset]))
		documents[offset]["_id"] = workload.FormatDocumentID(1, index)
	}
	return documents
}

// newBranch returns a leaf at generation, whose path leaves the trunk after forkGeneration.
func newBranch(id, branch string, forkGeneration, generation int, body object) object {
	var hashes []string
	for current := generation; current > 0; current-- {
		name := branch
		if current <= forkGeneration {
			name = "trunk"
		}
		hashes = append(hashes, fmt.Sprintf("%x", md5.Sum(fmt.Appendf(nil, "%s/%d", name, current))))
	}
	body["_id"], body["_rev"] = id, fmt.Sprintf("%d-%s", generation, hashes[0])
	body["_revisions"] = object{"start": generation, "ids": hashes}
	return body
}

// populateDatabase writes every kind of document that replication must carry, over several feed
// pages, and returns the number of documents.
func populateDatabase(t testing.TB, d database) int {
	t.Helper()
	const workOrderCount = 1200
	d.writeDocuments(t, true, generateWorkOrders(t, 0, workOrderCount)...)
	unusualIDs := []string{"a/b", "a b+c", "100%", "q?x=1&y#z", "Zürich-検査-🔧", `quote"back\slash`}
	for _, id := range unusualIDs {
		d.putDocument(t, id, object{"_attachments": object{id + ".bin": newAttachment("image/png", []byte(id))}})
	}
	d.putDocument(t, "_design/reports", object{
		"views":        object{"by_crew": object{"map": "function (doc) { emit(doc.crew); }"}},
		"_attachments": object{"docs/index.html": newAttachment("text/html", []byte("<p>reports</p>"))},
	})
	d.putDocument(t, "values", object{"text": "line\nbreak \u2028 \x00 é", "numbers": []any{0, -1, 0.1, 1e21}, "nested": object{"": []any{nil, true, object{}}}})
	d.putDocument(t, "deleted", object{"status": "open"})
	d.putDocument(t, "deleted", object{"_deleted": true, "reason": "cancelled"})
	d.putDocument(t, "recreated", object{"_deleted": true})
	d.putDocument(t, "recreated", object{"status": "reopened"})
	d.putDocument(t, "photos", object{"_attachments": object{
		"z-front.jpg": newAttachment("image/jpeg", generateBytes(1, 3<<20)),
		"a-rear.jpg":  newAttachment("image/jpeg", generateBytes(2, 70_000)),
		"notes.txt":   newAttachment("text/plain", []byte(strings.Repeat("valve checked\r\n--", 5000))),
		"empty":       newAttachment("application/octet-stream", []byte{}),
	}})
	addAttachment(t, d, "photos", "m-side.jpg", generateBytes(3, 1000))

	branches := []object{
		newBranch("conflict", "a", 2, 5, object{"by": "a", "_attachments": object{"photo": object{"content_type": "image/png", "revpos": 4, "data": []byte("from a")}}}),
		newBranch("conflict", "b", 2, 5, object{"by": "b", "_attachments": object{"photo": object{"content_type": "image/png", "revpos": 5, "data": []byte("from b")}}}),
		newBranch("conflict", "c", 2, 9, object{"_deleted": true}),
		newBranch("all-deleted", "a", 1, 2, object{"_deleted": true}),
		newBranch("all-deleted", "b", 1, 3, object{"_deleted": true}),
		newBranch("long-history", "a", 0, 900, object{}),
	}
	for index := range 60 {
		branches = append(branches, newBranch("wide", fmt.Sprint(index), 1+index%7, 8+index%3, object{"index": index}))
	}
	d.writeDocuments(t, false, branches...)
	return workOrderCount + len(unusualIDs) + 9
}

// addAttachment makes a new revision that keeps the other attachments.
func addAttachment(t testing.TB, d database, id, name string, data []byte) {
	t.Helper()
	var current object
	d.call(t, http.MethodGet, formatDocumentPath(id), nil, &current)
	current["_attachments"].(object)[name] = newAttachment("image/jpeg", data)
	d.putDocument(t, id, current)
}
