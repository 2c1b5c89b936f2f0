package replicate

import (
	"slices"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// encodeRemoval confirms the removal in transfer if the hubs hold its state.
func (s *session) encodeRemoval(request *store.TransferRequest, transfer *store.Transfer) protocol.Document {
	documentID, removal := request.ID, *transfer.Removal
	var replicas protocol.Replicas
	if s.options.GetReplicas != nil {
		replicas = s.options.GetReplicas()
	}
	isUnverified := removal.IsSingleCopy && removal.HubEpochID != s.database.GetHubEpochID()
	switch {
	case isUnverified:
		// A server would store the confirmation as one of the present epoch.
		removal.Confirmed, replicas.BackupSequence = s.peer.Role == "tablet" && !slices.Contains(replicas.Excluded, documentID), 0
		if request.Sequence == 0 { // A client that waits for a confirmation requests the document by id.
			s.database.VerifyRemoval(documentID)
		}
	case !removal.Confirmed && transfer.Retained:
		removal.Confirmed, removal.IsSingleCopy = replicas.Covers(documentID, transfer.Sequence), replicas.IsSingleCopy
	case removal.IsSingleCopy:
		removal.Confirmed = !slices.Contains(replicas.Excluded, documentID)
	case removal.Confirmed:
		// The confirmation is as old as the eviction marker. Any watermark shows that the hubs have caught up with each other since.
		removal.Confirmed, removal.IsSingleCopy = replicas.Covers(documentID, 1), replicas.IsSingleCopy && !replicas.IsBackedUp(documentID, 1)
	}
	if removal.IsSingleCopy = removal.IsSingleCopy && !replicas.IsBackedUp(documentID, transfer.Sequence); removal.IsSingleCopy {
		s.database.NoteRemoval(transfer.Sequence)
	}
	return protocol.Document{
		Kind: protocol.KindRemoval, VersionVector: removal.VersionVector, Channels: removal.Channels, Confirmed: removal.Confirmed, Sequence: transfer.Sequence,
		Replicated:           removal.Confirmed && !removal.IsSingleCopy,
		RequestsFingerprints: removal.RequestsFingerprints, IsDisplaced: removal.IsDisplaced,
		IsUnverified: isUnverified && s.hasCapability(protocol.CapabilityVersion6) && !s.options.Handle.HasForwardedPush(documentID),
	}
}

// followsDiscards tells whether client is the link of a node that may give up a state with its upstream.
func followsDiscards(client *protocol.Hello) bool {
	return client.Subscribed || client.ReplicaID != 0 && client.Role != "hub"
}

// canReportDiscard tells whether the peer acts on Document.Discarded.
func (s *session) canReportDiscard() bool {
	return !s.isClient && followsDiscards(s.peer)
}

// decodeRemoval takes a confirmation without Document.Replicated for a single copy.
func (s *session) decodeRemoval(document *protocol.Document) *store.Removal {
	// The document may have moved into a subscribed channel that the peer lacks.
	progress := s.getProgress()
	isComplete := !progress.LacksSubscribedChannel
	return &store.Removal{
		VersionVector: document.VersionVector, Channels: document.Channels, IsDiscarded: document.Discarded, MissingChannels: progress.MissingChannels,
		RequestsFingerprints: document.RequestsFingerprints, Sequence: document.Sequence, KeptVersionVector: document.KeptVersionVector,
		Confirmed: document.Confirmed && isComplete, IsSingleCopy: !document.Replicated, IsComplete: isComplete, IsDisplaced: document.IsDisplaced, HeldChannels: s.peer.HeldChannels,
		IsUnverified: document.IsUnverified,
	}
}

// probeRemovals lets the next round request one hidden document. Its backoff is its own, because every edit restarts that of the rounds.
func (q *retryQueue) probeRemovals() {
	if q.hasUpstreamPeer() && time.Since(q.probeTime) >= q.probeDelay {
		q.probeTime, q.probeDelay = time.Now(), backoff.Backoff{Min: minRetryDelay / 2, Max: maxRetryDelay / 2}.Double(q.probeDelay)
		q.database.NoteRemovalProbe()
		q.options.Handle.ProbeUnconfirmedRemoval()
		q.database.ProbeRetainedDocument(q.peer.Name, q.peer.Role == "hub")
	}
}

// followRemovals requests the other hidden documents in this round, once one is dropped, or uploaded again because its removal is unverified.
func (q *retryQueue) followRemovals(merge *frameMerge) (hasRemoval bool) {
	var droppedSequence uint64
	hasConfirmation := false
	for i, result := range merge.results {
		if merge.batch.Documents[i].Removal == nil {
			continue
		}
		hasRemoval, hasConfirmation = true, hasConfirmation || merge.batch.Documents[i].Removal.Confirmed
		removal, releasedCount := merge.batch.Documents[i].Removal, 0
		if result.Changed && !removal.IsUnverified {
			q.probeDelay = 0
		}
		if result.Dropped {
			releasedCount = q.options.Handle.ReleaseUnconfirmedRemovals()
		} else if result.Changed && removal.IsUnverified {
			releasedCount = q.options.Handle.ReleaseAfterProbe()
		}
		if result.HasDroppedUpload {
			releasedCount += q.database.ReleaseRetainedDocuments()
			droppedSequence = max(droppedSequence, removal.Sequence)
		}
		if releasedCount > 0 {
			q.listsRefetches, q.refetchPosition = true, ""
		}
	}
	if hasConfirmation {
		q.database.NoteConfirmingUpstream(q.peer.Name)
	}
	if droppedSequence > 0 && q.options.OnUploadDropped != nil {
		q.options.OnUploadDropped(q.peer, droppedSequence)
	}
	return hasRemoval
}

// omitsPastRemovals tells that the feed of client need not list the documents that have left its channels.
func omitsPastRemovals(client *protocol.Hello, cursors []store.Cursor) bool {
	return client.Subscribed && client.DocumentCount == 0 && !client.Resumed && !hasPosition(cursors)
}
