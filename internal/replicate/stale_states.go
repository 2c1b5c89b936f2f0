package replicate

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// A subscriber keeps no record of a document that it does not hold. So a stale upstream can give it
// a state whose removal it has already passed in another upstream's feed. It offers that state to the
// other upstream, which then repeats the removal.
//
// The reverse happens if a restore of the only hub undoes a removal that another upstream never saw. So a
// subscriber also offers such removals, and that upstream repeats the state.

// maxRemovalRepeats bounds how often a session repeats the removal of one document. Two depots that
// are each other's clients could otherwise answer each other without end.
const maxRemovalRepeats = 8

// removalRepeater answers the stale states that a subscriber sends.
type removalRepeater struct {
	*session
	repeatCounts map[string]int
}

// answerStaleStates precedes the recording of merge, so that no checkpoint passes an unanswered state.
func (r *removalRepeater) answerStaleStates(merge *frameMerge) error {
	if !r.servesSubscriber() {
		return nil
	}
	var ids, refusedIDs []string
	for i := range merge.results {
		if isStaleState(&merge.results[i]) {
			ids = append(ids, merge.batch.Documents[i].ID)
		} else if errors.Is(merge.results[i].Err, store.ErrForbidden) {
			refusedIDs = append(refusedIDs, merge.batch.Documents[i].ID)
		}
	}
	if err := r.database.QueryRemovals(refusedIDs); err != nil {
		return err
	}
	for _, reply := range merge.otherReplies {
		if reply.Kind == protocol.KindAbsent {
			ids = append(ids, reply.ID)
		}
	}
	return r.repeatRemovals(ids)
}

func (s *session) servesSubscriber() bool { return !s.isClient && s.peer.Subscribed }

// disputeRemovals precedes the requests for offers, so that no checkpoint passes an unanswered removal.
func (s *session) disputeRemovals(offers []protocol.Offer) error {
	var ids []string
	for _, offer := range offers {
		if offer.Digest == 0 && s.servesSubscriber() {
			ids = append(ids, offer.ID)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return s.options.Handle.DisputeRemovals(ids, s.local.SentChannels, s.local.Role == "hub")
}

func isStaleState(result *store.MergeResult) bool {
	return result.Err == nil && !result.Changed && !result.IsIncomplete
}

func (r *removalRepeater) repeatRemovals(ids []string) error {
	ids = slices.DeleteFunc(ids, func(id string) bool { return r.repeatCounts[id] >= maxRemovalRepeats })
	if len(ids) == 0 {
		return nil
	}
	repeated, err := r.options.Handle.RepeatRemovals(ids, r.local.SentChannels)
	if r.repeatCounts == nil || len(r.repeatCounts) > maxDeferred {
		r.repeatCounts = make(map[string]int)
	}
	for _, id := range repeated {
		r.repeatCounts[id]++
	}
	return err
}

// staleStates lists the states of a client that its server has superseded. The client requests them
// in the same session, because a one-shot server has finished its feed when it repeats a removal,
// and a server of release 0.2.0 repeats none.
type staleStates struct {
	mutex  sync.Mutex
	offers []store.Offer
	// isPending is set until the receiver has the replies for all offers, and has finished the downloads that those start.
	isPending atomic.Bool
}

// recordStaleState notes the state in transfer if the have set of request includes it and more.
func (e *documentEncoder) recordStaleState(request *store.TransferRequest, transfer *store.Transfer) {
	if !e.local.Subscribed || len(request.HaveSet) == 0 {
		return
	}
	// A malformed have set has no version vector, and a removal no state.
	held, _ := revtree.DecodeHaveSetVersionVector(request.HaveSet)
	state, err := revtree.DecodeTransfer(transfer.Data)
	if err != nil || !held.Dominates(state.VersionVector()) || state.VersionVector().Dominates(held) {
		return
	}
	e.stale.mutex.Lock()
	defer e.stale.mutex.Unlock()
	e.stale.offers = append(e.stale.offers, store.Offer{ID: request.ID, Digest: state.Digest()})
	e.stale.isPending.Store(true)
	e.receiverWake.Wake()
}

// requestStaleStates queues the stale states that the server's feed has not replaced.
func (q *requestQueue) requestStaleStates(ctx context.Context) error {
	if !q.checkpoint.feedComplete || !q.stale.isPending.Load() {
		return nil
	}
	q.stale.mutex.Lock()
	offers := q.stale.offers
	q.stale.offers = nil
	q.stale.isPending.Store(len(offers)+len(q.retries.urgentIDs)+q.retryCount+len(q.downloads.byID) > 0)
	q.stale.mutex.Unlock()
	if len(offers) == 0 {
		q.senderWake.Wake()
		return nil
	}
	comparisons, err := q.compareOffers(ctx, offers)
	for index, comparison := range comparisons {
		if id := offers[index].ID; comparison.Equal && q.checkpoint.deferred[id].code == "" {
			q.retries.urgentIDs = append(q.retries.urgentIDs, id)
		}
	}
	q.receiverWake.Wake()
	return err
}
