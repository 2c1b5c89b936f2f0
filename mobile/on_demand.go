package mobile

import (
	"fmt"

	"github.com/portmere/coppice"
)

// AttachmentStatus is the part of Status that concerns Link.OnDemand and SetAttachmentsPaused.
type AttachmentStatus struct {
	OnDemand, Paused         bool
	StoredBytes, BudgetBytes int64
	PendingCount             int
	LastError                string
	MissingCount             int
	LastMissing              string
}

// IsDownloaded reports whether the content of the named attachment of document is on this device.
func (db *DB) IsDownloaded(document *Document, name string) (bool, error) {
	if document == nil {
		return false, newNilError("document")
	}
	for _, attachment := range document.document.Attachments {
		if attachment.Name == name {
			return db.db.IsDownloaded(attachment)
		}
	}
	return false, fmt.Errorf("attachment %q: %w", name, coppice.ErrNotFound)
}

// PinAttachment keeps the named attachment of a document downloaded, or all of them if name is "".
func (db *DB) PinAttachment(id, name string) error { return db.db.PinAttachment(id, name) }

// UnpinAttachment removes the pin that has the same id and name.
func (db *DB) UnpinAttachment(id, name string) error { return db.db.UnpinAttachment(id, name) }

// SetAttachmentsPaused stops or resumes all uploads and downloads of attachments.
func (db *DB) SetAttachmentsPaused(paused bool) { db.db.SetAttachmentsPaused(paused) }
