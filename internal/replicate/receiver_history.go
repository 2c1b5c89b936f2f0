package replicate

import (
	"context"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// receivedHistoryPrefix, followed by the name of a hub, holds the checkpoint in its history log.
const receivedHistoryPrefix = store.SyncMetadataPrefix + "history/received/"

// historyReceiver stores the peer's history records, and answers them once they are durable.
type historyReceiver struct {
	*session
	// storeResult is not nil while a message is being stored. That waits for the locks of its documents, so the loop must not.
	storeResult chan error
	// through is the position of the last message.
	through uint64
	// answer is nil unless a message is applied and not answered.
	answer *protocol.HistoryPosition
	// policyChange is not nil while a hub withholds its checkpoint because it keeps no history.
	policyChange <-chan struct{}
}

// sendCheckpoint starts the records of another hub.
func (h *historyReceiver) sendCheckpoint() error {
	if !h.hasCapability(protocol.CapabilityVersion6) || !h.isBetweenHubs() || store.IsSystemDatabase(h.database.Name()) {
		return nil
	}
	if h.policyChange = h.database.WatchHistory(); !h.database.KeepsHistory() {
		return nil
	}
	h.policyChange = nil
	position := new(protocol.HistoryPosition)
	if _, err := h.database.DecodeMetadata(receivedHistoryPrefix+h.peer.Name, &position.Through); err != nil {
		return err
	}
	return tryEnqueue(h.outbox, position)
}

func (h *historyReceiver) handleHistory(ctx context.Context, m *protocol.History) error {
	if (!h.local.KeepsHistory || h.isClient) && !h.isBetweenHubs() || h.storeResult != nil {
		return newUnexpectedError(m)
	}
	items := make([]store.HistoryItem, len(m.Items))
	for index, item := range m.Items {
		items[index] = store.HistoryItem(item)
	}
	result := make(chan error, 1)
	h.storeResult, h.through = result, m.Through
	go func() {
		result <- h.schedule(ctx, func() error {
			origin := h.options.Handle.Access().DeriveOrigin(h.peer.GetCurrentEpochID())
			conflictedIDs, err := h.options.Handle.ReceiveHistory(items, origin, h.peer.Role == tabletRole)
			h.mergeUploadedConflicts(conflictedIDs)
			return err
		})
	}()
	return nil
}

// finishMessage takes the value of storeResult.
func (h *historyReceiver) finishMessage(err error) error {
	if h.storeResult = nil; err != nil {
		return err
	}
	if h.isBetweenHubs() {
		_ = h.database.PutMetadataLazily(store.EncodeMetadata(receivedHistoryPrefix+h.peer.Name, h.through)) // A stale checkpoint only repeats records.
	}
	h.answer = &protocol.HistoryPosition{Through: h.through}
	return nil
}

// waitForMessage returns once no message is being stored.
func (h *historyReceiver) waitForMessage() error {
	if h.storeResult == nil {
		return nil
	}
	return h.finishMessage(<-h.storeResult)
}

// answerMessage follows the acknowledgement of the same step, and so usually shares its fsync.
func (h *historyReceiver) answerMessage() error {
	answer := h.answer
	if answer == nil {
		return nil
	}
	mergedSequence := h.mergedSequence.Load()
	if err := h.database.WaitUntilDurable(); err != nil {
		return err
	}
	h.answer, answer.MergedSequence = nil, h.announceMerges(mergedSequence)
	return tryEnqueue(h.outbox, answer)
}

// A server merges the conflicts that a catch-up uploads before it acknowledges them. It then scans its feed again, and
// tells the client which sequence its pull must reach. So the client has the merged documents when it has caught up.

// mergesUploads is false in a session that has caught up, whose conflicts are left to the background.
func (s *session) mergesUploads() bool {
	return !s.isClient && !s.hasUpstreamPeer() && s.database.Policy().AutoMerge && (!s.local.Continuous || !notify.IsClosed(s.caughtUp))
}

// mergeUploadedConflicts may run concurrently.
func (s *session) mergeUploadedConflicts(ids []string) {
	if len(ids) > 0 && s.mergesUploads() {
		s.raiseMergedSequence(s.database.MergeUploadedConflicts(ids))
	}
}

func (s *session) raiseMergedSequence(sequence uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.mergedSequence.Store(max(s.mergedSequence.Load(), sequence))
}

// followMergeResults merges the conflicts of batch. A leaf that another client's merge has superseded needs no second session either.
func (s *session) followMergeResults(batch store.MergeBatch, results []store.MergeResult) {
	if !s.mergesUploads() {
		return
	}
	var conflictedIDs []string
	for index := range results {
		if results[index].HasLiveConflict {
			conflictedIDs = append(conflictedIDs, batch.Documents[index].ID)
		}
		if results[index].HasSupersededLeaf {
			results[index].HasSupersededLeaf = false
			s.raiseMergedSequence(s.database.AppliedSequence())
		}
	}
	s.mergeUploadedConflicts(conflictedIDs)
}

// announceMerges takes a mergedSequence that is durable. It returns what to tell the peer, which is 0 unless the sender will send the merges.
func (s *session) announceMerges(sequence uint64) uint64 {
	if !s.local.Sends || !s.hasCapability(protocol.CapabilityVersion6) || s.local.SentChannels != nil && len(s.local.SentChannels) == 0 {
		return 0
	}
	if s.announcedSequence.Swap(sequence) != sequence {
		s.senderWake.Wake()
	}
	return sequence
}

// awaitMerges keeps the pull of a client unsettled until it has reached sequence.
func (s *session) awaitMerges(sequence uint64) {
	if s.isClient && s.local.Receives && sequence != 0 {
		s.updateProgress(func(p *Progress) { p.awaitedSequence = max(p.awaitedSequence, sequence) })
	}
}

func (p Progress) awaitsMerges() bool { return p.pulledSequence < p.awaitedSequence }
