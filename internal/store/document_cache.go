package store

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/store/layout"
)

const (
	documentCacheShardCount = 256
	// documentCacheOverhead estimates the memory that the map uses for one entry.
	documentCacheOverhead = 64
)

// A documentCache holds the headers and payloads of recently read or updated narrow documents, which
// saves two seeks through every level. An entry always equals the latest applied state, which may
// not be durable yet. A nil cache holds nothing.
//
// An entry is one allocation without pointers, and eviction is random. A hit therefore touches few
// cache lines, and the garbage collector has little to trace.
type documentCache struct {
	shardBytes int
	shards     [documentCacheShardCount]documentCacheShard
}

type documentCacheShard struct {
	mutex sync.Mutex
	// entries maps the hash of a key to its keyspace, id, pointer and payload. An entry is immutable.
	entries    map[uint64][]byte
	totalBytes int
	// lastCommitIndexes holds the latest commit that changed any document with the slot as its index.
	// With one commit index per shard, concurrent bulk writes would block nearly every addition.
	lastCommitIndexes *[256]uint64
	// clearedCommitIndex replaces the lastCommitIndexes that clear discarded.
	clearedCommitIndex uint64
}

type documentKey struct {
	space layout.Keyspace
	id    string
}

func newDocumentCache(totalBytes int64) *documentCache {
	if totalBytes == 0 {
		return nil
	}
	return &documentCache{shardBytes: int(totalBytes / documentCacheShardCount)}
}

func (c *documentCache) lockShard(key documentKey) (_ *documentCacheShard, hash uint64) {
	hash = xxh3.HashStringSeed(key.id, uint64(key.space))
	shard := &c.shards[hash%documentCacheShardCount]
	shard.mutex.Lock()
	if shard.entries == nil {
		shard.entries, shard.lastCommitIndexes = make(map[uint64][]byte), new([256]uint64)
	}
	return shard, hash
}

func (s *documentCacheShard) remove(hash uint64) {
	if entry, found := s.entries[hash]; found {
		s.totalBytes -= documentCacheOverhead + cap(entry)
		delete(s.entries, hash)
	}
}

// find returns a header with its payload, or the zero header. Its slices must not be modified.
func (c *documentCache) find(key documentKey) layout.Header {
	if c == nil {
		return layout.Header{}
	}
	shard, hash := c.lockShard(key)
	entry := binread.Decoder{Data: shard.entries[hash]}
	shard.mutex.Unlock()
	if entry.Data == nil || layout.Keyspace(entry.ReadUint32()) != key.space || string(entry.ReadField()) != key.id {
		return layout.Header{}
	}
	var h layout.Header
	h.ReadPointer(&entry)
	h.Payload = slices.Clip(entry.Data)
	return h
}

// invalidate must be called before the commit with the given commit index becomes visible.
func (c *documentCache) invalidate(key documentKey, commitIndex uint64) {
	if c == nil {
		return
	}
	shard, hash := c.lockShard(key)
	defer shard.mutex.Unlock()
	shard.remove(hash)
	shard.lastCommitIndexes[hash>>56] = commitIndex
}

// add caches a copy of a narrow document that was current when the commit with the given commit index
// had been applied. It does nothing if a later commit may have changed the document.
func (c *documentCache) add(key documentKey, h *layout.Header, payload []byte, commitIndex uint64) {
	if c == nil || h.Flags&(layout.FlagWide|layout.FlagEvicted) != 0 || len(payload) > c.shardBytes/8 {
		return
	}
	prefix := binary.LittleEndian.AppendUint32(make([]byte, 0, 256), uint32(key.space))
	entry := slices.Concat(h.AppendPointer(layout.AppendField(prefix, key.id)), payload)
	shard, hash := c.lockShard(key)
	defer shard.mutex.Unlock()
	if max(shard.lastCommitIndexes[hash>>56], shard.clearedCommitIndex) > commitIndex {
		return
	}
	shard.remove(hash)
	shard.totalBytes += documentCacheOverhead + cap(entry)
	for victim := range shard.entries {
		if shard.totalBytes <= c.shardBytes {
			break
		}
		shard.remove(victim)
	}
	shard.entries[hash] = entry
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
			shard.clearedCommitIndex = max(shard.clearedCommitIndex, slices.Max(shard.lastCommitIndexes[:]))
			shard.entries, shard.totalBytes, shard.lastCommitIndexes = nil, 0, nil
		}
		shard.mutex.Unlock()
	}
}
