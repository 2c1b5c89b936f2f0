package store

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// localWriteCountKey is the metadata key that counts the changes of local documents. A salvage orders tables by it.
const localWriteCountKey = "local-write-count"

// localCountMarker precedes the write count in the value of a local document. Disk formats 1 to 3 have
// none there, and no body starts with it.
const localCountMarker = 0

// localTombstone replaces the body of a deleted local document. A compaction would drop the deletion of
// its key, and a salvage without a manifest could then revive the document from an obsolete table.
const localTombstone = "\x00"

// decodeLocalValue returns the writeCount 0 for a value that has none.
func decodeLocalValue(value []byte) (body []byte, version, writeCount uint64, err error) {
	d := binread.Decoder{Data: value}
	if version = d.ReadUvarint(); len(d.Data) > 0 && d.Data[0] == localCountMarker {
		d.Data = d.Data[1:]
		writeCount = d.ReadUvarint()
	}
	return d.Data, version, writeCount, layout.CheckDecoded(&d, "local document")
}

// commitLocalChange passes the new write count to fill. That is at least the Unix time in milliseconds,
// so it also grows after a rebuild that has lost localWriteCountKey.
func (d *Database) commitLocalChange(fill func(batch kv.Batch, writeCount uint64)) error {
	var storedCount uint64
	if d.localWriteCount.Load() == 0 {
		value, err := d.GetMetadata(localWriteCountKey)
		if err != nil {
			return err
		}
		storedCount, _ = binary.Uvarint(value)
	}
	return d.commitDurably(func(batch kv.Batch) {
		d.localWriteCount.Store(max(d.localWriteCount.Load(), storedCount, uint64(max(0, time.Now().UnixMilli()))) + 1) // under the commit lock
		fill(batch, d.localWriteCount.Load())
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
	body, version, _, err = decodeLocalValue(value)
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
	return h.database.commitLocalChange(func(batch kv.Batch, writeCount uint64) {
		header := binary.AppendUvarint(append(binary.AppendUvarint(nil, version), localCountMarker), writeCount)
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
