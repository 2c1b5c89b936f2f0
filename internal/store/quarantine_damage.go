package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
)

// No upstream returns a record to the node that forwards it. So that node repairs one whose content is lost from its sender.

// removeLostContent lets the record of entry upload again. Without an attachment, the hubs search for that. Without
// its push, the record becomes IsLost, and its sender is asked for the document. isRewritten reports either.
func (d *Database) removeLostContent(entry *pendingEntry) (isRewritten bool, _ error) {
	push, err := d.loadPush(&entry.PendingRecord)
	record := entry.PendingRecord
	if blob.IsLost(err) {
		d.engine.store.RecordDamage(DamageEvent{Problem: fmt.Sprintf("database %q: the pending record of document %q is lost: %v", d.name, record.DocumentID, err)})
		record.IsDiscarded, record.IsLost, record.ReceivedAt = true, true, time.Now().UTC()
		return true, d.writeRecord(&record, nil, nil)
	} else if errors.Is(err, ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	blobCount := len(push.blobs)
	for _, attachment := range push.blobs {
		defer d.blobs.Protect(attachment.SHA256)()
	}
	push.blobs = slices.DeleteFunc(push.blobs, func(attachment revtree.Attachment) bool {
		content, err := d.openBlob(attachment.SHA256)
		if err == nil {
			_ = content.Close()
		}
		return blob.IsLost(err)
	})
	if len(push.blobs) == blobCount {
		return false, nil
	}
	record.IsRefused = false
	return true, d.storeRecord(&record, push)
}
