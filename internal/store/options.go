package store

import (
	"cmp"
	"crypto/rand"
	"io"
	"log/slog"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store/kv"
)

// Profile selects the memory and concurrency budget of a Store.
type Profile int

// The profiles, from largest to smallest. Their numbers are stored.
const (
	ProfileServer Profile = iota
	ProfileDepot
	ProfileTablet
)

// Options configures Open, Restore and Check. Only Directory is required.
type Options struct {
	Directory string
	Profile   Profile
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// Objects, if not nil, stores the content of new attachments in place of the directory.
	Objects blob.ObjectClient
	// ObjectRetention is how long an object outlives its last reference, for the sake of copies of the directory.
	ObjectRetention time.Duration
	// Random supplies writer ids, epoch ids and the UUID. It defaults to crypto/rand.
	// It must never repeat its output, including across restarts.
	Random io.Reader
	// Logger receives all log output, Pebble's included. Nil discards it.
	Logger *slog.Logger
	// CacheBytes is the block cache size. Zero selects the profile's default.
	CacheBytes int64
	// BudgetDivisor, unless 0, divides the sizes of the caches, memtables and tables. It gives a benchmark the levels of a larger store.
	BudgetDivisor int
	// FingerprintBytes is a tablet's per-database budget for fingerprints of pruned revision ids.
	// Zero selects the default, and a negative value keeps only those of unacknowledged edits. Servers ignore it.
	FingerprintBytes int64
	// AlterStamps, if set, may overwrite the delta stamps of a record before it is stored. It injects faults.
	AlterStamps func(stamps []byte)
	// EvictsWideState, if set, tells whether the state of a wide document is evicted before a lookup. It injects faults.
	EvictsWideState func() bool
	// ObserveFsync, if set, receives the duration of each group commit.
	ObserveFsync func(time.Duration)
	// ObserveMigration, if set, is called once an existing directory has become unreadable for earlier versions.
	ObserveMigration func(formatVersion int)
	// ShardLayout is zero unless the store is that of a hub or gateway in a sharded fleet. With ProfileDepot, it selects a hub's resource budget.
	ShardLayout shard.Layout
	// RestoresDetached makes Restore create a directory that IsDetached.
	RestoresDetached bool
	// BackupFileTime stands in for the time of a backup that states none, as those of formats 1 to 3. It may be zero.
	BackupFileTime time.Time
}

func (o Options) withDefaults() Options {
	if o.FS == nil || o.FS == vfs.Default {
		o.FS = kv.PrivateFS{FS: vfs.Default}
	}
	if o.Random == nil {
		o.Random = rand.Reader
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	return o
}

// tuning holds the resource budget of a Profile. journal/storage-tuning.md has the measurements.
type tuning struct {
	kv.Tuning
	documentCacheBytes int64
	reserveDiskBytes   uint64
	maxBatchBytes      int
}

func (o Options) getTuning() tuning {
	t := tuning{reserveDiskBytes: 512 << 20, maxBatchBytes: 1 << 20, Tuning: kv.Tuning{
		CacheBytes: 1 << 30, MemtableBytes: 128 << 20, TableBytes: 16 << 20, MaxOpenFiles: 4000, MaxCompactions: max(1, runtime.GOMAXPROCS(0)*3/4),
	}}
	switch o.Profile {
	case ProfileServer:
	case ProfileDepot:
		if o.ShardLayout.Count > 0 {
			break
		}
		t = tuning{reserveDiskBytes: 64 << 20, maxBatchBytes: 1 << 20, Tuning: kv.Tuning{
			CacheBytes: 64 << 20, MemtableBytes: 8 << 20, TableBytes: 4 << 20, MaxOpenFiles: 500, MaxCompactions: 1,
		}}
	case ProfileTablet:
		t = tuning{reserveDiskBytes: 16 << 20, maxBatchBytes: 256 << 10, Tuning: kv.Tuning{
			CacheBytes: 1 << 20, MemtableBytes: 4 << 20, TableBytes: 1 << 20, MaxOpenFiles: 100, MaxCompactions: 1, IsSmall: true,
		}}
	}
	t.CacheBytes = cmp.Or(o.CacheBytes, t.CacheBytes)
	divisor := int64(max(1, o.BudgetDivisor))
	t.CacheBytes, t.MemtableBytes, t.TableBytes = t.CacheBytes/divisor, t.MemtableBytes/uint64(divisor), t.TableBytes/divisor
	if !t.IsSmall {
		t.documentCacheBytes = t.CacheBytes / 4
	}
	return t
}

// GetFilesystem returns Options.FS, or its default, which creates private files.
func (s *Store) GetFilesystem() vfs.FS { return s.options.FS }
