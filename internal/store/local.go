package store

import (
	"encoding/binary"
	"fmt"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// localWriteCountKey is the metadata key that counts the changes of local documents. A salvage orders tables by it.
const localWriteCountKey = "local-write-count"

func (d *Database) commitLocalChange(fill func(kv.Batch)) error {
	var storedCount uint64
	if d.localWriteCount.Load() == 0 {
		value, err := d.GetMetadata(localWriteCountKey)
		if err != nil {
			return err
		}
		storedCount, _ = binary.Uvarint(value)
	}
	return d.commitDurably(func(batch kv.Batch) {
		fill(batch)
		d.localWriteCount.Store(max(d.localWriteCount.Load(), storedCount) + 1) // under the commit lock
		d.addMetadata(batch, []MetadataEntry{{localWriteCountKey, binary.AppendUvarint(nil, d.localWriteCount.Load())}})
	})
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
	d := binread.Decoder{Data: value}
	version = d.ReadUvarint()
	return d.Data, version, layout.CheckDecoded(&d, "local document")
}

// PutLocal durably stores body under the given version. Like CouchDB, it checks for no conflict.
func (h *Handle) PutLocal(id string, body []byte, version uint64) error {
	if len(id) > document.MaxIDBytes || len(body) > document.MaxBodyBytes {
		return fmt.Errorf("%w: local document has an id of %d bytes and a body of %d bytes, the limits are %d and %d",
			ErrLimitExceeded, len(id), len(body), document.MaxIDBytes, document.MaxBodyBytes)
	}
	value := append(binary.AppendUvarint(nil, version), body...)
	if err := h.database.engine.checkWritable(); err != nil && !h.database.engine.hasRoomForCheckpoint(len(body)) {
		return err
	}
	return h.database.commitLocalChange(func(batch kv.Batch) { batch.Set(h.buildLocalKey(id), value) })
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
	return h.database.commitLocalChange(func(batch kv.Batch) { batch.Delete(h.buildLocalKey(id)) })
}
