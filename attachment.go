package coppice

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/document"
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

// viewParent visits the leaf that a write extends. It returns ErrConflict if there is none.
func (db *DB) viewParent(id string, parent revtree.RevisionID, visit func(*store.Document, *revtree.Leaf) error) error {
	err := db.viewDocument(id, func(stored *store.Document) error {
		leaf := stored.State.Leaf(parent)
		if leaf == nil {
			return ErrConflict
		}
		return visit(stored, leaf)
	})
	if errors.Is(err, ErrNotFound) {
		return ErrConflict
	}
	return err
}

func convertToStubs(attachments []revtree.Attachment) []store.AttachmentStub {
	var stubs []store.AttachmentStub
	for _, a := range attachments {
		stubs = append(stubs, store.AttachmentStub{Name: a.Name})
	}
	return stubs
}

func (db *DB) listAttachmentStubs(id string, parent revtree.RevisionID) (stubs []store.AttachmentStub, err error) {
	err = db.viewParent(id, parent, func(_ *store.Document, leaf *revtree.Leaf) error {
		stubs = convertToStubs(leaf.Attachments)
		return nil
	})
	return stubs, err
}

// prepareAttachmentEdit returns an edit that keeps the body of parent and all its attachments but name.
func (db *DB) prepareAttachmentEdit(id, parent, name string) (edit store.Edit, hadAttachment bool, err error) {
	edit.ID = id
	if edit.Parent, err = parseRevision(parent); err != nil {
		return edit, false, err
	}
	err = db.viewParent(id, edit.Parent, func(stored *store.Document, leaf *revtree.Leaf) error {
		if leaf.Deleted {
			return ErrNotFound
		}
		leaf, err := stored.LoadLeaf(leaf)
		if err != nil {
			return err
		}
		edit.Body, edit.Channels = bytes.Clone(leaf.Body), slices.Clone(leaf.Channels)
		edit.AttachmentStubs = slices.DeleteFunc(convertToStubs(leaf.Attachments), func(stub store.AttachmentStub) bool { return stub.Name == name })
		hadAttachment = len(edit.AttachmentStubs) < len(leaf.Attachments)
		return nil
	})
	return edit, hadAttachment, err
}

func (db *DB) commitEdit(edit store.Edit) (string, error) {
	handle, err := db.getHandle()
	if err != nil {
		return "", err
	}
	written, err := handle.Write([]store.Edit{edit})
	if err != nil {
		return "", err
	}
	result := convertWriteResult(edit.ID, written[0])
	return result.Revision, result.Err
}

// PutAttachment streams content, up to 1 GiB, into a new revision that replaces parent.
// The revision keeps the body and the other attachments.
func (db *DB) PutAttachment(id, parent, name, contentType string, content io.Reader) (revision string, err error) {
	contentType = cmp.Or(contentType, document.DefaultContentType)
	if err := document.ValidateAttachment(name, contentType, 0); err != nil {
		return "", wrapInvalid(err)
	}
	edit, _, err := db.prepareAttachmentEdit(id, parent, name)
	if err != nil {
		return "", wrapDocumentError("write", id, err)
	}
	handle, err := db.getHandle()
	if err != nil {
		return "", err
	}
	info, release, err := handle.Database().PutBlob(content)
	if err != nil {
		return "", wrapDocumentError("write", id, fmt.Errorf("attachment %q: %w", name, err))
	}
	defer release()
	edit.Attachments = []revtree.Attachment{{Name: name, ContentType: contentType, Length: info.Length, SHA256: info.SHA256, MD5: info.MD5}}
	return db.commitEdit(edit)
}

// DeleteAttachment replaces parent with a revision that lacks the named attachment.
func (db *DB) DeleteAttachment(id, parent, name string) (revision string, err error) {
	edit, hadAttachment, err := db.prepareAttachmentEdit(id, parent, name)
	if err == nil && !hadAttachment {
		err = fmt.Errorf("attachment %q: %w", name, ErrNotFound)
	}
	if err != nil {
		return "", wrapDocumentError("write", id, err)
	}
	return db.commitEdit(edit)
}

// OpenAttachment opens the named attachment of d. It returns [ErrNotFound] if d has none
// of that name, or if no current leaf has that content any more.
func (db *DB) OpenAttachment(d Document, name string) (io.ReadSeekCloser, error) {
	handle, err := db.getHandle()
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(d.Attachments, func(a Attachment) bool { return a.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("open attachment %q of document %q: %w", name, d.ID, ErrNotFound)
	}
	reader, err := handle.OpenAttachment(d.ID, d.Attachments[index].SHA256)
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
