package store

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/portmere/coppice/internal/store/kv"
)

// AttachmentRetention is how long a server with on-demand nodes keeps content that a document has lost. An offline
// edit on such a node may still refer to it, and a hub accepts that edit only with the content.
const AttachmentRetention = 30 * 24 * time.Hour

// HasOnDemandNodes reports whether NoteOnDemandNodes was ever called.
func (st *settingsStore) HasOnDemandNodes() bool { return st.settings.Load().HasOnDemandNodes }

// NoteOnDemandNodes durably records that other nodes hold leaves of this database without their attachments.
func (st *settingsStore) NoteOnDemandNodes() error {
	return st.updateSettings(func(s *settings) error {
		s.HasOnDemandNodes = true
		return nil
	})
}

// replaceReference accompanies the deletion of the reference of c to the blob. A depot retains content
// too, because a document may gain and lose it before any hub has seen it. A drop proves only that the hubs hold a descendant.
func (t *transaction) replaceReference(c *change, sha [32]byte) {
	d := t.database
	if !d.isHub() {
		// After a failed read, retaining is the safe choice.
		length, _ := t.reader.readUpstreamMarker(sha, c.id)
		t.batch.Delete(d.buildAttachmentKey(upstreamMarkerPrefix, sha, c.id))
		if length >= 0 || d.engine.store.options.Profile == ProfileTablet {
			return
		}
	}
	if d.HasOnDemandNodes() {
		t.batch.Set(d.buildAttachmentKey(retainedPrefix, sha, c.id), binary.AppendUvarint(nil, uint64(time.Now().Unix())))
	}
}

func (r *reader) isRetainedFor(sha [32]byte, id string) (bool, error) {
	return r.containsKey(r.database.buildAttachmentKey(retainedPrefix, sha, id))
}

func (r *reader) isRetained(sha [32]byte) (bool, error) {
	return r.containsPrefix(r.database.buildAttachmentKey(retainedPrefix, sha, ""))
}

// expireRetainedBlobs ends each retention after AttachmentRetention, or at once if files leave no room for new attachments.
func (d *Database) expireRetainedBlobs(ctx context.Context) error {
	retention := AttachmentRetention
	if !d.blobs.HasBucket() && d.engine.store.checkSpace(0, spaceForDownloadStart) != nil {
		retention = 0
	}
	isExpired := func(seconds int64) bool { return retention == 0 || time.Since(time.Unix(seconds, 0)) >= retention }
	return d.scanAttachmentKeys(retainedPrefix, func(sha [32]byte, id string, seconds int64) error {
		if !isExpired(seconds) {
			return ctx.Err()
		}
		// The document may have gained and lost the blob again since the scan.
		defer d.locks.unlock(d.locks.lock([]string{id}))
		key := d.buildAttachmentKey(retainedPrefix, sha, id)
		value, err := d.readDurableValue(key)
		if current, _ := binary.Uvarint(value); err != nil || !isExpired(int64(current)) {
			return err
		}
		return d.commitKeys(func(batch kv.Batch) {
			batch.Delete(key)
			d.blobIndex.setCandidate(batch, sha, d.blobIndex.newCandidate(time.Time{}))
		})
	})
}
