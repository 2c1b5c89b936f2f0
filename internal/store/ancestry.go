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
	err := d.database.read(func(r *reader) error {
		header, err := r.readHeader(d.ID)
		if err == nil {
			// A page that a write after d has extended may name revisions that d.State does not supersede.
			ancestry.Fingerprints, err = r.readFingerprintBlocks(d.ID, func(pageSequence uint64) bool { return header.Sequence == d.Sequence || pageSequence < d.Sequence })
		}
		return err
	})
	return ancestry, err
}

// readFingerprintBlocks returns the latest maxExportedFingerprintBytes of the pages of id that isIncluded accepts.
func (r *reader) readFingerprintBlocks(id string, isIncluded func(pageSequence uint64) bool) (revtree.FingerprintBlocks, error) {
	blocks, prefix := revtree.FingerprintBlocks{}, r.database.space.AppendScopedKey(nil, layout.KindFingerprints, id, "")
	err := r.scan(kv.NewPrefixRange(prefix), func(key, value []byte) error {
		if _, err := layout.VerifyChecksum(value); err == nil && len(value) >= pageHeaderBytes && isIncluded(decodePageSequence(value)) {
			block, _ := binary.Uvarint(key[len(prefix):])
			blocks[block*blockGenerations] = append(blocks[block*blockGenerations], value[pageHeaderBytes:]...)
		}
		return nil
	})
	byteCount := 0
	for _, generation := range slices.Backward(slices.Sorted(maps.Keys(blocks))) {
		if byteCount += len(blocks[generation]); byteCount > maxExportedFingerprintBytes {
			delete(blocks, generation)
		}
	}
	return blocks, err
}

// buildRequestedTransfer is buildTransfer with the fingerprints of the same snapshot, if request asks for them.
func (s *transferSource) buildRequestedTransfer(r *reader, request *TransferRequest, pointer *layout.Header) (Transfer, error) {
	transfer, err := s.buildTransfer(r, request, pointer)
	if err != nil || transfer.Data == nil || !revtree.RequestsFingerprints(request.HaveSet) {
		return transfer, err
	}
	var blocks revtree.FingerprintBlocks
	if pointer.IsHeld() && s.handle.read.MeetsCurrentChannels(pointer.Channels) {
		blocks, err = r.readFingerprintBlocks(request.ID, func(uint64) bool { return true })
	}
	transfer.Data, transfer.IsOwned = revtree.AppendFingerprintTransfer(nil, transfer.Data, blocks), true
	return transfer, err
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
	if t.database.fingerprints.getBudget() == 0 {
		return
	}
	ancestry.Fingerprints.Visit(c.addFingerprint)
}
