package store

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestOfferIndexAgreesWithLookups(t *testing.T) {
	f := newFixture(t)
	for index := range 100 {
		f.put(fmt.Sprint("own-", index), "first", "all", "crew")
		f.put(fmt.Sprint("other-", index), "first", "all", "other")
	}
	var offers []Offer
	for _, entry := range scanAll(t, f.Handle, "crew") {
		offers = append(offers, Offer{entry.ID, entry.Digest})
	}
	for index := range 30 {
		f.put(fmt.Sprint("own-", 3*index), "second", "all", "crew")
	}
	for _, test := range []struct {
		access        Access
		expectedCount int
	}{{FullAccess, 100}, {Access{Read: []string{"crew"}}, 100}, {Access{Read: []string{"other"}, Write: []string{"crew"}}, 0}} {
		h := f.database.WithAccess(test.access)
		index, err := h.BuildOfferIndex(offers)
		require.NoError(t, err)
		requireEqual(t, "indexed entries", len(index.entries), test.expectedCount)

		f.put("own-3", "after the index", "all", "crew")
		compared := append([]Offer{{"absent", 1}, {"other-1", 1}, {"own-1", 0}}, offers...)
		actual, err := index.CompareOffers(compared)
		require.NoError(t, err)
		expected, err := h.CompareOffers(compared)
		require.NoError(t, err)
		requireEqual(t, "holdings", actual, expected)
	}
}
