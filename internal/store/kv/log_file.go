package kv

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A log is zero-filled after minSmallSyncs consecutive fsyncs of at most smallSyncBytes each.
	// For larger ones, writing every block twice would cost more than it saves.
	minSmallSyncs  = 8
	smallSyncBytes = 192 << 10
	// Each extension doubles the log, by at most maxZeroFillBytes.
	maxZeroFillBytes = 1 << 20
	// With less than minZeroFillFreeBytes, the space is left to commits and flushes.
	minZeroFillFreeBytes = 16 << 20
)

var zeroBytes [maxZeroFillBytes]byte

// A logFile keeps zeros ahead of a run of small commits. An fdatasync of overwritten blocks needs no
// commit of the file system's journal, and takes less than half as long as one of appended blocks.
// Pebble reads the zeros like the tail of a recycled log. See journal/log-zero-fill.md.
type logFile struct {
	vfs.File
	getDiskUsage                           func() (vfs.DiskUsage, error)
	writtenBytes, syncedBytes, filledBytes int64
	smallSyncCount                         int
}

func (f *logFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.writtenBytes += int64(count)
	return count, err
}

func (f *logFile) SyncData() error {
	f.smallSyncCount++
	if f.writtenBytes-f.syncedBytes > smallSyncBytes {
		f.smallSyncCount = 0
	}
	f.syncedBytes = f.writtenBytes
	if f.smallSyncCount >= minSmallSyncs && f.writtenBytes >= f.filledBytes {
		if err := f.appendZeros(); err != nil {
			return err
		}
	}
	return f.File.SyncData()
}

func (f *logFile) appendZeros() error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	// A recycled log has blocks beyond writtenBytes.
	f.filledBytes = info.Size()
	if f.filledBytes > f.writtenBytes {
		return nil
	}
	if usage, err := f.getDiskUsage(); err == nil && usage.AvailBytes < minZeroFillFreeBytes {
		return nil
	}
	count, err := f.WriteAt(zeroBytes[:min(f.writtenBytes, maxZeroFillBytes)], f.writtenBytes)
	f.filledBytes += int64(count)
	if errors.Is(ClassifyError(err), ErrDiskFull) {
		return nil // No commit depends on the zeros, and later ones can overwrite those that fit.
	}
	return err
}
