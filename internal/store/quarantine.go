package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// A push that a node cannot merge becomes a pending record: a hidden document without channels, whose body is a
// recordBody, and whose attachments are the content that the push refers to. So it is uploaded, replicated
// between hubs, backed up and repaired like any hidden document.
//
//  1. Only hubs merge each other's records. Any other receiver stores a record of its own, with one more sender,
//     so a forwarder cannot omit its own name.
//  2. Only a hub judges a record, by repeating the push with its author's grants. What it refuses is the quarantine.
//  3. A node deletes a record once the hubs hold its edits, or a later record of the same senders has them. That of a hub's displaced state replaces none.
//
// See journal/pending-records.md.

const (
	pendingRecordPrefix = "_pending/"
	// pushAttachmentName sorts after the other names, which are hexadecimal digests.
	pushAttachmentName = "push"
	maxPushBytes       = 512 << 20
	// A larger push is an attachment. Fetching one takes a round trip and two fsyncs on each node, and fails if a later record has replaced it.
	maxInlinePushBytes = 32 << 10
	maxPendingSenders  = 8
)

// IsPendingRecordID reports whether id is the document id of a pending record.
func IsPendingRecordID(id string) bool { return strings.HasPrefix(id, pendingRecordPrefix) }

// A PendingSender is a credential or user through which a push has passed.
type PendingSender struct {
	Name string `json:"name"`
	// EnrolledAt is PendingAuthority.GetEnrollment on the node that authenticated Name.
	EnrolledAt int64 `json:"enrolled_at_ms,omitzero"`
	// KeyID is Access.KeyID.
	KeyID string `json:"key_id,omitzero"`
	// GroupsVersion is the time of the latest change of the groups of Name, or of its password, that this node knew.
	GroupsVersion int64 `json:"groups_version,omitzero"`
	// HasNoFormerGrants tells that none from before these two times was in effect on that node, so no hub applies one.
	HasNoFormerGrants bool `json:"no_former_grants,omitzero"`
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
	// AwaitsDocument marks, on a hub, a stock tombstone of an unknown id. See quarantine_tombstones.go.
	AwaitsDocument bool `json:"awaits_document,omitzero"`
	// HasOnlyTombstones marks, on a forwarder, a stock push that has only tombstones. See quarantine_tombstones.go.
	HasOnlyTombstones bool `json:"only_tombstones,omitzero"`
	// IsRepeated marks, on a forwarder, the first push of a sender that an unverified eviction marker covers. See hub_epoch.go.
	IsRepeated bool `json:"repeated,omitzero"`
	// WasCovered marks, on a hub, a forwarded push that the document covered on arrival. It may be a guess of a revision id.
	WasCovered bool `json:"covered,omitzero"`
	// IsDiscarded marks a record without content, which keeps the same push from being stored again.
	IsDiscarded bool `json:"discarded,omitzero"`
	// IsLost accompanies IsDiscarded if damage has taken the content. The same push is then stored again.
	IsLost bool `json:"lost,omitzero"`
	// ByteCount is the size of the push and its attachments, and PushByteCount that of the push alone.
	ByteCount     int64 `json:"-"`
	PushByteCount int64 `json:"-"`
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

// recordBody is the body of a pending record's document.
type recordBody struct {
	PendingRecord `json:",inline"`
	// Push is the encoded pendingPush, unless that is the last attachment or is discarded.
	Push jsontext.Value `json:"push,omitzero"`
}

func decodeRecordBody(storageID string, leaf *revtree.Leaf) (body recordBody, _ error) {
	if err := json.Unmarshal(leaf.Body, &body); err != nil {
		return body, fmt.Errorf("%w: pending record %q: %w", ErrInvalidArgument, storageID, err)
	}
	body.ID = strings.Clone(strings.TrimPrefix(storageID, pendingRecordPrefix))
	body.PushByteCount = int64(len(body.Push))
	body.ByteCount = body.PushByteCount + sumLengths(leaf.Attachments)
	if body.Push == nil {
		body.PushByteCount = sumLengths(leaf.Attachments[max(0, len(leaf.Attachments)-1):])
	}
	return body, document.ValidateID(body.DocumentID)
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

// readPush decodes the push of a record that has attachments. content is recordBody.Push.
func (d *Database) readPush(content []byte, attachments []revtree.Attachment) (_ *pendingPush, err error) {
	if content == nil {
		if content, err = d.readPushAttachment(attachments); err != nil {
			return nil, err
		}
		attachments = attachments[:len(attachments)-1]
	}
	push := &pendingPush{blobs: slices.DeleteFunc(slices.Clone(attachments), func(a revtree.Attachment) bool { return a.RequiresProof })}
	if err := json.Unmarshal(content, push); err != nil {
		return nil, fmt.Errorf("%w: pending push: %w", ErrInvalidArgument, err)
	}
	restoreRepeatedOffers(push.Edits)
	return push, nil
}

func (d *Database) readPushAttachment(attachments []revtree.Attachment) ([]byte, error) {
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
	return content, nil
}

// loadPush reads the push of a stored record.
func (d *Database) loadPush(record *PendingRecord) (*pendingPush, error) {
	h := d.WithAccess(FullAccess).WithHidden()
	var body recordBody
	var attachments []revtree.Attachment
	if err := h.View(record.GetStorageID(), func(stored *Document) error {
		winner, err := stored.LoadLeaf(stored.State.Winner())
		if err != nil || winner.Deleted {
			return cmp.Or(err, ErrNotFound)
		}
		for _, attachment := range winner.Attachments {
			attachment.Name, attachment.ContentType = strings.Clone(attachment.Name), ""
			attachments = append(attachments, attachment)
		}
		body, err = decodeRecordBody(record.GetStorageID(), winner)
		return err
	}); err != nil {
		return nil, err
	}
	if body.IsDiscarded {
		return nil, ErrNotFound
	}
	push, err := d.readPush(body.Push, attachments)
	if err != nil && len(attachments) > 0 {
		// Opening damaged content as an attachment marks the record for repair.
		if content, openErr := h.OpenAttachment(record.GetStorageID(), attachments[len(attachments)-1].SHA256); openErr == nil {
			_ = content.Close()
		}
	}
	return push, err
}

// storeRecord requires that the blobs of push are pinned. Like a Merge, it becomes durable with the next fsync.
func (d *Database) storeRecord(record *PendingRecord, push *pendingPush) error {
	superseded := d.inheritSupersededRecords(record, push)
	encoded := *push
	encoded.Edits = omitRepeatedOffers(push.Edits)
	content, err := json.Marshal(encoded, json.OmitZeroStructFields(true), json.Deterministic(true))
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
	if len(content) > maxInlinePushBytes {
		info, release, err := d.PutBlob(bytes.NewReader(content))
		if err != nil {
			return err
		}
		defer release()
		content, attachments = nil, append(attachments, revtree.Attachment{
			Name: pushAttachmentName, ContentType: contentType, Length: info.Length, SHA256: info.SHA256, MD5: info.MD5, RevisionPosition: 1,
		})
	}
	if err := d.writeRecord(record, content, attachments); err != nil {
		return err
	}
	for index := range superseded {
		if err := d.deleteRecord(&superseded[index]); err != nil {
			return err
		}
	}
	return nil
}

// inheritSupersededRecords returns the records that record replaces, and adds their fingerprints to push.
func (d *Database) inheritSupersededRecords(record *PendingRecord, push *pendingPush) (superseded []pendingEntry) {
	// A peer may get the deletion of the earlier record first, and no sender keeps a copy of a hub's displaced state meanwhile.
	if d.isHub() && len(record.Senders) == 0 && record.SourceID == "" && push.Transfer != nil {
		return nil
	}
	for _, other := range d.pending.listForDocument(record.DocumentID) {
		if other.ID == record.ID || other.IsDiscarded || !slices.Equal(other.Senders, record.Senders) {
			continue
		}
		// Two records with the same edits both stay, or each retry of one would delete the other. So does an unreadable one.
		if earlier, err := d.loadPush(&other.PendingRecord); err == nil && push.supersedes(record.DocumentID, earlier) && !earlier.supersedes(record.DocumentID, push) {
			superseded, push.Transfer = append(superseded, other), revtree.InheritFingerprints(push.Transfer, earlier.Transfer)
		}
	}
	return superseded
}

// writeRecord replaces the leaves of the record's document with one that has record, inlinePush and attachments.
func (d *Database) writeRecord(record *PendingRecord, inlinePush []byte, attachments []revtree.Attachment) error {
	record.Reason = strings.ToValidUTF8(record.Reason, "?")
	body, err := json.Marshal(recordBody{*record, inlinePush})
	if err != nil {
		return err
	}
	return d.updateRecord(record, func(t *transaction, c *change) error {
		if err := t.deleteLiveLeaves(c, "{}"); err != nil {
			return err
		}
		var parent revtree.RevisionID
		if winner := c.state.Winner(); winner != nil {
			parent = winner.ID
		}
		return t.extendRecord(c, parent, revtree.Leaf{Body: body, Attachments: attachments})
	})
}

// deleteRecord leaves a tombstone on a hub, for its peers, and otherwise an eviction marker. It spares a record that was rewritten since entry.
func (d *Database) deleteRecord(entry *pendingEntry) error { return d.deleteRecordAs(entry, "{}") }

// mergedTombstoneBody marks the tombstone of a forwarded record whose push entered the document after the record had arrived.
const mergedTombstoneBody = `{"merged":true}`

// hasMergedTombstone reports whether a hub has deleted the record id with mergedTombstoneBody.
func (d *Database) hasMergedTombstone(id string) (isMerged bool, _ error) {
	err := d.WithAccess(FullAccess).WithHidden().View(pendingRecordPrefix+id, func(stored *Document) error {
		for _, leaf := range stored.State.Leaves() {
			leaf, err := stored.LoadLeaf(leaf)
			if err != nil {
				return err
			}
			isMerged = isMerged || leaf.Deleted && string(leaf.Body) == mergedTombstoneBody
		}
		return nil
	})
	// The sender's record replaces a damaged one.
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorruption) {
		return false, nil
	}
	return isMerged, err
}

func (d *Database) deleteRecordAs(entry *pendingEntry, tombstoneBody string) error {
	return d.updateRecord(&entry.PendingRecord, func(t *transaction, c *change) error {
		if c.previous.Sequence != entry.sequence {
			return nil
		}
		t.mayUseReserve = true
		if d.isHub() {
			return t.deleteLiveLeaves(c, tombstoneBody)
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

func (t *transaction) deleteLiveLeaves(c *change, tombstoneBody string) (err error) {
	for c.state.LiveLeafCount() > 0 && err == nil {
		err = t.extendRecord(c, c.state.Winner().ID, revtree.Leaf{Deleted: true, Body: []byte(tombstoneBody)})
	}
	return err
}

func (t *transaction) extendRecord(c *change, parent revtree.RevisionID, leaf revtree.Leaf) error {
	leaf.ID = document.ComputeRevisionID(parent, leaf.Deleted, leaf.Body, leaf.Attachments)
	c.isModified, c.hasOwnEdit = true, true
	return c.state.Edit(parent, leaf, t.buildOptions(c, nil))
}
