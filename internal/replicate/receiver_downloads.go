package replicate

import (
	"context"
	"errors"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// Above maxQueuedDownloads documents, the receiver stops taking offers until they drain.
const maxQueuedDownloads = 2048

// download is a document that one reply could not deliver. Its state is staged, having come with
// the reply or as a snapshot. Then the attachments and bodies of that state are fetched, and it is
// merged, however old it has become. The document is set aside meanwhile.
type download struct {
	id         string
	fetchCount int
	failure    error
	// missingBodies lists the bodies that no fetch has asked for yet.
	missingBodies []revtree.RevisionID
	// hasFetchedMissing tells that the staged state was merged once, and lacked something.
	hasFetchedMissing bool
	// isRestored tells that the state is from an earlier session.
	isRestored bool
}

// startDownload returns nil if id has a download already, whose state may now be out of date.
func (r *receiver) startDownload(id string) *download {
	r.checkpoint.setStagedState(id, 0)
	if r.downloads[id] != nil {
		return nil
	}
	r.setAside(id, reasonIncomplete)
	return r.addDownload(id)
}

func (r *receiver) addDownload(id string) *download {
	if r.downloads == nil {
		r.downloads = make(map[string]*download)
	}
	r.downloads[id] = &download{id: id}
	return r.downloads[id]
}

// fetchState downloads a state of about length bytes.
func (r *receiver) fetchState(id string, basis []byte, length int64) {
	if d := r.startDownload(id); d != nil {
		r.queueStateFetch(d, basis, length)
	}
}

// deferTransfer keeps a reply that lacks attachments or bodies.
func (r *receiver) deferTransfer(incoming *store.Incoming, basis []byte, result *store.MergeResult) {
	if len(result.MissingBodies) > 0 && r.canResume() {
		r.fetchState(incoming.ID, basis, store.MaxTransferBodyBytes) // A snapshot has room for more bodies.
	} else if d := r.startDownload(incoming.ID); d != nil {
		d.failure = r.stageTransfer(incoming)
		r.fetchMissing(d, result)
	}
}

// fetchMissing handles an incomplete merge of the staged state of d.
func (r *receiver) fetchMissing(d *download, result *store.MergeResult) {
	if d.hasFetchedMissing || len(result.MissingBodies)+len(result.MissingBlobs) == 0 {
		// The transfer only listed the bodies, or one of them is no longer that of a leaf.
		delete(r.downloads, d.id)
		r.retryNow(d.id, reasonStaleBasis, func(a *attempt) {
			if len(result.MissingBlobs) == 0 {
				a.staged = result.Summary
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

// restoreDownload continues the download of an earlier session, or returns false.
func (r *receiver) restoreDownload(ctx context.Context, id string) (bool, error) {
	_, state := r.findSnapshot(id, stateItemName)
	if (state.PeerID == r.peerID || state.getDigest() == r.checkpoint.stagedStates[id]) && state.Length > 0 && uint64(state.storedBytes) == state.Length {
		d := r.addDownload(id)
		d.isRestored, r.fetchedDownloads = true, append(r.fetchedDownloads, d)
		return true, nil
	}
	request := r.readItem(r.buildPeerKey(id, basisItemName))
	if request.Length == 0 {
		return false, nil
	}
	if len(request.content) == 0 {
		holdings, err := r.compareOffers(ctx, []store.Offer{{ID: id}})
		if err != nil {
			return false, err
		}
		request.content = holdings[0].Basis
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
		r.retryNow(d.id, reasonStaleBasis, nil)
	case isCurrent || errors.Is(result.Err, revtree.ErrStaleBasis):
		r.abandonDownload(d, result.Err)
		r.handleRefusal(d.id, result.Err)
	default:
		r.abandonDownload(d, result.Err)
		r.retryNow(d.id, reasonStaleBasis, nil)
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
		r.retryNow(d.id, reasonStaleBasis, nil)
	default:
		r.retryNow(d.id, reason, func(a *attempt) { a.count += maxAttempts / 4 })
	}
}

// abandonDownload keeps a large state, which the next retry then need not transfer again.
func (r *receiver) abandonDownload(d *download, cause error) {
	if _, state := r.findSnapshot(d.id, stateItemName); state.Length <= firstSegmentBytes || errors.Is(cause, store.ErrDiskFull) {
		r.discardDownload(d.id)
	}
	delete(r.downloads, d.id)
	r.checkpoint.setStagedState(d.id, 0)
}

// discardDownload deletes what is staged for id, except another peer's different state.
func (r *receiver) discardDownload(id string) {
	keys := []store.StagedKey{r.buildPeerKey(id, basisItemName)}
	for _, name := range []string{stateItemName, bodiesItemName} {
		if key, item := r.findSnapshot(id, name); item.PeerID == r.peerID || item.getDigest() == r.checkpoint.stagedStates[id] {
			keys = append(keys, key)
		}
	}
	_ = r.options.Handle.DeleteStaged(keys...) // They expire if this fails.
	delete(r.downloads, id)
	r.checkpoint.setStagedState(id, 0)
}
