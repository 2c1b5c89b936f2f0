package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

// offerResolution offers the winner and the tombstones of branchCount branches 2-bN of 1-a. The winner extends 2-b0.
func offerResolution(t *testing.T, device *Handle, branchCount int) (winner Edit, tombstones []Edit) {
	winner, offered := newStockEdit(t, []string{"crew"}, "3-winner", "2-b0", "1-a"), []string{"3-winner"}
	for index := 1; index < branchCount; index++ {
		offered = append(offered, fmt.Sprint("3-t", index))
		tombstones = append(tombstones, newStockEdit(t, nil, offered[index], fmt.Sprint("2-b", index), "1-a"))
	}
	offerRevisions(t, device, offered...)
	return winner, tombstones
}

func pushStockEdits(t *testing.T, h *Handle, edits ...Edit) {
	t.Helper()
	results, err := h.Write(edits)
	require.NoError(t, err)
	for _, result := range results {
		require.NoError(t, result.Err)
	}
}

func TestStockResolutionOfAnyWidthIsNoDeletion(t *testing.T) {
	for _, branchCount := range []int{17, 33, 1500} {
		t.Run(fmt.Sprint(branchCount), func(t *testing.T) {
			hub := newServerFixture(t, ProfileServer)
			hub.addBranch("a", []string{"crew"}, "2-b1", "1-a")
			winner, tombstones := offerResolution(t, hub.Handle, branchCount)
			pushStockEdits(t, hub.Handle, tombstones...)
			pushStockEdits(t, hub.Handle, winner)
			hub.requireDeleteConflict("a", false)
		})
	}
}

func TestOffersOfAnotherCredentialEvictNoResolution(t *testing.T) {
	hub := newServerFixture(t, ProfileServer)
	hub.addBranch("a", []string{"crew"}, "2-b1", "1-a")
	winner, tombstones := offerResolution(t, hub.db.WithAccess(buildAccess("crew")), 2)
	requests, revisions := make([]RevisionsRequest, 40_000), parsePath(t, "2-x")
	for index := range requests {
		requests[index] = RevisionsRequest{ID: fmt.Sprint(index, strings.Repeat("x", 1500)), Revisions: revisions}
	}
	_, err := hub.db.WithAccess(Access{Name: "other", Read: []string{"other"}}).DiffRevisions(requests)
	require.NoError(t, err)
	for _, edit := range []Edit{tombstones[0], winner} {
		pushStockEdits(t, hub.db.WithAccess(buildAccess("crew")), edit)
	}
	hub.requireDeleteConflict("a", false)
}

func TestOfferCacheIsBoundedAndReleased(t *testing.T) {
	var cache offerCache
	leaves, id := parsePath(t, "2-x", "2-y"), strings.Repeat("x", 1<<20)
	for index := range 100 {
		cache.addOffer(revisionOffer{fmt.Sprint(index), id, leaves, leaves}, true)
		if cache.byteCount > maxOfferBytes {
			t.Fatalf("byteCount = %d, expected at most %d", cache.byteCount, maxOfferBytes)
		}
	}
	latest, _ := cache.findOffer("99", offerKey{id, leaves[0]})
	requireEqual(t, "leaf count of the latest offer", len(latest), 2)
	for index := range 100 {
		for _, revision := range leaves {
			cache.releaseOffer(fmt.Sprint(index), offerKey{id, revision}, false)
		}
	}
	requireEqual(t, "byteCount", cache.byteCount, 0)
}

func TestPendingRecordStoresAWideOfferOnce(t *testing.T) {
	const branchCount = 300
	hub := newServerFixture(t, ProfileServer)
	hub.addBranch("a", []string{"crew"}, "2-b1", "1-a")
	reader := hub.db.WithAccess(Access{Name: "reader", Read: []string{"crew"}, Write: []string{"other"}})
	winner, tombstones := offerResolution(t, reader, branchCount)
	_, err := reader.Write(append([]Edit{winner}, tombstones...))
	require.NoError(t, err)
	records := hub.db.ListPendingRecords()
	requireEqual(t, "record count", len(records), 1)
	_, push, err := hub.db.findPush(records[0].ID)
	require.NoError(t, err)
	first, last := push.Edits[0].OfferedLeaves, push.Edits[len(push.Edits)-1].OfferedLeaves
	requireEqual(t, "edit count", len(push.Edits), branchCount)
	requireEqual(t, "offered leaf count", len(last), branchCount)
	requireEqual(t, "the edits share their offer", &first[0] == &last[0], true)
}

func TestCouchDBSpellingNamesTheSameRevision(t *testing.T) {
	const hexadecimal = "30313233343536373839616263646a6b"
	for _, other := range []string{strings.ToUpper(hexadecimal), hexadecimal[:31] + "B", "0123456789abcdjk"} {
		for _, hashes := range [][2]string{{other, hexadecimal}, {hexadecimal, other}} {
			stored, sent := "1-"+hashes[0], "1-"+hashes[1]
			t.Run(stored+"/"+sent, func(t *testing.T) {
				hub := newServerFixture(t, ProfileServer)
				requireLeaf := func(expected string) {
					t.Helper()
					diffs, err := hub.DiffRevisions([]RevisionsRequest{{ID: "a", Revisions: parsePath(t, sent)}})
					require.NoError(t, err)
					requireEqual(t, "missing revision count", len(diffs[0].Missing), 0)
					pushStockEdits(t, hub.Handle, newStockEdit(t, []string{"crew"}, sent))
					if leaves := hub.getLeaves("a"); !slices.Equal(leaves, parsePath(t, expected)) {
						t.Errorf("leaves = %v, expected %s", leaves, expected)
					}
				}
				pushStockEdits(t, hub.Handle, newStockEdit(t, []string{"crew"}, stored))
				requireLeaf(stored)
				pushStockEdits(t, hub.Handle, newStockEdit(t, nil, "2-t", sent))
				requireLeaf("2-t")
			})
		}
	}
}

// A crew continues a rejected branch, and the device then keeps that one instead of the first winner.
func TestDeferredTombstoneIsJudgedOnce(t *testing.T) {
	hub, crew := newServerFixture(t, ProfileServer), []string{"crew"}
	for _, leaf := range []string{"2-b0", "2-b1", "2-b2"} {
		hub.addBranch("a", crew, leaf, "1-a")
	}
	offerRevisions(t, hub.Handle, "2-b0", "3-t1", "3-t2")
	pushStockEdits(t, hub.Handle, newStockEdit(t, nil, "3-t1", "2-b1"), newStockEdit(t, nil, "3-t2", "2-b2"))
	hub.addBranch("a", crew, "3-continued", "2-b1")
	offerRevisions(t, hub.Handle, "3-continued", "3-t0", "3-t1", "3-t2")
	pushStockEdits(t, hub.Handle, newStockEdit(t, nil, "3-t0", "2-b0"))
	hub.requireDeleteConflict("a", false)
}
