package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// A push that a node cannot merge becomes a pending record: a hidden document without channels, whose body is a
// PendingRecord, and whose attachments are the push and the content that it refers to. So it is uploaded, replicated
// between hubs, backed up and repaired like any hidden document.
//
//  1. Only hubs merge each other's records. Any other receiver stores a record of its own, with one more sender,
//     so a forwarder cannot omit its own name.
//  2. Only a hub judges a record, by repeating the push with its author's grants. What it refuses is the quarantine.
//  3. A node deletes a record once the hubs hold its edits, or a later record of the same senders has them.
//
// See journal/pending-records.md.

const (
	pendingRecordPrefix = "_pending/"
	// pushAttachmentName sorts after the other names, which are hexadecimal digests.
	pushAttachmentName = "push"
	maxPushBytes       = 512 << 20
	maxPendingSenders  = 8
)

// IsPendingRecordID reports whether id is the document id of a pending record.
func IsPendingRecordID(id string) bool { return strings.HasPrefix(id, pendingRecordPrefix) }

// A PendingSender is a credential or user through which a push has passed.
type PendingSender struct {
	Name string `json:"name"`
	// EnrolledAt is PendingAuthority.GetEnrollment on the node that authenticated Name.
	EnrolledAt int64 `json:"enrolled_at_ms,omitzero"`
}

// A PendingRecord describes a push that is not merged.
type PendingRecord struct {
	// ID is the same on every hub.
	ID         string `json:"-"`
	DocumentID string `json:"document"`
	// Senders lists the author and then each forwarder. It is empty for the node's own state, and on a hub for that of any hub.
	Senders []PendingSender `json:"senders"`
	// SourceID is the document id under which the last sender holds the push. It is empty for a stock peer.
	SourceID   string    `json:"source,omitzero"`
	ReceivedAt time.Time `json:"received_at"`
	// Reason and IsRefused are the latest verdict. Only the first is stored. Without IsRefused, the record awaits a hub.
	Reason    string `json:"reason"`
	IsRefused bool   `json:"refused,omitzero"`
	// IsDiscarded marks a record without content, which keeps the same push from being stored again.
	IsDiscarded bool `json:"discarded,omitzero"`
	// ByteCount is the size of the push and its attachments.
	ByteCount int64 `json:"-"`
}

// computeRecordID derives PendingRecord.ID. pushKey tells the pushes of one sender and document apart.
func computeRecordID(senderName, sourceID, pushKey string) string {
	digest := sha256.Sum256(append(layout.AppendField(layout.AppendField(nil, senderName), sourceID), pushKey...))
	return hex.EncodeToString(digest[:16])
}

// GetStorageID returns the id of the document that holds r.
func (r *PendingRecord) GetStorageID() string { return pendingRecordPrefix + r.ID }

// GetLastSender returns the name from which this node or its peer received the push, or "".
func (r *PendingRecord) GetLastSender() string {
	if len(r.Senders) == 0 {
		return ""
	}
	return r.Senders[len(r.Senders)-1].Name
}

func decodePendingRecord(storageID string, leaf *revtree.Leaf) (record PendingRecord, _ error) {
	if err := json.Unmarshal(leaf.Body, &record); err != nil {
		return record, fmt.Errorf("%w: pending record %q: %w", ErrInvalidArgument, storageID, err)
	}
	record.ID = strings.Clone(strings.TrimPrefix(storageID, pendingRecordPrefix))
	record.ByteCount = sumLengths(leaf.Attachments)
	return record, document.ValidateID(record.DocumentID)
}

func sumLengths(attachments []revtree.Attachment) (byteCount int64) {
	for _, attachment := range attachments {
		byteCount += attachment.Length
	}
	return byteCount
}

// A pendingPush has either a whole native Transfer with the Bodies that it omits, or the Edits of a stock peer.
type pendingPush struct {
	Transfer []byte       `json:"transfer,omitempty"`
	Bodies   []StagedBody `json:"bodies,omitempty"`
	Edits    []Edit       `json:"edits,omitempty"`
	// blobs lists the content that the senders have supplied, or may read.
	blobs []revtree.Attachment
}

// supersedes reports whether p has every revision of earlier, or a descendant of it.
func (p *pendingPush) supersedes(documentID string, earlier *pendingPush) bool {
	if earlier.Transfer == nil {
		return !slices.ContainsFunc(earlier.Edits, func(old Edit) bool {
			return !slices.ContainsFunc(p.Edits, func(edit Edit) bool {
				return len(old.Path) > 0 && slices.Contains(edit.Path, old.Path[0])
			})
		})
	}
	transfer, err := revtree.DecodeTransfer(p.Transfer)
	old, oldErr := revtree.DecodeTransfer(earlier.Transfer)
	return err == nil && oldErr == nil && transfer.VersionVector().Proves(documentID, old.VersionVector())
}

// readPush reads the push among the attachments of a record.
func (d *Database) readPush(attachments []revtree.Attachment) (*pendingPush, error) {
	last := len(attachments) - 1
	if last < 0 || attachments[last].Name != pushAttachmentName || attachments[last].Length > maxPushBytes {
		return nil, fmt.Errorf("%w: the pending record has no push of at most %d bytes", ErrInvalidArgument, maxPushBytes)
	}
	if attachments[last].RequiresProof {
		return nil, fmt.Errorf("read a pending push: %w", ErrContentMissing)
	}
	reader, err := d.openBlob(attachments[last].SHA256)
	if err != nil {
		return nil, fmt.Errorf("read a pending push: %w", err)
	}
	content, err := io.ReadAll(reader)
	if err = errors.Join(err, reader.Close()); err != nil {
		return nil, fmt.Errorf("read a pending push: %w", err)
	}
	push := &pendingPush{blobs: slices.DeleteFunc(slices.Clone(attachments[:last]), func(a revtree.Attachment) bool { return a.RequiresProof })}
	if err := json.Unmarshal(content, push); err != nil {
		return nil, fmt.Errorf("%w: pending push: %w", ErrInvalidArgument, err)
	}
	return push, nil
}

// loadPush reads the push of a stored record.
func (d *Database) loadPush(record *PendingRecord) (*pendingPush, error) {
	h := d.WithAccess(FullAccess).WithHidden()
	var attachments []revtree.Attachment
	if err := h.View(record.GetStorageID(), func(stored *Document) error {
		for _, attachment := range stored.State.Winner().Attachments {
			attachment.Name, attachment.ContentType = strings.Clone(attachment.Name), ""
			attachments = append(attachments, attachment)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	if len(attachments) == 0 {
		return nil, ErrNotFound
	}
	push, err := d.readPush(attachments)
	if err != nil {
		// Opening damaged content as an attachment marks the record for repair.
		if content, openErr := h.OpenAttachment(record.GetStorageID(), attachments[len(attachments)-1].SHA256); openErr == nil {
			_ = content.Close()
		}
	}
	return push, err
}

// storeRecord requires that the blobs of push are pinned. Like a Merge, it becomes durable with the next fsync.
func (d *Database) storeRecord(record *PendingRecord, push *pendingPush) error {
	content, err := json.Marshal(push, json.OmitZeroStructFields(true), json.Deterministic(true))
	if err != nil {
		return err
	}
	const contentType = "application/octet-stream"
	var attachments []revtree.Attachment
	for _, blob := range push.blobs {
		blob.Name, blob.ContentType, blob.RevisionPosition, blob.RequiresProof = hex.EncodeToString(blob.SHA256[:]), contentType, 1, false
		attachments = append(attachments, blob)
	}
	slices.SortFunc(attachments, func(a, b revtree.Attachment) int { return strings.Compare(a.Name, b.Name) })
	attachments = slices.CompactFunc(attachments, func(a, b revtree.Attachment) bool { return a.Name == b.Name })
	if len(content) > maxPushBytes || len(attachments) >= document.MaxAttachmentCount {
		return fmt.Errorf("%w: %s; with %d bytes and %d attachments it exceeds the size of a pending record, so only its sender keeps it",
			ErrForbidden, record.Reason, len(content), len(attachments))
	}
	info, release, err := d.PutBlob(bytes.NewReader(content))
	if err != nil {
		return err
	}
	defer release()
	attachments = append(attachments, revtree.Attachment{
		Name: pushAttachmentName, ContentType: contentType, Length: info.Length, SHA256: info.SHA256, MD5: info.MD5, RevisionPosition: 1,
	})
	if err := d.writeRecord(record, attachments); err != nil {
		return err
	}
	return d.deleteSupersededRecords(record, push)
}

func (d *Database) deleteSupersededRecords(record *PendingRecord, push *pendingPush) error {
	for _, other := range d.pending.listForDocument(record.DocumentID) {
		if other.ID == record.ID || other.IsDiscarded || !slices.Equal(other.Senders, record.Senders) {
			continue
		}
		// Two records with the same edits both stay, or each retry of one would delete the other. So does an unreadable one.
		if earlier, err := d.loadPush(&other.PendingRecord); err == nil && push.supersedes(record.DocumentID, earlier) && !earlier.supersedes(record.DocumentID, push) {
			if err := d.deleteRecord(&other.PendingRecord); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeRecord replaces the leaves of the record's document with one that has record and attachments.
func (d *Database) writeRecord(record *PendingRecord, attachments []revtree.Attachment) error {
	record.Reason = strings.ToValidUTF8(record.Reason, "?")
	body, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return d.updateRecord(record, func(t *transaction, c *change) error {
		if err := t.deleteLiveLeaves(c); err != nil {
			return err
		}
		var parent revtree.RevisionID
		if winner := c.state.Winner(); winner != nil {
			parent = winner.ID
		}
		return t.extendRecord(c, parent, revtree.Leaf{Body: body, Attachments: attachments})
	})
}

// deleteRecord leaves a tombstone on a hub, for its peers, and otherwise an eviction marker.
func (d *Database) deleteRecord(record *PendingRecord) error {
	return d.updateRecord(record, func(t *transaction, c *change) error {
		t.mayUseReserve = true
		if d.isHub() {
			return t.deleteLiveLeaves(c)
		}
		t.replaceWithEvictionMarker(c)
		return nil
	})
}

func (d *Database) updateRecord(record *PendingRecord, mutate func(*transaction, *change) error) error {
	id := record.GetStorageID()
	return d.update([]string{id}, new(durabilityPoint), func(t *transaction) error {
		c := t.byID[id]
		if err := t.load(c); err != nil {
			return err
		}
		c.refetch.action = refetchClear
		return mutate(t, c)
	})
}

func (t *transaction) deleteLiveLeaves(c *change) (err error) {
	for c.state.LiveLeafCount() > 0 && err == nil {
		err = t.extendRecord(c, c.state.Winner().ID, revtree.Leaf{Deleted: true, Body: []byte("{}")})
	}
	return err
}

func (t *transaction) extendRecord(c *change, parent revtree.RevisionID, leaf revtree.Leaf) error {
	leaf.ID = document.ComputeRevisionID(parent, leaf.Deleted, leaf.Body, leaf.Attachments)
	c.isModified, c.hasOwnEdit = true, true
	return c.state.Edit(parent, leaf, t.buildOptions(c, nil))
}
