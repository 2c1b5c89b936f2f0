package store

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// rebuildWithout rebuilds the store as if the blocks of keys had been unreadable.
func (f *fixture) rebuildWithout(keys ...[]byte) {
	f.t.Helper()
	require.NoError(f.t, f.db.commitDurably(func(batch kv.Batch) {
		for _, key := range keys {
			batch.Delete(key)
		}
	}))
	require.NoError(f.t, f.db.engine.FlushMemtable(f.t.Context()))
	require.NoError(f.t, f.db.PutMetadata(MetadataEntry{"padding", make([]byte, 8000)}))
	require.NoError(f.t, f.store.Close())
	modifyFile(f.t.(*testing.T), f.options.FS, f.store.joinPath(slices.Max(readDiskImage(f.t, f.options.FS).listPaths(".log"))), 0.01)
	f.open()
	requireEqual(f.t, "NeedsRecovery()", f.db.NeedsRecovery(), true)
}

func TestRebuildKeepsTheReadableLeavesOfAWideDocument(t *testing.T) {
	const id, leafCount = "order", 20
	for _, lostPart := range []string{"body", "leaf", "edit", "version vector", "record", "record and pointer"} {
		t.Run(lostPart, func(t *testing.T) {
			hub, tablet := newHub(t), newFixture(t)
			for index := range leafCount {
				edit := newEdit(id, revtree.RevisionID{}, fmt.Sprint(index), "crew-1")
				revision, err := revtree.ParseRevisionID(fmt.Sprintf("1-%032x", index))
				require.NoError(t, err)
				edit.Path = []revtree.RevisionID{revision}
				hub.apply(edit)
			}
			copyDocument(t, hub.Handle, tablet.Handle, id, true)
			synced := hub.getLeaves(id)
			unsent := tablet.put(id, "unsent", "crew-1")
			expected, header, space := tablet.getLeaves(id), tablet.getPointer(id), tablet.db.space
			buildPartKey := func(part byte, revision revtree.RevisionID) []byte {
				return layout.AppendPartRevision(space.AppendWidePrefix(nil, id), part, revision)
			}
			recordKey, salvaged := space.AppendRecordKey(nil, header.LocalityKey, header.Sequence), slices.Clone(expected)
			switch lostPart {
			case "body":
				tablet.rebuildWithout(buildPartKey(layout.PartBody, expected[5]))
				salvaged = slices.Delete(salvaged, 5, 6)
			case "leaf":
				tablet.rebuildWithout(buildPartKey(layout.PartLeaf, expected[5]))
				salvaged = slices.Delete(salvaged, 5, 6)
			case "edit": // Its parent must survive on the hub.
				tablet.rebuildWithout(buildPartKey(layout.PartBody, unsent))
				salvaged, expected = salvaged[1:], synced
			case "version vector":
				writer := tablet.getVersionVector(id)[0].Writer
				tablet.rebuildWithout(binary.BigEndian.AppendUint64(append(space.AppendWidePrefix(nil, id), layout.PartVersionVector), uint64(writer)))
			case "record":
				tablet.rebuildWithout(recordKey)
			default:
				tablet.rebuildWithout(recordKey, space.AppendKey(nil, layout.KindPointer, id))
			}
			requireEqual(t, "leaves after the rebuild", tablet.getLeaves(id), salvaged)
			requireEqual(t, "is stale", tablet.db.MayBeDamaged(id) && tablet.getPointer(id).Sequence <= tablet.db.RecoverySequence(), true)
			tablet.checkInvariants()

			require.NoError(t, copyRepeatingStale(t, tablet, hub, id, false).Err)
			require.NoError(t, copyRepeatingStale(t, hub, tablet, id, true).Err)
			requireEqual(t, "leaves on the hub", hub.getLeaves(id), expected)
			requireEqual(t, "digest", tablet.getPointer(id).Digest, hub.getPointer(id).Digest)
			requireEqual(t, "AlarmCount", hub.store.Statistics().AlarmCount+tablet.store.Statistics().AlarmCount, 0)
		})
	}
}

func TestRebuildOfAWideDocumentInventsNoDeleteConflict(t *testing.T) {
	const id = "wide"
	for _, scenario := range []string{"lost winner", "lost deletion", "overridden deletion"} {
		t.Run(scenario, func(t *testing.T) {
			hub, peer := newHub(t), newFixture(t)
			hub.addBranches(id, 18)
			leaves := hub.getLeaves(id)
			edit := newEdit(id, leaves[0], "resolved", "crew")
			_, err := hub.Resolve(id, leaves, edit)
			require.NoError(t, err)
			winner := hub.put(id, "edited", "crew")
			copyWideDocument(t, hub, peer, id)
			lost := winner
			if scenario != "lost winner" {
				lost = peer.apply(Edit{ID: id, Parent: winner, Deleted: true})
			}
			if scenario == "overridden deletion" {
				hub.put(id, "concurrent", "crew")
				require.NoError(t, copyRepeatingStale(t, peer, hub, id, false).Err)
				live := hub.getLeaves(id)[:1]
				_, err := hub.Resolve(id, live, newEdit(id, live[0], "kept", "crew"))
				require.NoError(t, err)
				lost = peer.getLeaves(id)[5]
			}
			expected := hub.getLeaves(id)

			peer.rebuildWithout(layout.AppendPartRevision(peer.db.space.AppendWidePrefix(nil, id), layout.PartBody, lost))
			if header := peer.getPointer(id); header.Exists() {
				copyWideDocument(t, peer, hub, id)
			}
			copyWideDocument(t, hub, peer, id)
			for _, f := range []*fixture{hub, peer} {
				requireEqual(t, "leaves", f.getLeaves(id), expected)
				requireEqual(t, "is conflicted", f.getPointer(id).Flags&layout.FlagConflicted != 0, false)
			}
		})
	}
}

func TestRebuildOfADeletedWideDocumentWithoutItsHeadIsNoOtherCreation(t *testing.T) {
	knownbug.ExpectFailure(t, 737, "another document was created with the same id")
	hub, tablet := newHub(t), newFixture(t)
	hub.addBranches("wide", 20)
	copyWideDocument(t, hub, tablet, "wide")
	for _, leaf := range tablet.getLeaves("wide") {
		tablet.apply(Edit{ID: "wide", Parent: leaf, Deleted: true})
	}
	space, header := tablet.db.space, tablet.getPointer("wide")
	tablet.rebuildWithout(space.AppendRecordKey(nil, header.LocalityKey, header.Sequence), space.AppendKey(nil, layout.KindPointer, "wide"))
	require.NoError(t, pushWholeState(t, tablet.Handle, hub.db.WithAccess(Access{Name: "tablet", ReadAll: true, WriteAll: true}), "wide").Err)
}

// Without the pointer, nothing tells that the tombstones are those of resolved conflicts.
func TestRebuildOfAWideDocumentWithoutItsHeadAndLiveLeafIsNoOtherCreation(t *testing.T) {
	knownbug.ExpectFailure(t, 737, "another document was created with the same id")
	hub, tablet := newHub(t), newFixture(t)
	hub.addBranches("wide", 20)
	leaves := hub.getLeaves("wide")
	for _, leaf := range leaves[1:] {
		hub.apply(Edit{ID: "wide", Parent: leaf, Deleted: true})
	}
	copyWideDocument(t, hub, tablet, "wide")
	space, header := tablet.db.space, tablet.getPointer("wide")
	tablet.rebuildWithout(space.AppendRecordKey(nil, header.LocalityKey, header.Sequence), space.AppendKey(nil, layout.KindPointer, "wide"),
		layout.AppendPartRevision(space.AppendWidePrefix(nil, "wide"), layout.PartLeaf, leaves[0]))
	if pointer := tablet.getPointer("wide"); pointer.Exists() {
		require.NoError(t, pushWholeState(t, tablet.Handle, hub.db.WithAccess(Access{Name: "tablet", ReadAll: true, WriteAll: true}), "wide").Err)
	}
}
