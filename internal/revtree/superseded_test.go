package revtree

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/portmere/coppice/test/require"
)

// Two sessions of one client push the same state, and either may be the one-shot sync.
func TestRepeatedMergeReportsTheLeafThatAFingerprintSuperseded(t *testing.T) {
	hub, tablet, pruned := new(State), new(State), newTestID(2, "trunk")
	addTestPath(t, hub, newTestPath("trunk", 30, 30, 21), Options{Writer: 1})
	addTestPath(t, tablet, newTestPath("trunk", 2, 2, 1), Options{Writer: 2})
	pullState(t, tablet, hub, Options{Writer: 2})
	for mergeIndex := range 2 {
		result, _ := pullState(t, hub, tablet, Options{Writer: 1, HasFingerprint: func(_, fingerprint uint64) bool { return fingerprint == pruned.Fingerprint() }})
		if !result.HasSupersededLeaf || hub.LeafCount() != 1 {
			t.Errorf("merge %d: %+v with the leaves %v, expected HasSupersededLeaf and one leaf", mergeIndex, result, listLeafIDs(hub))
		}
	}
}

func TestSendersFingerprintDiscardsALocalLeaf(t *testing.T) {
	hub, depot, blocks := new(State), new(State), FingerprintBlocks{}
	addTestPath(t, hub, newTestPath("trunk", 2, 2, 1), Options{Writer: 1})
	addTestPath(t, hub, newTestPath("other", 3, 1, 1), Options{Writer: 1})
	addTestPath(t, depot, newTestPath("trunk", 30, 30, 1), Options{Writer: 2, RevsLimit: 10, OnPrune: func(_, fingerprint uint64) {
		blocks[0] = binary.LittleEndian.AppendUint64(blocks[0], fingerprint)
	}})
	options := Options{Writer: 1, FingerprintDemand: DemandForGaps, LoadGaps: func() *Gaps { return new(Gaps) }}
	_, err := mergeEncoded(t, hub, encodeTransfer(t, depot, AppendHaveSet(nil, hub)), options)
	require.ErrorIs(t, err, ErrFingerprintsOmitted)

	haveSet := AppendFingerprintHaveSet(nil, AppendHaveSet(nil, hub))
	encoded, err := AppendFingerprintTransfer(nil, encodeTransfer(t, depot, haveSet), haveSet, depot, StoredFingerprints{Blocks: blocks}, nil)
	require.NoError(t, err)
	for length := range encoded {
		_, err := DecodeTransfer(encoded[:length])
		require.ErrorIs(t, err, ErrInvalidEncoding)
	}
	_, err = mergeEncoded(t, hub, encoded, options)
	if expected := []RevisionID{newTestID(30, "trunk"), newTestID(3, "other")}; err != nil || !slices.Equal(listLeafIDs(hub), expected) {
		t.Errorf("MergeTransfer() = %v with the leaves %v, expected %v", err, listLeafIDs(hub), expected)
	}
}
