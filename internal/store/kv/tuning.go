package kv

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Tuning is the resource budget of an Engine. journal/storage-tuning.md has the measurements.
type Tuning struct {
	CacheBytes, TableBytes       int64
	MemtableBytes                uint64
	MaxOpenFiles, MaxCompactions int
	// IsSmall selects the settings for a few megabytes of data.
	IsSmall bool
}

func (t Tuning) getL0CompactionThreshold() int {
	if t.IsSmall {
		return 12
	}
	return 4
}

// BuildPebbleOptions returns the options with which an Engine writes its files.
func (t Tuning) BuildPebbleOptions(logger *slog.Logger) *pebble.Options {
	const memtableCount = 3
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatTableFormatV6,
		Logger:             pebbleLogger{logger},
		// Pebble charges memtables to the cache.
		CacheSize:                   t.CacheBytes + 2*int64(t.MemtableBytes),
		MemTableSize:                t.MemtableBytes,
		MemTableStopWritesThreshold: memtableCount,
		MaxOpenFiles:                t.MaxOpenFiles,
		L0CompactionThreshold:       t.getL0CompactionThreshold(),
		L0StopWritesThreshold:       40,
		CompactionConcurrencyRange:  func() (int, int) { return 1, t.MaxCompactions },
	}
	options.TargetFileSizes[0] = t.TableBytes
	for index := range options.Levels {
		options.Levels[index].FilterPolicy = bloom.FilterPolicy(10)
	}
	// Every update deletes keys, so these triggers would rewrite tables long before their levels are full.
	options.Experimental.ReadSamplingMultiplier, options.Experimental.TombstoneDenseCompactionThreshold = -1, -1
	if t.IsSmall {
		tuneForSmallStore(options)
	} else {
		t.tuneForLargeStore(options)
	}
	return options
}

// tuneForLargeStore keeps compactions small and independent, so that several run at once and level 0
// stays shallow: a point read visits each of its sublevels. See journal/compaction-at-scale.md.
func (t Tuning) tuneForLargeStore(options *pebble.Options) {
	// With Pebble's header of 368 bytes, a block fits the largest size class of Go's allocator. See journal/cold-edits.md.
	const blockBytes = 32<<10 - 512
	// A block that shrinks little is stored as it is, and needs no decoding.
	compression := *sstable.FastestCompression
	compression.MinReductionPercent = 25
	for index := range options.Levels {
		level := &options.Levels[index]
		level.BlockSize, level.IndexBlockSize = blockBytes, 256<<10
		level.Compression = func() *sstable.CompressionProfile { return &compression }
		options.TargetFileSizes[index] = t.TableBytes << (index / 3)
	}
	// The last level compresses harder where samples show a gain.
	dense := *sstable.MinLZCompression
	dense.DataBlocks.Level, dense.AdaptiveReductionCutoffPercent, dense.MinReductionPercent = 2, 7, compression.MinReductionPercent
	if hasFastZstd {
		dense.DataBlocks, dense.AdaptiveReductionCutoffPercent = sstable.BalancedCompression.DataBlocks, 15
	}
	options.Levels[len(options.Levels)-1].Compression = func() *sstable.CompressionProfile { return &dense }
	// Each flush spans all keys, so every second one rewrites the whole base level.
	options.LBaseMaxBytes = 2 * int64(t.MemtableBytes)
	options.FlushSplitBytes = t.TableBytes / 2
	options.Experimental.LevelMultiplier = 6
	options.Experimental.CompactionDebtConcurrency = 4 * t.MemtableBytes
}

// maxSmallLevelZeroTables is about what the flushes write before their depth starts a compaction.
const maxSmallLevelZeroTables = 20

// tuneForSmallStore suits a few megabytes of records: a catch-up reads a block
// for each record, and usually ends before a flush starts. See journal/write-path.md.
func tuneForSmallStore(options *pebble.Options) {
	for index := range options.Levels {
		options.Levels[index].BlockSize, options.Levels[index].IndexBlockSize = 4<<10, 16<<10
		options.Levels[index].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	// The filter of a full table may exceed a shard of the block cache, and would be read for each lookup.
	for index := 1; index < len(options.Levels); index++ {
		options.Levels[index].FilterPolicy = pebble.NoFilterPolicy
	}
	// With small tables in every level, a compaction needs no room for a copy of all of them.
	for index := range options.Levels {
		options.TargetFileSizes[index] = options.TargetFileSizes[0]
	}
	options.LBaseMaxBytes, options.FlushSplitBytes = 64<<20, options.TargetFileSizes[0]/2
	// Records are keyed by sequence, so their tables barely overlap, and may never reach L0CompactionThreshold.
	options.L0CompactionFileThreshold = maxSmallLevelZeroTables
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
