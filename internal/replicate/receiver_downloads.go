package replicate

import (
	"context"
	"errors"
	"time"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

const (
	// defaultQueuedDownloads leaves half of maxDeferred to refusals.
	defaultQueuedDownloads = maxDeferred / 2
	// maxQueuedStateBytes keeps the store from evicting the staged states of queued downloads.
	maxQueuedStateBytes = store.MaxStagedBytes / 2
	// restoreBatchSize bounds the downloads of earlier sessions that are restored between two messages.
	restoreBatchSize = 256
)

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
	// isRestored tells that the state is from an earlier session.
	isRestored bool
	// isFirstAttempt tells that the document was not deferred before.
	isFirstAttempt bool
}

// startDownload returns nil if id has a download already, whose state may now be out of date.
func (r *receiver) startDownload(id string) *download {
	r.checkpoint.setStagedState(id, 0)
	if r.downloads[id] != nil {
		return nil
	}
	d := r.addDownload(id)
	d.isFirstAttempt = r.checkpoint.deferred[id] == ""
	r.checkpoint.markPending(id)
	r.deferred(id, reasonIncomplete)
	return d
}

func (r *receiver) addDownload(id string) *download {
	if r.downloads == nil {
		r.downloads = make(map[string]*download)
	}
	r.downloads[id] = &download{id: id}
	return r.downloads[id]
}

func (r *receiver) setStateBytes(d *download, byteCount int64) {
	r.queuedStateBytes, d.stateBytes = r.queuedStateBytes+byteCount-d.stateBytes, byteCount
}

func (r *receiver) removeDownload(id string) {
	if d := r.downloads[id]; d != nil {
		r.setStateBytes(d, 0)
		delete(r.downloads, id)
	}
}

// isDownloadQueueFull tells that the receiver takes no more offers until downloads finish.
func (r *receiver) isDownloadQueueFull() bool {
	return len(r.downloads) > r.engine.tuning.QueuedDownloads || r.queuedStateBytes > maxQueuedStateBytes
}

// fetchState downloads a state of about length bytes.
func (r *receiver) fetchState(id string, haveSet []byte, length int64) {
	if d := r.startDownload(id); d != nil {
		r.queueStateFetch(d, haveSet, length)
	}
}

// deferTransfer keeps a reply that lacks attachments or bodies.
func (r *receiver) deferTransfer(incoming *store.Incoming, haveSet []byte, result *store.MergeResult) {
	if len(result.MissingBodies) > 0 && r.canResume() {
		r.fetchState(incoming.ID, haveSet, store.MaxTransferBodyBytes) // A staged transfer has room for more bodies.
	} else if d := r.startDownload(incoming.ID); d != nil {
		d.failure = r.stageTransfer(incoming)
		r.setStateBytes(d, int64(len(incoming.Transfer)))
		r.fetchMissing(d, result)
	}
}

// fetchMissing handles an incomplete merge of the staged state of d.
func (r *receiver) fetchMissing(d *download, result *store.MergeResult) {
	if d.hasFetchedMissing || len(result.MissingBodies)+len(result.MissingBlobs) == 0 {
		// The transfer only listed the bodies, or one of them is no longer that of a leaf.
		r.removeDownload(d.id)
		r.retryNow(d.id, reasonStaleHaveSet, func(a *attempt) {
			if len(result.MissingBlobs) == 0 {
				a.staged = result.VersionVector
			}
		})
		return
	}
	if err := r.options.Handle.PrepareDownloads(d.id, result.MissingBlobs); err != nil || d.failure != nil {
		r.failDownload(d, errors.Join(err, d.failure))
		return
	}
	d.hasFetchedMissing, d.missingBodies = true, result.MissingBodies
	r.queueBodyFetch(d)
	for _, attachment := range result.MissingBlobs {
		r.queueFetch(&fetch{download: d, attachment: attachment}, attachment.Length)
	}
}

// restoreDownloads continues the next of the downloads of earlier sessions.
func (r *receiver) restoreDownloads(ctx context.Context) error {
	count := min(len(r.unrestoredIDs), restoreBatchSize)
	ids := r.unrestoredIDs[:count]
	r.unrestoredIDs = r.unrestoredIDs[count:]
	for _, id := range ids {
		if r.downloads[id] != nil || !r.checkpoint.delivery.isPending(id) {
			continue // A later offer has replaced it.
		}
		isRestored, err := r.restoreDownload(ctx, id)
		if err != nil {
			return err
		}
		if !isRestored {
			r.retryQueue = append(r.retryQueue, id)
		}
	}
	return nil
}

// getRestoreSignal returns a channel that is ready while restoreDownloads has work.
func (r *receiver) getRestoreSignal() <-chan time.Time {
	if len(r.unrestoredIDs) == 0 {
		return nil
	}
	return time.After(0)
}

// restoreDownload continues the download of an earlier session, or returns false.
func (r *receiver) restoreDownload(ctx context.Context, id string) (bool, error) {
	_, state := r.findStagedTransfer(id, stateItemName)
	if (state.PeerID == r.peerID || state.getDigest() == r.checkpoint.stagedStates[id]) && state.Length > 0 && uint64(state.storedBytes) == state.Length {
		d := r.addDownload(id)
		r.setStateBytes(d, int64(state.Length))
		d.isRestored, r.fetchedDownloads = true, append(r.fetchedDownloads, d)
		return true, nil
	}
	request := r.readItem(r.buildPeerKey(id, haveSetItemName))
	if request.Length == 0 {
		return false, nil
	}
	if len(request.content) == 0 {
		comparisons, err := r.compareOffers(ctx, []store.Offer{{ID: id}})
		if err != nil {
			return false, err
		}
		request.content = comparisons[0].HaveSet
	}
	r.queueStateFetch(r.addDownload(id), request.content, int64(request.Length))
	return true, nil
}

// mergeDownloads merges the staged states whose fetches have ended.
func (r *receiver) mergeDownloads(ctx context.Context) error {
	for len(r.fetchedDownloads) > 0 {
		d := r.fetchedDownloads[0]
		r.fetchedDownloads = r.fetchedDownloads[1:]
		switch err := r.finishMergeOf(d.id); {
		case err != nil:
			return err
		case r.downloads[d.id] != d: // A later state was merged.
		case d.failure != nil:
			r.failDownload(d, d.failure)
		default:
			if err := r.mergeDownload(ctx, d); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *receiver) mergeDownload(ctx context.Context, d *download) error {
	result, isCurrent, err := r.mergeStagedState(ctx, d.id)
	if err != nil {
		return err
	}
	r.countChanges([]store.MergeResult{result})
	switch {
	case r.downloads[d.id] != d:
	case result.IsIncomplete:
		r.fetchMissing(d, &result)
	case result.Err == nil && isCurrent:
		r.finishDocument(d.id)
	case result.Err == nil:
		r.discardDownload(d.id)
		if result.Changed && r.local.Continuous {
			delete(r.attempts, d.id)
		}
		r.retryNow(d.id, reasonStaleHaveSet, nil)
	case isCurrent || errors.Is(result.Err, revtree.ErrStaleHaveSet):
		r.abandonDownload(d, result.Err)
		r.handleRefusal(d.id, result.Err)
	default:
		r.abandonDownload(d, result.Err)
		r.retryNow(d.id, reasonStaleHaveSet, nil)
	}
	return nil
}

// senderError is usually transient: the document changed after it was offered.
type senderError struct{ reason string }

func (e *senderError) Error() string { return "the sender cannot read it: " + e.reason }

func (r *receiver) failDownload(d *download, err error) {
	isOutdated := d.isRestored || r.checkpoint.stagedStates[d.id] == 0 && d.hasFetchedMissing
	r.abandonDownload(d, err)
	reason := "transfer of an attachment or body failed: " + err.Error()
	switch {
	case errors.Is(err, store.ErrDiskFull):
		r.refuseDocument(d.id, err.Error())
	case !errors.As(err, new(*senderError)):
		r.refuseDocument(d.id, reason)
	case isOutdated:
		r.retryNow(d.id, reasonStaleHaveSet, nil)
	default:
		r.retryNow(d.id, reason, func(a *attempt) { a.count += maxAttempts / 4 })
	}
}

// abandonDownload keeps a large state, which the next retry then need not transfer again.
func (r *receiver) abandonDownload(d *download, cause error) {
	if _, state := r.findStagedTransfer(d.id, stateItemName); state.Length <= firstSegmentBytes || errors.Is(cause, store.ErrDiskFull) {
		r.discardDownload(d.id)
	}
	r.removeDownload(d.id)
	r.checkpoint.setStagedState(d.id, 0)
}

// discardDownload deletes what is staged of the peer's state of id.
func (r *receiver) discardDownload(id string) {
	// The items expire if this fails.
	_ = r.options.Handle.DeleteStaged(r.buildPeerKey(id, haveSetItemName), r.buildPeerKey(id, stateItemName), r.buildPeerKey(id, bodiesItemName))
	r.removeDownload(id)
	r.checkpoint.setStagedState(id, 0)
}
