package coppice_test

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/remote"
)

// editAPI is what the Go API and the HTTP API have in common.
type editAPI interface {
	Put(id, parent string, body any) (string, error)
	Delete(id, parent string) (string, error)
	DeleteAttachment(id, parent, name string) (string, error)
	putAttachment(id, parent, name, content string) (string, error)
	// resolveConflict extends the winner with body.
	resolveConflict(id string, leaves []string, body json.RawMessage, discardsAttachments bool) (string, error)
	// listAttachments returns "name=content" for each attachment of the winner.
	listAttachments(id string) []string
}

type goAPI struct{ *coppice.DB }

func (g goAPI) putAttachment(id, parent, name, content string) (string, error) {
	return g.PutAttachment(id, parent, name, "", strings.NewReader(content))
}

func (g goAPI) resolveConflict(id string, revisions []string, body json.RawMessage, discardsAttachments bool) (string, error) {
	leaves := slices.DeleteFunc(must(g.GetLeaves(id)), func(leaf coppice.Document) bool { return !slices.Contains(revisions, leaf.Revision) })
	for index := range leaves {
		if discardsAttachments {
			leaves[index].Attachments = nil
		}
	}
	return g.Resolve(leaves, body)
}

func (g goAPI) listAttachments(id string) []string { return readAttachments(g.DB, id) }

type httpAPI struct {
	t      *testing.T
	client *client.Client
}

// sendWrite returns the revision, or the error of the Go API that corresponds to the status.
func (h httpAPI) sendWrite(method, parent, contentType, body string, segments ...string) (string, error) {
	path := "/orders" + client.JoinPath(segments...)
	if parent != "" {
		path += "?rev=" + parent
	}
	response, err := h.client.Do(h.t.Context(), method, path, contentType, strings.NewReader(body))
	if err != nil {
		return "", errors.Join(err, map[int]error{
			400: coppice.ErrInvalid, 413: coppice.ErrInvalid, 501: coppice.ErrInvalid, 404: coppice.ErrNotFound, 409: coppice.ErrConflict,
		}[remote.GetStatusCode(err)])
	}
	return strings.Trim(response.Header.Get("Etag"), `"`), response.Body.Close()
}

func (h httpAPI) Put(id, parent string, body any) (string, error) {
	return h.sendWrite(http.MethodPut, parent, "", string(must(json.Marshal(body))), id)
}

func (h httpAPI) Delete(id, parent string) (string, error) {
	return h.sendWrite(http.MethodDelete, parent, "", "", id)
}

func (h httpAPI) DeleteAttachment(id, parent, name string) (string, error) {
	return h.sendWrite(http.MethodDelete, parent, "", "", id, name)
}

func (h httpAPI) putAttachment(id, parent, name, content string) (string, error) {
	return h.sendWrite(http.MethodPut, parent, "", content, id, name)
}

func (h httpAPI) resolveConflict(id string, leaves []string, body json.RawMessage, discardsAttachments bool) (string, error) {
	request := must(json.Marshal(map[string]any{"leaves": leaves, "doc": body, "discard_attachments": discardsAttachments}))
	return h.sendWrite(http.MethodPost, "", "application/json", string(request), "_resolve", id)
}

func (h httpAPI) listAttachments(id string) (contents []string) {
	var winner struct {
		Attachments map[string]struct {
			Data []byte `json:"data"`
		} `json:"_attachments"`
	}
	must(0, h.client.DoJSON(h.t.Context(), http.MethodGet, client.JoinPath("orders", id)+"?attachments=true", nil, &winner))
	for _, name := range slices.Sorted(maps.Keys(winner.Attachments)) {
		contents = append(contents, name+"="+string(winner.Attachments[name].Data))
	}
	return contents
}

// formatLeaf returns a replicated revision. attachments alternates names and contents.
func formatLeaf(id, revision string, attachments ...string) string {
	var members []string
	for pair := range slices.Chunk(attachments, 2) {
		members = append(members, fmt.Sprintf(`%q:{"data":%q}`, pair[0], base64.StdEncoding.EncodeToString([]byte(pair[1]))))
	}
	return fmt.Sprintf(`{"_id":%q,"_rev":%q,"_attachments":{%s}}`, id, revision, strings.Join(members, ","))
}

func formatRenameSuffix(content string) string {
	return fmt.Sprintf("-%.4x", sha256.Sum256([]byte(content)))
}

var longestAttachmentName = "x" + strings.Repeat("é", 509) + ".jpeg"

// replicatedLeaves is what the database holds when runEditSuite starts.
var replicatedLeaves = []string{
	formatLeaf("photos", "1-c", "pump.jpg", "c", "plan", "same"),
	formatLeaf("photos", "1-b", "pump.jpg", "b", "plan", "same", "valve.jpg", "v"),
	formatLeaf("photos", "1-a", "pump.jpg", "b"),
	formatLeaf("names", "1-b", "a.jpg", "b", longestAttachmentName, "b"),
	formatLeaf("names", "1-a", "a.jpg", "a", "a"+formatRenameSuffix("a")+".jpg", "taken", longestAttachmentName, "a"),
	formatLeaf("discarded", "1-b", "pump.jpg", "b"),
	formatLeaf("discarded", "1-a", "pump.jpg", "a"),
	`{"_id":"half-deleted","_rev":"1-a"}`,
	`{"_id":"half-deleted","_rev":"1-b","_deleted":true}`,
	`{"_id":"_design/migrated","_rev":"1-a","validate_doc_update":"function(){}"}`,
	`{"_id":"harbour","_rev":"1-a","channels":["Harbour, West"]}`,
}

// runEditSuite checks the outcome of each write, and returns the revisions.
func runEditSuite(t *testing.T, api editAPI) (revisions []string) {
	expect := func(description string, expected error) func(string, error) string {
		return func(revision string, err error) string {
			t.Helper()
			expectError(t, description, err, expected)
			revisions = append(revisions, description+": "+revision)
			return revision
		}
	}
	expectAttachments := func(id string, expected ...string) {
		t.Helper()
		if actual := api.listAttachments(id); !slices.Equal(actual, expected) {
			t.Errorf("attachments of %q = %q, expected %q", id, actual, expected)
		}
	}
	body := json.RawMessage(`{"status":"open"}`)

	first := expect("create", nil)(api.Put("a", "", body))
	second := expect("update", nil)(api.Put("a", first, body))
	expect("create twice", coppice.ErrConflict)(api.Put("a", "", body))
	expect("delete a stale revision", coppice.ErrConflict)(api.Delete("a", first))
	tombstone := expect("delete", nil)(api.Delete("a", second))
	expect("delete a tombstone", coppice.ErrNotFound)(api.Delete("a", tombstone))
	expect("delete a losing tombstone", coppice.ErrNotFound)(api.Delete("half-deleted", "1-b"))
	expect("delete a missing document", coppice.ErrNotFound)(api.Delete("missing", first))
	expect("delete a reserved id", coppice.ErrInvalid)(api.Delete("_a", first))
	expect("recreate", nil)(api.Put("a", "", body))

	expect("design document", nil)(api.Put("_design/app", "", body))
	expect("validation function", coppice.ErrInvalid)(api.Put("_design/rules", "", json.RawMessage(`{"validate_doc_update":"function(){}"}`)))
	expect("delete a validation function", nil)(api.Delete("_design/migrated", "1-a"))
	expect("new channel with a comma", coppice.ErrInvalid)(api.Put("b", "", json.RawMessage(`{"channels":["crew-1,crew-2"]}`)))
	expect("new channel with a final space", coppice.ErrInvalid)(api.Put("b", "", json.RawMessage(`{"channels":["crew-1 "]}`)))
	expect("replicated channel with a comma", nil)(api.Put("b", "", json.RawMessage(`{"channels":["Harbour, West"]}`)))

	first = expect("attachment creates a document", nil)(api.putAttachment("c", "", "x", "1"))
	second = expect("second attachment", nil)(api.putAttachment("c", first, "y", "2"))
	expect("attachment without a parent", coppice.ErrConflict)(api.putAttachment("c", "", "z", "3"))
	expect("attachment on a stale revision", coppice.ErrConflict)(api.putAttachment("c", first, "z", "3"))
	expect("attachment on a missing document", coppice.ErrConflict)(api.putAttachment("missing", first, "z", "3"))
	expect("reserved attachment name", coppice.ErrInvalid)(api.putAttachment("c", second, "_z", "3"))
	expect("delete a missing attachment", coppice.ErrNotFound)(api.DeleteAttachment("c", second, "z"))
	expect("delete an attachment of a missing document", coppice.ErrNotFound)(api.DeleteAttachment("missing", second, "x"))
	expect("delete an attachment", nil)(api.DeleteAttachment("c", second, "x"))
	expectAttachments("c", "y=2")

	expect("resolve with a leaf unseen", coppice.ErrConflict)(api.resolveConflict("photos", []string{"1-c", "1-b"}, body, false))
	expect("resolve", nil)(api.resolveConflict("photos", []string{"1-a", "1-b", "1-c"}, body, false))
	expectAttachments("photos", "plan=same", "pump"+formatRenameSuffix("b")+".jpg=b", "pump.jpg=c", "valve.jpg=v")
	expect("resolve with used and long names", nil)(api.resolveConflict("names", []string{"1-a", "1-b"}, body, false))
	suffix := formatRenameSuffix("a")
	expectAttachments("names", "a"+suffix+"-2.jpg=a", "a"+suffix+".jpg=taken", "a.jpg=b",
		"x"+strings.Repeat("é", 504)+suffix+".jpeg=a", longestAttachmentName+"=b")
	expect("resolve and discard", nil)(api.resolveConflict("discarded", []string{"1-a", "1-b"}, body, true))
	expectAttachments("discarded")
	return revisions
}

func TestGoAndHTTPWriteTheSameRevisions(t *testing.T) {
	serverURL, stop := startHub()
	defer stop()
	hub, db := must(client.New(client.Options{URL: serverURL})), openLinkedDB(t, serverURL)
	defer hub.CloseIdleConnections()
	must(0, hub.DoJSON(t.Context(), http.MethodPost, "/orders/_bulk_docs", []byte(`{"new_edits":false,"docs":[`+strings.Join(replicatedLeaves, ",")+`]}`), nil))
	must(db.Sync(t.Context(), nil))

	var goRevisions, httpRevisions []string
	t.Run("Go", func(t *testing.T) { goRevisions = runEditSuite(t, goAPI{db}) })
	t.Run("HTTP", func(t *testing.T) { httpRevisions = runEditSuite(t, httpAPI{t, hub}) })
	if !slices.Equal(goRevisions, httpRevisions) {
		t.Errorf("Go wrote %q, but HTTP wrote %q", goRevisions, httpRevisions)
	}
}
