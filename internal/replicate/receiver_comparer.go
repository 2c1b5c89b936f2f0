package replicate

import (
	"context"

	"github.com/portmere/coppice/internal/store"
)

// offerComparer looks up the local states of offered documents.
type offerComparer struct {
	*session
	// requestsAll skips the lookup while the first feed fills an empty database.
	requestsAll bool
	// offerIndex serves the pages from the first large one to the end of the feed.
	offerIndex *store.OfferIndex
}

func (c *offerComparer) compareOffers(ctx context.Context, offers []store.Offer) ([]store.OfferComparison, error) {
	const minPartOffers, minIndexedPartOffers = 128, 1024
	if c.offerIndex != nil && !c.offerIndex.IsEmpty() {
		return scheduleParts(ctx, c.session, offers, minIndexedPartOffers, c.offerIndex.CompareOffers)
	}
	return scheduleParts(ctx, c.session, offers, minPartOffers, c.options.Handle.CompareOffers)
}

// comparePage is compareOffers for a page of the feed.
func (c *offerComparer) comparePage(ctx context.Context, offers []store.Offer) ([]store.OfferComparison, error) {
	if c.requestsAll {
		return make([]store.OfferComparison, len(offers)), nil
	}
	if c.offerIndex == nil && len(offers) > c.engine.tuning.PageOffers/8 {
		if err := c.schedule(ctx, func() (err error) {
			c.offerIndex, err = c.options.Handle.BuildOfferIndex(offers)
			return err
		}); err != nil {
			return nil, err
		}
	}
	return c.compareOffers(ctx, offers)
}

// compareFunc compares offers with the local states.
type compareFunc func(context.Context, []store.Offer) ([]store.OfferComparison, error)
