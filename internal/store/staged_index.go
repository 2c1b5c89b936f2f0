package store

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// stagedIndex lists the staged items in memory, so that looking for an absent one reads nothing.
// It mirrors the keys of layout.KindStagedItem. Content without such a key belongs to no item.
type stagedIndex struct {
	isLoaded     atomic.Bool
	loadMutex    sync.Mutex
	removalCount atomic.Uint64
	mutex        sync.Mutex
	owners       map[string]*stagedOwner // by namespace
	// pinCounts counts the readers of each item, and pinnedBytes sums what each reader's credential has pinned.
	pinCounts   map[pinnedItem]int
	pinnedBytes map[string]int
}

type pinnedItem struct {
	namespace string
	key       StagedKey
}

// pinItems does nothing if that would take reader beyond MaxStagedBytes.
func (x *stagedIndex) pinItems(reader string, byteCount int, namespace string, keys []StagedKey) (unpin func()) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.pinnedBytes[reader]+byteCount > MaxStagedBytes {
		return func() {}
	}
	if x.pinCounts == nil {
		x.pinCounts, x.pinnedBytes = map[pinnedItem]int{}, map[string]int{}
	}
	addPins := func(count int) {
		if x.pinnedBytes[reader] += count * byteCount; x.pinnedBytes[reader] == 0 {
			delete(x.pinnedBytes, reader)
		}
		for _, key := range keys {
			item := pinnedItem{namespace, key}
			if x.pinCounts[item] += count; x.pinCounts[item] == 0 {
				delete(x.pinCounts, item)
			}
		}
	}
	addPins(1)
	return func() {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		addPins(-1)
	}
}

// measurePinnedBytes returns the size of the pinned items of namespace.
func (x *stagedIndex) measurePinnedBytes(namespace string) (byteCount int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if owner := x.owners[namespace]; owner != nil {
		for item := range x.pinCounts {
			if item.namespace == namespace {
				byteCount += owner.items[item.key].byteCount
			}
		}
	}
	return byteCount
}

type stagedOwner struct {
	items         map[StagedKey]stagedItem
	byID, byGroup keySets[string, StagedKey]
	byteCount     int
}

type stagedItem struct {
	byteCount int
	writeTime time.Time
}

// growItem records that an item has at least length bytes, and returns its length and the total of its owner.
func (x *stagedIndex) growItem(namespace string, key StagedKey, length int, writeTime time.Time) (itemLength, ownerBytes int) {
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
	owner.byID.add(key.ID, key)
	owner.byGroup.add(key.Group, key)
	return item.byteCount - stagedItemOverhead, owner.byteCount
}

func (x *stagedIndex) removeItem(namespace string, key StagedKey) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if owner := x.owners[namespace]; owner != nil {
		x.removalCount.Add(1)
		owner.byteCount -= owner.items[key].byteCount
		owner.byID.remove(key.ID, key)
		owner.byGroup.remove(key.Group, key)
		delete(owner.items, key)
		if len(owner.items) == 0 {
			delete(x.owners, namespace)
		}
	}
}

func (x *stagedIndex) containsItem(namespace string, key StagedKey) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.owners[namespace] != nil && x.owners[namespace].items[key].byteCount > 0
}

func (x *stagedIndex) isEmpty() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return len(x.owners) == 0
}

func (x *stagedIndex) listNamespaces() []string {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.Sorted(maps.Keys(x.owners))
}

// selectItems passes the items of namespace that are not pinned to isSelected, oldest first.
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
	return slices.DeleteFunc(keys, func(key StagedKey) bool {
		return x.pinCounts[pinnedItem{namespace, key}] > 0 || !isSelected(key, owner.items[key])
	})
}

// listItems returns the keys in one set of the owner of namespace, in order.
func (x *stagedIndex) listItems(namespace string, selectSet func(*stagedOwner) map[StagedKey]struct{}) []StagedKey {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	owner := x.owners[namespace]
	if owner == nil {
		return nil
	}
	return slices.SortedFunc(maps.Keys(selectSet(owner)), func(a, b StagedKey) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Group, b.Group), cmp.Compare(a.Name, b.Name))
	})
}

func (s *stagingStore) buildIndexKey(namespace string, key StagedKey) []byte {
	indexKey := s.database.space.AppendPrefix(nil, layout.KindStagedItem)
	for _, field := range []string{key.ID, namespace, key.Group, key.Name} {
		indexKey = layout.AppendField(indexKey, field)
	}
	return indexKey
}

func encodeStagedLength(length int) []byte {
	return encodeStaged(binary.AppendUvarint(nil, uint64(length)))
}

// loadIndex reads one small key for each item, and none of the content.
func (s *stagingStore) loadIndex() error {
	if s.index.isLoaded.Load() {
		return nil
	}
	s.index.loadMutex.Lock()
	defer s.index.loadMutex.Unlock()
	if s.index.isLoaded.Load() {
		return nil
	}
	err := s.database.read(func(r *reader) error {
		return r.scan(kv.NewPrefixRange(s.database.space.AppendPrefix(nil, layout.KindStagedItem)), func(indexKey, value []byte) error {
			fields := binread.Decoder{Data: indexKey[layout.KeyPrefixLength:]}
			id, namespace := string(fields.ReadField()), string(fields.ReadField())
			key := StagedKey{ID: id, Group: string(fields.ReadField()), Name: string(fields.ReadField())}
			writeTime, encoded, _ := decodeStaged(value) // A damaged value has the zero time, and so expires.
			length, _ := binary.Uvarint(encoded)
			s.index.growItem(namespace, key, int(min(length, MaxStagedBytes)), writeTime)
			return nil
		})
	})
	s.index.isLoaded.Store(err == nil)
	return err
}
