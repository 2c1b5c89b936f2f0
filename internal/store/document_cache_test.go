package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
)

func TestDocumentCacheStaysWithinItsBudget(t *testing.T) {
	const budgetBytes, documentCount = 4 << 20, 20_000
	cache := newDocumentCache(budgetBytes)
	buildPayload := func(index int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%10d", index), 100) }
	for index := range documentCount {
		cache.add(documentKey{1, fmt.Sprint(index)}, &layout.Header{Sequence: 1}, buildPayload(index), 0)
	}
	heldBytes := 0
	for index := range documentCount {
		if h := cache.find(documentKey{1, fmt.Sprint(index)}); h.Exists() {
			requireEqual(t, "payload", h.Payload, buildPayload(index))
			heldBytes += len(h.Payload)
		}
	}
	if heldBytes < budgetBytes/2 || heldBytes > budgetBytes {
		t.Errorf("the cache holds %d bytes, expected %d to %d", heldBytes, budgetBytes/2, budgetBytes)
	}
}

func TestDocumentCacheRefusesAnOutdatedAddition(t *testing.T) {
	cache, key := newDocumentCache(4<<20), documentKey{1, "a"}
	cache.add(key, &layout.Header{Sequence: 1}, []byte("old"), 4)
	requireEqual(t, "sequence in another database", cache.find(documentKey{2, "a"}).Sequence, 0)
	cache.invalidate(key, 5)
	cache.add(key, &layout.Header{Sequence: 1}, []byte("old"), 4)
	requireEqual(t, "sequence after an outdated addition", cache.find(key).Sequence, 0)
	cache.add(key, &layout.Header{Sequence: 2}, []byte("new"), 5)
	requireEqual(t, "sequence after a current addition", cache.find(key).Sequence, 2)
}

func TestMergeReusesTheRecordThatItsOfferRead(t *testing.T) {
	f := openFixture(t, Options{FS: vfs.NewCrashableMem(), Directory: fixtureDirectory, Profile: ProfileDepot})
	f.put("cold", "text", "crew")
	f.reopen()
	getHaveSet(t, f.Handle, "cold")
	require.NoError(t, f.db.update([]string{"cold"}, new(durabilityPoint), func(merge *transaction) error {
		err := merge.load(merge.byID["cold"])
		requireEqual(t, "opened an iterator", merge.reader.pointers != nil, false)
		return err
	}))
}
