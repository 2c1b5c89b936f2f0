package httpapi

import (
	"crypto/rand"
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

var emptyBody = []byte("{}")

// generateUUID returns 128 random bits in hexadecimal.
func generateUUID() string {
	var random [16]byte
	_, _ = rand.Read(random[:]) // never fails
	return hex.EncodeToString(random[:])
}

// newEdit converts a parsed document, without its attachments, to an ordinary edit.
func newEdit(parsed *document.Parsed) store.Edit {
	return store.Edit{ID: parsed.ID, Parent: parsed.Revision, Deleted: parsed.Deleted, Body: parsed.Body, Channels: parsed.Channels}
}

// applyEditMode completes an edit for new_edits=true or false. path is the document's _revisions.
func applyEditMode(edit *store.Edit, path []revtree.RevisionID, newEdits bool) error {
	if newEdits {
		for index := range edit.Attachments {
			edit.Attachments[index].RevisionPosition = 0
		}
		return rejectValidationFunction(edit)
	}
	if edit.Parent.IsZero() {
		return newBadRequestError("When `new_edits: false`, the document needs `_rev` or `_revisions` specified")
	}
	if edit.Path = path; path == nil {
		edit.Path = []revtree.RevisionID{edit.Parent}
	}
	for index := range edit.Attachments {
		attachment := &edit.Attachments[index]
		attachment.RevisionPosition = min(attachment.RevisionPosition, edit.Parent.Generation())
	}
	return nil
}

// rejectValidationFunction keeps a client from believing that it has installed a validator.
// A replicated design document is stored whatever it holds, so that a migration loses nothing.
func rejectValidationFunction(edit *store.Edit) error {
	if edit.Deleted || !strings.HasPrefix(edit.ID, document.DesignPrefix) {
		return nil
	}
	var design struct {
		Validator any `json:"validate_doc_update"`
	}
	if err := json.Unmarshal(edit.Body, &design); err != nil || design.Validator != nil {
		return newUnimplementedError("JavaScript validation functions (validate_doc_update)")
	}
	return nil
}

// copyLeaf returns an edit without an id or parent that has the leaf's body, and stubs for its attachments.
// It stays valid after the view ends.
func copyLeaf(d *store.Document, leaf *revtree.Leaf) (store.Edit, error) {
	leaf, err := d.LoadLeaf(leaf)
	if err != nil {
		return store.Edit{}, err
	}
	edit := store.Edit{Body: slices.Clone(leaf.Body)}
	for _, channel := range leaf.Channels {
		edit.Channels = append(edit.Channels, strings.Clone(channel))
	}
	for _, attachment := range leaf.Attachments {
		edit.AttachmentStubs = append(edit.AttachmentStubs, store.AttachmentStub{Name: strings.Clone(attachment.Name)})
	}
	return edit, nil
}

// commitEdit writes one edit and sends the response.
func (e *exchange) commitEdit(edit store.Edit, status int) error {
	isBatch := e.query.Get("batch") == "ok"
	results, err := e.handle.Write([]store.Edit{edit})
	if err != nil {
		return err
	}
	if results[0].Err != nil {
		return results[0].Err
	}
	if isBatch {
		status = http.StatusAccepted
	}
	return e.sendRevision(status, edit.ID, results[0].Revision)
}

func (e *exchange) sendRevision(status int, id string, revision revtree.RevisionID) error {
	e.setRevisionTag(revision)
	if status == http.StatusCreated {
		e.writer.Header()["Location"] = []string{"/" + url.PathEscape(e.databaseName) + "/" + url.PathEscape(id)}
	}
	e.buffer = append(appendWriteResult(e.buffer, id, revision), '\n')
	return e.finish(status)
}

func appendWriteResult(dst []byte, id string, revision revtree.RevisionID) []byte {
	dst = document.AppendString(append(dst, `{"ok":true,"id":`...), id)
	return append(document.AppendRevision(append(dst, `,"rev":`...), revision), '}')
}

func (e *exchange) putDocument() error {
	if err := document.ValidateID(e.documentID); err != nil {
		return err
	}
	var data []byte
	var nextPart partSource
	var err error
	if mediaType, parameters := e.parseContentType(); mediaType == multipartRelated {
		data, nextPart, err = e.readRelatedDocument(parameters["boundary"])
	} else {
		data, err = e.readBody(MaxDocumentRequestBytes)
	}
	if err != nil {
		return err
	}
	parsed, err := document.Parse(data)
	if err != nil {
		return err
	}
	if document.IsLocalID(parsed.ID) {
		return newBadRequestError("The body has the _id of a local document, but the path does not.")
	}
	parsed.ID = e.documentID // the path wins, as in CouchDB
	return e.writeDocument(&parsed, nextPart)
}

func (e *exchange) postDocument() error {
	if err := e.requireJSON(); err != nil {
		return err
	}
	data, err := e.readBody(MaxDocumentRequestBytes)
	if err != nil {
		return err
	}
	parsed, err := document.Parse(data)
	if err != nil {
		return err
	}
	if document.IsLocalID(parsed.ID) {
		return e.commitLocalDocument(&parsed, http.StatusCreated)
	}
	if parsed.ID == "" {
		parsed.ID = generateUUID()
	}
	return e.writeDocument(&parsed, nil)
}

func (e *exchange) writeDocument(parsed *document.Parsed, nextPart partSource) (err error) {
	edit, newEdits := newEdit(parsed), e.getBooleanParameter("new_edits", true)
	if edit.Parent, err = e.getParentRevision(parsed.Revision); err != nil {
		return err
	}
	if err := e.storeAttachments(&edit, parsed.Attachments, nextPart); err != nil {
		return err
	}
	if err := applyEditMode(&edit, parsed.Path, newEdits); err != nil {
		return err
	}
	return e.commitEdit(edit, http.StatusCreated)
}

func (e *exchange) deleteDocument() error {
	if err := document.ValidateID(e.documentID); err != nil {
		return err
	}
	parent, err := e.getParentRevision(revtree.RevisionID{})
	if err != nil {
		return err
	}
	err = e.handle.View(e.documentID, func(d *store.Document) error {
		if !parent.IsZero() && d.State.Leaf(parent) == nil {
			return store.ErrConflict
		}
		_, err := selectLeaf(d.State, revtree.RevisionID{}, false)
		return err
	})
	if err != nil {
		return err
	}
	if parent.IsZero() {
		return store.ErrConflict
	}
	return e.commitEdit(store.Edit{ID: e.documentID, Parent: parent, Deleted: true, Body: emptyBody}, http.StatusOK)
}

func (e *exchange) copyDocument() error {
	sourceRevision, err := e.getParentRevision(revtree.RevisionID{})
	if err != nil {
		return err
	}
	destinationID, parent, err := parseDestination(e.request.Header.Get("Destination"))
	if err != nil {
		return err
	}
	var edit store.Edit
	err = e.handle.View(e.documentID, func(d *store.Document) error {
		leaf, err := selectLeaf(d.State, sourceRevision, false)
		if err != nil {
			return err
		}
		if edit, err = copyLeaf(d, leaf); err != nil {
			return err
		}
		edit.ID, edit.Parent, edit.Deleted, edit.AttachmentStubs = destinationID, parent, leaf.Deleted, nil
		for _, attachment := range leaf.Attachments {
			_, unpin, found := e.handle.Database().Blobs().Pin(attachment.SHA256)
			if !found {
				return store.ErrMissingAttachment
			}
			e.cleanups = append(e.cleanups, unpin)
			attachment.Name, attachment.ContentType = strings.Clone(attachment.Name), strings.Clone(attachment.ContentType)
			edit.Attachments = append(edit.Attachments, attachment)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := applyEditMode(&edit, nil, true); err != nil {
		return err
	}
	return e.commitEdit(edit, http.StatusCreated)
}

// parseDestination parses the Destination header of COPY: "id" or "id?rev=revision".
func parseDestination(destination string) (id string, parent revtree.RevisionID, err error) {
	if destination == "" {
		return "", parent, newBadRequestError("Destination header is mandatory for COPY.")
	}
	if strings.HasPrefix(destination, "http://") || strings.HasPrefix(destination, "https://") {
		return "", parent, newBadRequestError("Destination URL must be relative.")
	}
	escapedID, query, hasQuery := strings.Cut(destination, "?")
	if id, err = url.PathUnescape(escapedID); err != nil {
		return "", parent, newBadRequestError("Invalid percent-encoding in the Destination header.")
	}
	if hasQuery {
		if parent, err = document.ParseRevision(strings.TrimPrefix(query, "rev=")); err != nil {
			return "", parent, err
		}
	}
	return id, parent, document.ValidateID(id)
}
