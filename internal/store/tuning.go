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
	cacheBytes, documentCacheBytes, tableBytes  int64
	memtableBytes, reserveDiskBytes             uint64
	maxOpenFiles, maxCompactions, maxBatchBytes int
	isSmall                                     bool
}

func (o Options) getTuning() tuning {
	t := tuning{
		cacheBytes: 1 << 30, memtableBytes: 64 << 20, tableBytes: 16 << 20, reserveDiskBytes: 512 << 20,
		maxOpenFiles: 4000, maxCompactions: max(1, runtime.GOMAXPROCS(0)/3), maxBatchBytes: 1 << 20,
	}
	switch o.Profile {
	case ProfileServer:
	case ProfileDepot:
		t = tuning{
			cacheBytes: 64 << 20, memtableBytes: 8 << 20, tableBytes: 4 << 20, reserveDiskBytes: 64 << 20,
			maxOpenFiles: 500, maxCompactions: 1, maxBatchBytes: 1 << 20,
		}
	case ProfileTablet:
		t = tuning{
			cacheBytes: 1 << 20, memtableBytes: 2 << 20, tableBytes: 16 << 20, reserveDiskBytes: 16 << 20,
			maxOpenFiles: 100, maxCompactions: 1, maxBatchBytes: 256 << 10, isSmall: true,
		}
	}
	if t.cacheBytes = cmp.Or(o.CacheBytes, t.cacheBytes); !t.isSmall {
		t.documentCacheBytes = t.cacheBytes / 16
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
	if t.isSmall {
		tuneForSmallStore(options)
	} else {
		tuneForLargeStore(options)
	}
	return options
}

// tuneForLargeStore compresses the last level harder. zstd is smaller still, but makes
// a cold catch-up half as expensive again, and doubles the cost of compaction.
func tuneForLargeStore(options *pebble.Options) {
	dense := *sstable.MinLZCompression
	dense.DataBlocks.Level = 2
	last := &options.Levels[len(options.Levels)-1]
	last.BlockSize, last.Compression = 32<<10, func() *sstable.CompressionProfile { return &dense }
}

// tuneForSmallStore suits a few megabytes behind a cache that most reads miss: a read decodes
// one small block, and a catch-up ends before any compaction starts. See journal/tablet-storage.md.
func tuneForSmallStore(options *pebble.Options) {
	for index := range options.Levels {
		options.Levels[index].BlockSize = 4 << 10
		options.Levels[index].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	options.L0CompactionThreshold, options.LBaseMaxBytes, options.FlushSplitBytes = 8, 64<<20, 64<<20
	options.Experimental.ReadSamplingMultiplier, options.Experimental.TombstoneDenseCompactionThreshold = -1, -1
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
