package store

import (
	"cmp"
	"fmt"
	"log/slog"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// tuning holds the resource budget of a Profile. journal/storage-tuning.md has the measurements.
type tuning struct {
	cacheBytes         int64
	documentCacheBytes int64
	memtableBytes      uint64
	tableBytes         int64
	maxOpenFiles       int
	maxCompactions     int
	maxBatchBytes      int
	reserveDiskBytes   uint64
	hasDenseLastLevel  bool
}

func (o Options) getTuning() tuning {
	var t tuning
	switch o.Profile {
	case ProfileTablet:
		t = tuning{cacheBytes: 1 << 20, memtableBytes: 1 << 20, tableBytes: 2 << 20, maxOpenFiles: 100, maxCompactions: 1, maxBatchBytes: 256 << 10, reserveDiskBytes: 16 << 20}
	case ProfileDepot:
		t = tuning{cacheBytes: 64 << 20, memtableBytes: 8 << 20, tableBytes: 4 << 20, maxOpenFiles: 500, maxCompactions: 1, maxBatchBytes: 1 << 20, reserveDiskBytes: 64 << 20}
	default:
		t = tuning{cacheBytes: 1 << 30, memtableBytes: 64 << 20, tableBytes: 16 << 20, maxOpenFiles: 4000, maxCompactions: max(1, runtime.GOMAXPROCS(0)/3), maxBatchBytes: 1 << 20, reserveDiskBytes: 512 << 20}
	}
	t.cacheBytes = cmp.Or(o.CacheBytes, t.cacheBytes)
	if o.Profile != ProfileTablet {
		t.documentCacheBytes, t.hasDenseLastLevel = t.cacheBytes/16, true
	}
	return t
}

func (t tuning) buildPebbleOptions(logger *slog.Logger) *pebble.Options {
	const memtableCount = 3
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatTableFormatV6,
		Logger:             pebbleLogger{logger},
		// Pebble charges memtables to the cache.
		CacheSize:                   t.cacheBytes + 2*int64(t.memtableBytes),
		MemTableSize:                t.memtableBytes,
		MemTableStopWritesThreshold: memtableCount,
		MaxOpenFiles:                t.maxOpenFiles,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       40,
		LBaseMaxBytes:               8 * int64(t.memtableBytes),
		CompactionConcurrencyRange:  func() (int, int) { return 1, t.maxCompactions },
	}
	options.TargetFileSizes[0] = t.tableBytes
	for index := range options.Levels {
		options.Levels[index] = pebble.LevelOptions{
			BlockSize:    16 << 10,
			FilterPolicy: bloom.FilterPolicy(10),
			Compression:  func() *sstable.CompressionProfile { return sstable.FastestCompression },
		}
	}
	if t.hasDenseLastLevel {
		// MinLZ's second level decodes as fast as its first. zstd is smaller, but doubles the cost of a cold read.
		dense := *sstable.MinLZCompression
		dense.DataBlocks.Level = 2
		last := &options.Levels[len(options.Levels)-1]
		last.BlockSize, last.Compression = 32<<10, func() *sstable.CompressionProfile { return &dense }
	}
	return options
}

// pebbleLogger sends Pebble's output to a slog.Logger.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. I/O errors and corruption never reach it, only violated assertions.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.Errorf(format, arguments...)
	panic(fmt.Sprintf(format, arguments...))
}
