package store

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/store/backup"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

const (
	// legacyPendingPrefix precedes Access.Name in the staging namespace in which release 0.4.0 keeps the revisions of stock
	// peers that it has refused. The Group of an item is the document id. Such an item may be the only copy of its edit.
	legacyPendingPrefix = "\x00pending "
	// legacyAttestationPrefix is the metadata namespace of the signed channel histories of releases up to 0.4.0.
	legacyAttestationPrefix = "attestation/"
)

// legacyPendingRevision is the content of one item.
type legacyPendingRevision struct {
	ReceivedAt time.Time `json:"received_at"`
	Edit       Edit      `json:"edit"`
}

// convertPendingRevisions turns the items under legacyPendingPrefix into one pending record for each sender and document.
func (d *Database) convertPendingRevisions() (err error) {
	if err := d.staging.loadIndex(); err != nil {
		return err
	}
	for _, namespace := range d.staging.index.listNamespaces() {
		senderName, isPending := strings.CutPrefix(namespace, legacyPendingPrefix)
		if !isPending {
			continue
		}
		staging := Staging{&d.staging, namespace}
		for _, key := range d.staging.index.selectItems(namespace, func(StagedKey, stagedItem) bool { return true }) {
			if failure := d.convertPendingDocument(staging, senderName, key.Group); failure != nil {
				err = cmp.Or(err, fmt.Errorf("convert the pending revisions of document %q from %q: %w", key.Group, senderName, failure))
			}
		}
	}
	return err
}

// convertPendingDocument deletes the items of id once their record is durable. A repetition derives the same record id.
func (d *Database) convertPendingDocument(staging Staging, senderName, id string) error {
	keys, err := staging.ListGroup(id)
	if err != nil || len(keys) == 0 {
		return err
	}
	record := PendingRecord{
		DocumentID: id, Senders: []PendingSender{{Name: senderName}},
		Reason: "a release before 0.6.0 has refused the revision", IsRefused: d.isHub(),
	}
	push := new(pendingPush)
	var revisions []string
	var releases []func()
	defer func() { releaseAll(releases) }()
	for _, key := range keys {
		content, _, err := staging.ReadItem(key, MaxStagedBytes)
		if err != nil {
			return err
		}
		var pending legacyPendingRevision
		if err := json.Unmarshal(content, &pending); err != nil || len(pending.Edit.Path) == 0 {
			d.engine.store.options.Logger.Warn("discarding a damaged pending revision", "database", d.name, "document", id, "item", key.Name)
			continue
		}
		// A revocation after any of the revisions must apply to the record.
		if record.ReceivedAt.IsZero() || pending.ReceivedAt.Before(record.ReceivedAt) {
			record.ReceivedAt = pending.ReceivedAt.UTC().Truncate(time.Millisecond)
		}
		push.Edits, revisions = append(push.Edits, pending.Edit), append(revisions, pending.Edit.Path[0].String())
		for _, attachment := range pending.Edit.Attachments {
			if releases = append(releases, d.blobs.Protect(attachment.SHA256)); !attachment.RequiresProof && !d.blobs.IsAbsent(attachment.SHA256) {
				push.blobs = append(push.blobs, attachment)
			}
		}
	}
	record.ID = computeRecordID(senderName, id, strings.Join(revisions, " "))
	if _, isStored := d.pending.findEntry(record.ID); !isStored && len(push.Edits) > 0 {
		if err := d.storeRecord(&record, push); err != nil {
			return err
		}
	}
	if err := d.WaitUntilDurable(); err != nil {
		return err
	}
	return staging.DeleteItems(keys...)
}

// deleteAttestations deletes the stored attestations, and the private key that signed them. It writes nothing if there are none.
func (d *Database) deleteAttestations() error {
	var ranges []kv.Range
	for _, prefix := range []string{legacyAttestationPrefix, backup.AttestationKeyKey} {
		bounds := kv.NewPrefixRange(d.space.AppendKey(nil, layout.KindMetadata, prefix))
		if err := d.read(func(r *reader) error {
			return r.scan(bounds, func(_, _ []byte) error {
				ranges = append(ranges, bounds)
				return kv.ErrStopIteration
			})
		}); err != nil {
			return err
		}
	}
	if len(ranges) == 0 {
		return nil
	}
	return d.commitDurably(func(batch kv.Batch) {
		for _, bounds := range ranges {
			batch.DeleteRange(bounds.Lower, bounds.Upper)
		}
	})
}
