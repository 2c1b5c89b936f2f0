package store

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/zeebo/xxh3"
)

const (
	documentCacheShardCount = 256
	// documentCacheOverhead estimates the memory of one entry apart from its byte slices.
	documentCacheOverhead = 256
)

// A documentCache holds the headers and payloads of recently read or updated narrow documents, which
// saves two seeks through every level. An entry always equals the latest applied state, which may
// not be durable yet. A nil cache holds nothing.
type documentCache struct {
	shardBytes int
	shards     [documentCacheShardCount]documentCacheShard
}

type documentCacheShard struct {
	mutex      sync.Mutex
	entries    *simplelru.LRU[documentKey, *header]
	totalBytes int
	// lastTickets holds the latest commit that changed any document with the slot as its index.
	// With one ticket per shard, concurrent bulk writes would block nearly every addition.
	lastTickets *[256]uint64
	// clearedTicket replaces the lastTickets that clear discarded.
	clearedTicket uint64
}

type documentKey struct {
	space keyspace
	id    string
}

func newDocumentCache(totalBytes int64) *documentCache {
	if totalBytes == 0 {
		return nil
	}
	return &documentCache{shardBytes: int(totalBytes / documentCacheShardCount)}
}

func computeEntryBytes(key documentKey, h *header) int {
	return documentCacheOverhead + len(key.id) + len(h.channels) + cap(h.payload)
}

func (c *documentCache) lockShard(key documentKey) (_ *documentCacheShard, slot uint8) {
	hash := xxh3.HashString(key.id)
	shard := &c.shards[hash%documentCacheShardCount]
	shard.mutex.Lock()
	if shard.entries == nil {
		shard.lastTickets = new([256]uint64)
		// NewLRU fails only for a size below 1.
		shard.entries, _ = simplelru.NewLRU(math.MaxInt, func(key documentKey, h *header) { shard.totalBytes -= computeEntryBytes(key, h) })
	}
	return shard, uint8(hash >> 56)
}

// find returns an immutable header with its payload, or nil.
func (c *documentCache) find(key documentKey) *header {
	if c == nil {
		return nil
	}
	shard, _ := c.lockShard(key)
	defer shard.mutex.Unlock()
	h, _ := shard.entries.Get(key)
	return h
}

// invalidate must be called before the commit with the given ticket becomes visible.
func (c *documentCache) invalidate(key documentKey, ticket uint64) {
	if c == nil {
		return
	}
	shard, slot := c.lockShard(key)
	defer shard.mutex.Unlock()
	shard.entries.Remove(key)
	shard.lastTickets[slot] = ticket
}

// add caches a copy of a narrow document that was current when the commit with the given ticket
// had been applied. It does nothing if a later commit may have changed the document.
func (c *documentCache) add(key documentKey, h header, payload []byte, ticket uint64) {
	if c == nil || h.flags&(flagWide|flagStub) != 0 || len(payload) > c.shardBytes/8 {
		return
	}
	// The id may be part of a large request buffer.
	key.id, h.payload = strings.Clone(key.id), bytes.Clone(payload)
	shard, slot := c.lockShard(key)
	defer shard.mutex.Unlock()
	if max(shard.lastTickets[slot], shard.clearedTicket) > ticket || shard.entries.Contains(key) {
		return
	}
	shard.entries.Add(key, &h)
	for shard.totalBytes += computeEntryBytes(key, &h); shard.totalBytes > c.shardBytes; {
		shard.entries.RemoveOldest()
	}
}

// clear removes every entry.
func (c *documentCache) clear() {
	if c == nil {
		return
	}
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		if shard.entries != nil {
			shard.clearedTicket = max(shard.clearedTicket, slices.Max(shard.lastTickets[:]))
			shard.entries, shard.totalBytes, shard.lastTickets = nil, 0, nil
		}
		shard.mutex.Unlock()
	}
}
