package store

import (
	"cmp"
	"context"
	"slices"

	"github.com/portmere/coppice/internal/blob"
)

// A sender whose copy of an attachment is damaged gets it back from the pending record of its push. The record may
// also have content that a former reader has only referred to, so a sender gets only what it has supplied.

// listSuppliedBlobs returns pendingPush.SuppliedBlobs for the last sender of record, which is that of h.
func (h *Handle) listSuppliedBlobs(record *PendingRecord, push *pendingPush) (supplied [][32]byte) {
	for _, attachment := range push.blobs {
		// The push of a stock peer has only the content of its own request.
		if record.SourceID == "" || h.hasSentBlob(attachment.SHA256) {
			supplied = append(supplied, attachment.SHA256)
		}
	}
	return supplied
}

// openSuppliedContent returns ErrNotFound unless h has supplied the blob for a pending record of id, and that is intact.
func (h *Handle) openSuppliedContent(id string, sha [32]byte) (*blob.Reader, error) {
	d := h.database
	for _, entry := range d.pending.listForDocument(id) {
		if entry.IsDiscarded || len(entry.Senders) == 0 || entry.GetLastSender() != h.access.Name {
			continue
		}
		if push, err := d.loadPush(&entry.PendingRecord); err == nil && slices.Contains(push.SuppliedBlobs, sha) {
			if content, err := d.openBlob(sha); !blob.IsLost(err) {
				return content, err
			}
		}
	}
	return nil, ErrNotFound
}

// NoteWithheldDocument follows an upstream's answer that it has no state of id to send. RecoverMissingContent then requests what id has lost.
func (d *Database) NoteWithheldDocument(id string) {
	if !d.isHub() {
		d.refetches.lost.markWithheld(id)
	}
}

// recoverWithheldContent downloads the lost attachments of the documents that the upstream holds at most in a pending record.
func (d *Database) recoverWithheldContent(ctx context.Context) (err error) {
	handle := d.WithAccess(FullAccess)
	for _, id := range d.refetches.lost.listWithheld() {
		lost, _ := handle.findLostAttachments(id, false)
		for _, attachment := range lost {
			err = cmp.Or(err, d.downloadMissingContent(ctx, d.newRelayHandle(id), AttachmentRequest{ID: id, Attachment: attachment}))
		}
		handle.findLostAttachments(id, true) // It forgets a document that is complete.
	}
	return err
}
