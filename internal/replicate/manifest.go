package replicate

import (
	"cmp"
	"context"
	"slices"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// No position in a server's feed describes a tablet that has pulled elsewhere what this server got only later, because it
// lagged or was replaced. Such a tablet sends a manifest of its states. The server skips those that match, as it does for a hint,
// and the same sum verifies that. For each other document the generation of the tablet's winner selects the base of the delta.

const (
	// A key is the document's bucket, of manifestIDBits more bits than the length of the manifest has, and then a part of hashState.
	manifestIDBits, manifestStateBits = 10, protocol.ManifestVerbatimBits - 10
	// manifestHint is the PushRequest.Hint that accompanies a manifest. It is no position.
	manifestHint = 1
	// A manifest costs about as much as pushing one in documentsPerRepeatedState of the tablet's documents again.
	documentsPerRepeatedState = 48
	// It costs about as much as range digests and offers if one in documentsPerOfferedChange has changed.
	documentsPerOfferedChange = 256
	// maxSampleIDBytes keeps a Proposal within a request header.
	maxSampleIDBytes = 128
	sampleHashMask   = 1<<21 - 1
)

// A manifest ascends by key.
type manifest []protocol.ManifestEntry

func (m manifest) computeKey(id string, digest uint64) uint64 {
	return uint64(locateBucket(id, len(m)<<manifestIDBits))<<manifestStateBits | hashState(id, digest)%(1<<manifestStateBits)
}

func buildManifest(states []store.Entry) manifest {
	m := make(manifest, len(states))
	for index := range states {
		state := &states[index]
		m[index] = protocol.ManifestEntry{Key: m.computeKey(state.ID, uint64(state.Digest)), WinnerGeneration: state.WinnerGeneration}
	}
	slices.SortFunc(m, func(a, b protocol.ManifestEntry) int { return cmp.Compare(a.Key, b.Key) })
	return m
}

// findState tells whether the tablet probably holds the state of entry. Otherwise heldGeneration is that of its winner, or 0 if it lacks the document.
func (m manifest) findState(entry *store.Entry) (isHeld bool, heldGeneration uint64) {
	if len(m) == 0 || !isReconcilable(entry) {
		return false, 0
	}
	sought := protocol.ManifestEntry{Key: m.computeKey(entry.ID, uint64(entry.Digest)), WinnerGeneration: entry.WinnerGeneration}
	bucket := sought.Key >> manifestStateBits
	start, _ := slices.BinarySearchFunc(m, bucket, func(e protocol.ManifestEntry, bucket uint64) int {
		return cmp.Compare(e.Key>>manifestStateBits, bucket)
	})
	// The bound applies only to a manifest that no tablet has built.
	const maxBucketLength = 8
	for _, candidate := range m[start:min(len(m), start+maxBucketLength)] {
		if candidate == sought {
			return true, 0
		}
		if candidate.Key>>manifestStateBits == bucket && (heldGeneration == 0 || candidate.WinnerGeneration < heldGeneration) {
			heldGeneration = candidate.WinnerGeneration
		}
	}
	return false, heldGeneration
}

// canSendManifest is false in a resumed session, which must not spend a short connection on it.
func (s *session) canSendManifest() bool {
	return s.isClient && s.local.Role == tabletRole && !s.isResumed && s.canVerifyHint() && s.local.Capabilities.Has(protocol.CapabilityVersion6) &&
		s.local.DocumentCount >= uint64(s.engine.tuning.ReconcileThreshold) //nolint:gosec // The threshold is positive.
}

// needsManifest follows the advice in the Hello of the server.
func (c *checkpointer) needsManifest(ctx context.Context, request *protocol.PushRequest) (bool, error) {
	peer := c.peer
	switch {
	case c.proposal == nil, peer.AcceptsProposal, !c.canSendManifest(), !c.hasCapability(protocol.CapabilityVersion6):
		return false, nil
	case peer.RequestsManifest:
		return true, nil
	case len(peer.RecentStateHashes) == 0, request.Hint > 0, hasPosition(c.cursors):
		return false, nil
	}
	lackedHashes := slices.Clone(peer.RecentStateHashes)
	_, err := c.scanChannels(ctx, c.options.Handle, peer.SentChannels, func(entry *store.Entry) {
		heldHash := hashRecentState(entry)
		lackedHashes = slices.DeleteFunc(lackedHashes, func(hash uint32) bool { return hash == heldHash })
	})
	return len(lackedHashes) > 0, err
}

func hashRecentState(entry *store.Entry) uint32 {
	return uint32(hashState(entry.ID, uint64(entry.Digest)))
}

// listSamples returns some of the states that this tablet has pulled last, at growing distances from the latest.
// It ignores a failed scan, which must not keep the tablet from uploading.
func (s *session) listSamples() (samples []protocol.Sample) {
	end := s.database.DurableSequence()
	if len(s.edits.entries) > 0 {
		end = s.edits.entries[0].Sequence
	}
	for _, factor := range [protocol.MaxSamples]uint64{1, 2, 3, 5, 8, 13, 21, 34} {
		distance := factor * max(1, s.local.DocumentCount/documentsPerRepeatedState)
		if distance >= end {
			break
		}
		page, err := s.options.Handle.Scan(store.ScanOptions{Cursors: []store.Cursor{{}}, Limit: 1, Descending: true, Before: end - distance, SyncOnly: true})
		if err != nil || len(page.Entries) == 0 {
			break
		}
		if entry := &page.Entries[0]; isReconcilable(entry) && len(entry.ID) <= maxSampleIDBytes {
			samples = append(samples, protocol.Sample{ID: entry.ID, Hash: hashState(entry.ID, uint64(entry.Digest)) & sampleHashMask})
		}
	}
	return samples
}

// adviseManifest sets the fields of a server's Hello from which a tablet decides on a manifest. m may be nil.
// A server that lacks some of the tablet's documents sets none, because the sum would fail.
func (s *session) adviseManifest(m *protocol.Proposal) (err error) {
	local, peer := s.local, s.peer
	if peer.Role != tabletRole || !peer.Receives || peer.Resumed || local.Coverage != nil || !s.hasCapability(protocol.CapabilityVersion6) ||
		len(FindMissingChannels(peer.RequestedChannels, local)) > 0 ||
		min(peer.DocumentCount, local.DocumentCount) < uint64(s.engine.tuning.ReconcileThreshold) { //nolint:gosec // The threshold is positive.
		return nil
	}
	position, index := local.Hint, -1
	var editHashes idHashes
	if m != nil {
		index, editHashes = m.Select(local.Epochs), m.Request.Edits
	}
	if index >= 0 {
		position = max(position, m.Positions[index].HighWatermark)
	}
	switch {
	case position == 0:
		local.RecentStateHashes, err = s.listRecentStates(editHashes)
	case m != nil && (index != 0 || m.Positions[0].Hint > 0): // Otherwise the client's latest pull was from this server.
		local.RequestsManifest, err = s.hasSampleAfter(m.ListSamples(), position)
	}
	if local.RequestsManifest {
		s.countEvent(EventStalePosition)
	}
	return err
}

// listRecentStates returns the hashes of states after which so few have changed that a tablet which holds all of them is better served by range digests.
// A pull does not keep the order within a page, so they are spread evenly over the last page of the feed. It omits the documents in editHashes.
func (s *session) listRecentStates(editHashes idHashes) (hashes []uint32, _ error) {
	skippedCount := int(min(s.peer.DocumentCount, protocol.MaxManifestEntries) / documentsPerOfferedChange)
	limit := skippedCount + maxFirstSyncPages*s.engine.tuning.PageOffers
	page, err := s.options.Handle.Scan(store.ScanOptions{Cursors: buildCursors(s.local.SentChannels, nil), Limit: limit, Descending: true, SyncOnly: true})
	if err != nil {
		return nil, err
	}
	states := slices.DeleteFunc(page.Entries[min(skippedCount, len(page.Entries)):], func(entry store.Entry) bool {
		return !isReconcilable(&entry) || editHashes.contains(entry.ID)
	})
	hashCount := min(len(states), protocol.MaxRecentStates)
	for index := range hashCount {
		hashes = append(hashes, hashRecentState(&states[index*len(states)/hashCount]))
	}
	return hashes, nil
}

// hasSampleAfter tells that a push from position would repeat one of samples, and so probably many states that the client holds.
func (s *session) hasSampleAfter(samples []protocol.Sample, position uint64) (isFound bool, _ error) {
	ids := make([]string, len(samples))
	for index, sample := range samples {
		ids[index] = sample.ID
	}
	err := s.options.Handle.VisitEntries(ids, func(index int, entry *store.Entry) {
		isFound = isFound || entry.Sequence > position && hashState(entry.ID, uint64(entry.Digest))&sampleHashMask == samples[index].Hash
	})
	return isFound, err
}
