package store

import (
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/portmere/coppice/internal/residency"
	"github.com/portmere/coppice/internal/revtree"
)

// A stock replicator offers all leaves of a document in one _revs_diff, but may send a resolution's tombstone in an earlier
// request than its winner. The offer shows that it had both, so they are no deletion and concurrent edit.

const maxOfferedDocuments, maxOfferedLeaves = 8192, 16

// offeredLeaves remembers the latest offers of several missing revisions. Without one, the result is a delete conflict.
type offeredLeaves struct {
	mutex sync.Mutex
	// offers is nil until the first.
	offers *simplelru.LRU[offerKey, *leafOffer]
}

type offerKey struct{ credential, id string }

// A leafOffer is guarded by the lock of its document.
type leafOffer struct {
	revisions []revtree.RevisionID
	// tombstone is the revision that has deleted the document or opened its delete conflict, or zero.
	tombstone revtree.RevisionID
	// leafCount and deleteConflictCounter follow the last write of revisions. Others show a concurrent change.
	leafCount             int
	deleteConflictCounter uint64
}

func (o *offeredLeaves) addOffer(key offerKey, missing []revtree.RevisionID) {
	if len(missing) < 2 || len(missing) > maxOfferedLeaves {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.offers == nil {
		o.offers, _ = simplelru.NewLRU[offerKey, *leafOffer](maxOfferedDocuments, nil) // It fails only for a size below 1.
	}
	// A replicator that failed halfway offers the rest again.
	if offer, found := o.offers.Get(key); !found || slices.ContainsFunc(missing, func(id revtree.RevisionID) bool { return !slices.Contains(offer.revisions, id) }) {
		o.offers.Add(key, &leafOffer{revisions: slices.Clone(missing)})
	}
}

// findOffer returns nil unless edit is replicated, and was offered with other revisions.
func (o *offeredLeaves) findOffer(key offerKey, edit *Edit) *leafOffer {
	if len(edit.Path) == 0 {
		return nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.offers != nil {
		if offer, found := o.offers.Get(key); found && slices.Contains(offer.revisions, edit.Path[0]) {
			return offer
		}
	}
	return nil
}

// finishWrite follows write.Finish for the revision id.
func (o *leafOffer) finishWrite(write *residency.Write, state *revtree.State, id revtree.RevisionID) {
	if !write.FollowsState(o.leafCount, o.deleteConflictCounter) {
		o.tombstone = revtree.RevisionID{}
	}
	if write.IsCancellation(state, id) {
		o.tombstone = id
		state.RecordOfferedRevisions(id, o.revisions) // The winner may follow a restart, or reach another server.
	} else if !o.tombstone.IsZero() && write.FinishSplitResolution(state, o.tombstone) {
		o.tombstone = revtree.RevisionID{}
	}
	o.leafCount, o.deleteConflictCounter = state.LeafCount(), state.DeleteConflictCounter()
}
