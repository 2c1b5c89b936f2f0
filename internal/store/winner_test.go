package store

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// addAmbiguousLeaves returns the winners of CouchDB and of format version 1.
func (f *fixture) addAmbiguousLeaves() (winner, formerWinner revtree.RevisionID) {
	return f.apply(newPathEdit(f.t, "order", strings.Repeat("f", 32), 1, 1, "crew")), f.apply(newPathEdit(f.t, "order", "g", 1, 1, "crew"))
}

func TestMigrationReindexesFormerWinners(t *testing.T) {
	bubbletest.Run(t, testMigrationReindexesFormerWinners)
}

func testMigrationReindexesFormerWinners(t *testing.T) {
	f := newFixture(t)
	winner, formerWinner := f.addAmbiguousLeaves()
	var pointer layout.Header
	require.NoError(t, f.db.readLocked("order", func(_ *reader, stored *layout.Header) (err error) {
		pointer, err = layout.DecodePointer(stored.AppendPointer(nil))
		return err
	}))
	pointer.Winner, pointer.Flags = revtree.AppendRevisionID(nil, formerWinner), pointer.Flags&^layout.FlagAmbiguousWinner
	require.NoError(t, f.db.commitDurably(func(batch kv.Batch) {
		batch.Set(f.db.space.AppendKey(nil, layout.KindPointer, "order"), pointer.AppendPointer(nil))
		batch.Delete(layout.Catalog.AppendPrefix(nil, layout.KindMigratedVersion))
	}))
	for range 2 {
		f.reopen()
		synctest.Wait()
		entry := scanAll(t, f.Handle, "crew")[0]
		requireEqual(t, "winner and sequence", []any{entry.Winner, entry.Sequence}, []any{winner, pointer.Sequence + 1})
	}
	requireEqual(t, "first sequence of the second epoch", f.db.Epochs()[1].FirstSequence, pointer.Sequence+1)
}
