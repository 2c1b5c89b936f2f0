// Package kv is the ordered key-value engine under package store. It confines Pebble, and adds group
// commit, fail-stop handling of I/O errors and a lock on the data directory. It knows no key format.
package kv

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/notify"
)

// Options configures Open.
type Options struct {
	FS        vfs.FS
	Directory string
	Tuning    Tuning
	Logger    *slog.Logger
	// ReadOnlyCause, if not nil, opens the engine read-only.
	ReadOnlyCause error
	// DefersCompactions lets level 0 grow without a limit. Otherwise call EnableCompactions at once.
	DefersCompactions bool
	Counters          *Counters
	// ObserveFsync, if set, receives the duration of each group commit.
	ObserveFsync func(time.Duration)
	// RequestRepair is called before the engine fails because of a damaged table.
	RequestRepair func()
}

// Counters are shared by the successive engines of a directory.
type Counters struct {
	FsyncCount, CommitCount, WriteStallCount atomic.Uint64
	CorruptionCount, AlarmCount              atomic.Uint64
}

// An Engine is one open Pebble instance. An I/O failure ends it, and its owner then opens another.
// Reads and commits require a reference from Acquire, unless the caller excludes Close otherwise.
type Engine struct {
	// ReadOnlyCause is the reason why writes are refused, or nil.
	ReadOnlyCause error
	// Failure is set by the first write error. Commits after the last fsync may then be lost.
	Failure *notify.Latch
	// Closing is set when Close begins.
	Closing *notify.Latch

	options  Options
	db       *pebble.DB
	fs       *failStopFS
	recorder *integrity.Recorder
	// isOpen is set once db is, which a flush during pebble.Open precedes.
	isOpen atomic.Bool
	// hasDroppedInitialMemtables is set by DropInitialMemtables.
	hasDroppedInitialMemtables atomic.Bool
	// abandoned is set if Pebble can never be closed; see parkIfPebbleWouldPanic.
	abandoned *notify.Latch
	// drained is set when the last reference is released.
	drained        *notify.Latch
	referenceCount atomic.Int64
	scheduler      *compactionScheduler
	blocks         *pebble.Cache
	pipeline
}

// Open opens the Pebble instance in settings.Directory. It compacts nothing before EnableCompactions.
func Open(settings Options) (*Engine, error) {
	e := &Engine{
		options: settings, ReadOnlyCause: settings.ReadOnlyCause, scheduler: newCompactionScheduler(),
		Failure: notify.NewLatch(), abandoned: notify.NewLatch(), Closing: notify.NewLatch(), drained: notify.NewLatch(),
	}
	e.referenceCount.Store(1)
	options := settings.Tuning.BuildPebbleOptions(settings.Logger)
	e.recorder = integrity.NewRecorder(settings.FS, settings.Directory)
	e.fs = newFailStopFS(e.recorder, e.Failure, e.parkIfPebbleWouldPanic, e.waitForDeletions)
	e.blocks = pebble.NewCache(options.CacheSize)
	defer e.blocks.Unref() // an open Pebble instance holds its own reference
	options.FS, options.Cache = e.fs, e.blocks
	options.ReadOnly = e.ReadOnlyCause != nil
	if Knob("sep", 0) > 0 {
		options.FormatMajorVersion = pebble.FormatValueSeparation
	}
	// checkTableSizes replaces Pebble's check, whose error does not tell damage from an I/O failure.
	options.DisableConsistencyCheck = true
	if settings.DefersCompactions {
		options.L0StopWritesThreshold = math.MaxInt32
	}
	options.Experimental.CompactionScheduler = e.scheduler
	options.EventListener = &pebble.EventListener{
		BackgroundError: func(err error) {
			// Pebble retries failed background work without any backoff.
			e.Failure.Set(ClassifyError(err))
		},
		FlushEnd: func(pebble.FlushInfo) {
			e.scheduler.pacing.Load().end()
			e.scheduler.resume()
		},
		DataCorruption:  e.reportCorruptFile,
		WriteStallBegin: func(pebble.WriteStallBeginInfo) { settings.Counters.WriteStallCount.Add(1) },
	}
	db, err := pebble.Open(settings.Directory, options)
	e.db = db
	if err == nil && !options.ReadOnly {
		err = e.checkTableSizes()
	}
	if !errors.Is(err, ErrCorruption) {
		err = cmp.Or(e.Failure.Err(), err)
	}
	if err != nil {
		_ = e.closePebble() // err is the cause of any error here
		return nil, fmt.Errorf("open %s: %w", settings.Directory, ClassifyError(err))
	}
	e.isOpen.Store(true)
	e.scheduler.isPostponed.Store(e.isLevelZeroNegligible())
	e.startSyncLoop(e)
	return e, nil
}

// checkTableSizes finds a missing or truncated table without reading any.
func (e *Engine) checkTableSizes() error {
	levels, err := e.db.SSTables()
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	for _, table := range slices.Concat(levels...) {
		path := e.options.FS.PathJoin(e.options.Directory, table.BackingSSTNum.String()+".sst")
		if info, err := e.options.FS.Stat(path); err != nil {
			return err
		} else if uint64(info.Size()) != table.Size {
			return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrCorruption, path, info.Size(), table.Size)
		}
	}
	return err
}

func (e *Engine) reportCorruptFile(info pebble.DataCorruptionInfo) {
	e.options.Counters.CorruptionCount.Add(1)
	e.options.Logger.Error("corrupt storage file", "path", info.Path, "error", info.Details.Error())
	// A read-only engine is the last resort after a failed repair, and keeps serving the intact blocks.
	if e.ReadOnlyCause == nil {
		e.options.RequestRepair()
		e.Failure.Set(fmt.Errorf("%w: %w", ErrCorruption, info.Details))
		e.parkIfPebbleWouldPanic(info.Details)
	}
}

// Acquire keeps Pebble open until release.
func (e *Engine) Acquire() error {
	e.referenceCount.Add(1)
	if err := e.Closing.Err(); err != nil {
		e.Release()
		return err
	}
	return nil
}

// Release ends a successful Acquire.
func (e *Engine) Release() {
	if e.referenceCount.Add(-1) == 0 {
		e.drained.Set(ErrClosed)
	}
}

// Close waits for running operations and closes Pebble. Later operations fail with cause.
func (e *Engine) Close(cause error) error {
	e.Closing.Set(cause)
	e.Release()
	<-e.drained.Done()
	syncError := e.WaitForAll()
	e.stopSyncLoop()
	e.dump()
	return errors.Join(syncError, e.closePebble())
}

// GetValue returns a copy of the value of key, or nil if key is absent.
func (e *Engine) GetValue(key []byte) ([]byte, error) {
	value, closer, err := e.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, ClassifyError(err)
	}
	return append([]byte{}, value...), closer.Close()
}

// Metrics returns Pebble's current metrics.
func (e *Engine) Metrics() *pebble.Metrics { return e.db.Metrics() }

// ClearBlockCache empties the block cache if it holds at least minBytes.
func (e *Engine) ClearBlockCache(minBytes int64) {
	if e.blocks.Size() >= minBytes {
		e.blocks.Reserve(int(e.blocks.MaxSize()))()
	}
}
