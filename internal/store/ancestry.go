package store

import (
	"encoding/binary"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// ExportAncestry is revtree.State.ExportAncestry with the fingerprints of the document.
func (d *Document) ExportAncestry(leaf *revtree.Leaf) (*revtree.Ancestry, error) {
	ancestry := d.State.ExportAncestry(d.ID, leaf, d.database.RevsLimit())
	if ancestry == nil || !ancestry.IsPruned {
		return ancestry, nil
	}
	err := d.database.read(func(r *reader) error {
		header, err := r.readHeader(d.ID)
		if err == nil {
			// A page that a write after d has extended may name revisions that d.State does not supersede.
			ancestry.Fingerprints, _, err = r.readFingerprintBlocks(d.ID, func(pageSequence uint64) bool { return header.Sequence == d.Sequence || pageSequence < d.Sequence })
			ancestry.Fingerprints.Truncate(revtree.MaxExportedFingerprintBytes)
		}
		return err
	})
	return ancestry, err
}

// readFingerprintBlocks returns the pages of id that isIncluded accepts, and the highest generation of a damaged page, or 0.
func (r *reader) readFingerprintBlocks(id string, isIncluded func(pageSequence uint64) bool) (_ revtree.FingerprintBlocks, damagedGeneration uint64, _ error) {
	blocks, prefix := revtree.FingerprintBlocks{}, r.database.space.AppendScopedKey(nil, layout.KindFingerprints, id, "")
	err := r.scan(kv.NewPrefixRange(prefix), func(key, value []byte) error {
		if block, _ := binary.Uvarint(key[len(prefix):]); !isIntactPage(value) {
			damagedGeneration = max(damagedGeneration, computeLastGeneration(block))
		} else if isIncluded(decodePageSequence(value)) {
			blocks[block*blockGenerations] = append(blocks[block*blockGenerations], value[pageHeaderBytes:]...)
		}
		return nil
	})
	return blocks, damagedGeneration, err
}

// mergeAncestry adds the fingerprints of ancestry to c. If c contains all of its leaves, it also adds its version
// vector, which is writerEntries, and removes the leaves of an earlier export that it supersedes.
func (t *transaction) mergeAncestry(c *change, ancestry *revtree.Ancestry, writerEntries revtree.VersionVector) {
	if ancestry == nil || ancestry.DocumentID != c.id {
		return
	}
	if ancestry.AppliesTo(c.id, c.state) {
		c.state.MergeWriterEntries(ancestry, writerEntries, t.database.writers.getWriter(c.id))
		c.state.RemovePrunedLeaves(ancestry)
	}
	ancestry.Fingerprints.Visit(func(generation, fingerprint uint64) { t.addFingerprint(c, generation, fingerprint) })
	if len(ancestry.Fingerprints) > 0 {
		t.loadGaps(c).RaiseFloor(ancestry.Fingerprints.MaxGeneration()) // An export does not tell which of them are open roots.
	}
}
