package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
)

// newPathEdit returns a replicated edit with generations tip down to root, all with the hash label.
func newPathEdit(t testing.TB, id, label string, tip, root uint64, channels ...string) Edit {
	edit := newEdit(id, noParent, label, channels...)
	for generation := tip; generation >= root; generation-- {
		revision, err := revtree.NewRevisionID(generation, label)
		require.NoError(t, err)
		edit.Path = append(edit.Path, revision)
	}
	return edit
}

func (f *fixture) addBranches(id string, count int) {
	f.t.Helper()
	var edits []Edit
	for index := range count {
		edits = append(edits, newPathEdit(f.t, id, fmt.Sprint("branch", index), 10, 5, "crew"))
	}
	results, err := f.Write(edits)
	require.NoError(f.t, err)
	for _, result := range results {
		require.NoError(f.t, result.Err)
	}
}

// measureKeys returns the number of keys of one kind, and the size of their keys and values.
func (f *fixture) measureKeys(kind byte) (keyCount, byteCount int) {
	f.t.Helper()
	require.NoError(f.t, f.db.scanPaged(kv.NewPrefixRange(f.db.space.AppendPrefix(nil, kind)), func(key, value []byte) error {
		keyCount, byteCount = keyCount+1, byteCount+len(key)+len(value)
		return nil
	}))
	return keyCount, byteCount
}

// describeDocument lists the leaves of id with their dots, paths and bodies.
func (f *fixture) describeDocument(id string) (lines []string) {
	f.t.Helper()
	require.NoError(f.t, f.View(id, func(d *Document) error {
		for _, leaf := range d.State.Leaves() {
			loaded, err := d.LoadLeaf(leaf)
			if err != nil {
				return err
			}
			lines = append(lines, fmt.Sprint(loaded.Dots, d.State.Path(leaf.ID), loaded.Deleted, string(loaded.Body)))
		}
		return nil
	}))
	return lines
}

func (f *fixture) checkWideKeyCount(id string) {
	f.t.Helper()
	keyCount, _ := f.measureKeys(layout.KindWide)
	requireEqual(f.t, "wide key count", keyCount, 2*len(f.getLeaves(id))+len(f.getVersionVector(id)))
}

// copyRepeatingStale repeats copyDocument after ErrStaleHaveSet, as a session does. Whether a sketch decodes depends on the random writer ids.
// A server repeats its sketch once (revtree.Options.RepeatsSketch), so only the third attempt of a push lists every leaf.
func copyRepeatingStale(t testing.TB, source, target *fixture, id string, fromUpstream bool) MergeResult {
	t.Helper()
	result := copyDocument(t, source.Handle, target.Handle, id, fromUpstream)
	for attempt := 2; attempt <= 3 && errors.Is(result.Err, revtree.ErrStaleHaveSet); attempt++ {
		result = copyDocument(t, source.Handle, target.Handle, id, fromUpstream)
	}
	return result
}

func TestPushOfAWideDocumentSucceedsAfterARefusedSketch(t *testing.T) {
	hub, tablet := newHub(t), newFixture(t)
	hub.addBranches("wide", 300)
	copyWideDocument(t, hub, tablet, "wide")
	for _, leaf := range tablet.getLeaves("wide") {
		tablet.apply(newEdit("wide", leaf, "edited", "crew"))
	}
	require.NoError(t, copyRepeatingStale(t, tablet, hub, "wide", false).Err)
	requireEqual(t, "leaves", hub.getLeaves("wide"), tablet.getLeaves("wide"))
}

func copyWideDocument(t testing.TB, source, target *fixture, id string) {
	t.Helper()
	result := copyRepeatingStale(t, source, target, id, true)
	require.NoError(t, result.Err)
	requireEqual(t, "missing bodies", result.MissingBodies, nil)
}

// The cached state must always equal what the disk gives back after a power loss.
func TestWideDocumentSurvivesRandomChanges(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			nodes := []*fixture{newFixture(t), newFixture(t)}
			nodes[0].addBranches("wide", 30)
			copyWideDocument(t, nodes[0], nodes[1], "wide")
			for step := range 120 {
				index := random.IntN(2)
				f, label := nodes[index], fmt.Sprint("step", step)
				leaves := f.getLeaves("wide")
				leaf := leaves[random.IntN(len(leaves))]
				switch random.IntN(8) {
				case 0, 1:
					edit := newEdit("wide", leaf, label, "crew", fmt.Sprint("crew", random.IntN(3)))
					edit.Deleted = random.IntN(3) == 0
					f.apply(edit)
				case 2:
					f.apply(newPathEdit(t, "wide", label, 10, 5, "crew"))
				case 3:
					// A known tip with older ancestors changes only a path.
					f.apply(newPathEdit(t, "wide", fmt.Sprint("branch", random.IntN(30)), 6, 1+random.Uint64N(4), "crew"))
				case 4:
					require.NoError(t, f.db.SetRevsLimit(7+random.IntN(4)))
					require.NoError(t, f.db.compactor.pruneDocuments(context.Background()))
					require.NoError(t, f.db.WaitUntilDurable())
				case 5:
					expected := f.describeDocument("wide")
					f.crash(vfs.CrashCloneCfg{})
					requireEqual(t, "document after a power loss", f.describeDocument("wide"), expected)
				default:
					copyWideDocument(t, nodes[1-index], f, "wide")
				}
				f.checkWideKeyCount("wide")
			}
			copyWideDocument(t, nodes[0], nodes[1], "wide")
			copyWideDocument(t, nodes[1], nodes[0], "wide")
			requireEqual(t, "digest", scanAll(t, nodes[1].Handle, "")[0].Digest, scanAll(t, nodes[0].Handle, "")[0].Digest)
		})
	}
}

func TestWideEditWritesOneLeaf(t *testing.T) {
	f := newFixture(t)
	f.addBranches("wide", 2000)
	previousBytes := f.db.engine.Metrics().WAL.BytesIn
	f.put("wide", "edit", "crew")
	f.apply(newPathEdit(t, "wide", "one more", 10, 5, "crew"))
	if writtenBytes := f.db.engine.Metrics().WAL.BytesIn - previousBytes; writtenBytes == 0 || writtenBytes > 4096 {
		t.Errorf("an edit and a new branch wrote %d bytes, expected 1 to 4096", writtenBytes)
	}
}

func TestWideStateDoesNotAliasTransfer(t *testing.T) {
	source, target := newFixture(t), newFixture(t)
	source.addBranches("wide", 30)
	for range 2 {
		transfer := readTransfer(t, source.Handle, TransferRequest{ID: "wide", HaveSet: getHaveSet(t, target.Handle, "wide")}, nil)
		require.NoError(t, mergeIncoming(t, target.Handle, Incoming{ID: "wide", Transfer: transfer.Data}, true).Err)
		clear(transfer.Data)
		requireEqual(t, "document", target.describeDocument("wide"), source.describeDocument("wide"))
		source.apply(newPathEdit(t, "wide", "one more", 10, 5, "crew"))
	}
}

func TestFailedTransactionDiscardsCachedState(t *testing.T) {
	f := newFixture(t)
	f.addBranches("wide", 30)
	expected, errAborted := f.describeDocument("wide"), errors.New("aborted")
	edit := newEdit("wide", f.getLeaves("wide")[0], "lost", "crew")
	require.ErrorIs(t, f.db.update([]string{"wide"}, new(durabilityPoint), func(tx *transaction) error {
		require.NoError(t, tx.load(tx.byID["wide"]))
		_, err := f.applyRoutedEdit(tx, tx.byID["wide"], &edit)
		require.NoError(t, err)
		return errAborted
	}), errAborted)
	requireEqual(t, "document", f.describeDocument("wide"), expected)
}

func TestDamagedWidePartIsRepairedFromPeer(t *testing.T) {
	for _, part := range []byte{layout.PartBody, layout.PartLeaf} {
		for _, isDeleted := range []bool{false, true} {
			source, f := newFixture(t), newFixture(t)
			source.addBranches("wide", 30)
			copyWideDocument(t, source, f, "wide")
			key := layout.AppendPartRevision(f.db.space.AppendWidePrefix(nil, "wide"), part, f.getLeaves("wide")[3])
			require.NoError(t, f.db.commitDurably(func(batch kv.Batch) {
				batch.Set(key, bytes.Repeat([]byte{1}, 40))
				if isDeleted {
					batch.Delete(key)
				}
			}))
			f.reopen()
			require.ErrorIs(t, readTransfer(t, f.Handle, TransferRequest{ID: "wide"}, nil).Err, ErrCorruption)
			copyWideDocument(t, source, f, "wide")
			requireEqual(t, "repaired document", f.describeDocument("wide"), source.describeDocument("wide"))
			f.checkWideKeyCount("wide")
		}
	}
}

func TestDroppedWideDocumentLeavesNoParts(t *testing.T) {
	source, f := newFixture(t), newFixture(t)
	source.addBranches("wide", 30)
	copyWideDocument(t, source, f, "wide")
	require.NoError(t, f.db.SetSubscription([]string{"other"}))
	removal := &Removal{VersionVector: f.getVersionVector("wide"), Channels: []string{"crew"}, Confirmed: true}
	requireEqual(t, "Dropped", mergeIncoming(t, f.Handle, Incoming{ID: "wide", Removal: removal}, true).Dropped, true)
	keyCount, _ := f.measureKeys(layout.KindWide)
	requireEqual(t, "wide key count", keyCount, 0)
	copyWideDocument(t, source, f, "wide")
	requireEqual(t, "returned document", f.describeDocument("wide"), source.describeDocument("wide"))
}

func TestWideDocumentStaysWideWhenLeavesJoin(t *testing.T) {
	f := newFixture(t)
	for generation := uint64(1); generation <= 30; generation++ {
		f.apply(newPathEdit(t, "wide", "trunk", generation, generation))
	}
	f.apply(newPathEdit(t, "wide", "trunk", 30, 1))
	expected := f.describeDocument("wide")
	f.reopen()
	requireEqual(t, "leaf count", len(expected), 1)
	requireEqual(t, "document", f.describeDocument("wide"), expected)
	f.put("wide", "edit")
	f.checkWideKeyCount("wide")
}

func TestWideCacheKeepsItsBudget(t *testing.T) {
	f := newFixture(t)
	var group sync.WaitGroup
	for index := range 8 {
		id := fmt.Sprint("wide", index)
		f.addBranches(id, 1000)
		parents := f.getLeaves(id)
		for worker := range 2 {
			group.Go(func() {
				for _, parent := range parents[3*worker : 3*worker+3] {
					revision, err := writeEdit(f.Handle, newEdit(id, parent, "edit", "crew"))
					if err != nil || !slices.Contains(f.getLeaves(id), revision) {
						t.Errorf("edit of %s: %v, or %s is not a leaf", id, err, revision)
					}
				}
			})
		}
	}
	group.Wait()
	if cache := &f.store.wideCache; cache.totalBytes > minWideCacheBytes || cache.entries.Len() == 0 {
		t.Errorf("cache holds %d states in %d bytes, expected some within %d", cache.entries.Len(), cache.totalBytes, minWideCacheBytes)
	}
}
