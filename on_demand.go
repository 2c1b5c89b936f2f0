package coppice

import "github.com/portmere/coppice/internal/store"

// AttachmentStatus is the part of [Status] that concerns [Link.OnDemand] and [DB.SetAttachmentsPaused].
type AttachmentStatus struct {
	OnDemand, Paused bool
	// StoredBytes exceeds BudgetBytes while attachments are pinned, or not known to be on two hubs.
	StoredBytes, BudgetBytes int64
	// PendingCount counts the pinned attachments that are not downloaded or, without OnDemand, all such attachments.
	PendingCount int
	// LastError says why the latest download failed, or is "".
	LastError string
	// MissingCount counts the attachments whose content no connected node has, and LastMissing names one of them.
	MissingCount int
	LastMissing  string
}

// IsDownloaded reports whether the content of attachment is on this device.
func (db *DB) IsDownloaded(attachment Attachment) (bool, error) {
	database, err := db.node.Store().Database(db.name)
	return err == nil && !database.Blobs().IsAbsent(attachment.SHA256), err
}

// PinAttachment keeps the named attachment of a document downloaded, or all of its attachments if name is "". It
// returns at once: a continuous link downloads in the background, and [DB.Sync] waits for pinned attachments.
// The pin survives restarts and later revisions, until the document is dropped.
func (db *DB) PinAttachment(id, name string) error {
	return wrapDocumentError("pin", id, db.node.SetPin(db.name, store.Pin{ID: id, Name: name}, true))
}

// UnpinAttachment removes the pin that has the same id and name, if there is one.
func (db *DB) UnpinAttachment(id, name string) error {
	return wrapDocumentError("unpin", id, db.node.SetPin(db.name, store.Pin{ID: id, Name: name}, false))
}

// SetAttachmentsPaused stops or resumes all uploads and downloads of attachments, for example on a metered
// network. Documents still sync, except those that need content to move. A database starts unpaused.
func (db *DB) SetAttachmentsPaused(paused bool) { db.node.SetAttachmentsPaused(paused) }
