package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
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

// stagedIndex lists the staged items in memory, so that looking for an absent one reads nothing.
type stagedIndex struct {
	isLoaded     atomic.Bool
	removalCount atomic.Uint64
	mutex        sync.Mutex
	owners       map[string]*stagedOwner // by namespace
}

type stagedOwner struct {
	items     map[StagedKey]stagedItem
	byteCount int
}

type stagedItem struct {
	byteCount int
	writeTime time.Time
}

// growItem records that an item has at least length bytes, and returns the total of its owner.
func (x *stagedIndex) growItem(namespace string, key StagedKey, length int, writeTime time.Time) (ownerBytes int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.owners == nil {
		x.owners = make(map[string]*stagedOwner)
	}
	if x.owners[namespace] == nil {
		x.owners[namespace] = &stagedOwner{items: make(map[StagedKey]stagedItem)}
	}
	owner := x.owners[namespace]
	previousBytes := owner.items[key].byteCount
	item := stagedItem{max(previousBytes, length+stagedItemOverhead), writeTime}
	owner.items[key], owner.byteCount = item, owner.byteCount+item.byteCount-previousBytes
	return owner.byteCount
}

func (x *stagedIndex) removeItem(namespace string, key StagedKey) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if owner := x.owners[namespace]; owner != nil {
		x.removalCount.Add(1)
		owner.byteCount -= owner.items[key].byteCount
		if delete(owner.items, key); len(owner.items) == 0 {
			delete(x.owners, namespace)
		}
	}
}

func (x *stagedIndex) containsItem(namespace string, key StagedKey) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.owners[namespace] != nil && x.owners[namespace].items[key].byteCount > 0
}

// selectItems passes the items of namespace to isSelected, oldest first.
func (x *stagedIndex) selectItems(namespace string, isSelected func(StagedKey, stagedItem) bool) []StagedKey {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	owner := x.owners[namespace]
	if owner == nil {
		return nil
	}
	keys := slices.SortedFunc(maps.Keys(owner.items), func(a, b StagedKey) int {
		return cmp.Or(owner.items[a].writeTime.Compare(owner.items[b].writeTime), cmp.Compare(a.ID, b.ID))
	})
	return slices.DeleteFunc(keys, func(key StagedKey) bool { return !isSelected(key, owner.items[key]) })
}

// buildStagedItemPrefix is followed by the offset of each value. The zero is not the start of a revision id.
func (d *Database) buildStagedItemPrefix(namespace string, key StagedKey) []byte {
	return layout.AppendField(layout.AppendField(append(d.buildStagedPrefix(key.ID, namespace), 0), key.Group), key.Name)
}

func decodeStagedItemKey(storageKey []byte) (namespace string, key StagedKey, offset int, isItem bool) {
	d := layout.Decoder{Data: storageKey[layout.KeyPrefixLength:]}
	key.ID, namespace = string(d.ReadField()), string(d.ReadField())
	isItem = d.ReadUvarint() == 0
	if key.Group, key.Name = string(d.ReadField()), string(d.ReadField()); !isItem || len(d.Data) != 8 {
		return "", StagedKey{}, 0, false
	}
	return namespace, key, int(binary.BigEndian.Uint64(d.Data)), true
}

func (d *Database) loadStagedIndex() error {
	if d.staged.isLoaded.Load() {
		return nil
	}
	err := d.read(func(r *reader) error {
		return r.scan(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindStaged)), func(storageKey, value []byte) error {
			if namespace, key, offset, isItem := decodeStagedItemKey(storageKey); isItem {
				writeTime, content, _ := decodeStaged(value) // A damaged value has the zero time, and so expires.
				d.staged.growItem(namespace, key, offset+len(content), writeTime)
			}
			return nil
		})
	})
	d.staged.isLoaded.Store(err == nil)
	return err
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
		if offset == 0 && d.staged.containsItem(namespace, key) {
			if err := t.deleteStagedRange(d.buildStagedItemPrefix(namespace, key)); err != nil {
				return err
			}
		}
		for piece := range slices.Chunk(content, maxStagedValueBytes) {
			t.batch.Set(binary.BigEndian.AppendUint64(d.buildStagedItemPrefix(namespace, key), uint64(offset)), encodeStaged(piece))
			offset += len(piece)
		}
		excessBytes = d.staged.growItem(namespace, key, offset, time.Now()) - MaxStagedBytes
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

// DeleteStagedGroup deletes every item of group.
func (h *Handle) DeleteStagedGroup(group string) error {
	if err := h.database.loadStagedIndex(); err != nil {
		return err
	}
	return h.DeleteStaged(h.database.staged.selectItems(h.getNamespace(), func(key StagedKey, _ stagedItem) bool { return key.Group == group })...)
}

func (d *Database) deleteStagedItems(namespace string, keys []StagedKey) error {
	for _, key := range keys {
		if !d.staged.containsItem(namespace, key) {
			continue
		}
		var storageKeys [][]byte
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
