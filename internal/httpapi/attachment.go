package httpapi

import (
	"encoding/base64"
	"errors"
	"net/http"
	"slices"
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
	if e.recordQueryError(document.ValidateID(e.documentID)); e.queryError != nil {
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

// beginAttachmentEdit returns an edit that keeps the parent's body and its other attachments,
// and whether the parent has the attachment named by the path.
func (e *exchange) beginAttachmentEdit() (edit store.Edit, hasAttachment bool, err error) {
	if err := document.ValidateID(e.documentID); err != nil {
		return edit, false, err
	}
	parent, err := e.getParentRevision(revtree.RevisionID{})
	if err != nil {
		return edit, false, err
	}
	edit.Body = emptyBody
	err = e.handle.View(e.documentID, func(d *store.Document) (err error) {
		if parent.IsZero() && d.State.Winner().Deleted {
			return nil
		}
		leaf := d.State.Leaf(parent)
		if leaf == nil {
			return store.ErrConflict
		}
		edit, err = copyLeaf(d, leaf)
		return err
	})
	if errors.Is(err, store.ErrNotFound) && e.request.Method == http.MethodPut {
		if err = nil; !parent.IsZero() {
			err = store.ErrConflict
		}
	}
	stubCount := len(edit.AttachmentStubs)
	edit.ID, edit.Parent = e.documentID, parent
	edit.AttachmentStubs = slices.DeleteFunc(edit.AttachmentStubs, func(stub store.AttachmentStub) bool { return stub.Name == e.remainder })
	return edit, len(edit.AttachmentStubs) < stubCount, err
}

func (e *exchange) putAttachment() error {
	input := document.AttachmentInput{Name: e.remainder, ContentType: e.request.Header.Get("Content-Type")}
	if input.ContentType == "" {
		input.ContentType = document.DefaultContentType
	}
	if err := document.ValidateAttachment(input.Name, input.ContentType, max(e.request.ContentLength, 0)); err != nil {
		return err
	}
	edit, _, err := e.beginAttachmentEdit()
	if err != nil {
		return err
	}
	if len(edit.AttachmentStubs) >= document.MaxAttachmentCount {
		return newTooLargeError("The document already has %d attachments, which is the limit.", len(edit.AttachmentStubs))
	}
	body, err := e.openBody(document.MaxAttachmentBytes)
	if err != nil {
		return err
	}
	attachment, err := e.storeBlob(&input, body)
	if err != nil {
		return err
	}
	// Content-MD5 covers the encoded body; gzip has its own checksum.
	if expected := e.request.Header.Get("Content-MD5"); expected != "" && e.request.Header.Get("Content-Encoding") == "" {
		if err := verifyDigest(input.Name, "md5-"+expected, attachment.MD5); err != nil {
			return err
		}
	}
	edit.Attachments = []revtree.Attachment{attachment}
	return e.commitEdit(edit, http.StatusCreated)
}

func (e *exchange) deleteAttachment() error {
	edit, hasAttachment, err := e.beginAttachmentEdit()
	if err != nil {
		return err
	}
	if !hasAttachment {
		return errAttachmentMissing
	}
	return e.commitEdit(edit, http.StatusOK)
}
