package store

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
)

// ErrPushDiscarded answers a push whose record was discarded. Its text is part of the sync protocol.
var ErrPushDiscarded = fmt.Errorf("%w: an administrator has discarded it from the quarantine", ErrForbidden)

// ListPendingRecords returns the records that are neither accepted nor discarded, in the order of their IDs. On a hub they are the quarantine.
func (d *Database) ListPendingRecords() (records []PendingRecord) {
	for _, entry := range d.pending.listAll() {
		if entry.isOpen() {
			records = append(records, entry.PendingRecord)
		}
	}
	slices.SortFunc(records, func(a, b PendingRecord) int { return strings.Compare(a.ID, b.ID) })
	return records
}

// FindPendingRecord takes an ID or a storage id. It returns ErrNotFound unless ListPendingRecords has the record.
func (d *Database) FindPendingRecord(id string) (PendingRecord, error) {
	entry, isFound := d.pending.findEntry(strings.TrimPrefix(id, pendingRecordPrefix))
	if !isFound || !entry.isOpen() {
		return PendingRecord{}, fmt.Errorf("pending record %q: %w", id, ErrNotFound)
	}
	return entry.PendingRecord, nil
}

func (d *Database) findPush(id string) (PendingRecord, *pendingPush, error) {
	record, err := d.FindPendingRecord(id)
	if err != nil {
		return record, nil, err
	}
	push, err := d.loadPush(&record)
	return record, push, err
}

// ReadPendingLeaves returns the leaves in the push of the record id, with their bodies.
func (d *Database) ReadPendingLeaves(id string) (leaves []revtree.Leaf, _ error) {
	_, push, err := d.findPush(id)
	if err != nil {
		return nil, err
	}
	for _, edit := range push.Edits {
		if len(edit.Path) > 0 {
			leaves = append(leaves, revtree.Leaf{ID: edit.Path[0], Deleted: edit.Deleted, Channels: edit.Channels, Attachments: edit.Attachments, Body: edit.Body})
		}
	}
	if push.Transfer == nil {
		return leaves, nil
	}
	transfer, err := revtree.DecodeTransfer(push.Transfer)
	if err != nil {
		return nil, err
	}
	for leaf := range transfer.Leaves() {
		leaves = append(leaves, *leaf)
		if index := slices.IndexFunc(push.Bodies, func(staged StagedBody) bool { return staged.Revision == leaf.ID }); index >= 0 {
			leaves[len(leaves)-1].Body = push.Bodies[index].Body
		}
	}
	return leaves, nil
}

// OpenPendingAttachment opens content that the record id carries.
func (d *Database) OpenPendingAttachment(id string, sha [32]byte) (*blob.Reader, error) {
	record, err := d.FindPendingRecord(id)
	if err != nil {
		return nil, err
	}
	return d.WithAccess(FullAccess).WithHidden().OpenAttachment(record.GetStorageID(), sha)
}

// ReleasePendingRecord durably merges the revisions and the channel history of the record id, whatever its senders' grants.
// The document keeps its current channels, unless acceptsMove is set.
func (d *Database) ReleasePendingRecord(id string, acceptsMove bool) error {
	if !d.isHub() {
		return fmt.Errorf("%w: only a hub can release a pending record", ErrInvalidArgument)
	}
	record, push, err := d.findPush(id)
	if err != nil {
		return err
	}
	h := d.newReplayHandle(SenderRights{Access: FullAccess})
	h.replay.isRelease, h.replay.acceptsMove = true, acceptsMove
	if err := h.replayPush(record.DocumentID, push); err != nil {
		return fmt.Errorf("release pending record %s of document %q: %w", id, record.DocumentID, err)
	}
	d.pending.updateEntry(record.ID, func(entry *pendingEntry) { entry.isAccepted = true })
	d.engine.store.RequestPendingReview()
	return d.WaitUntilDurable()
}

// DiscardPendingRecord durably deletes the content of the record id. Its author keeps the edit, which stays refused.
func (d *Database) DiscardPendingRecord(id string) error {
	record, err := d.FindPendingRecord(id)
	if err != nil {
		return err
	}
	record.IsDiscarded, record.ReceivedAt = true, time.Now().UTC()
	if err := d.writeRecord(&record, nil); err != nil {
		return err
	}
	return d.WaitUntilDurable()
}
