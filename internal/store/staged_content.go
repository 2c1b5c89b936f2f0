package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

const (
	// MaxStagedBytes bounds the staged content of one credential in a database. Beyond it, the
	// items that were written longest ago are deleted.
	MaxStagedBytes = 512 << 20
	// stagedItemOverhead is charged for each item, which bounds their number.
	stagedItemOverhead  = 4 << 10
	maxStagedValueBytes = 256 << 10
)

// A StagedKey names an item of staged content: bytes of an unfinished transfer that a later sync
// session continues. Losing one only repeats work.
type StagedKey struct {
	// Group is the unit of DeleteGroup. ID is the document, or empty.
	Group, ID, Name string
}

// A Staging holds the items of one Access.Name. All methods are safe for concurrent use.
type Staging struct {
	store     *stagingStore
	namespace string
}

// Staging returns the items of h.
func (h *Handle) Staging() Staging { return Staging{&h.database.staging, h.getNamespace()} }

// buildItemPrefix is followed by the offset of each value. The zero is not the start of a revision id.
func (s *stagingStore) buildItemPrefix(namespace string, key StagedKey) []byte {
	return layout.AppendField(layout.AppendField(append(s.buildPrefix(key.ID, namespace), 0), key.Group), key.Name)
}

func decodeStagedItemKey(storageKey []byte) (namespace string, key StagedKey, offset int, isItem bool) {
	d := binread.Decoder{Data: storageKey[layout.KeyPrefixLength:]}
	key.ID, namespace = string(d.ReadField()), string(d.ReadField())
	isItem = d.ReadUvarint() == 0
	key.Group, key.Name = string(d.ReadField()), string(d.ReadField())
	if !isItem || len(d.Data) != 8 {
		return "", StagedKey{}, 0, false
	}
	return namespace, key, int(binary.BigEndian.Uint64(d.Data)), true
}

// WriteItem stores content at offset in an item; offset 0 replaces the item. Like a Merge, it
// becomes durable with the next fsync.
func (s Staging) WriteItem(key StagedKey, offset int, content []byte) error {
	if err := s.store.loadIndex(); err != nil {
		return err
	}
	excessBytes := 0
	if err := s.store.database.update([]string{key.ID}, new(durabilityPoint), func(t *transaction) error {
		if offset == 0 {
			if err := t.deleteStagedRange(s.store.buildItemPrefix(s.namespace, key)); err != nil {
				return err
			}
		}
		for piece := range slices.Chunk(content, maxStagedValueBytes) {
			t.batch.Set(binary.BigEndian.AppendUint64(s.store.buildItemPrefix(s.namespace, key), uint64(offset)), encodeStaged(piece))
			offset += len(piece)
		}
		length, ownerBytes := s.store.index.growItem(s.namespace, key, offset, time.Now())
		t.batch.Set(s.store.buildIndexKey(s.namespace, key), encodeStagedLength(length))
		excessBytes = ownerBytes - MaxStagedBytes
		return nil
	}); err != nil || excessBytes <= 0 {
		return err
	}
	if excessBytes -= s.store.index.measurePinnedBytes(s.namespace); excessBytes <= 0 {
		return nil
	}
	excessBytes += MaxStagedBytes / 8 // so that few writes sort the items
	return s.store.deleteItems(s.namespace, s.store.index.selectItems(s.namespace, func(_ StagedKey, item stagedItem) bool {
		excessBytes -= item.byteCount
		return excessBytes+item.byteCount > 0
	}))
}

// PinItems exempts keys, which need not exist yet, from MaxStagedBytes and from expiry until unpin is called.
// Their byteCount is charged to reader instead, for which the same limit holds.
func (s Staging) PinItems(reader *Handle, byteCount int, keys ...StagedKey) (unpin func()) {
	return s.store.index.pinItems(reader.getNamespace(), byteCount, s.namespace, keys)
}

// ReadItem returns the length of the longest intact prefix of an item, and up to maxBytes of it.
func (s Staging) ReadItem(key StagedKey, maxBytes int) (content []byte, length int, err error) {
	if err := s.store.loadIndex(); err != nil || !s.store.index.containsItem(s.namespace, key) {
		return nil, 0, err
	}
	err = s.store.database.read(func(r *reader) error {
		return r.scan(kv.NewPrefixRange(s.store.buildItemPrefix(s.namespace, key)), func(storageKey, value []byte) error {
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

// ReadItemFrom returns the next bytes from offset of an item that one WriteItem stored, or ErrNotFound.
func (s Staging) ReadItemFrom(key StagedKey, offset int) (content []byte, err error) {
	skippedBytes := offset % maxStagedValueBytes
	storageKey := binary.BigEndian.AppendUint64(s.store.buildItemPrefix(s.namespace, key), uint64(offset-skippedBytes))
	err = s.store.database.read(func(r *reader) error {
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

// DeleteItems deletes those of the items that exist.
func (s Staging) DeleteItems(keys ...StagedKey) error {
	return cmp.Or(s.store.loadIndex(), s.store.deleteItems(s.namespace, keys))
}

// ListGroup returns the keys of the items of group.
func (s Staging) ListGroup(group string) ([]StagedKey, error) {
	err := s.store.loadIndex()
	return s.store.index.listItems(s.namespace, func(owner *stagedOwner) map[StagedKey]struct{} { return owner.byGroup[group] }), err
}

// ListDocument returns the keys of the items of the document id.
func (s Staging) ListDocument(id string) ([]StagedKey, error) {
	err := s.store.loadIndex()
	return s.store.index.listItems(s.namespace, func(owner *stagedOwner) map[StagedKey]struct{} { return owner.byID[id] }), err
}

// DeleteGroup deletes every item of group.
func (s Staging) DeleteGroup(group string) error {
	keys, err := s.ListGroup(group)
	return cmp.Or(err, s.DeleteItems(keys...))
}

func (s *stagingStore) deleteItems(namespace string, keys []StagedKey) error {
	for _, key := range keys {
		if !s.index.containsItem(namespace, key) {
			continue
		}
		storageKeys := [][]byte{s.buildIndexKey(namespace, key)}
		if err := s.database.read(func(r *reader) error {
			return r.scan(kv.NewPrefixRange(s.buildItemPrefix(namespace, key)), func(storageKey, _ []byte) error {
				storageKeys = append(storageKeys, bytes.Clone(storageKey))
				return nil
			})
		}); err != nil {
			return err
		}
		// Unlike a transaction, this commit may use the disk's reserve.
		if err := s.database.commitKeys(func(batch kv.Batch) {
			for _, storageKey := range storageKeys {
				batch.Delete(storageKey)
			}
		}); err != nil {
			return err
		}
		s.index.removeItem(namespace, key)
	}
	return nil
}

// expireItems deletes the items that no session has continued for lifetime.
func (s *stagingStore) expireItems(ctx context.Context, lifetime time.Duration) error {
	if err := s.loadIndex(); err != nil {
		return err
	}
	for _, namespace := range s.index.listNamespaces() {
		if strings.HasPrefix(namespace, legacyPendingPrefix) { // convertPendingRevisions deletes these.
			continue
		}
		keys := s.index.selectItems(namespace, func(_ StagedKey, item stagedItem) bool {
			return time.Since(item.writeTime).Abs() >= lifetime
		})
		if err := cmp.Or(ctx.Err(), s.deleteItems(namespace, keys)); err != nil {
			return err
		}
	}
	return nil
}

// sweepValues deletes expired staged bodies, and content that belongs to no item, as that of
// disk format 2 does. It reads all staged content.
func (s *stagingStore) sweepValues(ctx context.Context) error {
	d := s.database
	if err := s.loadIndex(); err != nil {
		return err
	}
	return d.scanPaged(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindStaged)), func(storageKey, value []byte) error {
		stagedAt, _, err := decodeStaged(value)
		isLive := err == nil && time.Since(stagedAt).Abs() < stagedLifetime
		if namespace, key, _, isItem := decodeStagedItemKey(storageKey); isItem {
			isLive = s.index.containsItem(namespace, key)
		}
		if isLive {
			return ctx.Err()
		}
		s.index.removalCount.Add(1)
		return d.commitKeys(func(batch kv.Batch) { batch.Delete(storageKey) })
	})
}
