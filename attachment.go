package coppice

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// Attachment describes a file that belongs to a revision. Equal content is stored and synced once.
type Attachment struct {
	Name        string
	ContentType string
	Length      int64
	SHA256      [32]byte
}

func convertAttachments(stored []revtree.Attachment) []Attachment {
	var attachments []Attachment
	for _, a := range stored {
		attachments = append(attachments, Attachment{Name: a.Name, ContentType: a.ContentType, Length: a.Length, SHA256: a.SHA256})
	}
	return attachments
}

// PutAttachment streams content, up to 1 GiB, into a new revision that replaces parent.
// The revision keeps the body and the other attachments. If parent is "", it creates an empty document.
func (db *DB) PutAttachment(id, parent, name, contentType string, content io.Reader) (revision string, err error) {
	return db.editDocument("write", id, parent, func(editor edit.Editor, parent revtree.RevisionID) (revtree.RevisionID, error) {
		return editor.PutAttachment(id, parent, document.AttachmentInput{Name: name, ContentType: contentType}, content)
	})
}

// DeleteAttachment replaces parent with a revision that lacks the named attachment.
func (db *DB) DeleteAttachment(id, parent, name string) (revision string, err error) {
	return db.editDocument("write", id, parent, func(editor edit.Editor, parent revtree.RevisionID) (revtree.RevisionID, error) {
		return editor.DeleteAttachment(id, parent, name)
	})
}

// OpenAttachment opens the named attachment of d. It returns [ErrNotFound] if d has none
// of that name, or if no current leaf has that content any more. With [Link.OnDemand] it
// first downloads the content, or returns [ErrNotDownloaded].
func (db *DB) OpenAttachment(d Document, name string) (io.ReadSeekCloser, error) {
	return db.OpenAttachmentContext(context.Background(), d, name)
}

// OpenAttachmentContext is [DB.OpenAttachment] with a download that ctx can cancel. A later call resumes it.
func (db *DB) OpenAttachmentContext(ctx context.Context, d Document, name string) (io.ReadSeekCloser, error) {
	handle, err := db.getHandle()
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(d.Attachments, func(a Attachment) bool { return a.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("open attachment %q of document %q: %w", name, d.ID, ErrNotFound)
	}
	reader, err := handle.FetchAttachment(ctx, d.ID, d.Attachments[index].SHA256)
	if err != nil {
		return nil, fmt.Errorf("open attachment %q of document %q: %w", name, d.ID, err)
	}
	return &attachmentReader{ReadSeekCloser: reader, handle: handle, documentID: d.ID, sha: d.Attachments[index].SHA256}, nil
}

// attachmentReader reports damaged content as ErrCorruption, and has the next sync replace it.
type attachmentReader struct {
	io.ReadSeekCloser
	handle     *store.Handle
	documentID string
	sha        [32]byte
}

func (r *attachmentReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadSeekCloser.Read(buffer)
	if !errors.Is(err, blob.ErrCorruption) {
		return count, err
	}
	// The file is now quarantined, so opening it marks the document for repair.
	if replacement, openErr := r.handle.OpenAttachment(r.documentID, r.sha); openErr == nil {
		_ = replacement.Close()
	}
	return count, fmt.Errorf("%w: %w", ErrCorruption, err)
}
