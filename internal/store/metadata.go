package store

import (
	"bytes"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// Bounds of one page of scanPaged.
const (
	scanPageCount = 512
	scanPageBytes = 1 << 20
)

// readDurableValue returns the durable value of key, or nil.
func (d *Database) readDurableValue(key []byte) ([]byte, error) {
	if err := d.acquire(); err != nil {
		return nil, err
	}
	defer d.engine.Release()
	value, err := d.engine.GetValue(key)
	if err == nil {
		err = d.WaitUntilDurable()
	}
	if err != nil {
		return nil, err
	}
	return value, nil
}

// scanPaged visits the durable keys in bounds. It holds no iterator during visit, which may block
// or call the store, so the result is not a snapshot. visit may keep key and value.
func (d *Database) scanPaged(bounds kv.Range, visit func(key, value []byte) error) error {
	for isLast := false; !isLast; {
		if err := d.acquire(); err != nil {
			return err
		}
		var page [][2][]byte
		size := 0
		isLast = true
		err := d.engine.Scan(bounds, func(key, value []byte) error {
			if len(page) == scanPageCount || size >= scanPageBytes {
				isLast = false
				return kv.ErrStopIteration
			}
			pair := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
			page = append(page, [2][]byte{pair[:len(key):len(key)], pair[len(key):]})
			size += len(pair)
			return nil
		})
		d.engine.Release()
		if err == nil {
			err = d.WaitUntilDurable()
		}
		if err != nil || len(page) == 0 {
			return err
		}
		if last := page[len(page)-1][0]; bounds.Descending {
			bounds.Upper = bytes.Clone(last)
		} else {
			bounds.Lower = kv.ComputeSuccessor(last)
		}
		for _, pair := range page {
			if err := visit(pair[0], pair[1]); err != nil {
				return kv.IgnoreStop(err)
			}
		}
	}
	return nil
}

// GetMetadata returns the value of key, or nil if it is absent.
func (d *Database) GetMetadata(key string) ([]byte, error) {
	return d.readDurableValue(d.space.AppendKey(nil, layout.KindMetadata, key))
}

// PutMetadata stores entries atomically. On success they are durable, and so is every earlier Merge.
func (d *Database) PutMetadata(entries ...MetadataEntry) error {
	if err := d.commitDurably(func(batch kv.Batch) { d.addMetadata(batch, entries) }); err != nil {
		return err
	}
	return d.copyRedundantMetadata(entries)
}

// PutMetadataLazily stores entries atomically, behind every earlier Merge, and causes no fsync.
// They are visible at once, and a crash before the next fsync loses them.
func (d *Database) PutMetadataLazily(entries ...MetadataEntry) error {
	if len(entries) == 0 {
		return nil
	}
	return d.applyKeys(kv.Commit{IsLazy: true}, func(batch kv.Batch) { d.addMetadata(batch, entries) })
}

func (d *Database) addMetadata(batch kv.Batch, entries []MetadataEntry) {
	for _, entry := range entries {
		if key := d.space.AppendKey(nil, layout.KindMetadata, entry.Key); entry.Value == nil {
			batch.Delete(key)
		} else {
			batch.Set(key, entry.Value)
		}
	}
}

// ScanMetadata visits the keys that start with prefix, in order, until visit returns an error.
func (d *Database) ScanMetadata(prefix string, visit func(key string, value []byte) error) error {
	return d.scanPaged(kv.NewPrefixRange(d.space.AppendKey(nil, layout.KindMetadata, prefix)), func(key, value []byte) error {
		return visit(string(key[layout.KeyPrefixLength:]), value)
	})
}
