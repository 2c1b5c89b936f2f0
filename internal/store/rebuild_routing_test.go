package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/bubbletest"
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
		part := []byte{layout.PartBody, layout.PartLeaf, layout.PartVersionVector}[random.IntN(3)]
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

// requireEqualRoutingAfterRebuild gives both runs the same clock, which decides between concurrent moves.
func requireEqualRoutingAfterRebuild(t *testing.T, seed uint64) {
	var damaged, intact []string
	bubbletest.Run(t, func(t *testing.T) { damaged = runRebuildRouting(t, seed, true) })
	bubbletest.Run(t, func(t *testing.T) { intact = runRebuildRouting(t, seed, false) })
	requireEqual(t, "routing", damaged, intact)
}

func TestRebuildOfAWideDocumentChangesNoRouting(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			requireEqualRoutingAfterRebuild(t, seed)
		})
	}
}

// In this history the second hub has an unsent edit, and loses a tombstone that the first still takes for a deletion.
func TestRebuildOfAWideDocumentReopensNoDeleteConflict(t *testing.T) {
	requireEqualRoutingAfterRebuild(t, 546)
	requireEqualRoutingAfterRebuild(t, 972)
}

func TestRebuildWithoutAnyRoutingShowsADocumentToNoFormerHolder(t *testing.T) {
	hub := newHub(t)
	for index := range 20 {
		hub.addBranch("a", []string{"former", "office"}, fmt.Sprint("1-", index))
	}
	hub.put("a", "moved", "crew", "office")
	header, space := hub.getPointer("a"), hub.db.space
	lost := [][]byte{space.AppendRecordKey(nil, header.LocalityKey, header.Sequence), space.AppendKey(nil, layout.KindPointer, "a")}
	registerPrefix := append(space.AppendWidePrefix(nil, "a"), layout.PartVersionVector)
	require.NoError(t, hub.db.engine.Scan(kv.NewPrefixRange(registerPrefix), func(key, _ []byte) error {
		lost = append(lost, bytes.Clone(key))
		return nil
	}))
	hub.rebuildWithout(lost...)
	hub.requireCurrentChannels("a", "office")
}

// The channels of an unmoved document of release 0.4.0 are the union of its leaves', but a rebuild recovers only their intersection.
func TestRecoveredCreationYieldsToAnIntactMigratedOne(t *testing.T) {
	for _, hasLaterVersion := range []bool{false, true} {
		for _, isDamagedFirst := range []bool{false, true} {
			t.Run(fmt.Sprint("hasLaterVersion=", hasLaterVersion, "/isDamagedFirst=", isDamagedFirst), func(t *testing.T) {
				source, intact, damaged := newFixture(t), newHub(t), newHub(t)
				for index := range 20 {
					source.addBranch("a", []string{[]string{"crew", "office"}[index%2]}, fmt.Sprint("1-", index))
				}
				require.NoError(t, pushAlteredState(t, source, intact.Handle, buildLegacyAlteration(nil)))
				intact.requireCurrentChannels("a", "crew", "office")
				copyWideDocument(t, intact, damaged, "a")
				header, space := damaged.getPointer("a"), damaged.db.space
				damaged.rebuildWithout(space.AppendRecordKey(nil, header.LocalityKey, header.Sequence), space.AppendKey(nil, layout.KindPointer, "a"))
				damaged.requireCurrentChannels("a")
				if hasLaterVersion {
					require.NoError(t, pushAlteredState(t, source, damaged.Handle, buildLegacyAlteration(nil)))
				}

				pair := []*fixture{intact, damaged}
				if isDamagedFirst {
					slices.Reverse(pair)
				}
				for range 3 {
					copyWideDocument(t, pair[0], pair[1], "a")
					intact.requireCurrentChannels("a", "crew", "office")
					slices.Reverse(pair)
				}
				damaged.requireCurrentChannels("a", "crew", "office")
				requireEqual(t, "digest", damaged.getPointer("a").Digest, intact.getPointer("a").Digest)
			})
		}
	}
}
