package httpapi

import (
	"cmp"
	"encoding/base64"
	"io"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

var errAttachmentMissing = &apiError{http.StatusNotFound, "not_found", "Document is missing attachment"}

// findAttachment returns an attachment as of revision, or of the winner if revision is zero.
// A superseded revision still has the attachments that a descendant leaf has kept unchanged, so a
// replicator that fetches them after the document does not fail when an edit comes in between.
func findAttachment(d *store.Document, revision revtree.RevisionID, name string) (revtree.Attachment, error) {
	if revision.IsZero() {
		winner, err := selectLeaf(d, revision, false)
		if err != nil {
			return revtree.Attachment{}, err
		}
		revision = winner.ID
	}
	if attachment, isFound := store.FindAttachmentAt(d.State, revision, name); isFound {
		return attachment, nil
	}
	if d.State.Leaf(revision) == nil {
		return revtree.Attachment{}, errMissing
	}
	return revtree.Attachment{}, errAttachmentMissing
}

func (h *documentReader) getAttachment() error {
	revision := h.getRevisionParameter("rev")
	// As in CouchDB, If-Match can name the revision. Any other tag is a precondition on the content's ETag.
	if _, err := document.ParseRevision(strings.Trim(h.request.Header.Get("If-Match"), `"`)); err == nil {
		revision, err = h.getParentRevision(revtree.RevisionID{})
		h.recordQueryError(err)
		h.request.Header.Del("If-Match")
	}
	h.recordQueryError(document.ValidateID(h.documentID))
	if h.queryError != nil {
		return h.queryError
	}
	var attachment revtree.Attachment
	header := h.writer.Header()
	if err := h.handle.View(h.documentID, func(d *store.Document) (err error) {
		if attachment, err = findAttachment(d, revision, h.remainder); err != nil {
			return err
		}
		h.cleanups = append(h.cleanups, h.handle.Database().Blobs().Protect(attachment.SHA256))
		header.Set("Content-Type", document.GetSafeContentType(attachment))
		header.Set("Etag", `"`+base64.StdEncoding.EncodeToString(attachment.MD5[:])+`"`)
		return nil
	}); err != nil {
		return err
	}
	// The answer to HEAD needs no content, which may be on another server.
	var reader io.ReadSeeker = io.NewSectionReader(strings.NewReader(""), 0, attachment.Length)
	if h.request.Method != http.MethodHead || !h.handle.IsAttachmentRemote(attachment.SHA256) {
		content, err := h.handle.FetchViewedAttachment(h.request.Context(), h.documentID, attachment)
		if err != nil {
			return err
		}
		defer content.Close()
		reader = content
	}
	return h.serveContent(reader)
}

// serveContent sends the content of an attachment, or its requested ranges.
func (h *handler) serveContent(reader io.ReadSeeker) error {
	// An HTML attachment must not run scripts with the credentials of this origin.
	h.writer.Header().Set("Content-Security-Policy", "sandbox")
	if !byteRangesPattern.MatchString(h.request.Header.Get("Range")) {
		h.request.Header.Del("Range") // as in CouchDB
	}
	writer := &rangeResponse{response: &h.response}
	http.ServeContent(writer, h.request, "", time.Time{}, reader)
	return writer.err
}

var byteRangesPattern = regexp.MustCompile(`^bytes=\s*(\d+-\d*|-\d+)(\s*,\s*(\d+-\d*|-\d+))*$`)

// A rangeResponse replaces the text of a 416 with an error.
type rangeResponse struct {
	*response
	err error
}

func (r *rangeResponse) WriteHeader(status int) {
	if status == http.StatusRequestedRangeNotSatisfiable {
		r.err = newError(status, "requested_range_not_satisfiable", "Requested range not satisfiable")
	} else {
		r.response.WriteHeader(status)
	}
}

func (r *rangeResponse) Write(data []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	return r.response.Write(data)
}

func (h *documentWriter) putAttachment() error {
	header := h.request.Header
	input := document.AttachmentInput{Name: h.remainder, ContentType: header.Get("Content-Type")}
	// Content-MD5 covers the encoded body; gzip has its own checksum.
	if digest := header.Get("Content-MD5"); digest != "" && !strings.EqualFold(header.Get("Content-Encoding"), "gzip") {
		input.Digest = "md5-" + digest
		if _, isValid := document.ParseDigest(input.Digest); !isValid {
			return newBadRequestError("Content-MD5 is %.100q, expected 16 bytes in base64.", digest)
		}
	}
	parent, err := h.getParentRevision(revtree.RevisionID{})
	if err = cmp.Or(err, document.ValidateAttachment(input.Name, input.ContentType, max(h.request.ContentLength, 0))); err != nil {
		return err
	}
	body, err := h.openBody(document.MaxAttachmentBytes)
	if err != nil {
		return err
	}
	revision, err := h.newEditor().PutAttachment(h.documentID, parent, input, body)
	return h.sendRevision(http.StatusCreated, h.documentID, revision, err)
}

func (h *documentWriter) deleteAttachment() error {
	parent, err := h.getParentRevision(revtree.RevisionID{})
	if err != nil {
		return err
	}
	revision, err := h.newEditor().DeleteAttachment(h.documentID, parent, h.remainder)
	return h.sendRevision(http.StatusOK, h.documentID, revision, err)
}
