package store

import (
	"github.com/portmere/coppice/internal/store/layout"
)

// A lost attachment fails a backup, which raises the alarm and records the reference. Once that alarm is
// acknowledged, backups have a missing marker in place of the content. A failed write of a record only fails one more backup.

func buildReportedLossKey(sha [32]byte, id string) string {
	return layout.ReportedLossPrefix + string(sha[:]) + id
}

// recordReportedLosses follows the scrub of a failed backup, which has found damagedIDs. They may be hidden.
func (d *Database) recordReportedLosses(damagedIDs []string) {
	if d.engine.store.Damage() == nil {
		return
	}
	var entries []MetadataEntry
	for _, id := range damagedIDs {
		_ = d.readLocked(id, func(r *reader, pointer *layout.Header) error {
			if !pointer.IsHeld() {
				return nil
			}
			state, err := r.loadState(id, pointer)
			if err != nil {
				return err
			}
			for sha := range state.CountBlobs() {
				if isLost, _ := r.isBlobLost(sha, id); isLost {
					entries = append(entries, MetadataEntry{Key: buildReportedLossKey(sha, id), Value: []byte{1}})
				}
			}
			return nil
		})
	}
	_ = d.PutMetadata(entries...)
}

// forgetRepairedLosses lets a second loss of the same content fail a backup again.
func (d *Database) forgetRepairedLosses() {
	_ = d.scanAttachmentKeys(layout.ReportedLossPrefix, func(sha [32]byte, id string, _ int64) error {
		var isHidden bool // MayLackContent omits such a document, whose content no node is asked for.
		if err := d.readLocked(id, func(_ *reader, pointer *layout.Header) error {
			isHidden = pointer.IsHidden()
			return nil
		}); err != nil || (isHidden || d.MayLackContent(id)) && d.blobs.IsAbsent(sha) {
			return err
		}
		return d.PutMetadata(MetadataEntry{Key: buildReportedLossKey(sha, id)})
	})
}
