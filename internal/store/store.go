// Package store keeps databases of revision trees in one Pebble instance.
//
// A Store owns the directory, a Database owns a change feed, and a Handle performs document
// operations under an Access. Nothing is acknowledged or shown before it is durable.
// docs/storage.md describes the format and the behaviour under failures.
//
// Locks are taken in this order:
//
//  1. compactor.semaphore, Store.collectionSemaphore, Store.objectCollectionSemaphore, Store.blobCollection.
//  2. Store.catalogSemaphore, settingsStore.settingsSemaphore, Store.pathLocks, stagedIndex.loadMutex.
//  3. The locks of documents or of blobs. A lockTable sorts the keys of one call. Then the lock of queries.Indexes.
//  4. The commit lock of kv.Engine.Apply, under which kv.Commit.Prepare runs.
//  5. The mutexes of the caches, the markers, the blob index, the staged index, the writer ids and the watchers,
//     and the semaphore of the damage alarm.
//
// An engine is replaced under catalogSemaphore once its references are released, so a holder of a
// reference that waits for the semaphore also selects on Engine.Closing.
package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A Store is an open data directory. All methods are safe for concurrent use.
type Store struct {
	options Options
	tuning  tuning
	metrics metrics
	ballast *ballast

	pendingAuthority atomic.Pointer[PendingAuthority]
	pendingSignals   chan struct{}
	// authorityVersion counts the calls of RequestPendingReview.
	authorityVersion atomic.Uint64

	// policies has each *fieldmerge.Policy of SetPolicy by its logical name.
	policies                    sync.Map
	mergeAuthority              atomic.Pointer[MergeAuthority]
	mergeSignals, policySignals chan struct{}

	wideCache wideCache
	// pathLocks holds a codebook's file from its creation until it is durable.
	pathLocks lockTable
	throttle  throttle

	randomMutex sync.Mutex
	random      *rand.ChaCha8

	// catalogSemaphore serializes changes to the set of databases and replacement of the engine.
	catalogSemaphore   chan struct{}
	blobStores         map[layout.Keyspace]*blobStore
	unconfirmedBackups unconfirmedBackups
	// getPeerCoverageTime is nil until SetPeerCoverage.
	getPeerCoverageTime func(database string) time.Time
	// bucket is nil without Options.Objects.
	bucket                    *blob.Bucket
	objectCollectionSemaphore chan struct{}
	// blobCollection is a read-write lock: backups take one unit each, and blob collection takes all.
	blobCollection *semaphore.Weighted
	// blobLimiter bounds the operations of stallAwareFS.
	blobLimiter kv.DiskLimiter
	// abandonedFiles is held shared for each stalled operation on an attachment that has not returned.
	abandonedFiles *semaphore.Weighted
	// abandonedChangeCount counts those that may still change a file or directory.
	abandonedChangeCount atomic.Int32
	// snapshotCount counts the calls of readSnapshot, during which hasOrphanedBlobs defers removeOrphanedBlobs.
	snapshotCount    atomic.Int32
	hasOrphanedBlobs atomic.Bool
	// collectionSemaphore makes collectors wait for each other, whereas they never wait for a backup.
	collectionSemaphore chan struct{}
	// collectors holds the goroutines of every blobCollector, which must end before the directory is unlocked.
	collectors sync.WaitGroup
	current    atomic.Pointer[catalogSnapshot]

	// directoryLock is held from Open to Close.
	directoryLock io.Closer
	alarm         damageAlarm
	isDetached    bool
	// clock is nil until WatchClock.
	clock atomic.Pointer[clockWatch]
	// skipsMaintenance is set by Repair, which must delete nothing that is intact.
	skipsMaintenance bool
	// hasTornTail is set from an inspection that found one until the next epochs start. It requires catalogSemaphore.
	hasTornTail bool
	// needsRepair makes the next open verify every table. It is set when Pebble finds a damaged one.
	needsRepair atomic.Bool
	// lastShortage belongs to isOutOfSpace.
	lastShortage atomic.Pointer[time.Time]
	// freeBytesAtRefusal belongs to checkSpace.
	freeBytesAtRefusal atomic.Pointer[uint64]
	// isBelowReserve belongs to logFullness.
	isBelowReserve atomic.Bool
	// hasRunOutOfSpace is set if the last engine that failed did so on a full disk.
	hasRunOutOfSpace atomic.Bool

	closing    *notify.Latch
	closed     chan struct{}
	closeError error
}

// A catalogSnapshot is an immutable view of the open engine and its databases.
type catalogSnapshot struct {
	// engine is nil if the store is closed or could not reopen; err then holds the reason.
	engine    *engine
	err       error
	uuid      string
	databases map[string]*Database
}

type metrics struct {
	kv.Counters
	transferReadCount, reopenCount, repairCount atomic.Uint64
}

func newStore(options Options) (*Store, error) {
	if options.Directory == "" {
		return nil, fmt.Errorf("%w: Options.Directory is empty", ErrInvalidArgument)
	}
	options = options.withDefaults()
	var seed [32]byte
	if _, err := io.ReadFull(options.Random, seed[:]); err != nil {
		return nil, fmt.Errorf("read Options.Random: %w", err)
	}
	s := &Store{
		options: options, tuning: options.getTuning(), random: rand.NewChaCha8(seed), ballast: newBallast(options.FS, options.Directory),
		catalogSemaphore: make(chan struct{}, 1), collectionSemaphore: make(chan struct{}, 1), blobStores: make(map[layout.Keyspace]*blobStore),
		blobCollection: semaphore.NewWeighted(math.MaxInt32), abandonedFiles: semaphore.NewWeighted(math.MaxInt32), closing: notify.NewLatch(), closed: make(chan struct{}), blobLimiter: kv.NewDiskLimiter(),
		pendingSignals: make(chan struct{}, 1), mergeSignals: make(chan struct{}, 1), policySignals: make(chan struct{}, 1), alarm: damageAlarm{semaphore: make(chan struct{}, 1)},
	}
	s.throttle.metrics = &s.metrics
	if options.Objects != nil {
		s.objectCollectionSemaphore = make(chan struct{}, 1)
		s.bucket = blob.OpenBucket(options.Objects, options.FS, s.joinPath(objectDirectoryName), options.Logger)
	}
	return s, nil
}

// Open opens or creates the data directory, and repairs damaged files; see Store.Damage. On a full disk
// it opens an existing directory read-only, and becomes writable when space returns.
func Open(options Options) (*Store, error) {
	s, err := newStore(options)
	if err != nil {
		return nil, err
	}
	if err := s.open(); err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Store) open() (err error) {
	if err := s.createDirectory(s.options.Directory); err != nil {
		return kv.ClassifyError(err)
	}
	if s.directoryLock, err = kv.LockDirectory(s.options.FS, s.options.Directory); err != nil {
		return kv.ClassifyError(err)
	}
	var g *catalogSnapshot
	if err = errors.Join(s.checkRestoreFinished(), s.loadDamage(), s.loadDetachment()); err == nil {
		g, err = s.openCatalogSnapshot()
	}
	if err != nil {
		return errors.Join(err, s.directoryLock.Close())
	}
	s.current.Store(g)
	go s.superviseEngine()
	return nil
}

// createDirectory durably creates path and its missing parents.
func (s *Store) createDirectory(path string) error {
	fs := s.options.FS
	parent := fs.PathDir(fs.PathJoin(path))
	if _, err := fs.Stat(path); !isNotExist(err) || parent == path {
		return err
	}
	if err := errors.Join(s.createDirectory(parent), fs.MkdirAll(path, kv.DirectoryMode)); err != nil {
		return err
	}
	return integrity.SyncDirectory(fs, parent)
}

// Close waits for running operations, makes all commits durable and releases the directory.
func (s *Store) Close() error {
	s.confirmFinalIdentity()
	s.closing.Set(ErrClosed)
	s.closeBucket()
	<-s.closed
	return s.closeError
}

// UUID returns the identifier drawn when the directory was created. Copies of the directory share it.
func (s *Store) UUID() string { return s.current.Load().uuid }

// Statistics returns the current counters.
func (s *Store) Statistics() Statistics {
	g := s.current.Load()
	statistics := Statistics{
		FsyncCount:  s.metrics.FsyncCount.Load(),
		CommitCount: s.metrics.CommitCount.Load(), WriteStallCount: s.metrics.WriteStallCount.Load(),
		CorruptionCount: s.metrics.CorruptionCount.Load(), AlarmCount: s.metrics.AlarmCount.Load(),
		ReopenCount: s.metrics.reopenCount.Load(), RepairCount: s.metrics.repairCount.Load(), Failure: g.err,
	}
	if e := g.engine; e != nil {
		statistics.Failure = e.Acquire()
		if statistics.Failure == nil {
			defer e.Release()
			statistics.Failure = errors.Join(e.Failure.Err(), e.checkWritable())
			m := e.Metrics()
			total := m.Total()
			statistics.CompactionCount, statistics.CompactionDebtBytes = uint64(m.Compact.Count), m.Compact.EstimatedDebt
			statistics.CompactedBytes, statistics.EngineBytes = total.TableBytesCompacted, m.DiskSpaceUsage()
			statistics.CacheBytes = uint64(m.BlockCache.Size)
			statistics.CacheHits, statistics.CacheMisses = uint64(m.BlockCache.Hits), uint64(m.BlockCache.Misses)
		}
	}
	statistics.AttachmentBytes = s.countAttachmentBytes()
	statistics.DiskBytes = statistics.EngineBytes + statistics.AttachmentBytes + uint64(s.ballast.size.Load())
	statistics.DiskFull = errors.Is(statistics.Failure, ErrDiskFull)
	return statistics
}

// generateID returns 64 random bits, never all zero.
func (s *Store) generateID() uint64 {
	s.randomMutex.Lock()
	defer s.randomMutex.Unlock()
	for {
		if id := s.random.Uint64(); id != 0 {
			return id
		}
	}
}

func (s *Store) generateUUID() string {
	return fmt.Sprintf("%x", binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.generateID()), s.generateID()))
}

func (s *Store) joinPath(elements ...string) string {
	return s.options.FS.PathJoin(append([]string{s.options.Directory}, elements...)...)
}
