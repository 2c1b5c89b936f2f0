package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

const (
	// MaxStagedBytes bounds the staged content of one credential in a database. Beyond it, the
	// items that were written longest ago are deleted.
	MaxStagedBytes = 512 << 20
	// stagedItemOverhead is charged for each item, which bounds their number.
	stagedItemOverhead = 4 << 10
	// stagedContentLifetime exceeds the three weeks that a tablet may stay offline.
	stagedContentLifetime = 30 * 24 * time.Hour
	maxStagedValueBytes   = 256 << 10
)

// A StagedKey names an item of staged content: bytes of an unfinished transfer that a later sync
// session continues. Items belong to a Handle's Access.Name. Losing one only repeats work.
type StagedKey struct {
	// Group is the unit of DeleteStagedGroup. ID is the document, or empty.
	Group, ID, Name string
}

// buildStagedItemPrefix is followed by the offset of each value. The zero is not the start of a revision id.
func (d *Database) buildStagedItemPrefix(namespace string, key StagedKey) []byte {
	return layout.AppendField(layout.AppendField(append(d.buildStagedPrefix(key.ID, namespace), 0), key.Group), key.Name)
}

func decodeStagedItemKey(storageKey []byte) (namespace string, key StagedKey, offset int, isItem bool) {
	d := layout.Decoder{Data: storageKey[layout.KeyPrefixLength:]}
	key.ID, namespace = string(d.ReadField()), string(d.ReadField())
	isItem = d.ReadUvarint() == 0
	key.Group, key.Name = string(d.ReadField()), string(d.ReadField())
	if !isItem || len(d.Data) != 8 {
		return "", StagedKey{}, 0, false
	}
	return namespace, key, int(binary.BigEndian.Uint64(d.Data)), true
}

// WriteStaged stores content at offset in an item; offset 0 replaces the item. Like a Merge, it
// becomes durable with the next fsync.
func (h *Handle) WriteStaged(key StagedKey, offset int, content []byte) error {
	d, namespace := h.database, h.getNamespace()
	if err := d.loadStagedIndex(); err != nil {
		return err
	}
	excessBytes := 0
	if err := d.update([]string{key.ID}, new(durabilityPoint), func(t *transaction) error {
		if offset == 0 {
			if err := t.deleteStagedRange(d.buildStagedItemPrefix(namespace, key)); err != nil {
				return err
			}
		}
		for piece := range slices.Chunk(content, maxStagedValueBytes) {
			t.batch.Set(binary.BigEndian.AppendUint64(d.buildStagedItemPrefix(namespace, key), uint64(offset)), encodeStaged(piece))
			offset += len(piece)
		}
		length, ownerBytes := d.staged.growItem(namespace, key, offset, time.Now())
		t.batch.Set(d.buildStagedIndexKey(namespace, key), encodeStagedLength(length))
		excessBytes = ownerBytes - MaxStagedBytes
		return nil
	}); err != nil || excessBytes <= 0 {
		return err
	}
	excessBytes += MaxStagedBytes / 8 // so that few writes sort the items
	return d.deleteStagedItems(namespace, d.staged.selectItems(namespace, func(_ StagedKey, item stagedItem) bool {
		excessBytes -= item.byteCount
		return excessBytes+item.byteCount > 0
	}))
}

// ReadStaged returns the length of the longest intact prefix of an item, and up to maxBytes of it.
func (h *Handle) ReadStaged(key StagedKey, maxBytes int) (content []byte, length int, err error) {
	d, namespace := h.database, h.getNamespace()
	if err := d.loadStagedIndex(); err != nil || !d.staged.containsItem(namespace, key) {
		return nil, 0, err
	}
	err = d.read(func(r *reader) error {
		return r.scan(kv.NewPrefixRange(d.buildStagedItemPrefix(namespace, key)), func(storageKey, value []byte) error {
			_, _, offset, _ := decodeStagedItemKey(storageKey)
			_, piece, err := decodeStaged(value)
			if err != nil || offset > length {
				return kv.ErrStopIteration
			}
			// Two sessions may have written overlapping values.
			piece = piece[min(len(piece), length-offset):]
			content, length = append(content, piece[:min(len(piece), maxBytes-len(content))]...), length+len(piece)
			return nil
		})
	})
	return content, length, err
}

// ReadStagedFrom returns the next bytes from offset of an item that one WriteStaged stored, or ErrNotFound.
func (h *Handle) ReadStagedFrom(key StagedKey, offset int) (content []byte, err error) {
	skippedBytes := offset % maxStagedValueBytes
	storageKey := binary.BigEndian.AppendUint64(h.database.buildStagedItemPrefix(h.getNamespace(), key), uint64(offset-skippedBytes))
	err = h.database.read(func(r *reader) error {
		return r.scan(kv.NewPrefixRange(storageKey), func(_, value []byte) error {
			_, piece, _ := decodeStaged(value) // A damaged value is empty.
			content = bytes.Clone(piece[min(len(piece), skippedBytes):])
			return nil
		})
	})
	if err == nil && len(content) == 0 {
		err = ErrNotFound
	}
	return content, err
}

// DeleteStaged deletes those of the items that exist.
func (h *Handle) DeleteStaged(keys ...StagedKey) error {
	return cmp.Or(h.database.loadStagedIndex(), h.database.deleteStagedItems(h.getNamespace(), keys))
}

// ListStagedGroup returns the keys of the items of group.
func (h *Handle) ListStagedGroup(group string) ([]StagedKey, error) {
	err := h.database.loadStagedIndex()
	return h.database.staged.listItems(h.getNamespace(), func(owner *stagedOwner) map[StagedKey]struct{} { return owner.byGroup[group] }), err
}

// ListStagedDocument returns the keys of the items of the document id.
func (h *Handle) ListStagedDocument(id string) ([]StagedKey, error) {
	err := h.database.loadStagedIndex()
	return h.database.staged.listItems(h.getNamespace(), func(owner *stagedOwner) map[StagedKey]struct{} { return owner.byID[id] }), err
}

// DeleteStagedGroup deletes every item of group.
func (h *Handle) DeleteStagedGroup(group string) error {
	keys, err := h.ListStagedGroup(group)
	return cmp.Or(err, h.DeleteStaged(keys...))
}

func (d *Database) deleteStagedItems(namespace string, keys []StagedKey) error {
	for _, key := range keys {
		if !d.staged.containsItem(namespace, key) {
			continue
		}
		storageKeys := [][]byte{d.buildStagedIndexKey(namespace, key)}
		if err := d.read(func(r *reader) error {
			return r.scan(kv.NewPrefixRange(d.buildStagedItemPrefix(namespace, key)), func(storageKey, _ []byte) error {
				storageKeys = append(storageKeys, bytes.Clone(storageKey))
				return nil
			})
		}); err != nil {
			return err
		}
		// Unlike a transaction, this commit may use the disk's reserve.
		if err := d.commitKeys(func(batch kv.Batch) {
			for _, storageKey := range storageKeys {
				batch.Delete(storageKey)
			}
		}); err != nil {
			return err
		}
		d.staged.removeItem(namespace, key)
	}
	return nil
}

// expireStagedContent deletes the items that no session has continued for lifetime.
func (d *Database) expireStagedContent(ctx context.Context, lifetime time.Duration) error {
	if err := d.loadStagedIndex(); err != nil {
		return err
	}
	d.staged.mutex.Lock()
	namespaces := slices.Sorted(maps.Keys(d.staged.owners))
	d.staged.mutex.Unlock()
	for _, namespace := range namespaces {
		keys := d.staged.selectItems(namespace, func(_ StagedKey, item stagedItem) bool {
			return time.Since(item.writeTime).Abs() >= lifetime
		})
		if err := cmp.Or(ctx.Err(), d.deleteStagedItems(namespace, keys)); err != nil {
			return err
		}
	}
	return nil
}

// sweepStagedValues deletes expired staged bodies, and content that belongs to no item, as that of
// disk format 2 does. It reads all staged content.
func (d *Database) sweepStagedValues(ctx context.Context) error {
	if err := d.loadStagedIndex(); err != nil {
		return err
	}
	return d.scanPaged(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindStaged)), func(storageKey, value []byte) error {
		stagedAt, _, err := decodeStaged(value)
		isLive := err == nil && time.Since(stagedAt).Abs() < stagedBodyLifetime
		if namespace, key, _, isItem := decodeStagedItemKey(storageKey); isItem {
			isLive = d.staged.containsItem(namespace, key)
		}
		if isLive {
			return ctx.Err()
		}
		d.staged.removalCount.Add(1)
		return d.commitKeys(func(batch kv.Batch) { batch.Delete(storageKey) })
	})
}
