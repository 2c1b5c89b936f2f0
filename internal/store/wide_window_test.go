package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

const agedID = "aged"

// newAgedReplicas returns a hub and a tablet with the same wide document, and the text of its only live leaf.
func newAgedReplicas(t *testing.T) (hub, tablet *fixture, text string) {
	hub, tablet, text = newHub(t), newFixture(t), buildIncompressibleText(1, 2000)
	hub.addAgedDocument(agedID)
	hub.put(agedID, text, "crew")
	copyWideDocument(t, hub, tablet, agedID)
	return hub, tablet, text
}

// addResolvedConflict adds a tombstone of the winner's generation to the aged document.
func (f *fixture) addResolvedConflict(label string) {
	f.t.Helper()
	generation := f.getLeaves(agedID)[0].Generation()
	edit := newPathEdit(f.t, agedID, label, generation, generation-1, "crew")
	edit.Deleted = true
	f.apply(edit)
}

// listWriterEntries omits the reserved entries, which only a server adds.
func (f *fixture) listWriterEntries() (entries revtree.VersionVector) {
	require.NoError(f.t, f.View(agedID, func(d *Document) error {
		entries = d.State.ListWriterEntries()
		return nil
	}))
	return entries
}

func (f *fixture) getDeltaOptions() DeltaOptions {
	require.NoError(f.t, f.db.WaitUntilDurable())
	return DeltaOptions{Base: f.db.DurableSequence()}
}

// requireWideDelta merges the only entry of source into target, and requires its size to be at most maxBytes.
func requireWideDelta(t *testing.T, source, target *fixture, options DeltaOptions, maxBytes int) {
	t.Helper()
	documents, byteCount := sendDeltas(t, source.Handle, target.Handle, options)
	if len(documents) != 1 || documents[0].Transfer == nil || byteCount > maxBytes {
		t.Fatalf("entries %.80v in %d bytes, expected one expanded entry in at most %d", documents, byteCount, maxBytes)
	}
	requireEqual(t, "digest of the entry", documents[0].Digest, source.getPointer(agedID).Digest)
	require.NoError(t, mergeIncoming(t, target.Handle, documents[0], true).Err)
}

func TestWideDocumentIsSentAsDeltaThroughDepotAndRestarts(t *testing.T) {
	hub, depot, text := newAgedReplicas(t)
	tablet := newFixture(t)
	copyWideDocument(t, depot, tablet, agedID)
	// Each restart adds a writer, so both tombstones and version vector entries leave the window.
	for day := range 100 {
		hubOptions, depotOptions := hub.getDeltaOptions(), depot.getDeltaOptions()
		hub.put(agedID, fmt.Sprint(text, day), "crew")
		hub.addResolvedConflict(fmt.Sprint("day", day))
		[]*fixture{hub, depot, tablet}[day%3].crash(vfs.CrashCloneCfg{})
		hub.reopen()
		requireWideDelta(t, hub, depot, hubOptions, 200)
		requireWideDelta(t, depot, tablet, depotOptions, 200)
	}
	requireEqual(t, "document", tablet.describeDocument(agedID), hub.describeDocument(agedID))
	requireEqual(t, "version vector", tablet.getVersionVector(agedID), hub.getVersionVector(agedID))
}

func TestWideDeltaAppliesToTheStateBeforeUnacknowledgedEdits(t *testing.T) {
	hub, tablet, text := newAgedReplicas(t)
	options := hub.getDeltaOptions()
	tablet.db.SetUploadedSequence(0)
	tablet.put(agedID, "offline"+text, "crew")
	tablet.put(agedID, "again"+text, "crew")
	tablet.addResolvedConflict("tablet")
	tablet.reopen()
	hub.put(agedID, text+"hub", "crew")
	hub.addResolvedConflict("hub")
	requireWideDelta(t, hub, tablet, options, 200)
	requireEqual(t, "bodies", slices.Sorted(slices.Values(tablet.listLiveTexts(agedID))), slices.Sorted(slices.Values([]string{"again" + text, text + "hub"})))
	requireEqual(t, "leaf count", len(tablet.getLeaves(agedID)), len(hub.getLeaves(agedID))+2)
}

func TestWideDocumentHasNoEntryForReceiverThatCannotUseIt(t *testing.T) {
	for name, change := range map[string]func(hub *fixture, options *DeltaOptions) *Handle{
		"first sync": func(hub *fixture, options *DeltaOptions) *Handle {
			options.Base = 0
			return hub.Handle
		},
		"release 0.4.0": func(hub *fixture, _ *DeltaOptions) *Handle {
			handle := hub.db.WithAccess(Access{Name: "tablet", ReadAll: true})
			handle.omitsRouting = true
			return handle
		},
		"more tombstones than the window holds": func(hub *fixture, _ *DeltaOptions) *Handle {
			for index := range revtree.MaxWindowLeaves {
				hub.addResolvedConflict(fmt.Sprint("later", index))
			}
			return hub.Handle
		},
		"many live leaves": func(hub *fixture, _ *DeltaOptions) *Handle {
			for index := range 8 {
				hub.apply(newPathEdit(t, agedID, fmt.Sprint("live", index), 12, 10, "crew"))
			}
			return hub.Handle
		},
	} {
		hub, tablet, text := newAgedReplicas(t)
		options := hub.getDeltaOptions()
		hub.put(agedID, text+"edited", "crew")
		source := change(hub, &options)
		documents, _ := sendDeltas(t, source, tablet.Handle, options)
		requireEqual(t, name+": entry count", len(documents), 0)
	}
}

func TestWideDeltaFailsForReceiverThatLacksOlderTombstone(t *testing.T) {
	hub, tablet, text := newAgedReplicas(t)
	hub.addResolvedConflict("missed")
	options := hub.getDeltaOptions()
	hub.put(agedID, text+"edited", "crew")
	documents, _ := sendDeltas(t, hub.Handle, tablet.Handle, options)
	requireEqual(t, "entries", documents, []Incoming{{ID: agedID}})
}

func TestCompactionErasesTheForkOfWideDocument(t *testing.T) {
	f := newFixture(t)
	f.db.SetUploadedSequence(0)
	f.addAgedDocument(agedID)
	f.put(agedID, "secret", "crew")
	f.db.SetUploadedSequence(f.getDeltaOptions().Base)
	f.put(agedID, "-", "crew")
	hasSecret := func() bool {
		_, stored := f.readStoredRecord(agedID)
		return bytes.Contains(stored.Payload, []byte("secret"))
	}
	requireEqual(t, "the fork has the replaced text", hasSecret(), true)
	require.NoError(t, f.db.Compact(t.Context()))
	requireEqual(t, "the compacted record has the replaced text", hasSecret(), false)
}

// Whatever the base, an entry either fails or has the effect of the sender's whole state.
func TestWideDeltaEqualsWholeMerge(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			hub, tablet, text := newAgedReplicas(t)
			nodes, options, expandedCount := []*fixture{hub, tablet}, []DeltaOptions{hub.getDeltaOptions(), tablet.getDeltaOptions()}, 0
			tablet.db.SetUploadedSequence(options[1].Base)
			for step := range 200 {
				index := random.IntN(2)
				f, other, label := nodes[index], nodes[1-index], fmt.Sprint("step", step)
				leaves, liveCount := f.getLeaves(agedID), len(f.listLiveTexts(agedID))
				switch action := random.IntN(12); {
				case action < 4 && liveCount > 0:
					edit := newEdit(agedID, leaves[random.IntN(liveCount)], text+label, "crew")
					edit.Deleted = liveCount > 1 || action == 0
					f.apply(edit)
				case action < 5:
					parent := leaves[random.IntN(len(leaves))] // A replicated child revives any tombstone.
					edit := newPathEdit(t, agedID, label, parent.Generation()+1, parent.Generation()+1, "crew")
					edit.Path = append(edit.Path, parent)
					f.apply(edit)
				case action == 5:
					f.addResolvedConflict(label)
				case action == 6:
					f.crash(vfs.CrashCloneCfg{})
				default:
					reference := newFixture(t)
					copyWideDocument(t, other, reference, agedID)
					copyWideDocument(t, f, reference, agedID)
					next := f.getDeltaOptions()
					if documents, _ := sendDeltas(t, f.Handle, other.Handle, options[index]); len(documents) == 1 && documents[0].Transfer != nil {
						require.NoError(t, mergeIncoming(t, other.Handle, documents[0], true).Err)
						expandedCount++
					} else {
						copyWideDocument(t, f, other, agedID)
					}
					requireEqual(t, "leaves", other.getLeaves(agedID), reference.getLeaves(agedID))
					requireEqual(t, "bodies", other.listLiveTexts(agedID), reference.listLiveTexts(agedID))
					requireEqual(t, "version vector", other.listWriterEntries(), reference.listWriterEntries())
					options[index] = next
					tablet.db.SetUploadedSequence(options[1].Base)
				}
			}
			if expandedCount < 10 {
				t.Errorf("%d entries were expanded, expected at least 10", expandedCount)
			}
		})
	}
}
