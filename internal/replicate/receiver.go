package replicate

import (
	"cmp"
	"context"
	"fmt"

	"github.com/portmere/coppice/internal/codebook"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

const (
	// maxSetAside bounds the memory of a session whose documents are all refused.
	maxSetAside = 1 << 17
	// maxKnownDigests bounds session.peerDigests.
	maxKnownDigests = 1 << 15
)

// receiver requests what the peer offers, merges it, and keeps the checkpoint.
type receiver struct {
	*session
	checkpoint *checkpoint
	cursors    []store.Cursor
	lease      *lease
	// fromUpstream tells that the peer may answer rechecks and confirm removals.
	fromUpstream bool
	// trustsRemovals is false if the peer lacks a subscribed channel, into which a document
	// that it reports as removed may have moved.
	trustsRemovals bool
	recordsDigests bool
	// requestsAll skips the lookup of offers while the first feed fills an empty database.
	requestsAll bool
	// offerIndex serves the pages from the first large one to the end of the feed.
	offerIndex *store.OfferIndex
	// mergedDigests holds the states that arrived unsolicited and were merged.
	mergedDigests map[string]uint64
	attestations  map[string][]store.Attestation // by document id
	codebooks     map[uint64]*codebook.Codebook  // by slot

	// requests holds the unanswered requests in the order of their replies.
	requests          []*pendingRequest
	receivedPageCount uint64
	// position describes the last page that is merged together with all before it.
	position protocol.Acknowledgement
	// feedComplete tells that the page at position reached the end of the peer's feed.
	feedComplete, feedAcknowledged bool
	// sent is the last acknowledgement, and dirty tells that the checkpoint changed since.
	sent  protocol.Acknowledgement
	dirty bool

	mergePipeline
	retries
	downloads
	replicaReports
}

type pendingRequest struct {
	// page is nil for a request by ID. Its offers are released.
	page *protocol.Offers
	// items lists the documents that are not answered yet, each with its ID.
	items []protocol.RequestItem
	// mergeCount counts the frames with its replies that are not merged yet.
	mergeCount int
}

// newReceiver must precede the start of the session's goroutines.
func newReceiver(s *session) *receiver {
	r := &receiver{session: s}
	s.options.Handle = s.options.Handle.WithAttestations(r.findAttestations)
	return r
}

func (r *receiver) run(ctx context.Context) error {
	if err := waitUntilClosed(ctx, r.established); err != nil {
		return err
	}
	defer r.releaseDownloads()
	defer func() { _ = r.finishMerges() }() // The session has ended for another reason.
	if r.local.Receives && r.local.Peer {
		r.startSender()
		key := leaseKey{r.database, getCurrentEpoch(r.peer)}
		if err := r.waitForLease(ctx, key); err != nil {
			return err
		}
		defer r.engine.releaseLease(key)
	}
	if r.local.Receives {
		if err := r.subscribe(ctx); err != nil {
			return err
		}
	}
	r.startSender()
	for {
		if err := r.waitForEvent(ctx); err != nil {
			return err
		}
		if err := r.advance(ctx); err != nil {
			return err
		}
	}
}

func (r *receiver) startSender() {
	if !notify.IsClosed(r.senderStart) {
		close(r.senderStart)
	}
}

// waitForLease also ends when the peer does: before Subscribe it sends the receiver nothing.
func (r *receiver) waitForLease(ctx context.Context, key leaseKey) (err error) {
	r.lease, err = r.engine.acquireLease(ctx, key, r.receiverMailbox, func() {
		r.updateProgress(func(p *Progress) { p.Pull.Settled = true })
		notify.Send(r.senderWake)
	})
	return err
}

func (r *receiver) subscribe(ctx context.Context) (err error) {
	if r.checkpoint, err = r.loadCheckpoint(); err != nil {
		return err
	}
	r.fromUpstream = r.options.Linked || r.local.Peer
	r.trustsRemovals = len(r.getProgress().MissingChannels) == 0
	if r.peer.SentChannels == nil && r.peer.DocumentCount > r.local.DocumentCount && r.isClient {
		r.updateProgress(func(p *Progress) { p.expectedCount = int64(r.peer.DocumentCount - r.local.DocumentCount) })
	}
	r.cursors = buildCursors(r.peer.SentChannels, r.checkpoint.positions)
	message := new(protocol.Subscribe)
	for _, cursor := range r.cursors {
		message.Cursors = append(message.Cursors, protocol.Cursor(cursor))
	}
	if !hasPosition(r.cursors) {
		r.startSender()
		if message.Buckets, err = r.buildReceiverBuckets(ctx); err != nil {
			return err
		}
		r.requestsAll = r.database.DurableSequence() == 0
		if r.recordsDigests = r.isClient && r.local.Sends && !r.local.Peer && r.local.DocumentCount > 0; r.recordsDigests {
			r.peerDigests = make(map[string]uint64)
		}
	}
	if err := post(r.outbox, message); err != nil {
		return err
	}
	r.startSender()
	r.startRetryRound()
	return r.advance(ctx)
}

func (r *receiver) waitForEvent(ctx context.Context) error {
	select {
	case message, open := <-r.receiverMailbox:
		if !open {
			return r.handlePeerEnd()
		}
		return r.handleMessage(ctx, message)
	case <-r.getOldestMergeDone():
		return r.finishOldestMerge()
	case <-r.receiverWake:
		r.retrySoon()
	case <-r.retryTimer:
		r.startRetryRound()
	case <-r.reportTimer:
		return r.repeatReport()
	case <-r.busyTimer:
		r.busyTimer = nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return nil
}

// handlePeerEnd stores a checkpoint for the pages that arrived completely.
func (r *receiver) handlePeerEnd() error {
	if len(r.runningMerges) == 0 {
		return r.peerEnd
	}
	if err := r.finishMerges(); err != nil {
		return err
	}
	r.completeRequests()
	return cmp.Or(r.acknowledge(), r.peerEnd)
}

func (r *receiver) handleMessage(ctx context.Context, message protocol.Message) error {
	switch m := message.(type) {
	case nil:
		return r.finishMerges()
	case *protocol.Offers:
		return r.handleOffers(ctx, m)
	case *protocol.Attestations:
		return r.handleAttestations(ctx, m)
	case *protocol.Documents:
		return r.handleDocuments(ctx, m)
	case *protocol.Chunk:
		return r.handleChunk(m)
	}
	return newUnexpectedError(message)
}

func (r *receiver) compareOffers(ctx context.Context, offers []store.Offer) ([]store.Holding, error) {
	const minPartOffers, minIndexedPartOffers = 128, 1024
	if r.offerIndex != nil && !r.offerIndex.IsEmpty() {
		return scheduleParts(ctx, r.session, offers, minIndexedPartOffers, r.offerIndex.CompareOffers)
	}
	return scheduleParts(ctx, r.session, offers, minPartOffers, r.options.Handle.CompareOffers)
}

// comparePage is compareOffers for a page of the feed.
func (r *receiver) comparePage(ctx context.Context, offers []store.Offer) ([]store.Holding, error) {
	if r.requestsAll {
		return make([]store.Holding, len(offers)), nil
	}
	if r.offerIndex == nil && len(offers) > r.engine.tuning.PageOffers/8 {
		if err := r.schedule(ctx, func() (err error) {
			r.offerIndex, err = r.options.Handle.BuildOfferIndex(offers)
			return err
		}); err != nil {
			return nil, err
		}
	}
	return r.compareOffers(ctx, offers)
}

func (r *receiver) handleOffers(ctx context.Context, page *protocol.Offers) error {
	if r.receivedPageCount++; r.receivedPageCount-r.sent.PageCount > pageWindow {
		return errWindow
	}
	r.checkpoint.hasNewContent = r.checkpoint.hasNewContent || len(page.Offers) > 0
	offers, indexes := make([]store.Offer, 0, len(page.Offers)), make([]uint64, 0, len(page.Offers))
	for i, offer := range page.Offers {
		if err := r.finishMergeOf(offer.ID); err != nil {
			return err
		}
		if r.recordsDigests && len(r.peerDigests) < maxKnownDigests {
			r.peerDigests[offer.ID] = offer.Digest
		}
		if digest, merged := r.mergedDigests[offer.ID]; !merged || digest != offer.Digest {
			offers, indexes = append(offers, store.Offer{ID: offer.ID, Digest: revtree.Digest(offer.Digest)}), append(indexes, uint64(i))
		}
	}
	holdings, err := r.comparePage(ctx, offers)
	if err != nil {
		return err
	}
	if page.Offers = nil; page.Complete {
		r.requestsAll, r.mergedDigests, r.offerIndex = false, nil, nil
	}
	message := &protocol.Request{ForPage: true, Items: make([]protocol.RequestItem, 0, len(offers))}
	for i, holding := range holdings {
		if holding.Equal || holding.Dropped && offers[i].Digest == 0 {
			r.clearSetAside(offers[i].ID)
			continue
		}
		message.Items = append(message.Items, protocol.RequestItem{Index: indexes[i], ID: offers[i].ID, Basis: holding.Basis})
	}
	return r.sendRequest(page, message)
}

func (r *receiver) sendRequest(page *protocol.Offers, message *protocol.Request) error {
	// An empty basis is always correct; it only makes the reply larger.
	basisBytes := 0
	for i := range message.Items {
		if size := len(message.Items[i].Basis); basisBytes+size > maxBasisBytes {
			message.Items[i].Basis = nil
		} else {
			basisBytes += size
		}
	}
	r.requests = append(r.requests, &pendingRequest{page: page, items: message.Items})
	if len(message.Items) > 0 {
		r.updateProgress(func(p *Progress) { p.Pull.Total += int64(len(message.Items)) })
	}
	return post(r.outbox, message)
}

// advance does whatever the last event made possible.
func (r *receiver) advance(ctx context.Context) error {
	if r.checkpoint == nil {
		return nil
	}
	r.completeRequests()
	if err := r.startFetches(); err != nil {
		return err
	}
	if err := r.requestRetries(ctx); err != nil {
		return err
	}
	if len(r.checkpoint.setAside) > maxSetAside {
		return fmt.Errorf("%w: more than %d documents are set aside", store.ErrLimitExceeded, maxSetAside)
	}
	return r.acknowledge()
}

// completeRequests moves the checkpoint past the leading pages that are fully answered.
func (r *receiver) completeRequests() {
	for len(r.requests) > 0 && len(r.requests[0].items) == 0 && r.requests[0].mergeCount == 0 {
		page := r.requests[0].page
		r.requests[0], r.requests = nil, r.requests[1:]
		if page == nil {
			r.retryRequestCount--
			continue
		}
		advanceCursors(r.cursors, page.Through)
		for _, cursor := range r.cursors {
			r.checkpoint.positions[cursor.Channel] = cursor.After
		}
		r.checkpoint.horizon = max(r.checkpoint.horizon, page.Horizon)
		r.position.PageCount++
		r.position.Through, r.feedComplete = page.Through, page.Complete
	}
	if r.feedComplete && !notify.IsClosed(r.feedPulled) {
		r.recordsDigests = false
		close(r.feedPulled)
		notify.Send(r.senderWake)
	}
}

// acknowledge stores the checkpoint and reports it, if a page was completed or the direction
// has settled. It withholds the acknowledgement, and so further offers, while too many downloads are queued.
func (r *receiver) acknowledge() error {
	settled := r.feedComplete && len(r.requests) == 0 && len(r.downloadsByID) == 0 && !r.hasQueuedRetries()
	if settled {
		r.scheduleRetryRound()
	}
	newlySettled := settled && (r.dirty || !r.sent.Settled)
	if r.position.PageCount == r.sent.PageCount && !newlySettled || len(r.downloadsByID) > maxQueuedDownloads {
		return nil
	}
	if err := r.saveCheckpoint(r.checkpoint); err != nil {
		return err
	}
	if r.feedComplete && !r.feedAcknowledged {
		r.feedAcknowledged = true
		r.recordFeedEnd()
	}
	message := r.position
	message.Settled = settled
	message.SetAside = r.checkpoint.listSetAside(protocol.MaxReportedSetAside)
	message.SetAsideCount = uint64(len(r.checkpoint.setAside))
	r.addReplicaReport(&message)
	r.sent, r.dirty = message, false
	// The acknowledgement is queued first, because a settled pull lets the sender end the session.
	if err := post(r.outbox, &message); err != nil {
		return err
	}
	r.updateProgress(func(p *Progress) {
		p.Pull.Settled = settled
		p.Pull.SetAside, p.Pull.SetAsideCount = ConvertSetAside(message.SetAside), len(r.checkpoint.setAside)
	})
	if settled && r.lease != nil {
		r.lease.markCaughtUp()
	}
	notify.Send(r.senderWake)
	return nil
}

func (r *receiver) setAside(id, reason string) {
	const maxReasonBytes = 512
	if reason = reason[:min(len(reason), maxReasonBytes)]; r.checkpoint.setAside[id] != reason {
		r.checkpoint.setAside[id], r.dirty = reason, true
	}
}

func (r *receiver) clearSetAside(id string) {
	if _, found := r.checkpoint.setAside[id]; found {
		delete(r.checkpoint.setAside, id)
		r.dirty = true
	}
}
