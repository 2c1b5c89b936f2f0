package revtree

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
)

// A receiver that misses the ids below a path asks for the sender's fingerprints, which then precede the transfer.
// See journal/bug-26-evicted-fingerprint.md.

// ErrFingerprintsOmitted reports a transfer that Options.RequiresFingerprints refuses. The receiver
// requests the document again with AppendFingerprintHaveSet.
var ErrFingerprintsOmitted = fmt.Errorf("%w: the transfer omits the fingerprints of its pruned ids", ErrStaleHaveSet)

// FingerprintBlocks has the little-endian fingerprints of each block of generations, by its first generation.
type FingerprintBlocks map[uint64][]byte

// AppendFingerprintHaveSet appends a have set that describes what encodedHaveSet describes, and also asks for fingerprints.
func AppendFingerprintHaveSet(dst, encodedHaveSet []byte) []byte {
	return append(append(dst, haveSetFingerprints), encodedHaveSet...)
}

// RequestsFingerprints reports whether encodedHaveSet is a result of AppendFingerprintHaveSet.
func RequestsFingerprints(encodedHaveSet []byte) bool {
	return len(encodedHaveSet) > 0 && encodedHaveSet[0] == haveSetFingerprints
}

// AppendFingerprintTransfer appends encodedTransfer with blocks, each of whose ids must have a descendant in that state.
func AppendFingerprintTransfer(dst, encodedTransfer []byte, blocks FingerprintBlocks) []byte {
	dst = binary.AppendUvarint(append(dst, transferFingerprints), uint64(len(blocks)))
	for _, generation := range slices.Sorted(maps.Keys(blocks)) {
		encoded := blocks[generation]
		dst = append(binary.AppendUvarint(binary.AppendUvarint(dst, generation), uint64(len(encoded)/8)), encoded[:len(encoded)/8*8]...)
	}
	return append(dst, encodedTransfer...)
}

func (d *decoder) readFingerprintBlocks() FingerprintBlocks {
	const maxCount = 1 << 20
	blocks, remainingCount := FingerprintBlocks{}, maxCount
	for range d.readCount("fingerprint block", maxCount, 2) {
		generation, count := d.ReadUvarint(), d.readCount("fingerprint", remainingCount, 8)
		blocks[generation], remainingCount = d.ReadBytes(8*uint64(count)), remainingCount-count
	}
	return blocks
}

// Visit calls visit with the first generation of each block and each of its fingerprints, in a defined order.
func (f FingerprintBlocks) Visit(visit func(generation, fingerprint uint64)) {
	for _, generation := range slices.Sorted(maps.Keys(f)) {
		for encoded := range slices.Chunk(f[generation], 8) {
			visit(generation, binary.LittleEndian.Uint64(encoded))
		}
	}
}

// markPrunedBySender discards the local leaves that the sender has pruned. The descendant is among the incoming leaves.
func (m *merger) markPrunedBySender() {
	if len(m.senderFingerprints) == 0 || len(m.incoming) == 0 {
		return
	}
	candidates := make(map[uint64]*branch)
	for _, b := range m.state.branches {
		if b.ID.generation < m.incoming[0].ID.generation {
			candidates[b.ID.Fingerprint()] = b
		}
	}
	m.senderFingerprints.Visit(func(_, fingerprint uint64) {
		// A sender may hold a leaf that it has pruned, if that returned while it kept no fingerprints.
		if b := candidates[fingerprint]; b != nil && m.findIncoming(b.ID) == nil && (m.difference == nil || slices.Contains(m.difference.unsharedBranches, b)) {
			m.setLocalOutcome(b, outcomeSuperseded)
		}
	})
}

// listUnsharedCandidates returns the local leaves that the sender may lack.
func (m *merger) listUnsharedCandidates() []*branch {
	if m.difference != nil {
		return m.difference.unsharedBranches
	}
	return m.state.branches
}

// checkFingerprints sets Result.HasPathGap, and returns ErrFingerprintsOmitted if the sender may have fingerprints that this node needs.
func (m *merger) checkFingerprints() error {
	if m.options.WasPruned == nil {
		return nil
	}
	m.result.HasPathGap = (m.options.RequiresFingerprints || m.options.DetectsPathGap) && m.hasPathGap()
	if !m.options.RequiresFingerprints {
		return nil
	}
	hasNewOffer := !m.options.ToleratesGaps && m.mayHaveNewOffer()
	m.result.NeedsFingerprints = m.senderFingerprints == nil && (m.result.HasPathGap || hasNewOffer)
	if m.result.NeedsFingerprints && !m.options.DefersFingerprints {
		return ErrFingerprintsOmitted
	}
	return nil
}

// mayHaveNewOffer reports whether the sender has an offer, and an auxiliary entry that this node lacks.
// Concurrent offers have the same count, and the receiver cannot derive the names of their other entries.
func (m *merger) mayHaveNewOffer() bool {
	return m.versionVector.GetReservedNumber(entryFingerprintOffer) > 0 && slices.ContainsFunc(m.versionVector, func(entry Dot) bool {
		return entry.Writer>>32 == auxiliaryWriterPrefix && !m.state.versionVector.Covers(entry)
	})
}

// entryFingerprintOffer counts the calls of OfferFingerprints. Followed by the winner's id and the checksum of the fingerprints at one, it is 1.
const entryFingerprintOffer = auxiliaryPrefix + "fingerprints/"

// OfferFingerprints changes s so that a server with the version vector remote requests the fingerprints when it merges s.
// It does so once for each winner and set of fingerprints, and reports whether it has.
func (s *State) OfferFingerprints(remote VersionVector, blocks FingerprintBlocks) bool {
	checksum, isCounted := uint64(0), map[uint64]bool{}
	blocks.Visit(func(_, fingerprint uint64) {
		if !isCounted[fingerprint] {
			checksum, isCounted[fingerprint] = checksum+fingerprint, true
		}
	})
	name := fmt.Sprintf("%s%s/%d", entryFingerprintOffer, s.Winner().ID.String(), checksum)
	if s.versionVector.GetReservedNumber(name) > 0 {
		return false
	}
	s.RaiseReservedNumber(name, 1)
	s.RaiseReservedNumber(entryFingerprintOffer, remote.GetReservedNumber(entryFingerprintOffer)+1)
	return true
}

// hasPrunedLeafOf reports whether the fingerprints of t include the winner of s.
func (t *Transfer) hasPrunedLeafOf(s *State) (found bool) {
	if winner := s.Winner(); winner != nil && len(t.fingerprints) > 0 {
		expected := winner.ID.Fingerprint()
		t.fingerprints.Visit(func(_, fingerprint uint64) { found = found || fingerprint == expected })
	}
	return found
}

// hasPathGap reports whether the path of an added leaf starts above ids that this node has never seen.
// Unless revs_limit is 1, a leaf without a path is usually an imported one, whose sender has not seen them either.
func (m *merger) hasPathGap() bool {
	for index := range m.incoming {
		b := &m.incoming[index]
		if !b.isAdded() || b.ancestors.count == 0 && m.options.getMaxAncestors() > 0 || b.getPath().getRootGeneration() == 1 {
			continue
		}
		root := b.getPath().getRoot()
		mayBePruned := func(local *branch) bool {
			return local.outcome == outcomeUndecided && local.ID.generation < root.generation
		}
		if m.options.ToleratesGaps && !slices.ContainsFunc(m.listUnsharedCandidates(), mayBePruned) {
			continue
		}
		isParent := func(local *branch) bool { return local.isRemoved() && local.ID.generation+1 == root.generation }
		// A losing tombstone starts on the path of another leaf, which is checked instead.
		isFork := b.Deleted && index > 0 && m.incoming[0].getPath().hasAncestor(root)
		if !isFork && !m.state.Contains(root) && !slices.ContainsFunc(m.decided, isParent) && !m.options.WasPruned(root) {
			return true
		}
	}
	return false
}
