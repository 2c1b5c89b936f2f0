package store

import (
	"math"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/portmere/coppice/internal/revtree"
)

const (
	// One credential can evict only its own offers, unless the cache is half full of others.
	maxOfferBytes, maxCredentialOfferBytes = 64 << 20, 32 << 20
	// offerEntryBytes, offeredLeafBytes and offerCredentialBytes estimate the memory of each, without its strings.
	offerEntryBytes, offeredLeafBytes, offerCredentialBytes = 256, 48, 1024
)

// An offerCache holds the latest offer of each missing revision, by credential. Its zero value is empty.
type offerCache struct {
	mutex sync.Mutex
	// credentials is nil until the first offer. It is ordered by the latest one.
	credentials *simplelru.LRU[string, *credentialOffers]
	byteCount   int
}

type credentialOffers struct {
	entries   *simplelru.LRU[offerKey, offerEntry]
	byteCount int
}

type offerKey struct {
	id       string
	revision revtree.RevisionID
}

type offerEntry struct {
	// offer is nil for a tombstone whose offer another server has seen.
	offer *sharedOffer
	// isDeferred is set for a tombstone that has arrived before another leaf of its offer.
	isDeferred bool
}

// A sharedOffer holds the immutable leaves of an offer for entryCount entries.
type sharedOffer struct {
	leaves     []revtree.RevisionID
	entryCount int
}

// addOffer keeps an earlier offer of the same revision unless isLatest is set.
func (c *offerCache) addOffer(added revisionOffer, isLatest bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id, offer := strings.Clone(added.ID), &sharedOffer{leaves: added.Leaves}
	for _, revision := range added.Missing {
		c.updateEntry(added.Credential, offerKey{id, revision}, func(entry *offerEntry) {
			if isLatest || entry.offer == nil {
				entry.offer = offer
			}
		})
	}
}

// deferTombstone notes that the tombstone of key waits for another leaf.
func (c *offerCache) deferTombstone(credential string, key offerKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateEntry(credential, offerKey{strings.Clone(key.id), key.revision}, func(entry *offerEntry) { entry.isDeferred = true })
}

// findOffer returns zero values for an unknown key.
func (c *offerCache) findOffer(credential string, key offerKey) (leaves []revtree.RevisionID, isDeferred bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, entry := c.findEntry(credential, key)
	if entry.offer != nil {
		leaves = entry.offer.leaves
	}
	return leaves, entry.isDeferred
}

// releaseOffer removes key, unless its tombstone is deferred and not judged.
func (c *offerCache) releaseOffer(credential string, key offerKey, isJudged bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if offers, entry := c.findEntry(credential, key); entry != (offerEntry{}) && (isJudged || !entry.isDeferred) {
		c.removeEntry(credential, offers, key, entry)
	}
}

func (c *offerCache) findEntry(credential string, key offerKey) (offers *credentialOffers, entry offerEntry) {
	if c.credentials != nil {
		if offers, _ = c.credentials.Peek(credential); offers != nil {
			entry, _ = offers.entries.Peek(key)
		}
	}
	return offers, entry
}

func (c *offerCache) updateEntry(credential string, key offerKey, update func(*offerEntry)) {
	// NewLRU fails only for a size below 1.
	if c.credentials == nil {
		c.credentials, _ = simplelru.NewLRU[string, *credentialOffers](math.MaxInt, nil)
	}
	offers, found := c.credentials.Get(credential)
	if !found {
		offers = new(credentialOffers)
		offers.entries, _ = simplelru.NewLRU[offerKey, offerEntry](math.MaxInt, nil)
		c.credentials.Add(credential, offers)
		c.byteCount += offerCredentialBytes
	}
	entry, found := offers.entries.Peek(key)
	if found {
		c.countEntry(offers, key, entry, -1)
	}
	update(&entry)
	offers.entries.Add(key, entry)
	c.countEntry(offers, key, entry, 1)
	for offers.byteCount > maxCredentialOfferBytes {
		c.evictOldest(credential, offers)
	}
	for c.byteCount > maxOfferBytes {
		oldestCredential, oldestOffers, _ := c.credentials.GetOldest()
		c.evictOldest(oldestCredential, oldestOffers)
	}
}

func (c *offerCache) evictOldest(credential string, offers *credentialOffers) {
	key, entry, _ := offers.entries.GetOldest()
	c.removeEntry(credential, offers, key, entry)
}

func (c *offerCache) removeEntry(credential string, offers *credentialOffers, key offerKey, entry offerEntry) {
	offers.entries.Remove(key)
	c.countEntry(offers, key, entry, -1)
	if offers.entries.Len() == 0 {
		c.credentials.Remove(credential)
		c.byteCount -= offerCredentialBytes
	}
}

// countEntry adds the size of entry if sign is 1, and subtracts it if sign is -1. An offer's leaves count once.
func (c *offerCache) countEntry(offers *credentialOffers, key offerKey, entry offerEntry, sign int) {
	byteCount := offerEntryBytes + len(key.id)
	if offer := entry.offer; offer != nil {
		if offer.entryCount == 0 || offer.entryCount+sign == 0 {
			byteCount += offeredLeafBytes * len(offer.leaves)
		}
		offer.entryCount += sign
	}
	offers.byteCount += sign * byteCount
	c.byteCount += sign * byteCount
}
