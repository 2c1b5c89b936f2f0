package store

import (
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/portmere/coppice/internal/codebook"
	"github.com/portmere/coppice/internal/store/kv"
)

const (
	engineDirectoryName = "documents"
	blobDirectoryName   = "blobs"
)

// An engine is a kv.Engine with the caches and the space accounting that end with it.
type engine struct {
	*kv.Engine
	store     *Store
	documents *documentCache
	recent    recentChanges
	codebooks *lru.Cache[codebookKey, *codebook.Codebook]
	// freeSpaceExpiry is the Unix time in nanoseconds until which the disk counts as not full.
	freeSpaceExpiry atomic.Int64
	// checkedCommitBytes is the result of CountCommittedBytes at that reading.
	checkedCommitBytes atomic.Uint64
	// lowestFreeBytes belongs to hasGainedSpace.
	lowestFreeBytes uint64
	// releasedWriteBytes is the result of countWrittenBytes when the memtable was last flushed by ReleaseMemory.
	releasedWriteBytes atomic.Uint64
	// ballastWake and peakLogBytes, the largest unflushed log since the engine was idle, belong to runBallastAdjustments.
	ballastWake  chan struct{}
	peakLogBytes atomic.Uint64
	// cachedCatalogCopy is nil unless the latest update of the catalog was a creation. It requires catalogSemaphore.
	cachedCatalogCopy *encodedCatalogCopy
}

// openEngine opens the engine in directoryName, read-only if readOnlyCause is not nil.
func (s *Store) openEngine(directoryName string, readOnlyCause error) (*engine, error) {
	// The compaction that may have filled the disk would do so again at once.
	defersCompactions := s.hasRunOutOfSpace.Load() && !s.hasCompactionReserve(spaceForDocuments)
	opened, err := kv.Open(kv.Options{
		FS: s.options.FS, Directory: s.joinPath(directoryName), Tuning: s.tuning.Tuning, Logger: s.options.Logger,
		ReadOnlyCause: readOnlyCause, DefersCompactions: defersCompactions,
		Counters: &s.metrics.Counters, ObserveFsync: s.options.ObserveFsync, RequestRepair: func() { s.needsRepair.Store(true) },
	})
	if err != nil {
		return nil, err
	}
	e := &engine{
		Engine: opened, store: s, lowestFreeBytes: s.measureFreeBytes(), ballastWake: make(chan struct{}, 1),
		recent:    make(recentChanges, s.tuning.documentCacheBytes/cacheBytesPerRecentChange),
		documents: newDocumentCache(s.tuning.documentCacheBytes), codebooks: newCodebookCache(s.tuning.CacheBytes),
	}
	if defersCompactions {
		go e.enableCompactionsWithSpace()
	} else {
		e.EnableCompactions()
	}
	return e, nil
}
