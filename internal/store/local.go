package store

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// localTombstone replaces the body of a deleted local document. A compaction would drop the deletion of
// its key, and a salvage without a manifest could then revive the document from an obsolete table.
const localTombstone = "\x00"

// commitLocalChange passes the new write count to fill. That exceeds minCount and the Unix time in milliseconds,
// so it also grows after a rebuild that has lost layout.LocalWriteCountKey.
func (d *Database) commitLocalChange(minCount uint64, fill func(batch kv.Batch, writeCount uint64)) error {
	var storedCount uint64
	if d.localWriteCount.Load() == 0 {
		value, err := d.GetMetadata(layout.LocalWriteCountKey)
		if err != nil {
			return err
		}
		storedCount, _ = binary.Uvarint(value)
	}
	if err := d.commitKeys(func(batch kv.Batch) {
		d.localWriteCount.Store(max(d.localWriteCount.Load(), storedCount, minCount, uint64(max(0, time.Now().UnixMilli()))) + 1) // under the commit lock
		fill(batch, d.localWriteCount.Load())
		d.addMetadata(batch, []MetadataEntry{{layout.LocalWriteCountKey, binary.AppendUvarint(nil, d.localWriteCount.Load())}})
	}); err != nil {
		return err
	}
	return markUncertainWrite(d.WaitUntilDurable())
}

func (h *Handle) buildLocalKey(id string) []byte {
	return h.database.space.AppendScopedKey(nil, layout.KindLocal, h.getNamespace(), id)
}

// GetLocal returns a local document of this Handle's namespace, or ErrNotFound.
func (h *Handle) GetLocal(id string) (body []byte, version uint64, err error) {
	value, err := h.database.readDurableValue(h.buildLocalKey(id))
	if err != nil {
		return nil, 0, err
	}
	if value == nil {
		return nil, 0, ErrNotFound
	}
	body, version, _, err = layout.DecodeLocalValue(value)
	if err == nil && string(body) == localTombstone {
		return nil, 0, ErrNotFound
	}
	return body, version, err
}

// PutLocal durably stores body under the given version. Like CouchDB, it checks for no conflict.
func (h *Handle) PutLocal(id string, body []byte, version uint64) error {
	if len(id) > document.MaxIDBytes || len(body) > document.MaxBodyBytes {
		return fmt.Errorf("%w: local document has an id of %d bytes and a body of %d bytes, the limits are %d and %d",
			ErrLimitExceeded, len(id), len(body), document.MaxIDBytes, document.MaxBodyBytes)
	}
	if err := h.database.engine.checkWritable(); err != nil && !h.database.engine.hasRoomForCheckpoint(len(body)) {
		return err
	}
	return h.storeLocal(id, body, version)
}

func (h *Handle) storeLocal(id string, body []byte, version uint64) error {
	defer h.database.indexes.LockShared()()
	if h.database.IsSealed() {
		return ErrSealed
	}
	return h.database.commitLocalChange(0, func(batch kv.Batch, writeCount uint64) {
		header := binary.AppendUvarint(append(binary.AppendUvarint(nil, version), layout.LocalCountMarker), writeCount)
		batch.Set(h.buildLocalKey(id), append(header, body...))
	})
}

// hasRoomForCheckpoint lets replicators of CouchDB's protocol copy from a full disk. They leave room for revocations and deletions.
func (e *engine) hasRoomForCheckpoint(bodyBytes int) bool {
	const maxCheckpointBytes, minRemainingBytes = 64 << 10, 4 << 20
	return bodyBytes <= maxCheckpointBytes && e.ReadOnlyCause == nil && e.store.hasFreeBytes(minRemainingBytes)
}

// DeleteLocal durably deletes a local document, or returns ErrNotFound.
func (h *Handle) DeleteLocal(id string) error {
	if _, _, err := h.GetLocal(id); err != nil {
		return err
	}
	return h.storeLocal(id, []byte(localTombstone), 0)
}
