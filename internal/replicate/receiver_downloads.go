package replicate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

const (
	// defaultQueuedDownloads leaves room below maxTransfers for the pages that arrive unasked.
	defaultQueuedDownloads = maxDeferred / 2
	// maxQueuedStateBytes keeps the store from evicting the staged states of queued downloads.
	maxQueuedStateBytes = store.MaxStagedBytes / 2
	// restoreBatchSize bounds the downloads of earlier sessions that are restored between two messages.
	restoreBatchSize = 256
)

// downloadManager takes each download from its first fetch to its merge.
type downloadManager struct {
	*session
	checkpoint *checkpointer
	merges     *mergePipeline
	retries    *retryQueue
	removals   *removalRepeater
	staging    *stagingArea
	fetches    *fetchQueue

	byID             map[string]*download
	queuedStateBytes int64
	// unrestoredIDs lists the documents that an earlier session left in transfer.
	unrestoredIDs []string
}

// download is a document that one reply could not deliver. Its state is staged, having come with
// the reply or as a staged transfer. Then the attachments and bodies of that state are fetched, and it is
// merged, however old it has become. The document is deferred meanwhile.
type download struct {
	id         string
	fetchCount int
	stateBytes int64
	failure    error
	// missingBodies lists the bodies that no fetch has asked for yet.
	missingBodies []revtree.RevisionID
	// hasFetchedMissing tells that the staged state was merged once, and lacked something.
	hasFetchedMissing bool
	// version is store.MergeResult.VersionVector of the staged state.
	version revtree.VersionVector
	// isRestored tells that the state is from an earlier session.
	isRestored bool
	// isFirstAttempt tells that the document was not deferred before.
	isFirstAttempt bool
	// isRetry tells that the download of an earlier state was abandoned. The document keeps its turn.
	isRetry bool
	// sought is set if the download is that of a search, which has no state.
	sought *store.SoughtAttachment
	// claimedChannel is store.MergeResult.ClaimedChannel, and unobtainable store.MergeBatch.Unobtainable.
	claimedChannel string
	unobtainable   []store.SoughtAttachment
	// isAbsenceUnconfirmed is store.MergeBatch.IsAbsenceUnconfirmed.
	isAbsenceUnconfirmed bool
	// uploadedBlobs lists those of store.Incoming.UnuploadedBlobs that a hub has received since.
	uploadedBlobs [][32]byte
	// isRemoved tells that the download has ended. Its fetches may still be unanswered.
	isRemoved bool
}

// startDownload returns nil if id has a download already, whose state may now be out of date.
func (m *downloadManager) startDownload(id string) *download {
	m.checkpoint.setStagedState(id, 0)
	if m.byID[id] != nil {
		return nil
	}
	d := m.addDownload(id)
	d.isFirstAttempt = m.checkpoint.deferred[id].code == ""
	m.checkpoint.markPending(id)
	m.retries.recordDeferral(id, reasonIncomplete)
	return d
}

func (m *downloadManager) addDownload(id string) *download {
	if m.byID == nil {
		m.byID = make(map[string]*download)
	}
	m.byID[id] = &download{id: id, isRetry: m.fetches.retriedIDs[id]}
	return m.byID[id]
}

func (m *downloadManager) setStateBytes(d *download, byteCount int64) {
	m.queuedStateBytes, d.stateBytes = m.queuedStateBytes+byteCount-d.stateBytes, byteCount
}

func (m *downloadManager) removeDownload(id string) {
	if d := m.byID[id]; d != nil {
		m.setStateBytes(d, 0)
		d.isRemoved = true
		delete(m.byID, id)
	}
}

func (m *downloadManager) isDownloading(id string) bool { return m.byID[id] != nil }

// isFull tells that the receiver takes no more offers until downloads finish.
func (m *downloadManager) isFull() bool {
	return len(m.byID) > m.engine.tuning.QueuedDownloads || m.queuedStateBytes > maxQueuedStateBytes
}

// fetchState downloads a state of about length bytes.
func (m *downloadManager) fetchState(id string, haveSet []byte, length int64) {
	if d := m.startDownload(id); d != nil {
		m.queueStateFetch(d, m.retries.buildFetchRequest(id, haveSet, length > maxRetainedTransferBytes || d.isRetry), length)
	}
}

// deferTransfer keeps a reply that lacks attachments or bodies.
func (m *downloadManager) deferTransfer(incoming *store.Incoming, haveSet []byte, result *store.MergeResult) {
	if len(result.MissingBodies) > 0 {
		m.fetchState(incoming.ID, haveSet, store.MaxTransferBodyBytes) // A staged transfer has room for more bodies.
	} else if m.fetches.retriedIDs[incoming.ID] {
		m.fetchState(incoming.ID, haveSet, int64(len(incoming.Transfer))) // The sender leases the attachments of a staged transfer at once.
	} else if d := m.startDownload(incoming.ID); d != nil {
		d.failure = m.staging.stageTransfer(incoming)
		m.setStateBytes(d, int64(len(incoming.Transfer)))
		m.fetchMissing(d, result)
	}
}

// fetchMissing handles an incomplete merge of the staged state of d.
func (m *downloadManager) fetchMissing(d *download, result *store.MergeResult) {
	if d.hasFetchedMissing || len(result.MissingBodies)+len(result.MissingBlobs) == 0 {
		// The transfer only listed the bodies, or one of them is no longer that of a leaf.
		m.removeDownload(d.id)
		m.retries.retryNow(d.id, reasonStaleHaveSet, func(a *attempt) {
			if len(result.MissingBlobs) == 0 {
				a.staged = result.VersionVector
			}
		})
		return
	}
	if err := m.options.Handle.PrepareDownloads(d.id, result.MissingBlobs); err != nil || d.failure != nil {
		m.failDownload(d, errors.Join(err, d.failure))
		return
	}
	d.hasFetchedMissing, d.missingBodies, d.claimedChannel, d.version = true, result.MissingBodies, result.ClaimedChannel, result.VersionVector
	delete(m.fetches.retriedIDs, d.id)
	m.fetches.queueBodyFetch(d)
	for _, attachment := range result.MissingBlobs {
		m.fetches.queueFetch(&fetch{download: d, attachment: attachment}, attachment.Length)
	}
}

// restoreDownloads continues the next of the downloads of earlier sessions.
func (m *downloadManager) restoreDownloads(ctx context.Context) error {
	count := min(len(m.unrestoredIDs), restoreBatchSize)
	ids := m.unrestoredIDs[:count]
	m.unrestoredIDs = m.unrestoredIDs[count:]
	for _, id := range ids {
		if m.byID[id] != nil || !m.checkpoint.delivery.isPending(id) {
			continue // A later offer has replaced it.
		}
		isRestored, err := m.restoreDownload(ctx, id)
		if err != nil {
			return err
		}
		if !isRestored {
			m.retries.urgentIDs = append(m.retries.urgentIDs, id)
		}
	}
	return nil
}

// getRestoreSignal returns a channel that is ready while restoreDownloads has work.
func (m *downloadManager) getRestoreSignal() <-chan time.Time {
	if len(m.unrestoredIDs) == 0 {
		return nil
	}
	return time.After(0)
}

// restoreDownload continues the download of an earlier session, or returns false.
func (m *downloadManager) restoreDownload(ctx context.Context, id string) (bool, error) {
	_, state := m.staging.findStagedTransfer(id, stateItemName)
	if (state.PeerID == m.staging.getPeerID() || state.getDigest() == m.checkpoint.stagedStates[id]) && state.Length > 0 && uint64(state.storedBytes) == state.Length {
		d := m.addDownload(id)
		m.setStateBytes(d, int64(state.Length))
		d.isRestored, m.fetches.fetchedDownloads = true, append(m.fetches.fetchedDownloads, d)
		return true, nil
	}
	request := m.readItem(m.staging.buildPeerKey(id, haveSetItemName))
	if request.Length == 0 {
		return false, nil
	}
	if len(request.content) == 0 {
		comparisons, err := m.compareOffers(ctx, []store.Offer{{ID: id}})
		if err != nil {
			return false, err
		}
		request.content = comparisons[0].HaveSet
	}
	m.queueStateFetch(m.addDownload(id), request.content, int64(request.Length))
	return true, nil
}

// mergeDownloads merges the staged states whose fetches have ended.
func (m *downloadManager) mergeDownloads(ctx context.Context) error {
	m.startSearches()
	for len(m.fetches.fetchedDownloads) > 0 {
		d := m.fetches.fetchedDownloads[0]
		m.fetches.fetchedDownloads = m.fetches.fetchedDownloads[1:]
		switch err := m.merges.finishMergeOf(d.id); {
		case err != nil:
			return err
		case d.sought != nil:
			m.finishSearch(d)
		case d.isRemoved: // A later state was merged.
		case d.failure != nil:
			m.failDownload(d, d.failure)
		default:
			if err := m.mergeDownload(ctx, d); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *downloadManager) mergeDownload(ctx context.Context, d *download) error {
	result, isCurrent, err := m.mergeStagedState(ctx, d)
	if err != nil {
		return err
	}
	m.checkpoint.countChanges([]store.MergeResult{result})
	switch {
	case d.isRemoved:
	case result.IsIncomplete:
		m.fetchMissing(d, &result)
	case result.Err == nil && isCurrent:
		m.finishDocument(d.id)
	case result.Err == nil:
		m.requestMergedDocument(d.id, &result)
	case isCurrent || errors.Is(result.Err, revtree.ErrStaleHaveSet):
		m.abandonDownload(d, result.Err)
		m.retries.handleRefusal(d.id, result.Err)
	default:
		m.abandonDownload(d, result.Err)
		m.retries.retryNow(d.id, reasonStaleHaveSet, nil)
	}
	return nil
}

// requestMergedDocument follows the merge of a state that was outdated.
func (m *downloadManager) requestMergedDocument(id string, result *store.MergeResult) {
	m.discardDownload(id)
	if result.Changed && m.local.Continuous {
		delete(m.retries.attempts, id)
	}
	m.retries.retryNow(id, reasonStaleHaveSet, nil)
}

// senderError is usually transient: the document changed after it was offered.
type senderError struct {
	reason    string
	isCorrupt bool
}

func (e *senderError) Error() string { return "the sender cannot read it: " + e.reason }

func (m *downloadManager) failDownload(d *download, err error) {
	isOutdated := d.isRestored || m.checkpoint.stagedStates[d.id] == 0 && d.hasFetchedMissing
	m.abandonDownload(d, err)
	failure := fmt.Errorf("transfer of an attachment or body failed: %w", err)
	switch {
	case errors.Is(err, store.ErrDiskFull):
		m.retries.refuseDocument(d.id, err)
	// A sender that has lost the content would fail each immediate retry too.
	case !errors.As(err, new(*senderError)), !d.isRestored && isLostOnSender(err):
		m.retries.refuseDocument(d.id, failure)
	case isOutdated:
		m.retries.retryNow(d.id, reasonStaleHaveSet, nil)
	default:
		m.retries.retryNow(d.id, describeError(failure, deferralErrors), func(a *attempt) { a.count += maxAttempts / 4 })
	}
}

// abandonDownload keeps a large state, which the next retry then need not transfer again, and the turn of the document.
func (m *downloadManager) abandonDownload(d *download, cause error) {
	if _, state := m.staging.findStagedTransfer(d.id, stateItemName); state.Length <= firstSegmentBytes || errors.Is(cause, store.ErrDiskFull) {
		m.discardDownload(d.id)
	}
	m.removeDownload(d.id)
	m.checkpoint.setStagedState(d.id, 0)
	if m.fetches.retriedIDs == nil {
		m.fetches.retriedIDs = make(map[string]bool)
	}
	m.fetches.retriedIDs[d.id] = true
}

// discardDownload deletes what is staged of the peer's state of id.
func (m *downloadManager) discardDownload(id string) {
	// The items expire if this fails.
	_ = m.options.Handle.Staging().DeleteItems(m.staging.buildPeerKey(id, haveSetItemName), m.staging.buildPeerKey(id, stateItemName), m.staging.buildPeerKey(id, bodiesItemName))
	m.removeDownload(id)
	m.checkpoint.setStagedState(id, 0)
}

func (m *downloadManager) clearDeferred(id string) {
	if _, found := m.checkpoint.deferred[id]; found {
		m.checkpoint.setDeferral(id, deferralReason{})
		m.checkpoint.delivery.removePending(id)
		m.discardDownload(id)
		m.options.Handle.ReleaseDownloads(id)
		m.checkpoint.isReportStale, m.checkpoint.isChanged = true, true
	}
}

func (m *downloadManager) finishDocument(id string) {
	m.clearDeferred(id)
	m.checkpoint.doneCount++
	delete(m.retries.attempts, id)
}

// queueStateFetch records the request, so that a later session continues without a round trip.
// The record includes a large have set, whose parts must stay the same while the document changes here.
func (m *downloadManager) queueStateFetch(d *download, haveSet []byte, length int64) {
	key, request := m.staging.buildPeerKey(d.id, haveSetItemName), stagedItem{itemHeader: itemHeader{Length: uint64(max(length, int64(len(haveSet)), 1))}}
	if len(haveSet) > maxInlineHaveSetBytes || m.retries.attempts[d.id].staged != nil || revtree.RequestsFingerprints(haveSet) {
		request.content = haveSet
	}
	if stored := m.readItem(key); stored.Length != request.Length || len(stored.content) < len(request.content) {
		_ = m.writeItem(key, &request.itemHeader, 0, request.content) // The document is requested again if this fails.
	}
	m.staging.adoptStagedTransfer(d.id, d.isFirstAttempt)
	f := &fetch{download: d, stagedTransfer: m.staging.openStagedTransfer(d.id, stateItemName)}
	f.stagedTransfer.haveSet = haveSet
	m.fetches.queueFetch(f, length)
	if f.stagedTransfer.storedBytes > 0 {
		m.fetches.setRemainingBytes(f, int64(f.stagedTransfer.header.Length)-int64(f.stagedTransfer.storedBytes))
	}
}

// mergeStagedState also tells whether that state includes every change that the peer has offered.
func (m *downloadManager) mergeStagedState(ctx context.Context, d *download) (result store.MergeResult, isCurrent bool, err error) {
	id := d.id
	err = useStagedTransfer(ctx, m.staging, id, stateItemName, func(header *itemHeader, _ *protocol.Attestations, message *protocol.Documents) error {
		isCurrent = header.getDigest() == m.checkpoint.stagedStates[id]
		if len(message.Documents) != 1 {
			result.Err = fmt.Errorf("%w: a staged transfer of %d documents", protocol.ErrMalformed, len(message.Documents))
			return nil
		}
		document := &message.Documents[0]
		document.ID = id
		if document.Kind == protocol.KindFailure {
			result.Err = &senderError{reason: string(document.Data)}
		}
		incoming, isMergeable := m.checkpoint.convertDocument(document)
		if !isMergeable {
			return nil
		}
		incoming.UnuploadedBlobs = slices.DeleteFunc(incoming.UnuploadedBlobs, func(sha [32]byte) bool { return slices.Contains(d.uploadedBlobs, sha) })
		return m.schedule(ctx, func() error {
			batch := m.newMergeBatch()
			batch.Unobtainable, batch.IsAbsenceUnconfirmed = d.unobtainable, d.isAbsenceUnconfirmed
			batch.Origin, batch.Documents = m.options.Handle.Access().DeriveOrigin(header.Epoch), []store.Incoming{incoming}
			results, err := m.mergeBatch(batch)
			if err != nil {
				return err
			}
			result = results[0]
			isOwnPosition := header.PeerID == m.staging.getPeerID() && header.Epoch == m.peer.GetCurrentEpochID()
			if watermark := &m.checkpoint.delivery; result.Err == nil && !result.IsIncomplete && isOwnPosition && watermark.isPending(id) {
				watermark.setPending(id, max(watermark.pending[id], header.FeedEnd))
			}
			return nil
		})
	})
	if errors.Is(err, errStagedTransferDamaged) {
		return store.MergeResult{Err: err}, false, nil
	}
	if err == nil && m.servesSubscriber() && isStaleState(&result) {
		err = m.removals.repeatRemovals([]string{id})
	} else if err == nil && m.servesSubscriber() && errors.Is(result.Err, store.ErrForbidden) {
		err = m.database.QueryRemovals([]string{id})
	}
	return result, isCurrent, err
}
