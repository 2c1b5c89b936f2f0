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

// documentWriter serves edits of documents and attachments. Without a handle, it can only validate a _bulk_docs request.
type documentWriter struct{ handler }

// generateUUID returns 128 random bits in hexadecimal.
func generateUUID() string {
	var random [16]byte
	_, _ = rand.Read(random[:]) // never fails
	return hex.EncodeToString(random[:])
}

// generateID returns a random id, of the shard that serves the request if there is one.
func (h *documentWriter) generateID() string {
	for {
		if id := generateUUID(); h.handle == nil || h.handle.Shard().Contains(id) {
			return id
		}
	}
}

func (h *documentWriter) newEditor() edit.Editor {
	return edit.Editor{Handle: h.handle, Logger: h.server.options.Logger}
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
func (h *documentWriter) sendRevision(status int, id string, revision revtree.RevisionID, err error) error {
	if err != nil {
		return err
	}
	if h.query.Get("batch") == "ok" || !h.waitForQuorum(id) {
		status = http.StatusAccepted
	}
	h.setRevisionTag(revision)
	if status == http.StatusCreated {
		h.writer.Header()["Location"] = []string{"/" + url.PathEscape(h.databaseName) + "/" + url.PathEscape(id)}
	}
	h.buffer = append(appendWriteResult(h.buffer, id, revision), '\n')
	return h.finish(status)
}

func appendWriteResult(dst []byte, id string, revision revtree.RevisionID) []byte {
	dst = document.AppendString(append(dst, `{"ok":true,"id":`...), id)
	return append(document.AppendRevision(append(dst, `,"rev":`...), revision), '}')
}

func (h *documentWriter) putDocument() error {
	if err := document.ValidateID(h.documentID); err != nil {
		return err
	}
	var data []byte
	var nextPart partSource
	var err error
	if mediaType, parameters := h.parseContentType(); mediaType == multipartRelated {
		data, nextPart, err = h.readRelatedDocument(parameters["boundary"])
	} else {
		data, err = h.readBody(MaxDocumentRequestBytes)
	}
	if err != nil {
		return err
	}
	parsed, err := document.ParseReplicable(data)
	if isRuleError(err) && !h.getBooleanParameter("new_edits", true) {
		// CouchDB's replicator counts a 403 as one failed document, but aborts on a 400.
		return newError(http.StatusForbidden, "forbidden", "%s", classifyError(err).reason)
	}
	if err != nil {
		return err
	}
	parsed.ID = h.documentID // as in CouchDB; clients rely on it to save a fetched document under a new id
	return h.writeDocument(&parsed, nextPart)
}

func (h *documentWriter) postDocument() error {
	if err := h.requireJSON(); err != nil {
		return err
	}
	data, err := h.readBody(MaxDocumentRequestBytes)
	if err != nil {
		return err
	}
	parsed, err := document.Parse(data)
	if err != nil {
		return err
	}
	if document.IsLocalID(parsed.ID) {
		return h.commitLocalDocument(&parsed, http.StatusCreated)
	}
	if parsed.ID == "" {
		parsed.ID = h.generateID()
	}
	return h.writeDocument(&parsed, nil)
}

func (h *documentWriter) writeDocument(parsed *document.Parsed, nextPart partSource) (err error) {
	target, newEdits := edit.Convert(parsed), h.getBooleanParameter("new_edits", true)
	if target.Parent, err = h.getParentRevision(parsed.Revision); err != nil {
		return err
	}
	if err := h.storeAttachments(&target, parsed.Attachments, nextPart); err != nil {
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
	revision, err := h.newEditor().Put(target)
	return h.sendRevision(http.StatusCreated, target.ID, revision, err)
}

func (h *documentWriter) deleteDocument() error {
	parent, err := h.getParentRevision(revtree.RevisionID{})
	if err != nil {
		return err
	}
	revision, err := h.newEditor().Delete(h.documentID, parent)
	return h.sendRevision(http.StatusOK, h.documentID, revision, err)
}

func (h *documentWriter) copyDocument() error {
	sourceRevision, err := h.getParentRevision(revtree.RevisionID{})
	if err != nil {
		return err
	}
	destination, err := parseDestination(h.request.Header.Get("Destination"))
	if err != nil {
		return err
	}
	var target store.Edit
	err = h.handle.View(h.documentID, func(d *store.Document) error {
		leaf, err := selectLeaf(d, sourceRevision, false)
		if err != nil {
			return err
		}
		if target, err = edit.CopyBody(d, leaf); err != nil {
			return err
		}
		target.ID, target.Parent, target.Deleted = destination.ID, destination.Revision, leaf.Deleted
		for _, attachment := range leaf.Attachments {
			h.cleanups = append(h.cleanups, h.handle.Database().Blobs().Protect(attachment.SHA256))
			target.Attachments = append(target.Attachments, edit.CopyAttachment(attachment))
		}
		return nil
	})
	if err != nil {
		return err
	}
	if document.IsLocalID(destination.ID) {
		if len(target.Attachments) > 0 {
			return errLocalAttachments
		}
		destination.Body, destination.Deleted = target.Body, target.Deleted
		return h.commitLocalDocument(&destination, http.StatusCreated)
	}
	for index, attachment := range target.Attachments {
		if attachment.RequiresProof || h.handle.Database().Blobs().IsAbsent(attachment.SHA256) {
			content, err := h.handle.FetchAttachment(h.request.Context(), h.documentID, attachment.SHA256)
			if err != nil {
				return err
			}
			_ = content.Close()
			target.Attachments[index].RequiresProof = false
		}
	}
	revision, err := h.newEditor().Put(target)
	return h.sendRevision(http.StatusCreated, destination.ID, revision, err)
}

// parseDestination parses the Destination header of COPY: "id" or "id?rev=revision".
func parseDestination(destination string) (parsed document.Parsed, err error) {
	if destination == "" {
		return parsed, newBadRequestError("Destination header is mandatory for COPY.")
	}
	if strings.HasPrefix(destination, "http://") || strings.HasPrefix(destination, "https://") {
		return parsed, newBadRequestError("Destination URL must be relative.")
	}
	escapedID, query, hasQuery := strings.Cut(destination, "?")
	if parsed.ID, err = url.PathUnescape(escapedID); err != nil {
		return parsed, newBadRequestError("Invalid percent-encoding in the Destination header.")
	}
	revision := strings.TrimPrefix(query, "rev=")
	if document.IsLocalID(parsed.ID) {
		if hasQuery {
			parsed.LocalVersion, err = document.ParseLocalVersion(revision)
		}
		return parsed, err
	}
	if hasQuery {
		if parsed.Revision, err = document.ParseRevision(revision); err != nil {
			return parsed, err
		}
	}
	return parsed, document.ValidateID(parsed.ID)
}
