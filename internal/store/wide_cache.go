package store

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/portmere/coppice/internal/revtree"
)

// minWideCacheBytes is the budget of the wide cache under a small block cache.
const minWideCacheBytes = 2 << 20

// A wideCache holds the decoded states of the most recently used wide documents of a Store. It
// exceeds its budget only to keep the most recent one. The zero value is empty.
type wideCache struct {
	mutex      sync.Mutex
	entries    *simplelru.LRU[wideCacheKey, wideCacheEntry]
	totalBytes int64
}

// The epoch separates databases, and the states from before and after the engine was reopened.
type wideCacheKey struct {
	epoch uint64
	id    string
}

type wideCacheEntry struct {
	state *revtree.State
	bytes int64
}

// lockWideCache returns the locked cache and the key of id.
func (d *Database) lockWideCache(id string) (*wideCache, wideCacheKey) {
	cache, key := &d.engine.store.wideCache, wideCacheKey{id: id}
	if epochs := d.settings.Load().Epochs; len(epochs) > 0 {
		key.epoch = epochs[len(epochs)-1].ID + uint64(d.space)
	}
	cache.mutex.Lock()
	if cache.entries == nil {
		// NewLRU fails only for a size below 1.
		cache.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ wideCacheKey, entry wideCacheEntry) { cache.totalBytes -= entry.bytes })
	}
	return cache, key
}

func (d *Database) findWideState(id string) *revtree.State {
	if evicts := d.engine.store.options.EvictsWideState; evicts != nil && evicts() {
		d.evictWideState(id)
	}
	cache, key := d.lockWideCache(id)
	defer cache.mutex.Unlock()
	entry, _ := cache.entries.Get(key)
	return entry.state
}

// cacheWideState requires the document's lock, and that state equals the stored state.
func (d *Database) cacheWideState(id string, state *revtree.State) {
	entry := wideCacheEntry{state, int64(state.EstimateMemoryBytes())}
	budget := max(d.engine.store.tuning.CacheBytes/2, minWideCacheBytes)
	cache, key := d.lockWideCache(id)
	defer cache.mutex.Unlock()
	previous, _ := cache.entries.Peek(key)
	cache.entries.Add(key, entry)
	for cache.totalBytes += entry.bytes - previous.bytes; cache.totalBytes > budget && cache.entries.Len() > 1; {
		cache.entries.RemoveOldest()
	}
}

func (d *Database) evictWideState(id string) {
	cache, key := d.lockWideCache(id)
	defer cache.mutex.Unlock()
	cache.entries.Remove(key)
}
