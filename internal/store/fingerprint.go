package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// Fingerprints are 64-bit hashes of the revision ids that this node pruned. They recognize a
// superseded revision that arrives without a known dot. A fingerprint asserts that the stored state
// holds a descendant, so it commits with the state and is deleted with it. Losing one costs at most
// an explicit conflict, so read errors count as no match. See journal/fingerprints.md.
const (
	// A block holds the fingerprints of consecutive generations of one document. It is a trie of pages:
	// a fingerprint is stored in the first page on its path that was not full.
	blockGenerations    = 64
	maxPageFingerprints = 4 * blockGenerations
	pageHeaderBytes     = layout.ChecksumLength + 8
	// pageFanoutBits of the fingerprint select the child of a full page. Each level adds a byte to the key.
	pageFanoutBits = 2
)

// getBudget returns the most bytes of fingerprint keys and values, or 0 if they are disabled.
func (f *fingerprintStore) getBudget() int64 {
	options := &f.database.engine.store.options
	switch {
	case options.FingerprintBytes != 0:
		return max(options.FingerprintBytes, 0)
	case options.Profile == ProfileTablet:
		return 256 << 10
	default:
		return 16 << 20
	}
}

// prunedRevisions holds the fingerprints that a transaction has yet to write for one document.
type prunedRevisions struct {
	// state is the working copy that pruned them. They are void once it is replaced.
	state   *revtree.State
	entries []prunedRevision
	// index holds entries[:indexedCount]. It is built by lookups, which are rare.
	index        map[prunedRevision]bool
	indexedCount int
}

func (p *prunedRevisions) contains(entry prunedRevision) bool {
	if p.index == nil {
		p.index = make(map[prunedRevision]bool, len(p.entries))
	}
	for ; p.indexedCount < len(p.entries); p.indexedCount++ {
		p.index[p.entries[p.indexedCount]] = true
	}
	return p.index[entry]
}

type prunedRevision struct{ block, fingerprint uint64 }

func (c *change) getPrunedRevisions() []prunedRevision {
	if c.pruned.state != c.state {
		return nil
	}
	return c.pruned.entries
}

func (c *change) addFingerprint(generation, fingerprint uint64) {
	if c.pruned.state != c.state {
		c.pruned = prunedRevisions{state: c.state}
	}
	// Each tombstone of a large resolution reports the same trunk.
	entry := prunedRevision{generation / blockGenerations, fingerprint}
	if len(c.pruned.entries) < maxPageFingerprints || !c.pruned.contains(entry) {
		c.pruned.entries = append(c.pruned.entries, entry)
	}
}

// readFingerprintPage returns the encoded fingerprints of the page key, valid until the next readValue.
func (r *reader) readFingerprintPage(key []byte) []byte {
	if value, err := r.readValue(key); err == nil && len(value) >= pageHeaderBytes {
		if _, err := layout.VerifyChecksum(value); err == nil {
			return value[pageHeaderBytes:]
		}
	}
	return nil
}

func isPageFull(encoded []byte) bool { return len(encoded) >= 8*maxPageFingerprints }

// selectChildPage returns the key byte that fingerprint follows from a full page at depth.
func selectChildPage(fingerprint uint64, depth int) byte {
	return byte(fingerprint >> (depth * pageFanoutBits) % (1 << pageFanoutBits))
}

func containsFingerprint(encoded []byte, fingerprint uint64) bool {
	for ; len(encoded) >= 8; encoded = encoded[8:] {
		if binary.LittleEndian.Uint64(encoded) == fingerprint {
			return true
		}
	}
	return false
}

func (r *reader) hasFingerprint(id string, revision revtree.RevisionID) bool {
	fingerprint := revision.Fingerprint()
	r.key = r.database.space.AppendFingerprintKey(r.key[:0], id, revision.Generation()/blockGenerations)
	for depth := 0; ; depth++ {
		page := r.readFingerprintPage(r.key)
		if found := containsFingerprint(page, fingerprint); found || !isPageFull(page) {
			return found
		}
		r.key = append(r.key, selectChildPage(fingerprint, depth))
	}
}

// wasPruned reports whether c.state is known to hold a descendant of revision.
func (t *transaction) wasPruned(c *change, revision revtree.RevisionID) bool {
	entry := prunedRevision{revision.Generation() / blockGenerations, revision.Fingerprint()}
	return len(c.getPrunedRevisions()) > 0 && c.pruned.contains(entry) ||
		c.previous.IsHeld() && !c.isReplaced && t.reader.hasFingerprint(c.id, revision)
}

// hasDurableFingerprint is wasPruned outside a transaction.
func (f *fingerprintStore) hasDurableFingerprint(id string, revision revtree.RevisionID) (found bool) {
	if f.getBudget() == 0 {
		return false
	}
	return f.database.read(func(r *reader) error {
		if found = r.hasFingerprint(id, revision); found {
			return f.database.WaitUntilDurable()
		}
		return nil
	}) == nil && found
}

// writeFingerprints adds the revisions that c.state pruned to their blocks.
func (t *transaction) writeFingerprints(c *change) {
	entries := c.getPrunedRevisions()
	slices.SortStableFunc(entries, func(a, b prunedRevision) int { return cmp.Compare(a.block, b.block) })
	for len(entries) > 0 {
		block, count := entries[0].block, 1
		for count < len(entries) && entries[count].block == block {
			count++
		}
		t.extendFingerprintPage(c, t.database.space.AppendFingerprintKey(nil, c.id, block), 0, entries[:count])
		entries = entries[count:]
	}
}

// extendFingerprintPage adds entries to the page key at depth and, once it is full, to its descendants.
func (t *transaction) extendFingerprintPage(c *change, key []byte, depth int, entries []prunedRevision) {
	var stored []byte
	if c.previous.IsHeld() && !c.isReplaced {
		stored = t.reader.readFingerprintPage(key)
	}
	value := make([]byte, layout.ChecksumLength, pageHeaderBytes+len(stored)+8)
	value = append(binary.LittleEndian.AppendUint64(value, t.database.feed.appliedSequence.Load()), stored...)
	var overflow [1 << pageFanoutBits][]prunedRevision
	for _, entry := range entries {
		switch page := value[pageHeaderBytes:]; {
		case containsFingerprint(page, entry.fingerprint):
		case isPageFull(page):
			child := selectChildPage(entry.fingerprint, depth)
			overflow[child] = append(overflow[child], entry)
		default:
			value = binary.LittleEndian.AppendUint64(value, entry.fingerprint)
		}
	}
	if addedBytes := len(value) - pageHeaderBytes - len(stored); addedBytes > 0 {
		layout.SealChecksum(value)
		t.batch.Set(key, value)
		if stored == nil {
			addedBytes += len(key) + pageHeaderBytes
		}
		t.database.fingerprints.noteGrowth(addedBytes)
	}
	for child, childEntries := range overflow {
		if len(childEntries) > 0 {
			t.extendFingerprintPage(c, append(key, byte(child)), depth+1, childEntries)
		}
	}
}

// deleteFingerprints runs whatever the budget, since an earlier process may have written some.
func (t *transaction) deleteFingerprints(id string) {
	bounds := kv.NewPrefixRange(t.database.space.AppendScopedKey(nil, layout.KindFingerprints, id, ""))
	// Range deletions slow down reads, so write one only if there may be a key.
	isEmpty := true
	if err := t.reader.scan(bounds, func(_, _ []byte) error {
		isEmpty = false
		return kv.ErrStopIteration
	}); err != nil || !isEmpty {
		t.batch.DeleteRange(bounds.Lower, bounds.Upper)
	}
}

// fingerprintStore keeps the fingerprints of one database within their budget.
type fingerprintStore struct {
	database *Database
	// availableBytes is the growth that is certain to fit the budget. It starts at zero, so the
	// first addition after opening measures the stored blocks.
	availableBytes atomic.Int64
	isEvicting     atomic.Bool
}

// noteGrowth starts an eviction when the budget may be exhausted. The caller holds the engine open.
func (f *fingerprintStore) noteGrowth(addedBytes int) {
	d := f.database
	if f.availableBytes.Add(-int64(addedBytes)) >= 0 || !f.isEvicting.CompareAndSwap(false, true) {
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
		content := binread.Decoder{Data: value}
		content.ReadBytes(layout.ChecksumLength)
		page := pageUsage{string(key), content.ReadUint64(), int64(len(key) + len(value))}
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
