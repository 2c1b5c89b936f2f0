package store

import (
	"cmp"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// metadataStore holds the keys that other packages store in a database.
type metadataStore struct {
	*keyspaceStore
	// commitIndexes holds, by hash of a key, the commit that must be durable before its value is returned.
	commitIndexes [256]atomic.Uint64
}

func (m *metadataStore) getCommitIndex(key string) *atomic.Uint64 {
	return &m.commitIndexes[xxh3.HashString(key)%uint64(len(m.commitIndexes))]
}

// GetMetadata returns the value that PutMetadata or PutMetadataLazily has stored under key, or nil. Every commit before that call
// is durable, and so is a value of PutMetadata. It waits for no later commit, so that a busy server needs no fsync for each read.
func (m *metadataStore) GetMetadata(key string) ([]byte, error) {
	if err := m.acquire(); err != nil {
		return nil, err
	}
	defer m.engine.Release()
	value, err := m.engine.GetValue(m.space.AppendKey(nil, layout.KindMetadata, key))
	if err = cmp.Or(err, m.engine.WaitForCommitIndex(m.getCommitIndex(key).Load()), m.closed.Err()); err != nil {
		return nil, err
	}
	return value, nil
}

// PutMetadata stores entries atomically. On success they are durable, and so is every earlier Merge.
func (m *metadataStore) PutMetadata(entries ...MetadataEntry) error {
	if err := m.commitDurably(func(batch kv.Batch) { m.addAwaitedMetadata(batch, entries, m.engine.StartedCommitIndex()+1) }); err != nil {
		return err
	}
	return m.copyRedundantMetadata(entries)
}

// PutMetadataLazily stores entries atomically, behind every earlier Merge, and causes no fsync.
// They are visible at once, and a crash before the next fsync loses them.
func (m *metadataStore) PutMetadataLazily(entries ...MetadataEntry) error {
	if len(entries) == 0 {
		return nil
	}
	return m.applyKeys(kv.Commit{IsLazy: true}, func(batch kv.Batch) { m.addAwaitedMetadata(batch, entries, m.engine.StartedCommitIndex()) })
}

// addAwaitedMetadata requires the commit lock. GetMetadata then waits for commitIndex before it returns one of entries.
func (m *metadataStore) addAwaitedMetadata(batch kv.Batch, entries []MetadataEntry, commitIndex uint64) {
	for _, entry := range entries {
		m.getCommitIndex(entry.Key).Store(commitIndex)
	}
	m.addMetadata(batch, entries)
}

func (m *metadataStore) addMetadata(batch kv.Batch, entries []MetadataEntry) {
	for _, entry := range entries {
		if key := m.space.AppendKey(nil, layout.KindMetadata, entry.Key); entry.Value == nil {
			batch.Delete(key)
		} else {
			batch.Set(key, entry.Value)
		}
	}
}

// ScanMetadata visits the keys that start with prefix, in order, until visit returns an error.
func (m *metadataStore) ScanMetadata(prefix string, visit func(key string, value []byte) error) error {
	return m.scanPaged(kv.NewPrefixRange(m.space.AppendKey(nil, layout.KindMetadata, prefix)), func(key, value []byte) error {
		return visit(string(key[layout.KeyPrefixLength:]), value)
	})
}
