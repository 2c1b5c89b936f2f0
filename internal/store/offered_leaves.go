package store

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/go-json-experiment/json"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// A stock replicator offers all leaves of a document in one _revs_diff, and then sends the missing ones in any
// order and in any number of requests. Only the offer tells a deletion from the tombstone of a resolution.

const maxOfferedRevisions, maxOfferedLeaves = 32768, 32

// offeredLeaves remembers the latest offer of each missing revision.
type offeredLeaves struct {
	mutex sync.Mutex
	// offers is nil until the first.
	offers *simplelru.LRU[offerKey, leafOffer]
	// load guards loadSplitOffers, and storedCount counts the writes of storeSplitOffers.
	load        sync.Once
	storedCount atomic.Uint32
}

type offerKey struct {
	credential, id string
	revision       revtree.RevisionID
}

type leafOffer struct {
	// leaves is immutable.
	leaves []revtree.RevisionID
	// isDeferred is set for a tombstone that has arrived before another of leaves.
	isDeferred bool
}

// recordOffer remembers request for each of its missing revisions.
func (h *Handle) recordOffer(request *RevisionsRequest, missing []revtree.RevisionID) {
	if len(missing) == 0 || len(request.Revisions) > maxOfferedLeaves || len(request.Revisions) == 1 && missing[0].Generation() == 1 {
		return
	}
	h.database.offeredLeaves.addOffer(revisionOffer{h.access.Name, request.ID, slices.Clone(request.Revisions), missing}, true)
}

// A revisionOffer is a split offer if it has several missing revisions, which a restart may separate. For any other, the stored leaves suffice.
type revisionOffer struct {
	Credential string               `json:"credential"`
	ID         string               `json:"id"`
	Leaves     []revtree.RevisionID `json:"leaves"`
	Missing    []revtree.RevisionID `json:"missing"`
}

// The split offers of the latest splitOfferSlotCount requests that had any are metadata, up to maxSplitOfferRevisions for each.
const (
	splitOfferPrefix                            = "offers/"
	splitOfferSlotCount, maxSplitOfferRevisions = 64, 1024
)

// storeSplitOffers durably stores the split offers of one _revs_diff. It ignores a failure, which a read must survive.
func (h *Handle) storeSplitOffers(requests []RevisionsRequest, diffs []RevisionsDiff) {
	var offers []revisionOffer
	revisionCount := 0
	for index, request := range requests {
		if missing := diffs[index].Missing; len(missing) > 1 && len(request.Revisions) <= maxOfferedLeaves && document.ValidateID(request.ID) == nil {
			if revisionCount += len(request.Revisions); revisionCount <= maxSplitOfferRevisions {
				offers = append(offers, revisionOffer{h.access.Name, request.ID, request.Revisions, missing})
			}
		}
	}
	if d := h.database; len(offers) > 0 && h.CheckUploadGrant() == nil && d.checkDocumentWritable() == nil {
		d.loadSplitOffers()
		slot := d.offeredLeaves.storedCount.Add(1) % splitOfferSlotCount
		_ = d.PutMetadata(EncodeMetadata(splitOfferPrefix+strconv.Itoa(int(slot)), offers))
	}
}

// loadSplitOffers reads the offers of earlier processes, once. An unreadable one counts as unknown.
func (d *Database) loadSplitOffers() {
	d.offeredLeaves.load.Do(func() {
		_ = d.ScanMetadata(splitOfferPrefix, func(_ string, value []byte) error {
			var offers []revisionOffer
			if json.Unmarshal(value, &offers) == nil {
				for _, offer := range offers {
					d.offeredLeaves.addOffer(offer, false)
				}
			}
			return nil
		})
	})
}

// addOffer keeps an earlier offer of the same revision unless isLatest is set.
func (o *offeredLeaves) addOffer(added revisionOffer, isLatest bool) {
	for _, revision := range added.Missing {
		o.updateOffer(offerKey{added.Credential, added.ID, revision}, func(offer *leafOffer) {
			if isLatest || offer.leaves == nil {
				offer.leaves = added.Leaves
			}
		})
	}
}

// attachOffers sets OfferedLeaves in each replicated edit whose offer is known.
func (h *Handle) attachOffers(edits []Edit) {
	for index := range edits {
		if edit := &edits[index]; len(edit.Path) > 0 {
			h.database.loadSplitOffers()
			edit.OfferedLeaves = h.database.offeredLeaves.findOffer(offerKey{h.access.Name, edit.ID, edit.Path[0]}).leaves
		}
	}
}

func (o *offeredLeaves) updateOffer(key offerKey, update func(*leafOffer)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.offers == nil {
		o.offers, _ = simplelru.NewLRU[offerKey, leafOffer](maxOfferedRevisions, nil) // It fails only for a size below 1.
	}
	offer, _ := o.offers.Peek(key)
	update(&offer)
	o.offers.Add(key, offer)
}

// findOffer returns the zero value for an unknown key.
func (o *offeredLeaves) findOffer(key offerKey) (offer leafOffer) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.offers != nil {
		offer, _ = o.offers.Peek(key)
	}
	return offer
}
