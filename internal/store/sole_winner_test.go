package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
)

// addAgedDocument writes a winner of generation 20 and 30 losing tombstones.
func (f *fixture) addAgedDocument(id string) {
	f.t.Helper()
	f.apply(newPathEdit(f.t, id, "trunk", 20, 1, "crew"))
	for index := range 30 {
		edit := newPathEdit(f.t, id, fmt.Sprint("branch", index), 10, 5, "crew")
		edit.Deleted = true
		f.apply(edit)
	}
}

func (f *fixture) viewWinner(id string) (winner revtree.RevisionID, omitsTombstones bool) {
	f.t.Helper()
	require.NoError(f.t, f.ViewWinner(id, func(d *Document) error {
		winner, omitsTombstones = d.State.Winner().ID, d.State.OmitsTombstones()
		_, err := d.LoadLeaf(d.State.Winner())
		return err
	}))
	return winner, omitsTombstones
}

func TestWinnerIsReadAndEditedWithoutTombstones(t *testing.T) {
	f := newFixture(t)
	f.addAgedDocument("aged")
	f.reopen()
	winner := f.getLeaves("aged")[0]
	for range 3 {
		f.db.evictWideState("aged")
		winner = f.apply(newEdit("aged", winner, "edit", "crew"))
		requireEqual(t, "OmitsTombstones after an edit", f.db.findWideState("aged").OmitsTombstones(), true)
		f.db.evictWideState("aged")
		actual, omitsTombstones := f.viewWinner("aged")
		requireEqual(t, "winner", actual, winner)
		requireEqual(t, "OmitsTombstones of a read", omitsTombstones, true)
	}
	requireEqual(t, "leaf count", len(f.getLeaves("aged")), 31)
	requireEqual(t, "leaf count in the feed", scanAll(t, f.Handle, "")[0].LeafCount, 31)
	f.checkWideKeyCount("aged")
}

// One node always has the whole state in its cache, and the other never.
func TestEditsWithoutTombstonesEqualWholeEdits(t *testing.T) {
	for seed := range uint64(4) {
		random, warm, cold := rand.New(rand.NewPCG(seed, 0)), newFixture(t), newFixture(t)
		warm.addAgedDocument("aged")
		cold.addAgedDocument("aged")
		for step := range 60 {
			leaves, label := warm.getLeaves("aged"), fmt.Sprint("step", step)
			edits := []Edit{newEdit("aged", leaves[0], label, "crew")}
			switch random.IntN(12) {
			case 0:
				edits[0].Deleted = true
			case 1:
				edits[0] = newEdit("aged", leaves[0], label, "crew", "other")
			case 2:
				edits = append(edits, newEdit("aged", leaves[len(leaves)-1], label, "crew"))
				edits[1].Deleted = true
			case 3:
				edits[0] = newPathEdit(t, "aged", label, leaves[0].Generation()+2, 5, "crew")
				edits[0].Deleted = true
			case 4:
				edits[0].Parent = leaves[len(leaves)-1]
			}
			cold.db.evictWideState("aged")
			if random.IntN(2) == 0 {
				winner, _ := cold.viewWinner("aged")
				requireEqual(t, "winner", winner, leaves[0])
			}
			expected, err := warm.Write(edits)
			require.NoError(t, err)
			actual, err := cold.Write(edits)
			require.NoError(t, err)
			requireEqual(t, "results", actual, expected)
			requireEqual(t, "leaves", cold.getLeaves("aged"), warm.getLeaves("aged"))
		}
		cold.checkInvariants()
	}
}

// Without the digest of the whole state, only the head shows that a counter was lost.
func TestEditWithoutTombstonesDetectsLostCounter(t *testing.T) {
	f := newFixture(t)
	f.addAgedDocument("aged")
	winner, writer := f.getLeaves("aged")[0], f.getVersionVector("aged")[0].Writer
	require.NoError(t, f.db.commitDurably(func(batch kv.Batch) {
		batch.Set(binary.BigEndian.AppendUint64(append(f.db.space.AppendWidePrefix(nil, "aged"), layout.PartVersionVector), uint64(writer)), []byte{1})
	}))
	f.db.evictWideState("aged")
	_, err := writeEdit(f.Handle, newEdit("aged", winner, "edit", "crew"))
	require.ErrorIs(t, err, ErrCorruption)
	f.apply(newPathEdit(t, "aged", "repair", 30, 30, "crew"))
}
