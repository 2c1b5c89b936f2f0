package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// changeWideDocument edits, moves, deletes or resolves a random live leaf of "wide".
func (f *fixture) changeWideDocument(random *rand.Rand) {
	var edit Edit
	var liveCount int
	require.NoError(f.t, f.View("wide", func(d *Document) error {
		liveCount = d.State.LiveLeafCount()
		leaf := d.State.Leaves()[random.IntN(max(1, liveCount))]
		edit = newEdit("wide", leaf.ID, fmt.Sprint(random.Uint64()), slices.Clone(leaf.Channels)...)
		return nil
	}))
	if random.IntN(2) == 0 || len(edit.Channels) == 0 {
		edit = newEdit("wide", edit.Parent, fmt.Sprint(random.Uint64()), fmt.Sprint("crew-", random.IntN(3)))
	}
	switch choice := random.IntN(6); {
	case choice == 0 && liveCount > 0:
		_, err := f.Resolve("wide", f.getLeaves("wide")[:liveCount], edit)
		require.NoError(f.t, err)
	case choice == 1 && liveCount > 0:
		f.apply(Edit{ID: "wide", Parent: edit.Parent, Deleted: true})
	default:
		f.apply(edit)
	}
}

// runRebuildRouting returns the routing on two hubs after a history that depends on seed. If isDamaged,
// the second loses parts that the first holds.
func runRebuildRouting(t *testing.T, seed uint64, isDamaged bool) (routing []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	openServer := func() *fixture {
		return openFixture(t, Options{FS: vfs.NewCrashableMem(), Directory: fixtureDirectory, Profile: ProfileServer})
	}
	hub, peer := openServer(), openServer()
	hub.addBranches("wide", 18)
	for range random.IntN(4) {
		hub.changeWideDocument(random)
	}
	copyWideDocument(t, hub, peer, "wide")
	listParts := func() (keys [][]byte) {
		require.NoError(t, peer.db.engine.Scan(kv.NewPrefixRange(peer.db.space.AppendWidePrefix(nil, "wide")), func(key, _ []byte) error {
			keys = append(keys, bytes.Clone(key))
			return nil
		}))
		return keys
	}
	sentParts := listParts()
	for _, f := range []*fixture{hub, peer} {
		if random.IntN(3) == 0 {
			f.changeWideDocument(random)
		}
	}
	pair := []*fixture{hub, peer}
	random.Shuffle(2, func(i, j int) { pair[i], pair[j] = pair[j], pair[i] })
	if isDamaged {
		// A block holds adjacent keys. The highest revisions come first.
		prefixLength := len(peer.db.space.AppendWidePrefix(nil, "wide"))
		part := []byte{partBody, partLeaf, partVersionVector}[random.IntN(3)]
		lost := slices.DeleteFunc(sentParts, func(key []byte) bool { return key[prefixLength] != part })
		peer.rebuildWithout(lost[:1+random.IntN(min(4, len(lost)))]...)
	}
	for range 3 {
		if header := pair[0].getPointer("wide"); header.Exists() {
			copyWideDocument(t, pair[0], pair[1], "wide")
		}
		slices.Reverse(pair)
	}
	for _, f := range []*fixture{hub, peer} {
		require.NoError(t, f.View("wide", func(d *Document) error {
			routing = append(routing, fmt.Sprint(d.State.CurrentChannels(), " delete conflict: ", d.State.HasDeleteConflict()))
			return nil
		}))
	}
	return routing
}

func TestRebuildOfAWideDocumentChangesNoRouting(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			requireEqual(t, "routing", runRebuildRouting(t, seed, true), runRebuildRouting(t, seed, false))
		})
	}
}

// In this history the second hub has an unsent edit, and loses a tombstone that the first still takes for a deletion.
func TestRebuildOfAWideDocumentReopensNoDeleteConflict(t *testing.T) {
	knownbug.ExpectFailure(t, 6, "delete conflict: true")
	requireEqual(t, "routing", runRebuildRouting(t, 546, true), runRebuildRouting(t, 546, false))
}
