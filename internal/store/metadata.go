package store

import "bytes"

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
	defer d.engine.release()
	value, err := d.engine.getValue(key)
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
func (d *Database) scanPaged(bounds keyRange, visit func(key, value []byte) error) error {
	for isLast := false; !isLast; {
		if err := d.acquire(); err != nil {
			return err
		}
		var page [][2][]byte
		size := 0
		isLast = true
		err := scanRange(d.engine.db, bounds, func(key, value []byte) error {
			if len(page) == scanPageCount || size >= scanPageBytes {
				isLast = false
				return errStopIteration
			}
			pair := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
			page = append(page, [2][]byte{pair[:len(key):len(key)], pair[len(key):]})
			size += len(pair)
			return nil
		})
		d.engine.release()
		if err == nil {
			err = d.WaitUntilDurable()
		}
		if err != nil || len(page) == 0 {
			return err
		}
		if last := page[len(page)-1][0]; bounds.descending {
			bounds.upper = bytes.Clone(last)
		} else {
			bounds.lower = computeSuccessor(last)
		}
		for _, pair := range page {
			if err := visit(pair[0], pair[1]); err != nil {
				return ignoreStop(err)
			}
		}
	}
	return nil
}

// GetMetadata returns the value of key, or nil if it is absent.
func (d *Database) GetMetadata(key string) ([]byte, error) {
	return d.readDurableValue(d.space.appendKey(nil, kindMetadata, key))
}

// PutMetadata stores entries atomically. On success they are durable, and so is every earlier Merge.
func (d *Database) PutMetadata(entries ...MetadataEntry) error {
	if err := d.commitDurably(func(batch writeBatch) { d.addMetadata(batch, entries) }); err != nil {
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
	return d.applyKeys(publication{isLazy: true}, func(batch writeBatch) { d.addMetadata(batch, entries) })
}

func (d *Database) addMetadata(batch writeBatch, entries []MetadataEntry) {
	for _, entry := range entries {
		if key := d.space.appendKey(nil, kindMetadata, entry.Key); entry.Value == nil {
			batch.delete(key)
		} else {
			batch.set(key, entry.Value)
		}
	}
}

// ScanMetadata visits the keys that start with prefix, in order, until visit returns an error.
func (d *Database) ScanMetadata(prefix string, visit func(key string, value []byte) error) error {
	return d.scanPaged(newPrefixRange(d.space.appendKey(nil, kindMetadata, prefix)), func(key, value []byte) error {
		return visit(string(key[keyPrefixLength:]), value)
	})
}
