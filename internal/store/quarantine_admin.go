package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
)

// ErrPushDiscarded answers a push whose record was discarded.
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

// ListPendingRecordsOf is ListPendingRecords for one document, oldest first.
func (d *Database) ListPendingRecordsOf(documentID string) (records []PendingRecord) {
	for _, entry := range d.pending.listForDocument(documentID) {
		if entry.isOpen() {
			records = append(records, entry.PendingRecord)
		}
	}
	return records
}

// CountPendingRecords returns the length of ListPendingRecords.
func (d *Database) CountPendingRecords() int { return d.pending.countOpenEntries() }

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

// PendingContent is the push of a pending record.
type PendingContent struct {
	PendingRecord
	// Leaves have their bodies.
	Leaves []revtree.Leaf
	// ClaimedChannels are those that a release which accepts the move makes current. They are nil if the push claims none.
	ClaimedChannels []string

	// paths has the path of each leaf, and blobs the content that the record carries.
	paths [][]revtree.RevisionID
	blobs []revtree.Attachment
}

// ComputeDigest identifies the push of r, as its ID does.
func (r *PendingRecord) ComputeDigest() revtree.Digest { return revtree.Digest(xxh3.HashString(r.ID)) }

// ReadPendingContent returns the record id with its push.
func (d *Database) ReadPendingContent(id string) (PendingContent, error) {
	record, push, err := d.findPush(id)
	if err != nil {
		return PendingContent{PendingRecord: record}, err
	}
	return describePush(record, push)
}

// ReadStoredPushes returns the content of every record of documentID, including those that ListPendingRecords omits.
func (d *Database) ReadStoredPushes(documentID string) (contents []PendingContent, _ error) {
	for _, entry := range d.pending.listForDocument(documentID) {
		if entry.IsDiscarded {
			continue
		}
		push, err := d.loadPush(&entry.PendingRecord)
		if errors.Is(err, ErrNotFound) { // It was deleted since the listing.
			continue
		} else if err != nil {
			return nil, err
		}
		content, err := describePush(entry.PendingRecord, push)
		if err != nil {
			return nil, err
		}
		contents = append(contents, content)
	}
	return contents, nil
}

func describePush(record PendingRecord, push *pendingPush) (PendingContent, error) {
	content := PendingContent{PendingRecord: record}
	content.blobs = push.blobs
	for _, edit := range push.Edits {
		if len(edit.Path) > 0 {
			content.paths = append(content.paths, edit.Path)
			content.Leaves = append(content.Leaves, revtree.Leaf{ID: edit.Path[0], Deleted: edit.Deleted, Channels: edit.Channels, Attachments: edit.Attachments, Body: edit.Body})
		}
		if !edit.Deleted {
			content.ClaimedChannels = edit.Channels
		}
	}
	if push.Transfer == nil {
		return content, nil
	}
	transfer, err := revtree.DecodeTransfer(push.Transfer)
	if err != nil {
		return content, err
	}
	content.ClaimedChannels = transfer.Routing().Channels()
	var state revtree.State
	_, err = state.MergeTransfer(transfer, revtree.Options{
		DocumentID: record.DocumentID, MaxSize: revtree.ScaleLimits(revtree.MergeLimitFactor), Admit: push.restoreBodies,
	})
	for _, leaf := range state.Leaves() {
		content.Leaves, content.paths = append(content.Leaves, *leaf), append(content.paths, state.Path(leaf.ID))
	}
	return content, err
}

// restoreBodies is a revtree.Options.Admit that gives the leaves of p.Transfer their staged bodies.
func (p *pendingPush) restoreBodies(added []*revtree.Leaf, _ []string) error {
	bodies := make(map[revtree.RevisionID][]byte, len(p.Bodies))
	for _, staged := range p.Bodies {
		bodies[staged.Revision] = staged.Body
	}
	for _, leaf := range added {
		if leaf.Body == nil {
			leaf.Body = bodies[leaf.ID]
		}
	}
	return nil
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
	if err := d.writeRecord(&record, nil, nil); err != nil {
		return err
	}
	return d.WaitUntilDurable()
}
