package store

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A LocalRecord is the stored form of a local document of any namespace, or of its deletion. No sync carries it, so a move of a shard does.
type LocalRecord struct {
	Key   []byte `json:"key"`
	Value []byte `json:"value"`
}

// ScanLocalRecords visits the records whose write count exceeds afterCount. A scan from nextCount visits every later write.
func (d *Database) ScanLocalRecords(afterCount uint64, visit func(LocalRecord) error) (nextCount uint64, err error) {
	nextCount = d.localWriteCount.Load()
	// The count rises under the commit lock, so this empty commit follows the write that has nextCount.
	if err := d.commitDurably(func(kv.Batch) {}); err != nil {
		return 0, err
	}
	return nextCount, d.scanPaged(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindLocal)), func(key, value []byte) error {
		if _, _, writeCount, err := layout.DecodeLocalValue(value); err != nil || afterCount > 0 && writeCount <= afterCount {
			return err
		}
		return visit(LocalRecord{slices.Clone(key[layout.KeyPrefixLength:]), slices.Clone(value)})
	})
}

// ImportLocalRecords durably stores each of records unless d has a later write of its document.
func (d *Database) ImportLocalRecords(records []LocalRecord) error {
	if err := d.engine.checkWritable(); err != nil {
		return err
	}
	defer d.excludeWrites()()
	if d.IsSealed() {
		return ErrSealed
	}
	var added []LocalRecord
	var latestCount uint64
	for _, record := range records {
		_, _, writeCount, err := layout.DecodeLocalValue(record.Value)
		if err != nil {
			return fmt.Errorf("%w: local record %.100q is malformed", ErrInvalidArgument, record.Key)
		}
		record.Key = append(d.space.AppendPrefix(nil, layout.KindLocal), record.Key...)
		stored, err := d.readDurableValue(record.Key)
		if err != nil {
			return err
		} else if _, _, storedCount, _ := layout.DecodeLocalValue(stored); stored == nil || storedCount < writeCount {
			added, latestCount = append(added, record), max(latestCount, writeCount)
		}
	}
	if len(added) == 0 {
		return nil
	}
	return d.commitLocalChange(latestCount, func(batch kv.Batch, _ uint64) {
		for _, record := range added {
			batch.Set(record.Key, record.Value)
		}
	})
}
