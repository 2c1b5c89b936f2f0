package store

import (
	"cmp"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

const (
	sampledOfferCount, sampledEntryCount, maxSampledChannels = 4, 32, 4
	// maxEntriesPerOffer keeps a scan that finds nothing cheaper than the lookups that it should replace.
	maxEntriesPerOffer = 16
	maxIndexedEntries  = 8192
)

// An OfferIndex is a copy of one channel's feed. With it, comparing many offers of that channel
// takes no lookup by id, and reads adjacent records. It may be partial or out of date.
type OfferIndex struct {
	handle  *Handle
	entries map[string]indexedEntry
}

type indexedEntry struct {
	digest      revtree.Digest
	sequence    uint64
	localityKey uint32
}

// BuildOfferIndex returns an empty index unless a sample of offers, which must not be empty, is
// held in one locality key.
func (h *Handle) BuildOfferIndex(offers []Offer) (*OfferIndex, error) {
	index := &OfferIndex{handle: h}
	channel, err := h.findCommonChannel(offers)
	if channel == "" || err != nil {
		return index, err
	}
	page, err := h.Scan(ScanOptions{Cursors: []Cursor{{Channel: channel}}, Limit: min(maxEntriesPerOffer*len(offers), maxIndexedEntries), SyncOnly: true})
	index.entries = make(map[string]indexedEntry, len(page.Entries))
	for i := range page.Entries {
		if entry := &page.Entries[i]; !entry.Departed {
			index.entries[entry.ID] = indexedEntry{entry.Digest, entry.Sequence, uint32(entry.LocalityKey)}
		}
	}
	return index, err
}

// findCommonChannel returns the readable channel of the offers' locality key that has the smallest
// share of other locality keys, or "".
func (h *Handle) findCommonChannel(offers []Offer) (best string, err error) {
	var held []layout.Header
	err = h.database.readHeaders(sampledOfferCount, func(index int) string { return offers[index*(len(offers)-1)/(sampledOfferCount-1)].ID },
		func(_ *reader, _ int, pointer *layout.Header) error {
			if pointer.IsHeld() {
				held = append(held, *pointer)
			}
			return nil
		})
	if err != nil || len(held) <= sampledOfferCount/2 || slices.ContainsFunc(held, func(pointer layout.Header) bool { return pointer.LocalityKey != held[0].LocalityKey }) {
		return "", err
	}
	channels := slices.DeleteFunc(held[0].Channels.GetHistory(), func(channel string) bool { return !h.read.Contains([]byte(channel)) })
	minOtherCount := sampledEntryCount
	for _, channel := range channels[:min(len(channels), maxSampledChannels)] {
		page, err := h.Scan(ScanOptions{Cursors: []Cursor{{Channel: channel}}, Limit: sampledEntryCount, SyncOnly: true})
		if err != nil {
			return "", err
		}
		others := slices.DeleteFunc(page.Entries, func(entry Entry) bool { return entry.LocalityKey == uint64(held[0].LocalityKey) })
		if len(others) < minOtherCount {
			best, minOtherCount = channel, len(others)
		}
	}
	return best, nil
}

// IsEmpty reports whether the index can save no lookup.
func (x *OfferIndex) IsEmpty() bool { return len(x.entries) == 0 }

// CompareOffers is Handle.CompareOffers, except that a state which was held when the index was
// built still counts as Equal.
func (x *OfferIndex) CompareOffers(offers []Offer) ([]OfferComparison, error) {
	d := x.handle.database
	comparisons := make([]OfferComparison, len(offers))
	type differingEntry struct {
		indexedEntry
		offerIndex int
	}
	var differing []differingEntry
	for index, offer := range offers {
		switch entry, found := x.entries[offer.ID]; {
		case !found || d.refetches.contains(offer.ID):
		case entry.digest == offer.Digest:
			comparisons[index] = OfferComparison{Equal: true, Held: true}
		default:
			differing = append(differing, differingEntry{entry, index})
		}
	}
	slices.SortFunc(differing, func(a, b differingEntry) int { return cmp.Compare(a.sequence, b.sequence) })
	if err := d.read(func(r *reader) error {
		for _, entry := range differing {
			if haveSet := r.findHaveSet(offers[entry.offerIndex].ID, entry.indexedEntry); haveSet != nil {
				comparisons[entry.offerIndex] = OfferComparison{Held: true, HaveSet: haveSet}
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}

	var remaining []Offer
	for index := range offers {
		if !comparisons[index].Held {
			remaining = append(remaining, offers[index])
		}
	}
	compared, err := x.handle.CompareOffers(remaining)
	if err != nil {
		return nil, err
	}
	for index := range comparisons {
		if !comparisons[index].Held {
			comparisons[index], compared = compared[0], compared[1:]
		}
	}
	return comparisons, nil
}

// findHaveSet returns nil if the entry's record was replaced, is unreadable, or is wide.
func (r *reader) findHaveSet(id string, entry indexedEntry) []byte {
	stored, found := r.findAdjacentRecord(id, entry.localityKey, entry.sequence)
	if !found || stored.Flags&layout.FlagWide != 0 {
		return nil
	}
	haveSet, _ := r.buildNarrowHaveSet(stored.Payload) // The lookup by id reports the error.
	return haveSet
}
