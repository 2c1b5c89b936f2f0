package store

import (
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/portmere/coppice/internal/revtree"
)

// A stock replicator offers all leaves of a document in one _revs_diff, but may send a resolution's tombstone in an earlier
// request than its winner. The offer shows that it had both, so they are no deletion and concurrent edit.

const maxOfferedDocuments, maxOfferedLeaves = 8192, 16

// offeredLeaves remembers the latest offers. Without one, the result is a delete conflict.
type offeredLeaves struct {
	mutex sync.Mutex
	// offers is nil until the first.
	offers *simplelru.LRU[offerKey, *leafOffer]
}

type offerKey struct{ credential, id string }

// A leafOffer is guarded by the lock of its document.
type leafOffer struct {
	// revisions lists the missing leaves. maxGeneration and isSoleLeaf also cover the known ones. All three are immutable.
	revisions     []revtree.RevisionID
	maxGeneration uint64
	isSoleLeaf    bool
}

// recordOffer ignores the usual offer, of one recent leaf. mayPrecedePath tells that the stored path may start above its parent.
func (h *Handle) recordOffer(request *RevisionsRequest, missing []revtree.RevisionID, mayPrecedePath bool) {
	var maxGeneration uint64
	for _, id := range request.Revisions {
		maxGeneration = max(maxGeneration, id.Generation())
	}
	if len(missing) == 0 || len(missing) > maxOfferedLeaves ||
		len(missing) == 1 && !isParentPruned(missing[0], maxGeneration, h.database.RevsLimit()) && !mayPrecedePath {
		return
	}
	h.database.offeredLeaves.addOffer(offerKey{h.access.Name, request.ID},
		&leafOffer{revisions: slices.Clone(missing), maxGeneration: maxGeneration, isSoleLeaf: len(request.Revisions) == 1})
}

func (o *offeredLeaves) addOffer(key offerKey, added *leafOffer) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.offers == nil {
		o.offers, _ = simplelru.NewLRU[offerKey, *leafOffer](maxOfferedDocuments, nil) // It fails only for a size below 1.
	}
	// A replicator that failed halfway offers the rest again.
	if offer, found := o.offers.Get(key); !found || slices.ContainsFunc(added.revisions, func(id revtree.RevisionID) bool { return !slices.Contains(offer.revisions, id) }) {
		o.offers.Add(key, added)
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

// isParentPruned reports whether the path of a leaf at generation starts above the parent of id.
func isParentPruned(id revtree.RevisionID, generation uint64, revsLimit int) bool {
	return generation+1 >= id.Generation()+uint64(revsLimit)
}

// precedesWinnerPath reports whether the retained path of the winner of d, which may be nil, starts above the parent of the only missing revision.
func precedesWinnerPath(d *Document, missing []revtree.RevisionID) bool {
	if d == nil || len(missing) != 1 || d.State.LeafCount() == 0 || missing[0].Generation() > d.State.Winner().ID.Generation() {
		return false
	}
	winner := d.State.Winner().ID
	return isParentPruned(missing[0], winner.Generation(), len(d.State.Path(winner)))
}

// selectPrunedLookup returns the lookup by which isStockDeletion finds a pruned parent of edit, or nil. o may be nil.
func (o *leafOffer) selectPrunedLookup(edit *Edit, revsLimit int, wasPruned func(revtree.RevisionID) bool) func(revtree.RevisionID) bool {
	switch {
	case o == nil || !edit.Deleted:
		return wasPruned
	case o.isSoleLeaf: // The sender's document is deleted, which needs no fingerprint.
		return func(revtree.RevisionID) bool { return true }
	case isParentPruned(edit.Path[0], o.maxGeneration, revsLimit): // The sender has seen the parent as a conflict, and may have deleted only that.
		return nil
	default:
		return wasPruned
	}
}
