package store

import (
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// metadataStore holds the keys that other packages store in a database.
type metadataStore struct{ *keyspaceStore }

// GetMetadata returns the value of key, or nil if it is absent.
func (m *metadataStore) GetMetadata(key string) ([]byte, error) {
	return m.readDurableValue(m.space.AppendKey(nil, layout.KindMetadata, key))
}

// PutMetadata stores entries atomically. On success they are durable, and so is every earlier Merge.
func (m *metadataStore) PutMetadata(entries ...MetadataEntry) error {
	if err := m.commitDurably(func(batch kv.Batch) { m.addMetadata(batch, entries) }); err != nil {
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
	return m.applyKeys(kv.Commit{IsLazy: true}, func(batch kv.Batch) { m.addMetadata(batch, entries) })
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
