package replicate

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/protocol"
)

// A document that has left a channel enters that channel's feed at each later change, and most
// subscribers no longer hold it. Many such offers travel as hashes, for which the receiver scans its
// IDs. A false match costs a request, and at worst a roaming hint.

const (
	removalHashBits = 32
	// removalShareDivisor of a page is the number of removals that is worth the receiver's scan.
	removalShareDivisor = 16
)

func hashRemoval(id string) uint64 { return xxh3.HashString(id) >> (64 - removalHashBits) }

// computeMaxOfferedRemovals returns the number of removals in a segment above which all of them are hashed.
func (p *pagePusher) computeMaxOfferedRemovals() int {
	if !p.feed.push.AcceptsReferences {
		return math.MaxInt
	}
	return p.engine.tuning.PageOffers / removalShareDivisor
}

// hashRemovals moves the removals among the offers of segment to its RemovalHashes, if they are many.
func (p *pagePusher) hashRemovals(segment *protocol.Changes) {
	var hashes []uint64
	for _, offer := range segment.Offers {
		if offer.Digest == 0 {
			hashes = append(hashes, hashRemoval(offer.ID))
		}
	}
	if len(hashes) <= p.computeMaxOfferedRemovals() {
		return
	}
	slices.Sort(hashes)
	segment.RemovalHashes = hashes
	segment.Offers = slices.DeleteFunc(segment.Offers, func(offer protocol.Offer) bool { return offer.Digest == 0 })
}

// resolveRemovals returns the documents with one of hashes that this node holds or is receiving.
func (r *pageReceiver) resolveRemovals(ctx context.Context, hashes []uint64) (ids []string, err error) {
	if len(hashes) == 0 {
		return nil, nil
	}
	if !r.pushed.acceptsReferences {
		return nil, newUnexpectedError(&protocol.Changes{})
	}
	if err := r.merges.finishMerges(); err != nil {
		return nil, err
	}
	isListed := func(id string) bool {
		_, found := slices.BinarySearch(hashes, hashRemoval(id))
		return found
	}
	if err := r.schedule(ctx, func() (err error) {
		ids, err = r.database.ListHeldIDs(isListed)
		return err
	}); err != nil {
		return nil, err
	}
	ids = slices.AppendSeq(slices.AppendSeq(ids, maps.Keys(r.checkpoint.deferred)), maps.Keys(r.requests.listRequestedIDs()))
	ids = slices.DeleteFunc(ids, func(id string) bool { return !isListed(id) })
	slices.Sort(ids)
	ids = slices.Compact(ids)
	for _, id := range ids {
		r.checkpoint.recordMention(id, 0)
		r.countEvent(EventRemovalHash)
	}
	return ids, nil
}
