package revtree

import (
	"fmt"
	"slices"
)

// Ids outrank counters: a version vector discards a leaf only if the leaf is a known ancestor, or if its generation is in
// a gap, where it may be an unknown one. See journal/ids-outrank-counters.md.

// ErrFingerprintsOmitted reports a transfer that is merged only with the sender's fingerprints. The receiver
// requests the document again with AppendFingerprintRequest.
var ErrFingerprintsOmitted = fmt.Errorf("%w: the transfer omits the fingerprints of its pruned ids", ErrStaleHaveSet)

// FingerprintDemand selects the transfers that a merge refuses with ErrFingerprintsOmitted. Each value includes the lower ones.
type FingerprintDemand uint8

// The values of FingerprintDemand.
const (
	DemandNever        FingerprintDemand = iota
	DemandForDisputes                    // a leaf would be kept although a version vector covers it
	DemandForConflicts                   // a new gap may contain a local leaf that would be kept
	DemandForGaps                        // there is a new gap, or a received leaf would be discarded in a gap
	DemandAlways
)

// ToggleCovered converts between the fingerprint of an id and the value that is stored for a leaf which only a counter has discarded.
// That value rejects the leaf if it returns under an unrelated dot, but it is no evidence against a node that has refuted the counter.
func ToggleCovered(fingerprint uint64) uint64 { return fingerprint ^ 1<<63 }

// isKeptUnshared applies to local branches.
func (b *branch) isKeptUnshared() bool {
	return b.outcome == outcomeUndecided || b.outcome == outcomeReissued
}

func (m *merger) hasReissuedDot(b *branch) bool { return slices.ContainsFunc(b.Dots, m.isReissuedDot) }

func (m *merger) wasPruned(b *branch) bool {
	return m.hasFingerprint(b.ID.generation, b.ID.Fingerprint()) || m.wasCovered(b) && !m.hasReissuedDot(b)
}

// wasCovered reports whether this node has held the leaf b, and discarded it for a counter.
func (m *merger) wasCovered(b *branch) bool {
	return m.hasFingerprint(b.ID.generation, ToggleCovered(b.ID.Fingerprint()))
}

// markPrunedBySender discards the local leaves that the sender has pruned. The descendant is among the sender's leaves.
func (m *merger) markPrunedBySender() {
	if m.senderFingerprints == nil {
		return
	}
	maxGeneration := m.state.maxGeneration
	if len(m.incoming) > 0 {
		maxGeneration = max(maxGeneration, m.incoming[0].ID.generation)
	}
	for _, b := range m.listUnsharedCandidates() {
		// A sender may hold a leaf that it has pruned, if that replaced a false conflict.
		if b.ID.generation >= maxGeneration || m.findIncoming(b.ID) != nil {
			continue
		}
		if fingerprint := b.ID.Fingerprint(); m.senderFingerprints.members[fingerprint] {
			m.setLocalOutcome(b, outcomeSuperseded)
		} else if m.senderFingerprints.members[ToggleCovered(fingerprint)] && !m.hasReissuedDot(b) {
			m.setLocalOutcome(b, outcomeCovered)
		}
	}
}

// refuteCounters keeps each covered leaf that the ids show to have no descendant. It also sets m.gaps and m.minDemand.
func (m *merger) refuteCounters() {
	m.minDemand = DemandAlways
	if m.options.LoadGaps == nil {
		return
	}
	m.refuteLocalCounters()
	unknownRoots := m.listUnknownRoots()
	if len(unknownRoots) > 0 || m.senderFingerprints != nil {
		m.gaps = new(m.computeMergedGaps(unknownRoots))
	}
	m.refuteSenderCounters(len(unknownRoots) > 0)
	var maxRootGeneration uint64
	for _, b := range unknownRoots {
		maxRootGeneration = max(maxRootGeneration, b.getPath().getRootGeneration())
	}
	if m.result.HasPathGap = maxRootGeneration > 0; !m.result.HasPathGap {
		return
	}
	m.minDemand = min(m.minDemand, DemandForGaps)
	if m.options.FingerprintDemand == DemandForConflicts && slices.ContainsFunc(m.listUnsharedCandidates(), func(b *branch) bool {
		return b.isKeptUnshared() && b.ID.generation < maxRootGeneration
	}) {
		m.minDemand = min(m.minDemand, DemandForConflicts)
	}
}

// refuteLocalCounters decides on the incoming leaves that this node's version vector covers.
func (m *merger) refuteLocalCounters() {
	for index := range m.incoming {
		switch b := &m.incoming[index]; {
		case b.outcome == outcomeReissued && m.wasPruned(b):
			b.outcome = outcomeCovered // The paths of a losing tombstone have misled a guard.
		case b.outcome != outcomeCovered || m.isKnown(b.ID):
		case b.ID.generation > m.options.LoadGaps().MaxGeneration():
			b.outcome = outcomeReissued
		case m.wasCovered(b):
		case m.senderFingerprints == nil:
			m.minDemand = min(m.minDemand, DemandForGaps)
		case slices.Contains(m.senderFingerprints.unacknowledged, b.ID.Fingerprint()):
			m.keepUnacknowledged(b)
		}
	}
}

func (m *merger) keepUnacknowledged(b *branch) {
	b.outcome = outcomeReissued
	m.result.UnacknowledgedLeaves++
}

// refuteSenderCounters decides on the local leaves that the sender's version vector covers.
func (m *merger) refuteSenderCounters(hasNewGap bool) {
	for _, b := range m.decided {
		if b.outcome != outcomeCovered && b.outcome != outcomeReissued {
			continue
		}
		if m.gaps == nil {
			m.gaps = new(*m.options.LoadGaps())
		}
		switch reply := m.senderFingerprints; {
		case b.outcome == outcomeReissued:
		case m.hasFingerprint(b.ID.generation, b.ID.Fingerprint()):
			b.outcome = outcomeSuperseded
		case b.ID.generation > m.gaps.MaxGeneration():
			b.outcome = outcomeReissued
		case reply != nil && reply.members[ToggleCovered(b.ID.Fingerprint())]: // The leaf has reached the sender.
		case m.options.IsUnacknowledged != nil && m.options.IsUnacknowledged(&b.Leaf):
			m.keepUnacknowledged(b)
		case hasNewGap:
			m.minDemand = min(m.minDemand, DemandForGaps)
		}
		if b.outcome == outcomeReissued {
			m.minDemand = DemandForDisputes
		}
	}
}

// storeSenderFingerprints precedes applyChanges.
func (m *merger) storeSenderFingerprints() {
	if m.gaps != nil {
		*m.options.LoadGaps() = *m.gaps
	}
	if m.senderFingerprints == nil || m.options.OnPrune == nil {
		return
	}
	m.senderFingerprints.blocks.Visit(m.options.OnPrune)
	for index := range m.incoming {
		// The request has counted these ids as known.
		if b := &m.incoming[index]; !b.isAdded() && m.senderFingerprints.gaps != nil {
			m.options.reportPruned(b.getPath(), b.ID.generation)
		}
	}
}

// HasFingerprints reports whether t answers a request for fingerprints.
func (t *Transfer) HasFingerprints() bool { return t.fingerprints != nil }

// HasAllFingerprints reports whether t has every fingerprint of its sender, so that a node other than its requester may merge it.
func (t *Transfer) HasAllFingerprints() bool { return t.fingerprints != nil && t.fingerprints.isWhole }

// ClearUnacknowledged withdraws the sender's claim that no server has its leaves, for a transfer that is merged long after it was sent.
func (t *Transfer) ClearUnacknowledged() {
	if t.fingerprints != nil {
		t.fingerprints.unacknowledged = nil
	}
}

// listUnsharedCandidates returns the local leaves that the sender may lack.
func (m *merger) listUnsharedCandidates() []*branch {
	if m.difference != nil {
		return m.difference.unsharedBranches
	}
	return m.state.branches
}

// WasPruned reports whether OnPrune has received id, as an ancestor or as a leaf that a counter has discarded.
func (o *Options) WasPruned(id RevisionID) bool {
	return o.HasFingerprint != nil && (o.HasFingerprint(id.generation, id.Fingerprint()) || o.HasFingerprint(id.generation, ToggleCovered(id.Fingerprint())))
}
