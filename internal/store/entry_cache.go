package store

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/store/layout"
)

const (
	// An entrySet is emptied when it reaches maxEntrySetBytes. A crew's catch-up takes about a third of that.
	maxEntrySetBytes = 2 << 20
	entryChunkBytes  = 64 << 10
	// entryOverheadBytes estimates the memory that the map uses for one entry.
	entryOverheadBytes = 64
)

// An entryCache holds the deltas of recent catch-ups, so that a tablet which follows a crewmate with a similar
// checkpoint needs no records. The scope only groups entries: each use checks the channels. See journal/hub-cpu.md.
type entryCache struct {
	// sets is nil on a node without a document cache.
	sets *lru.Cache[entrySetKey, *entrySet]
}

type entrySetKey struct {
	space layout.Keyspace
	scope string
}

// An entrySet belongs to the reader that holds its mutex.
type entrySet struct {
	mutex sync.Mutex
	// entries maps a durable sequence to the id, flags and channels of its record, and a saved entry.
	entries    map[uint64][]byte
	chunk      []byte
	totalBytes int
}

func newEntryCache(totalBytes int64) entryCache {
	if totalBytes < maxEntrySetBytes {
		return entryCache{}
	}
	sets, _ := lru.New[entrySetKey, *entrySet](int(totalBytes / maxEntrySetBytes)) // fails only for a capacity below 1
	return entryCache{sets}
}

// acquireSet returns nil instead of waiting for another reader. The caller must release any other result.
func (c entryCache) acquireSet(space layout.Keyspace, scope []string) *entrySet {
	if c.sets == nil {
		return nil
	}
	key := entrySetKey{space, strings.Join(scope, "\x00")}
	set, isFound := c.sets.Get(key)
	if !isFound {
		set = &entrySet{entries: make(map[uint64][]byte)}
		c.sets.Add(key, set)
	}
	if !set.mutex.TryLock() {
		return nil
	}
	return set
}

func (c entryCache) clear() {
	if c.sets != nil {
		c.sets.Purge()
	}
}

func (s *entrySet) release() { s.mutex.Unlock() }

// find returns the record at sequence, with a saved entry as its payload.
func (s *entrySet) find(id string, sequence uint64) (_ layout.Record, isFound bool) {
	d := layout.Decoder{Data: s.entries[sequence]}
	if d.Data == nil || string(d.ReadField()) != id {
		return layout.Record{}, false
	}
	flags, channels := d.ReadUvarint(), d.ReadField()
	return layout.Record{Flags: flags, Channels: channels, Payload: d.Data}, true
}

// add saves the last entry of encoder, which came from stored.
func (s *entrySet) add(id string, sequence uint64, stored *layout.Record, encoder *delta.Encoder, options *delta.Options) {
	if s.totalBytes >= maxEntrySetBytes {
		s.entries, s.totalBytes = make(map[uint64][]byte), 0
	}
	if cap(s.chunk) < entryChunkBytes/16 {
		s.chunk = make([]byte, 0, entryChunkBytes)
	}
	header := layout.AppendField(binary.AppendUvarint(layout.AppendField(s.chunk, id), stored.Flags), string(stored.Channels))
	entry := encoder.SaveEntry(header, options)
	if len(entry) == len(header) {
		return
	}
	if len(entry) <= cap(s.chunk) {
		s.chunk = entry[len(entry):]
	}
	s.entries[sequence], s.totalBytes = slices.Clip(entry), s.totalBytes+len(entry)+entryOverheadBytes
}
