package store

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// unlimitedBudget leaves only maxDocumentBlocks, so that no document evicts the fingerprints of another.
const unlimitedBudget = math.MaxInt64

// fingerprintStore keeps the fingerprints of one database within their budget.
type fingerprintStore struct {
	database *Database
	// availableBytes is the growth that is certain to fit the budget. It starts at zero, so the
	// first addition after opening measures the stored blocks.
	availableBytes atomic.Int64
	isEvicting     atomic.Bool
}

// getBudget returns the most bytes of fingerprint keys and values, or 0 if they are disabled.
func (f *fingerprintStore) getBudget() int64 {
	options := &f.database.engine.store.options
	switch {
	case options.FingerprintBytes != 0:
		return max(options.FingerprintBytes, 0)
	case options.Profile == ProfileTablet:
		return 256 << 10
	default:
		return unlimitedBudget
	}
}

// noteGrowth starts an eviction when the budget may be exhausted. The caller holds the engine open.
func (f *fingerprintStore) noteGrowth(addedBytes int) {
	d := f.database
	if f.getBudget() == unlimitedBudget || f.availableBytes.Add(-int64(addedBytes)) >= 0 || !f.isEvicting.CompareAndSwap(false, true) {
		return
	}
	if d.acquire() != nil {
		return // the database is closed permanently
	}
	go func() {
		defer d.engine.Release()
		defer f.isEvicting.Store(false)
		if err := f.evictPages(); err != nil {
			// Retrying at once would repeat the scan on every write.
			f.availableBytes.Store(f.getBudget() / 4)
			if !errors.Is(err, ErrClosed) && d.closed.Err() == nil {
				d.engine.store.options.Logger.Warn("evict fingerprints", "database", d.name, "error", err.Error())
			}
		}
	}()
}

// evictPages deletes the least recently extended pages until a quarter of the budget is
// free. A page outlives its descendants, which are reachable only through it. Eviction takes no
// document lock: a page that is extended meanwhile is merely lost early.
func (f *fingerprintStore) evictPages() error {
	d := f.database
	type pageUsage struct {
		key      string
		sequence uint64 // of the last addition to the page or a descendant
		bytes    int64
	}
	var pages []pageUsage
	var ancestorIndexes []int
	var totalBytes int64
	previousAvailable := f.availableBytes.Load()
	// Unlike scanPaged, this causes no fsync, behind which a catch-up's own would queue.
	if err := d.engine.Scan(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindFingerprints)), func(key, value []byte) error {
		page := pageUsage{string(key), decodePageSequence(value), int64(len(key) + len(value))}
		ancestorIndexes = slices.DeleteFunc(ancestorIndexes, func(index int) bool { return !strings.HasPrefix(page.key, pages[index].key) })
		for _, index := range ancestorIndexes {
			pages[index].sequence = max(pages[index].sequence, page.sequence)
		}
		ancestorIndexes = append(ancestorIndexes, len(pages))
		pages, totalBytes = append(pages, page), totalBytes+page.bytes
		return nil
	}); err != nil {
		return err
	}
	slices.SortStableFunc(pages, func(a, b pageUsage) int {
		return cmp.Or(cmp.Compare(a.sequence, b.sequence), cmp.Compare(len(b.key), len(a.key)))
	})
	budget, evictedCount := f.getBudget(), 0
	for ; totalBytes > budget-budget/4; evictedCount++ {
		totalBytes -= pages[evictedCount].bytes
	}
	for evicted := range slices.Chunk(pages[:evictedCount], maxBatchDocuments) {
		if err := d.commitKeys(func(batch kv.Batch) {
			for _, page := range evicted {
				batch.Delete([]byte(page.key))
			}
		}); err != nil {
			return err
		}
	}
	f.availableBytes.Add(budget - totalBytes - previousAvailable)
	return nil
}
