package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/portmere/coppice/internal/revtree"
)

// Fingerprints are 64-bit hashes of the revision ids that this node pruned. They recognize a
// superseded revision that arrives without a known dot. A fingerprint asserts that the stored state
// holds a descendant, so it commits with the state and is deleted with it. Losing one costs at most
// an explicit conflict, so read errors count as no match. See journal/fingerprints.md.
const (
	kindFingerprints = 'F' // id, block -> checksum, sequence of the last addition, fingerprints

	// A block holds the fingerprints of consecutive generations of one document, oldest addition first.
	blockGenerations     = 64
	maxBlockFingerprints = 4 * blockGenerations
	blockHeaderBytes     = checksumLength + 8
)

// getFingerprintBudget returns the most bytes of fingerprint keys and values in d, or 0 if they are disabled.
func (d *Database) getFingerprintBudget() int64 {
	options := &d.engine.store.options
	switch {
	case options.FingerprintBytes != 0:
		return max(options.FingerprintBytes, 0)
	case options.Profile == ProfileTablet:
		return 256 << 10
	default:
		return 16 << 20
	}
}

func (k keyspace) appendFingerprintKey(dst []byte, id string, block uint64) []byte {
	return binary.AppendUvarint(k.appendScopedKey(dst, kindFingerprints, id, ""), block)
}

// prunedRevisions holds the fingerprints that a transaction has yet to write for one document.
type prunedRevisions struct {
	// state is the working copy that pruned them. They are void once it is replaced.
	state   *revtree.State
	entries []prunedRevision
}

type prunedRevision struct{ block, fingerprint uint64 }

func (c *change) getPrunedRevisions() []prunedRevision {
	if c.pruned.state != c.state {
		return nil
	}
	return c.pruned.entries
}

func (c *change) addFingerprint(generation, fingerprint uint64) {
	c.pruned = prunedRevisions{c.state, append(c.getPrunedRevisions(), prunedRevision{generation / blockGenerations, fingerprint})}
}

// readFingerprints returns the encoded fingerprints of a block, valid until the next readValue.
func (r *reader) readFingerprints(id string, block uint64) []byte {
	r.key = r.database.space.appendFingerprintKey(r.key[:0], id, block)
	if value, err := r.readValue(r.key); err == nil && len(value) >= blockHeaderBytes {
		if _, err := verifyChecksum(value); err == nil {
			return value[blockHeaderBytes:]
		}
	}
	return nil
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
	return containsFingerprint(r.readFingerprints(id, revision.Generation()/blockGenerations), revision.Fingerprint())
}

// maxPendingSearch bounds the unwritten fingerprints that one lookup compares, newest first.
const maxPendingSearch = 4096

// wasPruned reports whether c.state is known to hold a descendant of revision.
func (t *transaction) wasPruned(c *change, revision revtree.RevisionID) bool {
	pending := c.getPrunedRevisions()
	entry := prunedRevision{revision.Generation() / blockGenerations, revision.Fingerprint()}
	return slices.Contains(pending[max(0, len(pending)-maxPendingSearch):], entry) ||
		c.previous.isHeld() && !c.isReplaced && t.reader.hasFingerprint(c.id, revision)
}

// hasDurableFingerprint is wasPruned outside a transaction.
func (d *Database) hasDurableFingerprint(id string, revision revtree.RevisionID) (found bool) {
	if d.getFingerprintBudget() == 0 {
		return false
	}
	return d.read(func(r *reader) error {
		if found = r.hasFingerprint(id, revision); found {
			return d.WaitUntilDurable()
		}
		return nil
	}) == nil && found
}

// writeFingerprints adds the revisions that c.state pruned to their blocks.
func (t *transaction) writeFingerprints(c *change) {
	d := t.database
	entries := c.getPrunedRevisions()
	slices.SortStableFunc(entries, func(a, b prunedRevision) int { return cmp.Compare(a.block, b.block) })
	var value []byte
	for len(entries) > 0 {
		block, count := entries[0].block, 1
		for count < len(entries) && entries[count].block == block {
			count++
		}
		var stored []byte
		if c.previous.isHeld() && !c.isReplaced {
			stored = t.reader.readFingerprints(c.id, block)
		}
		value = slices.Grow(value[:0], blockHeaderBytes+len(stored)+8)
		value = append(binary.LittleEndian.AppendUint64(append(value, 0, 0, 0, 0), d.appliedSequence.Load()), stored...)
		for _, entry := range entries[max(0, count-maxBlockFingerprints):count] {
			if !containsFingerprint(value[blockHeaderBytes:], entry.fingerprint) {
				value = binary.LittleEndian.AppendUint64(value, entry.fingerprint)
			}
		}
		entries = entries[count:]
		addedBytes := len(value) - blockHeaderBytes - len(stored)
		if addedBytes == 0 {
			continue
		}
		value = slices.Delete(value, blockHeaderBytes, max(blockHeaderBytes, len(value)-8*maxBlockFingerprints))
		sealChecksum(value)
		key := d.space.appendFingerprintKey(nil, c.id, block)
		if t.batch.set(key, value); stored == nil {
			addedBytes += len(key) + blockHeaderBytes
		}
		d.noteFingerprintGrowth(addedBytes)
	}
}

// deleteFingerprints runs whatever the budget, since an earlier process may have written some.
func (t *transaction) deleteFingerprints(id string) {
	bounds := newPrefixRange(t.database.space.appendScopedKey(nil, kindFingerprints, id, ""))
	// Range deletions slow down reads, so write one only if there may be a key.
	isEmpty := true
	if err := t.reader.scan(bounds, func(_, _ []byte) error {
		isEmpty = false
		return errStopIteration
	}); err != nil || !isEmpty {
		t.batch.deleteRange(bounds.lower, bounds.upper)
	}
}

// fingerprintUsage schedules eviction for one database.
type fingerprintUsage struct {
	// availableBytes is the growth that is certain to fit the budget. It starts at zero, so the
	// first addition after opening measures the stored blocks.
	availableBytes atomic.Int64
	isEvicting     atomic.Bool
}

// noteFingerprintGrowth starts an eviction when the budget may be exhausted. The caller holds the engine open.
func (d *Database) noteFingerprintGrowth(addedBytes int) {
	usage := &d.fingerprints
	if usage.availableBytes.Add(-int64(addedBytes)) >= 0 || !usage.isEvicting.CompareAndSwap(false, true) {
		return
	}
	if d.acquire() != nil {
		return // the database is closed permanently
	}
	go func() {
		defer d.engine.release()
		defer usage.isEvicting.Store(false)
		if err := d.evictFingerprints(); err != nil {
			// Retrying at once would repeat the scan on every write.
			usage.availableBytes.Store(d.getFingerprintBudget() / 4)
			if !errors.Is(err, ErrClosed) && d.closed.get() == nil {
				d.engine.store.options.Logger.Warn("evict fingerprints", "database", d.name, "error", err.Error())
			}
		}
	}()
}

// evictFingerprints deletes the least recently extended blocks until a quarter of the budget is
// free. It takes no document lock: a block that is extended meanwhile is merely lost early.
func (d *Database) evictFingerprints() error {
	type blockUsage struct {
		key      string
		sequence uint64
		bytes    int64
	}
	var blocks []blockUsage
	var totalBytes int64
	previousAvailable := d.fingerprints.availableBytes.Load()
	if err := d.scanPaged(newPrefixRange(d.space.appendPrefix(nil, kindFingerprints)), func(key, value []byte) error {
		content := decoder{data: value}
		content.readBytes(checksumLength)
		block := blockUsage{string(key), content.readUint64(), int64(len(key) + len(value))}
		blocks, totalBytes = append(blocks, block), totalBytes+block.bytes
		return nil
	}); err != nil {
		return err
	}
	slices.SortStableFunc(blocks, func(a, b blockUsage) int { return cmp.Compare(a.sequence, b.sequence) })
	budget, evictedCount := d.getFingerprintBudget(), 0
	for ; totalBytes > budget-budget/4; evictedCount++ {
		totalBytes -= blocks[evictedCount].bytes
	}
	for evicted := range slices.Chunk(blocks[:evictedCount], maxBatchDocuments) {
		if err := d.commitKeys(func(batch writeBatch) {
			for _, block := range evicted {
				batch.delete([]byte(block.key))
			}
		}); err != nil {
			return err
		}
	}
	d.fingerprints.availableBytes.Add(budget - totalBytes - previousAvailable)
	return nil
}
