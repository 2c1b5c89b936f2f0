package store

import (
	"testing"
	"testing/synctest"

	"github.com/portmere/coppice/internal/residency"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// upgradeFromOldHeader applies mutate to the state of "a" without the routing rules, stores the header that 0.2.0 derives, and migrates.
func (f *fixture) upgradeFromOldHeader(mutate func(*revtree.State)) {
	require.NoError(f.t, f.db.update([]string{"a"}, new(durabilityPoint), func(t *transaction) error {
		c := t.byID["a"]
		err := t.load(c)
		mutate(c.state)
		c.isModified = true
		return err
	}))
	var stored, old layout.Header
	var record []byte
	require.NoError(f.t, f.db.readLocked("a", func(r *reader, pointer *layout.Header) (err error) {
		if stored, err = layout.DecodePointer(pointer.AppendPointer(nil)); err != nil {
			return err
		}
		state, err := r.loadState("a", pointer)
		if err != nil {
			return err
		}
		old = stored
		old.Channels = layout.EncodeChannelList(state.ChannelHistory(), state.LeafChannels())
		old.LocalityKey = old.Channels.ComputeLocalityKey()
		record = append(layout.BeginRecord(nil, "a", &old), r.loadedPayload...)
		layout.SealChecksum(record)
		return nil
	}))
	for _, apply := range []func(*indexWriter){
		func(w *indexWriter) { w.deleteDocument("a", &stored) }, func(w *indexWriter) { w.addDocument("a", &old, 0, record) },
	} {
		require.NoError(f.t, f.db.commitDurably(func(batch kv.Batch) {
			w := newIndexWriter(f.db.space)
			defer w.release()
			apply(w)
			w.sortOperations()
			w.flush(batch, stored.Sequence)
			batch.Set(layout.Catalog.AppendPrefix(nil, layout.KindMigratedVersion), []byte("2"))
		}))
	}
	f.reopen()
	synctest.Wait()
}

// newHubWithConflict returns a hub whose document "a" was created in "first", and has one live leaf in "crew" and one in "other".
func newHubWithConflict(t *testing.T) *fixture {
	hub := newServerFixture(t, ProfileServer)
	var state revtree.State
	for _, leaf := range [][]string{{"first", "1-root"}, {"crew", "2-x", "1-root"}, {"other", "2-y", "1-root"}} {
		edit, path := newEdit("a", noParent, leaf[1], leaf[0]), parsePath(t, leaf[1:]...)
		_, err := state.AddPath(revtree.Leaf{ID: path[0], Channels: edit.Channels, Body: edit.Body}, path, revtree.Options{DocumentID: "a", Writer: 1})
		require.NoError(t, err)
	}
	transfer, err := revtree.AppendTransfer(nil, &state, nil, revtree.TransferOptions{})
	require.NoError(t, err)
	require.NoError(t, mergeIncoming(t, hub.Handle, Incoming{ID: "a", Transfer: transfer}, false).Err)
	return hub
}

func (f *fixture) requireReaders(expected ...string) {
	f.t.Helper()
	var readers []string
	for _, crew := range []string{"crew", "first", "other"} {
		if f.db.WithAccess(buildCrewAccess(crew)).View("a", func(*Document) error { return nil }) == nil {
			readers = append(readers, crew)
		}
	}
	requireEqual(f.t, "readers", readers, expected)
	f.requireCurrentChannels("a", expected...)
}

func TestMigrationRoutesAConflictByItsRegister(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub := newHubWithConflict(t)
		hub.upgradeFromOldHeader(func(state *revtree.State) {
			state.Assign(revtree.Assignment{Number: 256, Channels: []string{"other"}})
			state.MarkFormerChannels(256)
		})
		hub.requireReaders("other")
	})
}

// The register is one of 0.3.0, so the leaf in "other" may be a later move of the hub.
func TestMigrationTakesNoConflictFromACrewThatMayHoldIt(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub := newHubWithConflict(t)
		hub.upgradeFromOldHeader(func(state *revtree.State) { state.Assign(revtree.Assignment{Number: 2, Channels: []string{"crew"}}) })
		hub.apply(newEdit("a", parsePath(t, "2-y")[0], "edited", "other"))
		hub.requireReaders("crew", "other")
	})
}

func TestMigrationDoesNotReturnADocumentToTheChannelsOfItsCreation(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		var state revtree.State
		addLeaf := func(leaf revtree.Leaf, path ...string) {
			leaf.ID, leaf.Body = parsePath(t, path...)[0], []byte("{}")
			_, err := state.AddPath(leaf, parsePath(t, path...), revtree.Options{Writer: 1})
			require.NoError(t, err)
		}
		addLeaf(revtree.Leaf{Channels: []string{"first", "other"}}, "1-root")
		addLeaf(revtree.Leaf{Channels: []string{"crew"}}, "2-moved", "1-root")
		state.Assign(revtree.Assignment{Number: 256, Channels: []string{"crew"}})
		if isDeleted {
			addLeaf(revtree.Leaf{Deleted: true}, "3-deleted", "2-moved")
		} else {
			addLeaf(revtree.Leaf{Channels: []string{"first", "other"}}, "2-stale", "1-root")
		}
		residency.KeepOldRouting(&state)
		requireEqual(t, "current channels", state.CurrentChannels(), []string{"crew"})
	}
}
