package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
)

// A prunedEditsFixture has a wide document with liveCount live leaves, each of which the tablet has extended beyond revs_limit without a sync.
type prunedEditsFixture struct {
	hub, tablet *fixture
	// synced and unsent are the leaves of the hub and of the tablet.
	synced, unsent []revtree.RevisionID
}

func newPrunedEditsFixture(t *testing.T, liveCount int) *prunedEditsFixture {
	f := &prunedEditsFixture{hub: newHub(t), tablet: newFixture(t)}
	require.NoError(t, f.tablet.db.SetRevsLimit(3))
	f.hub.addBranches("wide", 20)
	for _, leaf := range f.hub.getLeaves("wide")[liveCount:] {
		f.hub.apply(Edit{ID: "wide", Parent: leaf, Deleted: true})
	}
	copyWideDocument(t, f.hub, f.tablet, "wide")
	f.synced = f.hub.getLeaves("wide")
	for _, leaf := range f.synced[:liveCount] {
		for index := range 10 {
			leaf = f.tablet.apply(newEdit("wide", leaf, fmt.Sprint(index), "crew"))
		}
	}
	f.unsent = f.tablet.getLeaves("wide")
	return f
}

// runWithEachSalvage damages the part of the leaf at lostIndex, syncs, and requires the result of getExpected on both nodes.
func runWithEachSalvage(t *testing.T, liveCount, lostIndex int, getExpected func(f *prunedEditsFixture) []revtree.RevisionID) {
	for _, method := range []string{"rebuild and push", "rebuild without the head and pull", "pull"} {
		t.Run(fmt.Sprintf("%d live leaves/%s", liveCount, method), func(t *testing.T) {
			f := newPrunedEditsFixture(t, liveCount)
			space, header := f.tablet.db.space, f.tablet.getPointer("wide")
			key := layout.AppendPartRevision(space.AppendWidePrefix(nil, "wide"), layout.PartLeaf, f.unsent[lostIndex])
			switch {
			case method == "pull":
				require.NoError(t, f.tablet.db.commitDurably(func(batch kv.Batch) { batch.Set(key, bytes.Repeat([]byte{1}, 40)) }))
				f.tablet.reopen()
				require.ErrorIs(t, readTransfer(t, f.tablet.Handle, TransferRequest{ID: "wide"}, nil).Err, ErrCorruption)
				copyWideDocument(t, f.hub, f.tablet, "wide")
				f.tablet.reopen()
			case method == "rebuild and push" || liveCount > 1: // Only the head identifies several live leaves.
				f.tablet.rebuildWithout(key)
			default:
				f.tablet.rebuildWithout(key, space.AppendRecordKey(nil, header.LocalityKey, header.Sequence))
				copyWideDocument(t, f.hub, f.tablet, "wide")
			}
			require.NoError(t, copyRepeatingStale(t, f.tablet, f.hub, "wide", false).Err)
			copyWideDocument(t, f.hub, f.tablet, "wide")
			for _, node := range []*fixture{f.hub, f.tablet} {
				requireEqual(t, "leaves", node.getLeaves("wide"), getExpected(f))
				node.checkInvariants()
			}
			requireEqual(t, "AlarmCount of the hub", f.hub.store.Statistics().AlarmCount, 0)
		})
	}
}

func TestSalvageThatLosesATombstoneRevivesNoPrunedRevision(t *testing.T) {
	for _, liveCount := range []int{1, 2} {
		runWithEachSalvage(t, liveCount, 7, func(f *prunedEditsFixture) []revtree.RevisionID { return f.unsent })
	}
}

func TestSalvageThatLosesALiveLeafDiscardsNoAncestorOfIt(t *testing.T) {
	runWithEachSalvage(t, 2, 1, func(f *prunedEditsFixture) []revtree.RevisionID { return slices.Concat(f.unsent[:1], f.synced) })
}

// The damage takes one live leaf, and the deletion of an earlier leaf of the other branch.
func TestRebuildThatLosesALiveLeafRevivesNoEarlierLeafOfAnotherBranch(t *testing.T) {
	f := newPrunedEditsFixture(t, 2)
	buildKey := func(part byte, revision revtree.RevisionID) []byte {
		return layout.AppendPartRevision(f.tablet.db.space.AppendWidePrefix(nil, "wide"), part, revision)
	}
	leaf, earlierParts := f.unsent[0], map[string][]byte{}
	for _, key := range [][]byte{buildKey(layout.PartLeaf, leaf), buildKey(layout.PartBody, leaf)} {
		value, err := f.tablet.db.engine.GetValue(key)
		require.NoError(t, err)
		earlierParts[string(key)] = value
	}
	for index := range 10 {
		leaf = f.tablet.apply(newEdit("wide", leaf, fmt.Sprint(index), "crew"))
		f.tablet.reopen()
	}
	require.NoError(t, f.tablet.db.commitDurably(func(batch kv.Batch) {
		for key, value := range earlierParts {
			batch.Set([]byte(key), value)
		}
	}))
	f.tablet.rebuildWithout(buildKey(layout.PartLeaf, f.unsent[1]))
	requireEqual(t, "leaves", f.tablet.getLeaves("wide"), slices.Concat([]revtree.RevisionID{leaf}, f.unsent[2:]))
}
