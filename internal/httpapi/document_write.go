package httpapi

import (
	"crypto/rand"
	"encoding/hex"
	"net/http"
	"net/url"
	"strings"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// generateUUID returns 128 random bits in hexadecimal.
func generateUUID() string {
	var random [16]byte
	_, _ = rand.Read(random[:]) // never fails
	return hex.EncodeToString(random[:])
}

func (e *exchange) newEditor() edit.Editor {
	return edit.Editor{Handle: e.handle, Logger: e.server.options.Logger}
}

// applyEditMode completes target for new_edits=true or false. path is the document's _revisions.
func applyEditMode(target *store.Edit, path []revtree.RevisionID, newEdits bool) error {
	var maxRevisionPosition uint64 // 0 stands for the new generation
	if !newEdits {
		if target.Parent.IsZero() {
			return newBadRequestError("When `new_edits: false`, the document needs `_rev` or `_revisions` specified")
		}
		target.Path = path
		if path == nil {
			target.Path = []revtree.RevisionID{target.Parent}
		}
		maxRevisionPosition = target.Parent.Generation()
	}
	for index := range target.Attachments {
		attachment := &target.Attachments[index]
		attachment.RevisionPosition = min(attachment.RevisionPosition, maxRevisionPosition)
	}
	return nil
}

// sendRevision sends the result of a write, unless err is set.
func (e *exchange) sendRevision(status int, id string, revision revtree.RevisionID, err error) error {
	if err != nil {
		return err
	}
	status = e.selectWriteStatus(status)
	if e.query.Get("batch") == "ok" {
		status = http.StatusAccepted
	}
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
	if isRuleError(err) && !e.getBooleanParameter("new_edits", true) {
		// CouchDB's replicator counts a 403 as one failed document, but aborts on a 400.
		return newError(http.StatusForbidden, "forbidden", "%s", classifyError(err).reason)
	}
	if err != nil {
		return err
	}
	parsed.ID = e.documentID // as in CouchDB; clients rely on it to save a fetched document under a new id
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
	target, newEdits := edit.Convert(parsed), e.getBooleanParameter("new_edits", true)
	if target.Parent, err = e.getParentRevision(parsed.Revision); err != nil {
		return err
	}
	if err := e.storeAttachments(&target, parsed.Attachments, nextPart); err != nil {
		return err
	}
	if nextPart != nil {
		if _, err := nextPart(""); err == nil {
			return newBadRequestError("The multipart body has more parts than `_attachments` has members with `follows`.")
		}
	}
	if err := applyEditMode(&target, parsed.Path, newEdits); err != nil {
		return err
	}
	revision, err := e.newEditor().Put(target)
	return e.sendRevision(http.StatusCreated, target.ID, revision, err)
}

func (e *exchange) deleteDocument() error {
	parent, err := e.getParentRevision(revtree.RevisionID{})
	if err != nil {
		return err
	}
	revision, err := e.newEditor().Delete(e.documentID, parent)
	return e.sendRevision(http.StatusOK, e.documentID, revision, err)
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
	var target store.Edit
	err = e.handle.View(e.documentID, func(d *store.Document) error {
		leaf, err := selectLeaf(d.State, sourceRevision, false)
		if err != nil {
			return err
		}
		if target, err = edit.CopyBody(d, leaf); err != nil {
			return err
		}
		target.ID, target.Parent, target.Deleted = destinationID, parent, leaf.Deleted
		for _, attachment := range leaf.Attachments {
			_, unpin, found := e.handle.Database().Blobs().Pin(attachment.SHA256)
			if !found {
				return store.ErrMissingAttachment
			}
			e.cleanups = append(e.cleanups, unpin)
			target.Attachments = append(target.Attachments, edit.CopyAttachment(attachment))
		}
		return nil
	})
	if err != nil {
		return err
	}
	revision, err := e.newEditor().Put(target)
	return e.sendRevision(http.StatusCreated, destinationID, revision, err)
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
