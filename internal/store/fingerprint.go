package store

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// Fingerprints are 64-bit hashes of the revision ids that this node pruned. They recognize a
// superseded revision that arrives without a known dot. A fingerprint asserts that the stored state
// holds a descendant, so it commits with the state and is deleted with it. A page with a wrong
// checksum is lost, which costs an explicit conflict; a failed read fails the operation. See journal/fingerprints.md.
const (
	// A block holds the fingerprints of consecutive generations of one document. It is a trie of pages:
	// a fingerprint is stored in the first page on its path that was not full.
	blockGenerations    = 64
	maxPageFingerprints = 4 * blockGenerations
	pageHeaderBytes     = layout.ChecksumLength + 8
	// pageFanoutBits of the fingerprint select the child of a full page. Each level adds a byte to the key.
	pageFanoutBits = 2
	// maxDocumentBlocks is the number of blocks that a document keeps: 54 days at 300 edits a day.
	maxDocumentBlocks = 256
)

// prunedRevisions holds the fingerprints that a transaction has yet to write for one document.
type prunedRevisions struct {
	// state is the working copy that pruned them. They are void once it is replaced.
	state   *revtree.State
	entries []prunedRevision
	// index holds entries[:indexedCount]. It is built by lookups, which are rare.
	index        map[prunedRevision]bool
	indexedCount int
	// readError is that of a failed lookup, whose result must not be committed.
	readError error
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
		c.pruned = prunedRevisions{state: c.state, readError: c.pruned.readError}
	}
	// Each tombstone of a large resolution reports the same trunk.
	entry := prunedRevision{generation / blockGenerations, fingerprint}
	if len(c.pruned.entries) < maxPageFingerprints || !c.pruned.contains(entry) {
		c.pruned.entries = append(c.pruned.entries, entry)
	}
}

// readFingerprintPage returns the encoded fingerprints of the page key, valid until the next readValue.
func (r *reader) readFingerprintPage(key []byte) ([]byte, error) {
	value, err := r.readValue(key)
	if err == nil && len(value) >= pageHeaderBytes {
		if _, err := layout.VerifyChecksum(value); err == nil {
			return value[pageHeaderBytes:], nil
		}
	}
	return nil, err
}

// decodePageSequence returns the sequence of the last addition to the page with the stored value.
func decodePageSequence(value []byte) uint64 {
	content := binread.Decoder{Data: value}
	content.ReadBytes(layout.ChecksumLength)
	return content.ReadUint64()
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

func (r *reader) hasFingerprint(id string, revision revtree.RevisionID) (bool, error) {
	fingerprint := revision.Fingerprint()
	r.key = r.database.space.AppendFingerprintKey(r.key[:0], id, revision.Generation()/blockGenerations)
	for depth := 0; ; depth++ {
		page, err := r.readFingerprintPage(r.key)
		if found := containsFingerprint(page, fingerprint); found || !isPageFull(page) {
			return found, err
		}
		r.key = append(r.key, selectChildPage(fingerprint, depth))
	}
}

// wasPruned reports whether c.state is known to hold a descendant of revision.
func (t *transaction) wasPruned(c *change, revision revtree.RevisionID) bool {
	entry := prunedRevision{revision.Generation() / blockGenerations, revision.Fingerprint()}
	if len(c.getPrunedRevisions()) > 0 && c.pruned.contains(entry) {
		return true
	}
	if !c.hasStoredFingerprints() {
		return false
	}
	found, err := t.reader.hasFingerprint(c.id, revision)
	c.pruned.readError = cmp.Or(c.pruned.readError, err)
	return found
}

// buildPrunedLookup returns wasPruned for c.
func (t *transaction) buildPrunedLookup(c *change) func(revtree.RevisionID) bool {
	return func(revision revtree.RevisionID) bool { return t.wasPruned(c, revision) }
}

// findSharedGeneration is revtree.State.FindSharedGeneration with the pruned revisions. The caller must check c.pruned.readError.
func (t *transaction) findSharedGeneration(c *change, path []revtree.RevisionID) uint64 {
	if generation := c.state.FindSharedGeneration(path); generation > 0 {
		return generation
	}
	maxGeneration := c.state.MaxGeneration()
	for _, revision := range path {
		if revision.Generation() < maxGeneration && t.wasPruned(c, revision) {
			return revision.Generation()
		}
	}
	return 0
}

// hasStoredFingerprints reports whether the pages in the snapshot apply to c.state.
func (c *change) hasStoredFingerprints() bool { return c.previous.IsHeld() && !c.isReplaced }

// hasDurableFingerprint is wasPruned outside a transaction.
func (f *fingerprintStore) hasDurableFingerprint(id string, revision revtree.RevisionID) (found bool, err error) {
	if f.getBudget() == 0 {
		return false, nil
	}
	err = f.database.read(func(r *reader) (err error) {
		if found, err = r.hasFingerprint(id, revision); found {
			return f.database.WaitUntilDurable()
		}
		return err
	})
	return found, err
}

// writeFingerprints adds the revisions that c.state pruned to their blocks.
func (t *transaction) writeFingerprints(c *change) error {
	if c.pruned.readError != nil {
		return c.pruned.readError
	}
	entries := c.getPrunedRevisions()
	slices.SortStableFunc(entries, func(a, b prunedRevision) int { return cmp.Compare(a.block, b.block) })
	var writtenBlocks []uint64
	mayExceedBound := false
	for len(entries) > 0 {
		block, count := entries[0].block, 1
		for count < len(entries) && entries[count].block == block {
			count++
		}
		isNew, err := t.extendFingerprintPage(c, t.database.space.AppendFingerprintKey(nil, c.id, block), 0, entries[:count])
		if err != nil {
			return err
		}
		mayExceedBound = mayExceedBound || isNew && block >= maxDocumentBlocks
		writtenBlocks, entries = append(writtenBlocks, block), entries[count:]
	}
	if mayExceedBound && c.hasStoredFingerprints() {
		return t.trimFingerprintBlocks(c.id, writtenBlocks)
	}
	return nil
}

// trimFingerprintBlocks deletes the least recently extended blocks of id beyond maxDocumentBlocks.
// writtenBlocks, which is sorted, lists those that t extends.
func (t *transaction) trimFingerprintBlocks(id string, writtenBlocks []uint64) error {
	prefix := t.database.space.AppendScopedKey(nil, layout.KindFingerprints, id, "")
	sequences, pageKeys := make(map[uint64]uint64), make(map[uint64][][]byte)
	err := t.reader.scan(kv.NewPrefixRange(prefix), func(key, value []byte) error {
		block, _ := binary.Uvarint(key[len(prefix):])
		if _, isWritten := slices.BinarySearch(writtenBlocks, block); !isWritten {
			sequences[block], pageKeys[block] = max(sequences[block], decodePageSequence(value)), append(pageKeys[block], slices.Clone(key))
		}
		return nil
	})
	blocks := slices.SortedFunc(maps.Keys(sequences), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(sequences[b], sequences[a]), cmp.Compare(b, a))
	})
	for _, block := range blocks[min(len(blocks), max(0, maxDocumentBlocks-len(writtenBlocks))):] {
		for _, key := range pageKeys[block] {
			t.batch.Delete(key)
		}
	}
	return err
}

// extendFingerprintPage adds entries to the page key at depth and, once it is full, to its descendants.
func (t *transaction) extendFingerprintPage(c *change, key []byte, depth int, entries []prunedRevision) (isNew bool, err error) {
	var stored []byte
	if c.hasStoredFingerprints() {
		if stored, err = t.reader.readFingerprintPage(key); err != nil {
			return false, err
		}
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
		if len(childEntries) > 0 && err == nil {
			_, err = t.extendFingerprintPage(c, append(key, byte(child)), depth+1, childEntries)
		}
	}
	return stored == nil, err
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
