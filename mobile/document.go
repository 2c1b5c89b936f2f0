package mobile

import (
	"errors"
	"io"
	"os"

	"github.com/portmere/coppice"
)

// Document is one current revision of a document.
type Document struct{ document coppice.Document }

// GetID returns the id.
func (d *Document) GetID() string { return d.document.ID }

// GetRevision returns the parent of the next edit.
func (d *Document) GetRevision() string { return d.document.Revision }

// GetBody returns a JSON object.
func (d *Document) GetBody() string { return string(d.document.Body) }

// HasConflicts tells that the document has other live leaves, or a delete conflict.
func (d *Document) HasConflicts() bool { return d.document.HasConflicts }

// HasDeleteConflict tells that one node deleted the document while another edited it.
func (d *Document) HasDeleteConflict() bool { return d.document.HasDeleteConflict }

// HasChannelConflict tells that no live leaf names the current channels of the document.
func (d *Document) HasChannelConflict() bool { return d.document.HasChannelConflict }

// CountAttachments returns the number of attachments.
func (d *Document) CountAttachments() int { return len(d.document.Attachments) }

// GetAttachment describes the attachment at index.
func (d *Document) GetAttachment(index int) (*Attachment, error) {
	a, err := getItem(d.document.Attachments, index)
	return &Attachment{a.Name, a.ContentType, a.Length}, err
}

// Attachment describes a file that belongs to a revision.
type Attachment struct {
	Name, ContentType string
	Length            int64
}

// A DocumentList is a list of documents.
type DocumentList struct{ documents []coppice.Document }

// NewDocumentList returns an empty list.
func NewDocumentList() *DocumentList { return new(DocumentList) }

// Add appends document.
func (l *DocumentList) Add(document *Document) error {
	if document == nil {
		return newNilError("document")
	}
	l.documents = append(l.documents, document.document)
	return nil
}

// Size returns the number of documents.
func (l *DocumentList) Size() int { return len(l.documents) }

// Get returns the document at index.
func (l *DocumentList) Get(index int) (*Document, error) {
	document, err := getItem(l.documents, index)
	return &Document{document}, err
}

// Get returns the winning revision.
func (db *DB) Get(id string) (*Document, error) {
	document, err := db.db.Get(id)
	return &Document{document}, err
}

// Put replaces the revision parent, or creates the document if parent is "", and returns the new revision.
func (db *DB) Put(id, parent, body string) (string, error) {
	return db.db.Put(id, parent, []byte(body))
}

// Delete replaces the revision parent with a tombstone.
func (db *DB) Delete(id, parent string) (string, error) { return db.db.Delete(id, parent) }

// AttachmentChanges lists the files that Save adds and the attachments that it removes.
type AttachmentChanges struct{ changes []attachmentChange }

type attachmentChange struct {
	coppice.NewAttachment
	path *string // nil for a removal
}

// NewAttachmentChanges returns an empty list.
func NewAttachmentChanges() *AttachmentChanges { return new(AttachmentChanges) }

// AddFile adds or replaces an attachment with the content of the file at path, and returns the list.
func (c *AttachmentChanges) AddFile(name, contentType, path string) *AttachmentChanges {
	c.changes = append(c.changes, attachmentChange{coppice.NewAttachment{Name: name, ContentType: contentType}, &path})
	return c
}

// Remove removes an attachment, and returns the list.
func (c *AttachmentChanges) Remove(name string) *AttachmentChanges {
	c.changes = append(c.changes, attachmentChange{NewAttachment: coppice.NewAttachment{Name: name}})
	return c
}

// Save is Put with changes of the attachments, as one revision.
func (db *DB) Save(id, parent, body string, changes *AttachmentChanges) (string, error) {
	if changes == nil {
		return "", newNilError("changes")
	}
	var attachments []coppice.NewAttachment
	for _, change := range changes.changes {
		if change.path != nil {
			file, err := os.Open(*change.path)
			if err != nil {
				return "", err
			}
			defer file.Close()
			change.Content = file
		}
		attachments = append(attachments, change.NewAttachment)
	}
	return db.db.Save(id, parent, []byte(body), attachments...)
}

// An AttachmentReader reads one attachment, and must be closed.
type AttachmentReader struct{ content io.ReadSeekCloser }

// OpenAttachment opens the named attachment of document.
func (db *DB) OpenAttachment(document *Document, name string) (*AttachmentReader, error) {
	return db.FetchAttachment(document, name, nil)
}

// FetchAttachment is OpenAttachment with a download that can be cancelled.
func (db *DB) FetchAttachment(document *Document, name string, cancellation *Cancellation) (*AttachmentReader, error) {
	if document == nil {
		return nil, newNilError("document")
	}
	content, err := db.db.OpenAttachmentContext(cancellation.getContext(), document.document, name)
	return &AttachmentReader{content}, err
}

// Read returns up to maxLength further bytes, and nil at the end.
func (r *AttachmentReader) Read(maxLength int) ([]byte, error) {
	return io.ReadAll(io.LimitReader(r.content, int64(maxLength)))
}

// CopyToFile creates or replaces the file at path with the rest of the content.
func (r *AttachmentReader) CopyToFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, r.content)
	return errors.Join(err, file.Close())
}

// Close releases the attachment.
func (r *AttachmentReader) Close() error { return r.content.Close() }

// ListConflicts returns the ids of the conflicted documents of channel, or of all if channel is "".
func (db *DB) ListConflicts(channel string) (*StringList, error) {
	ids := NewStringList()
	for id, err := range db.db.Conflicts(channel) {
		if err != nil {
			return nil, err
		}
		ids.Add(id)
	}
	return ids, nil
}

// GetLeaves returns the live leaves, winner first.
func (db *DB) GetLeaves(id string) (*DocumentList, error) {
	leaves, err := db.db.GetLeaves(id)
	return &DocumentList{leaves}, err
}

// Resolve replaces the first of leaves with body, deletes the others, and keeps the attachments of all.
func (db *DB) Resolve(leaves *DocumentList, body string) (string, error) {
	if leaves == nil {
		return "", newNilError("leaves")
	}
	return db.db.Resolve(leaves.documents, []byte(body))
}
