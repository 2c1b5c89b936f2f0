package store

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// Fingerprints are 64-bit hashes of the revision ids that this node pruned. They recognize a
// superseded revision that arrives without a known dot. A fingerprint asserts that the stored state
// holds a descendant, so it commits with the state and is deleted with it. A page with a wrong
// checksum is lost, which makes its block a gap; a failed read fails the operation. See journal/fingerprints.md.
const (
	// A block holds the fingerprints of consecutive generations of one document. It is a trie of pages:
	// a fingerprint is stored in the first page on its path that was not full.
	blockGenerations    = revtree.BlockGenerations
	maxPageFingerprints = 4 * blockGenerations
	// pageFanoutBits of the fingerprint select the child of a full page. Each level adds a byte to the key.
	pageFanoutBits = 2
	// A document keeps the blocks of the last fingerprintRetention, and at least minDocumentBlocks.
	minDocumentBlocks    = 256
	fingerprintRetention = 90 * 24 * time.Hour
)

// prunedRevisions holds the fingerprints that a transaction has yet to write for one document.
type prunedRevisions struct {
	// state is the working copy that pruned them. They are void once it is replaced.
	state   *revtree.State
	entries []prunedRevision
	// index holds entries[:indexedCount]. It is built by lookups, which are rare.
	index        map[prunedRevision]bool
	indexedCount int
	// gaps is nil until loadGaps.
	gaps *gapRecord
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

// getPruned returns c.pruned, without what belongs to a replaced state.
func (c *change) getPruned() *prunedRevisions {
	if c.pruned.state != c.state {
		c.pruned = prunedRevisions{state: c.state, readError: c.pruned.readError}
	}
	return &c.pruned
}

func (t *transaction) addFingerprint(c *change, generation, fingerprint uint64) {
	t.loadGaps(c)
	// Each tombstone of a large resolution reports the same trunk.
	entry := prunedRevision{generation / blockGenerations, fingerprint}
	if len(c.pruned.entries) < maxPageFingerprints || !c.pruned.contains(entry) {
		c.pruned.entries = append(c.pruned.entries, entry)
	}
}

// readFingerprintPage returns the encoded fingerprints of the page key, valid until the next readValue.
func (r *reader) readFingerprintPage(key []byte) (encoded []byte, isDamaged bool, _ error) {
	value, err := r.readValue(key)
	if err == nil && layout.IsIntactPage(value) {
		return value[layout.PageHeaderBytes:], false, nil
	}
	return nil, value != nil, err
}

func computeLastGeneration(block uint64) uint64 { return (block+1)*blockGenerations - 1 }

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

func (r *reader) findFingerprint(id string, entry prunedRevision) (found, isDamaged bool, _ error) {
	r.key = r.database.space.AppendFingerprintKey(r.key[:0], id, entry.block)
	for depth := 0; ; depth++ {
		page, isDamaged, err := r.readFingerprintPage(r.key)
		if found := containsFingerprint(page, entry.fingerprint); found || !isPageFull(page) {
			return found, isDamaged, err
		}
		r.key = append(r.key, selectChildPage(entry.fingerprint, depth))
	}
}

// hasFingerprint is revtree.Options.WasPruned for the stored state of id.
func (r *reader) hasFingerprint(id string, revision revtree.RevisionID) (found bool, err error) {
	options := revtree.Options{HasFingerprint: func(generation, fingerprint uint64) bool {
		found, _, readError := r.findFingerprint(id, prunedRevision{generation / blockGenerations, fingerprint})
		err = cmp.Or(err, readError)
		return found
	}}
	found = options.WasPruned(revision)
	return found, err
}

// hasFingerprint implements revtree.Options.HasFingerprint.
func (t *transaction) hasFingerprint(c *change, generation, fingerprint uint64) bool {
	entry := prunedRevision{generation / blockGenerations, fingerprint}
	if len(c.getPruned().entries) > 0 && c.pruned.contains(entry) {
		return true
	}
	if !c.hasStoredFingerprints() {
		return false
	}
	found, isDamaged, err := t.reader.findFingerprint(c.id, entry)
	if isDamaged {
		t.loadGaps(c).RaiseFloor(computeLastGeneration(entry.block))
	}
	c.pruned.readError = cmp.Or(c.pruned.readError, err)
	return found
}

// wasPruned reports whether c.state is known to hold a descendant of revision.
func (t *transaction) wasPruned(c *change, revision revtree.RevisionID) bool {
	options := t.buildOptions(c, nil)
	return options.WasPruned(revision)
}

// buildPrunedLookup returns wasPruned for c.
func (t *transaction) buildPrunedLookup(c *change) func(revtree.RevisionID) bool {
	return func(revision revtree.RevisionID) bool { return t.wasPruned(c, revision) }
}

// hasStoredFingerprints reports whether the pages in the snapshot apply to c.state.
func (c *change) hasStoredFingerprints() bool { return c.previous.IsHeld() && !c.isReplaced }

// hasDurableFingerprint is wasPruned outside a transaction.
func (f *fingerprintStore) hasDurableFingerprint(id string, revision revtree.RevisionID) (found bool, err error) {
	err = f.database.read(func(r *reader) (err error) {
		if found, err = r.hasFingerprint(id, revision); found {
			return f.database.WaitUntilDurable()
		}
		return err
	})
	return found, err
}

// writeFingerprints adds the revisions that c.state pruned to their blocks, and stores its gaps.
func (t *transaction) writeFingerprints(c *change) error {
	if c.state.IsWide() && c.previous.Flags&layout.FlagWide == 0 {
		t.loadGaps(c) // A later edit may load only the winner, whose path does not give the gaps.
	}
	if c.pruned.readError != nil {
		return c.pruned.readError
	}
	entries := c.getPruned().entries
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
		mayExceedBound = mayExceedBound || isNew && block >= minDocumentBlocks
		writtenBlocks, entries = append(writtenBlocks, block), entries[count:]
	}
	if mayExceedBound && c.hasStoredFingerprints() {
		if err := t.expireFingerprints(c.id, t.loadGaps(c), writtenBlocks); err != nil {
			return err
		}
	}
	t.writeGapRecord(c)
	return nil
}

// expireFingerprints runs once in each fingerprintRetention. Beyond minDocumentBlocks, it deletes the blocks of id
// that have not been extended since its last run. writtenBlocks, which is sorted, lists those that t extends.
func (t *transaction) expireFingerprints(id string, gaps *gapRecord, writtenBlocks []uint64) error {
	if time.Since(time.Unix(int64(gaps.markTime), 0)).Abs() < fingerprintRetention {
		return nil
	}
	endSequence := gaps.markSequence
	gaps.markTime, gaps.markSequence = uint64(time.Now().Unix()), t.database.feed.appliedSequence.Load()
	prefix := t.database.space.AppendScopedKey(nil, layout.KindFingerprints, id, "")
	sequences, pageKeys := make(map[uint64]uint64), make(map[uint64][][]byte)
	err := t.reader.scan(kv.NewPrefixRange(prefix), func(key, value []byte) error {
		block, _ := binary.Uvarint(key[len(prefix):])
		if _, isWritten := slices.BinarySearch(writtenBlocks, block); !isWritten {
			sequences[block], pageKeys[block] = max(sequences[block], layout.DecodePageSequence(value)), append(pageKeys[block], slices.Clone(key))
		}
		return nil
	})
	blocks := slices.SortedFunc(maps.Keys(sequences), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(sequences[b], sequences[a]), cmp.Compare(b, a))
	})
	for _, block := range blocks[min(len(blocks), max(0, minDocumentBlocks-len(writtenBlocks))):] {
		if sequences[block] >= endSequence {
			continue
		}
		gaps.RaiseFloor(computeLastGeneration(block))
		if block < writtenBlocks[0] { // A branch of a far higher generation must not stop the requests for the trunk.
			gaps.minGeneration = max(gaps.minGeneration, computeLastGeneration(block)+1)
		}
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
		var isDamaged bool
		if stored, isDamaged, err = t.reader.readFingerprintPage(key); err != nil {
			return false, err
		} else if isDamaged {
			t.loadGaps(c).RaiseFloor(computeLastGeneration(entries[0].block))
		}
	}
	value := make([]byte, layout.ChecksumLength, layout.PageHeaderBytes+len(stored)+8)
	value = append(binary.LittleEndian.AppendUint64(value, t.database.feed.appliedSequence.Load()), stored...)
	var overflow [1 << pageFanoutBits][]prunedRevision
	for _, entry := range entries {
		switch page := value[layout.PageHeaderBytes:]; {
		case containsFingerprint(page, entry.fingerprint):
		case isPageFull(page):
			child := selectChildPage(entry.fingerprint, depth)
			overflow[child] = append(overflow[child], entry)
		default:
			value = binary.LittleEndian.AppendUint64(value, entry.fingerprint)
		}
	}
	if addedBytes := len(value) - layout.PageHeaderBytes - len(stored); addedBytes > 0 {
		layout.SealChecksum(value)
		t.batch.Set(key, value)
		if stored == nil {
			addedBytes += len(key) + layout.PageHeaderBytes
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

func (r *reader) hasFingerprintPages(id string) (found bool, err error) {
	err = r.scan(r.database.space.BuildFingerprintRange(id), func(_, _ []byte) error {
		found = true
		return kv.ErrStopIteration
	})
	return found, err
}

// deleteFingerprints deletes the pages and the gap record of id.
func (t *transaction) deleteFingerprints(id string) {
	// Deletions slow down reads, so write one only if there may be a key.
	if found, err := t.reader.hasFingerprintPages(id); found || err != nil {
		bounds := t.database.space.BuildFingerprintRange(id)
		t.batch.DeleteRange(bounds.Lower, bounds.Upper)
	}
	if found, err := t.reader.containsKey(t.database.buildGapKey(id)); found || err != nil {
		t.batch.Delete(t.database.buildGapKey(id))
	}
}
