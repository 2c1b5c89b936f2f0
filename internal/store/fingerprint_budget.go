package store

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// unlimitedBudget leaves only expireFingerprints, so that no document evicts the fingerprints of another.
const unlimitedBudget = math.MaxInt64

// fingerprintStore keeps the fingerprints of one database within their budget.
type fingerprintStore struct {
	database *Database
	// availableBytes is the growth that is certain to fit the budget. It starts at zero, so the
	// first addition after opening measures the stored blocks.
	availableBytes atomic.Int64
	isEvicting     atomic.Bool
}

// getBudget returns the most bytes of fingerprint keys and values, beside those of documents with unacknowledged edits.
func (f *fingerprintStore) getBudget() int64 {
	options := &f.database.engine.store.options
	switch {
	case options.Profile != ProfileTablet:
		return unlimitedBudget
	case options.FingerprintBytes != 0:
		return max(options.FingerprintBytes, 0)
	default:
		return 256 << 10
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
		if err := f.evictDocuments(); err != nil {
			// Retrying at once would repeat the scan on every write.
			f.availableBytes.Store(f.getBudget() / 4)
			if !errors.Is(err, ErrClosed) && d.closed.Err() == nil {
				d.engine.store.options.Logger.Warn("evict fingerprints", "database", d.name, "error", err.Error())
			}
		}
	}()
}

// evictDocuments deletes the fingerprints of the least recently pruned documents until a quarter of the budget is free.
// It skips a document with an unacknowledged edit, whose fingerprints no server may have.
func (f *fingerprintStore) evictDocuments() error {
	d := f.database
	type documentUsage struct {
		id       string
		sequence uint64 // of the last addition to a page
		bytes    int64
	}
	var documents []documentUsage
	var totalBytes int64
	previousAvailable := f.availableBytes.Load()
	// Unlike scanPaged, this causes no fsync, behind which a catch-up's own would queue.
	if err := d.engine.Scan(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindFingerprints)), func(key, value []byte) error {
		suffix := binread.Decoder{Data: key[layout.KeyPrefixLength:]}
		if id := suffix.ReadField(); len(documents) == 0 || documents[len(documents)-1].id != string(id) {
			documents = append(documents, documentUsage{id: string(id)})
		}
		usage, pageBytes := &documents[len(documents)-1], int64(len(key)+len(value))
		usage.sequence, usage.bytes, totalBytes = max(usage.sequence, layout.DecodePageSequence(value)), usage.bytes+pageBytes, totalBytes+pageBytes
		return nil
	}); err != nil {
		return err
	}
	slices.SortStableFunc(documents, func(a, b documentUsage) int { return cmp.Compare(a.sequence, b.sequence) })
	budget := f.getBudget()
	isPositionUnknown, err := d.isUploadedSequenceUnknown()
	if err != nil {
		return err
	}
	for ; len(documents) > 0 && totalBytes > budget-budget/4; documents = documents[1:] {
		usage := documents[0]
		if err := d.update([]string{usage.id}, new(durabilityPoint), func(t *transaction) error {
			pointer := &t.byID[usage.id].previous
			if !d.hasUnacknowledgedEdit(usage.id, pointer) && (!isPositionUnknown || pointer.Flags&layout.FlagPulledOnly != 0) {
				t.deleteFingerprints(usage.id)
				t.mayUseReserve, totalBytes = true, totalBytes-usage.bytes
			}
			return nil
		}); err != nil {
			return err
		}
	}
	// The skipped documents may exceed the budget, and must not cause a scan for every write.
	f.availableBytes.Add(max(budget-totalBytes, totalBytes/4) - previousAvailable)
	return nil
}
