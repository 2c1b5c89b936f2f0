package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/portmere/coppice/internal/integrity"
)

const (
	engineDirectoryName = "documents"
	blobDirectoryName   = "blobs"
)

// An engine is one open Pebble instance. An I/O failure ends it; the Store then opens another.
type engine struct {
	store    *Store
	db       *pebble.DB
	fs       *failStopFS
	recorder *integrity.Recorder
	// readOnlyCause is the reason why writes are refused, or nil.
	readOnlyCause error
	// failure is set by the first write error. Commits after the last fsync may then be lost.
	failure *latch
	// abandoned is set if Pebble can never be closed; see parkIfPebbleWouldPanic.
	abandoned *latch
	// closing is set when close begins, and drained when the last reference is released.
	closing, drained *latch
	referenceCount   atomic.Int64
	// freeSpaceExpiry is the Unix time in nanoseconds until which the disk counts as not full.
	freeSpaceExpiry atomic.Int64
	// lowestFreeBytes belongs to hasGainedSpace.
	lowestFreeBytes uint64
	// uncheckedBytes is the size of the commits since that reading.
	uncheckedBytes atomic.Uint64
	// releasedWriteBytes is the result of countWrittenBytes when the memtable was last flushed by ReleaseMemory.
	releasedWriteBytes atomic.Uint64
	scheduler          *compactionScheduler
	blocks             *pebble.Cache
	documents          *documentCache
	compression        *compressionState
	pipeline           pipeline
}

// openEngine opens the Pebble instance in directoryName, read-only if readOnlyCause is not nil.
func (s *Store) openEngine(directoryName string, readOnlyCause error) (*engine, error) {
	e := &engine{
		store: s, readOnlyCause: readOnlyCause, scheduler: newCompactionScheduler(), documents: newDocumentCache(s.tuning.documentCacheBytes),
		failure: newLatch(), abandoned: newLatch(), closing: newLatch(), drained: newLatch(), compression: newCompressionState(s),
	}
	e.referenceCount.Store(1)
	options := s.tuning.buildPebbleOptions(s.options.Logger)
	e.recorder = integrity.NewRecorder(s.options.FS, s.joinPath(directoryName))
	e.fs = newFailStopFS(e.recorder, e.failure, e.parkIfPebbleWouldPanic)
	e.blocks = pebble.NewCache(options.CacheSize)
	defer e.blocks.Unref() // an open Pebble instance holds its own reference
	options.FS, options.Cache = e.fs, e.blocks
	options.ReadOnly = readOnlyCause != nil
	// checkTableSizes replaces Pebble's check, whose error does not tell damage from an I/O failure.
	options.DisableConsistencyCheck = true
	// The compaction that may have filled the disk would do so again at once.
	defersCompactions := s.hasRunOutOfSpace.Load() && !s.hasCompactionReserve(spaceForDocuments)
	if defersCompactions {
		options.L0StopWritesThreshold = math.MaxInt32
	}
	options.Experimental.CompactionScheduler = e.scheduler
	options.EventListener = &pebble.EventListener{
		BackgroundError: func(err error) {
			// Pebble retries failed background work without any backoff.
			e.failure.set(classifyError(err))
		},
		DataCorruption:  func(info pebble.DataCorruptionInfo) { e.reportCorruptFile(info) },
		WriteStallBegin: func(pebble.WriteStallBeginInfo) { s.metrics.writeStallCount.Add(1) },
	}
	db, err := pebble.Open(s.joinPath(directoryName), options)
	e.db = db
	if err == nil && readOnlyCause == nil {
		err = e.checkTableSizes(directoryName)
	}
	if !errors.Is(err, ErrCorruption) {
		err = cmp.Or(e.failure.get(), err)
	}
	if err != nil {
		_ = e.closePebble() // err is the cause of any error here
		return nil, fmt.Errorf("open %s: %w", s.joinPath(directoryName), classifyError(err))
	}
	e.pipeline.start(e)
	if e.lowestFreeBytes = s.measureFreeBytes(); defersCompactions {
		go e.enableCompactionsWithSpace()
	} else {
		e.scheduler.enable()
	}
	return e, nil
}

func (e *engine) reportCorruptFile(info pebble.DataCorruptionInfo) {
	e.store.metrics.corruptionCount.Add(1)
	e.store.options.Logger.Error("corrupt storage file", "path", info.Path, "error", info.Details.Error())
	// A read-only engine is the last resort after a failed repair, and keeps serving the intact blocks.
	if e.readOnlyCause == nil {
		e.store.needsRepair.Store(true)
		e.failure.set(fmt.Errorf("%w: %w", ErrCorruption, info.Details))
		e.parkIfPebbleWouldPanic(info.Details)
	}
}

// acquire keeps Pebble open until release.
func (e *engine) acquire() error {
	e.referenceCount.Add(1)
	if err := e.closing.get(); err != nil {
		e.release()
		return err
	}
	return nil
}

func (e *engine) release() {
	if e.referenceCount.Add(-1) == 0 {
		e.drained.set(ErrClosed)
	}
}

// close waits for running operations and closes Pebble. Later operations fail with cause.
func (e *engine) close(cause error) error {
	e.closing.set(cause)
	e.release()
	<-e.drained.done
	syncError := e.pipeline.waitForAll()
	e.pipeline.stop()
	return errors.Join(syncError, e.closePebble())
}

// getValue returns a copy of the value of key, or nil if key is absent.
func (e *engine) getValue(key []byte) ([]byte, error) {
	value, closer, err := e.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, classifyError(err)
	}
	return append([]byte{}, value...), closer.Close()
}

// A keyRange is the half-open range [lower, upper) with an iteration order.
type keyRange struct {
	lower, upper []byte
	descending   bool
}

func newPrefixRange(prefix []byte) keyRange {
	return keyRange{lower: prefix, upper: computePrefixEnd(prefix)}
}

// errStopIteration ends scanRange without an error.
var errStopIteration = errors.New("stop iteration")

func ignoreStop(err error) error {
	if errors.Is(err, errStopIteration) {
		return nil
	}
	return err
}

// scanRange visits the keys in bounds. key and value are valid only during visit.
func scanRange(source pebble.Reader, bounds keyRange, visit func(key, value []byte) error) error {
	iterator, err := source.NewIter(nil)
	if err != nil {
		return classifyError(err)
	}
	defer closeIterator(iterator)
	return scanIterator(iterator, bounds, visit)
}

// scanIterator is scanRange on an open iterator, whose bounds it replaces.
func scanIterator(iterator *pebble.Iterator, bounds keyRange, visit func(key, value []byte) error) error {
	if bounds.upper != nil && string(bounds.lower) >= string(bounds.upper) {
		return nil
	}
	iterator.SetBounds(bounds.lower, bounds.upper)
	first, next := (*pebble.Iterator).First, (*pebble.Iterator).Next
	if bounds.descending {
		first, next = (*pebble.Iterator).Last, (*pebble.Iterator).Prev
	}
	for valid := first(iterator); valid; valid = next(iterator) {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return classifyError(err)
		}
		if err := visit(iterator.Key(), value); err != nil {
			return ignoreStop(err)
		}
	}
	return classifyError(iterator.Error())
}

// closeIterator discards the result of Close, which only repeats the error of the last seek.
func closeIterator(iterator *pebble.Iterator) {
	if iterator != nil {
		_ = iterator.Close()
	}
}
