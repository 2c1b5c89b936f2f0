package store

import (
	"encoding/binary"

	"github.com/portmere/coppice/internal/store/layout"
)

const restoreTimeKey = "restore-time"

// GetRestoreTime returns the Unix time of the latest restore of all hubs since which the database has caught up, or 0.
func (d *Database) GetRestoreTime() uint32 { return d.restoreSeconds.Load() }

// AdvanceRestoreTime ignores a value that is not later than GetRestoreTime. Concurrent calls may store the earlier one, which repeats a pull after a restart.
func (d *Database) AdvanceRestoreTime(seconds uint32) (isAdvanced bool, _ error) {
	if seconds <= d.GetRestoreTime() {
		return false, nil
	}
	if err := d.PutMetadata(MetadataEntry{Key: restoreTimeKey, Value: binary.AppendUvarint(nil, uint64(seconds))}); err != nil {
		return false, err
	}
	for previous := d.GetRestoreTime(); previous < seconds; previous = d.GetRestoreTime() {
		isAdvanced = d.restoreSeconds.CompareAndSwap(previous, seconds)
	}
	return isAdvanced, nil
}

func (d *Database) loadRestoreTime() error {
	value, err := d.engine.GetValue(d.space.AppendKey(nil, layout.KindMetadata, restoreTimeKey))
	seconds, _ := binary.Uvarint(value)
	d.restoreSeconds.Store(uint32(seconds))
	return err
}
