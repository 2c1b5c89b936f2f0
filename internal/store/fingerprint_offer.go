package store

import "github.com/portmere/coppice/internal/store/layout"

// A hub asks only the sender of a new leaf for fingerprints, and a tablet that carries a depot's edits lacks the depot's. The hub's removal
// therefore tells of such a gap, and the depot uploads them before it drops the document. See journal/bug-26-evicted-fingerprint.md.

// maxRepeatedTransferBytes is the largest transfer that a tablet repeats with its fingerprints. A larger one may have needed
// several connections, so it is merged first.
const maxRepeatedTransferBytes = 32 << 10

// computePathGapFlag never clears the flag, because a node cannot tell whether the fingerprints that it has received fill a gap.
func (c *change) computePathGapFlag() uint64 {
	if c.hasNewPathGap {
		return layout.FlagPathGap
	}
	return c.previous.Flags & layout.FlagPathGap
}

// maySupplyFingerprints reports whether the document has a gap, and h is a server whose upload the write rules accept.
func (h *Handle) maySupplyFingerprints(id string, pointer *layout.Header) bool {
	return pointer.Flags&layout.FlagPathGap != 0 && h.access.Tier != TierDevice && h.checkWriteRules(id, pointer, nil) == nil
}

// offerFingerprints hides c, which removal covers, and changes it so that no removal does until the hubs have its fingerprints.
// It reports whether it has.
func (t *transaction) offerFingerprints(c *change, removal *Removal) (bool, error) {
	if c.isPulledOnly() || t.database.engine.store.options.Profile == ProfileTablet {
		return false, nil
	}
	blocks, err := t.reader.readFingerprintBlocks(c.id, func(uint64) bool { return true })
	if err != nil || len(blocks) == 0 || !c.state.OfferFingerprints(removal.VersionVector, blocks) {
		return false, err
	}
	c.markForRefetch(removal.VersionVector)
	t.database.refetches.unconfirmed.remove(c.id)
	c.isModified, c.isHidden, c.origin = true, true, 0
	return true, nil
}
