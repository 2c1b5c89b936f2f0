package store

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// maxExportedFingerprintBytes keeps _revisions within document.MaxBodyBytes. It holds 16 branches of maxDocumentBlocks each.
const maxExportedFingerprintBytes = 2 << 20

// ExportAncestry is revtree.State.ExportAncestry with the fingerprints of the document.
func (d *Document) ExportAncestry(leaf *revtree.Leaf) (*revtree.Ancestry, error) {
	ancestry := d.State.ExportAncestry(d.ID, leaf, d.database.RevsLimit())
	if ancestry == nil || !ancestry.IsPruned {
		return ancestry, nil
	}
	blocks := map[uint64][]byte{}
	prefix := d.database.space.AppendScopedKey(nil, layout.KindFingerprints, d.ID, "")
	err := d.database.read(func(r *reader) error {
		header, err := r.readHeader(d.ID)
		if err != nil {
			return err
		}
		return r.scan(kv.NewPrefixRange(prefix), func(key, value []byte) error {
			if _, err := layout.VerifyChecksum(value); err == nil && len(value) >= pageHeaderBytes &&
				// A page that a write after d has extended may name revisions that d.State does not supersede.
				(header.Sequence == d.Sequence || decodePageSequence(value) < d.Sequence) {
				block, _ := binary.Uvarint(key[len(prefix):])
				blocks[block*blockGenerations] = append(blocks[block*blockGenerations], value[pageHeaderBytes:]...)
			}
			return nil
		})
	})
	byteCount := 0
	for _, generation := range slices.Backward(slices.Sorted(maps.Keys(blocks))) {
		if byteCount += len(blocks[generation]); byteCount > maxExportedFingerprintBytes {
			delete(blocks, generation)
		}
	}
	ancestry.Fingerprints = blocks
	return ancestry, err
}

// mergeAncestry adds the fingerprints of ancestry to c. If c contains all of its leaves, it also adds its version
// vector, which is writerEntries, and removes the leaves of an earlier export that it supersedes.
func (t *transaction) mergeAncestry(c *change, ancestry *revtree.Ancestry, writerEntries revtree.VersionVector) {
	if ancestry == nil || ancestry.DocumentID != c.id {
		return
	}
	if ancestry.AppliesTo(c.id, c.state) {
		c.state.MergeWriterEntries(writerEntries, t.database.writers.getWriter(c.id))
		c.state.RemovePrunedLeaves(ancestry)
	}
	if t.database.fingerprints.getBudget() == 0 {
		return
	}
	for _, generation := range slices.Sorted(maps.Keys(ancestry.Fingerprints)) {
		for encoded := range slices.Chunk(ancestry.Fingerprints[generation], 8) {
			c.addFingerprint(generation, binary.LittleEndian.Uint64(encoded))
		}
	}
}
