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
			d.State.AddOmittedAncestors(ancestry.Fingerprints)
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
		if block, _ := binary.Uvarint(key[len(prefix):]); !layout.IsIntactPage(value) {
			damagedGeneration = max(damagedGeneration, computeLastGeneration(block))
		} else if isIncluded(layout.DecodePageSequence(value)) {
			blocks[block*blockGenerations] = append(blocks[block*blockGenerations], value[layout.PageHeaderBytes:]...)
		}
		return nil
	})
	return blocks, damagedGeneration, err
}
