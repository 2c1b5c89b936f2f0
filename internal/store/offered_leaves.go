package store

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// A stock replicator offers all leaves of a document in one _revs_diff, and then sends the missing ones in any
// order and in any number of requests. Only the offer tells a deletion from the tombstone of a resolution.

// offeredLeaves remembers the latest offer of each missing revision.
type offeredLeaves struct {
	offerCache
	// load guards loadSplitOffers, and storedCount counts the writes of storeSplitOffers.
	load        sync.Once
	storedCount atomic.Uint32
}

// recordOffer remembers request for each of its missing revisions.
func (h *Handle) recordOffer(request *RevisionsRequest, missing []revtree.RevisionID) {
	if len(missing) == 0 || len(request.Revisions) == 1 && missing[0].Generation() == 1 {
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
	splitOfferSlotCount, maxSplitOfferRevisions = 64, 4096
)

// storeSplitOffers durably stores the split offers of one _revs_diff. It ignores a failure, which a read must survive.
func (h *Handle) storeSplitOffers(requests []RevisionsRequest, diffs []RevisionsDiff) {
	var offers []revisionOffer
	revisionCount := 0
	for index, request := range requests {
		if missing := diffs[index].Missing; len(missing) > 1 && document.ValidateID(request.ID) == nil {
			if revisionCount+len(request.Revisions) <= maxSplitOfferRevisions {
				revisionCount += len(request.Revisions)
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

// attachOffers sets OfferedLeaves in each replicated edit whose offer is known.
func (h *Handle) attachOffers(edits []Edit) {
	for index := range edits {
		if edit := &edits[index]; len(edit.Path) > 0 {
			h.database.loadSplitOffers()
			edit.OfferedLeaves, _ = h.database.offeredLeaves.findOffer(h.access.Name, offerKey{edit.ID, edit.Path[0]})
		}
	}
}

// releaseOffers forgets the offers of the edits that are stored, so that only pushes in flight fill the cache.
func (h *Handle) releaseOffers(edits []Edit, results []WriteResult) {
	for index := range edits {
		if edit := &edits[index]; len(edit.Path) > 0 && edit.OfferedLeaves != nil && results[index].Err == nil {
			h.database.offeredLeaves.releaseOffer(h.access.Name, offerKey{edit.ID, edit.Path[0]}, false)
		}
	}
}

// omitRepeatedOffers returns edits with each run of equal offers given once. Otherwise n leaves would take n² ids.
func omitRepeatedOffers(edits []Edit) []Edit {
	encoded := slices.Clone(edits)
	for index := 1; index < len(edits); index++ {
		// The edits of one offer share its slice.
		if leaves, previous := edits[index].OfferedLeaves, edits[index-1].OfferedLeaves; len(leaves) > 0 && len(leaves) == len(previous) && &leaves[0] == &previous[0] {
			encoded[index].OfferedLeaves, encoded[index].HasPreviousOffer = nil, true
		}
	}
	return encoded
}

// restoreRepeatedOffers undoes omitRepeatedOffers in place.
func restoreRepeatedOffers(edits []Edit) {
	for index := 1; index < len(edits); index++ {
		if edit := &edits[index]; edit.HasPreviousOffer {
			edit.OfferedLeaves, edit.HasPreviousOffer = edits[index-1].OfferedLeaves, false
		}
	}
}
