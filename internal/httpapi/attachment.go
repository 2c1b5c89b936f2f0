package httpapi

import (
	"cmp"
	"encoding/base64"
	"net/http"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

var errAttachmentMissing = &apiError{http.StatusNotFound, "not_found", "Document is missing attachment"}

// findAttachment returns an attachment as of revision, or of the winner if revision is zero.
// A superseded revision still has the attachments that a descendant leaf has kept unchanged, so a
// replicator that fetches them after the document does not fail when an edit comes in between.
func findAttachment(state *revtree.State, revision revtree.RevisionID, name string) (revtree.Attachment, error) {
	if revision.IsZero() {
		winner, err := selectLeaf(state, revision, false)
		if err != nil {
			return revtree.Attachment{}, err
		}
		revision = winner.ID
	}
	leaves := resolveRevision(state, revision, true)
	for _, leaf := range leaves {
		for _, attachment := range leaf.Attachments {
			if attachment.Name == name && (leaf.ID == revision || attachment.RevisionPosition <= revision.Generation()) {
				return attachment, nil
			}
		}
	}
	if state.Leaf(revision) == nil {
		return revtree.Attachment{}, errMissing
	}
	return revtree.Attachment{}, errAttachmentMissing
}

func (e *exchange) getAttachment() error {
	revision := e.getRevisionParameter("rev")
	e.recordQueryError(document.ValidateID(e.documentID))
	if e.queryError != nil {
		return e.queryError
	}
	var reader *blob.Reader
	var sha [32]byte
	header := e.writer.Header()
	err := e.handle.View(e.documentID, func(d *store.Document) error {
		attachment, err := findAttachment(d.State, revision, e.remainder)
		if err != nil {
			return err
		}
		sha = attachment.SHA256
		reader, _ = e.handle.Database().Blobs().Open(sha)
		header.Set("Content-Type", getSafeContentType(attachment))
		header.Set("Etag", `"`+base64.StdEncoding.EncodeToString(attachment.MD5[:])+`"`)
		return nil
	})
	if err == nil && reader == nil {
		// This returns the cause, and has the store request a damaged blob from its upstream.
		reader, err = e.handle.OpenAttachment(e.documentID, sha)
	}
	if err != nil {
		return err
	}
	defer reader.Close()
	// An HTML attachment must not run scripts with the credentials of this origin.
	header.Set("Content-Security-Policy", "sandbox")
	http.ServeContent(&e.response, e.request, "", time.Time{}, reader)
	return nil
}

func (e *exchange) putAttachment() error {
	header := e.request.Header
	input := document.AttachmentInput{Name: e.remainder, ContentType: header.Get("Content-Type")}
	// Content-MD5 covers the encoded body; gzip has its own checksum.
	if digest := header.Get("Content-MD5"); digest != "" && !strings.EqualFold(header.Get("Content-Encoding"), "gzip") {
		input.Digest = "md5-" + digest
		if _, isValid := document.ParseDigest(input.Digest); !isValid {
			return newBadRequestError("Content-MD5 is %.100q, expected 16 bytes in base64.", digest)
		}
	}
	parent, err := e.getParentRevision(revtree.RevisionID{})
	if err = cmp.Or(err, document.ValidateAttachment(input.Name, input.ContentType, max(e.request.ContentLength, 0))); err != nil {
		return err
	}
	body, err := e.openBody(document.MaxAttachmentBytes)
	if err != nil {
		return err
	}
	revision, err := e.newEditor().PutAttachment(e.documentID, parent, input, body)
	return e.sendRevision(http.StatusCreated, e.documentID, revision, err)
}

func (e *exchange) deleteAttachment() error {
	parent, err := e.getParentRevision(revtree.RevisionID{})
	if err != nil {
		return err
	}
	revision, err := e.newEditor().DeleteAttachment(e.documentID, parent, e.remainder)
	return e.sendRevision(http.StatusOK, e.documentID, revision, err)
}
