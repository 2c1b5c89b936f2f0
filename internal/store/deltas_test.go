package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/test/require"
)

// sendDeltas encodes what source has changed after options.Base, and returns it as target expands it, with its size.
func sendDeltas(t *testing.T, source, target *Handle, options DeltaOptions) (_ []Incoming, byteCount int) {
	t.Helper()
	var requests []DeltaRequest
	for _, entry := range scanAll(t, source, "") {
		if entry.Sequence > options.Base {
			requests = append(requests, DeltaRequest{ID: entry.ID, LocalityKey: entry.LocalityKey, Sequence: entry.Sequence})
		}
	}
	var encoder delta.Encoder
	require.NoError(t, source.ReadDeltas(&encoder, requests, options, func(int, Transfer, bool) bool { return true }))
	byteCount = encoder.Len()
	entries, err := new(delta.Decoder).Decode(encoder.Finish())
	require.NoError(t, err)
	documents, err := target.ExpandDeltas(entries)
	require.NoError(t, err)
	return documents, byteCount
}

func mergeDeltas(t *testing.T, source, target *fixture, options DeltaOptions) (byteCount int) {
	t.Helper()
	documents, byteCount := sendDeltas(t, source.Handle, target.Handle, options)
	for _, incoming := range documents {
		require.NoError(t, mergeIncoming(t, target.Handle, incoming, true).Err)
		requireEqual(t, "bodies of "+incoming.ID, target.listLiveTexts(incoming.ID), source.listLiveTexts(incoming.ID))
	}
	return byteCount
}

func TestDeltasFollowWritesMergesAndRestarts(t *testing.T) {
	hub, depot, tablet, text := newHub(t), newFixture(t), newFixture(t), buildIncompressibleText(1, 25_000)
	const documentCount = 40
	for index := range documentCount {
		hub.put(fmt.Sprint(index), "open"+text+"12:00", "crew")
	}
	mergeDeltas(t, hub, depot, DeltaOptions{})
	mergeDeltas(t, depot, tablet, DeltaOptions{})
	hubBase, depotBase := hub.db.DurableSequence(), depot.db.DurableSequence()
	for index := range documentCount {
		hub.put(fmt.Sprint(index), "started"+text+"12:30", "crew")
		hub.put(fmt.Sprint(index), "closed"+text+"13:15", "crew")
	}
	hub.crash(vfs.CrashCloneCfg{})
	for _, byteCount := range []int{
		mergeDeltas(t, hub, depot, DeltaOptions{Base: hubBase}),
		mergeDeltas(t, depot, tablet, DeltaOptions{Base: depotBase, PeerDocumentCount: documentCount}),
	} {
		if byteCount/documentCount > 100 || byteCount == 0 {
			t.Errorf("%d bytes for %d documents, expected at most 100 each", byteCount, documentCount)
		}
	}
}

func TestDocumentThatEntersAChannelIsSentWhole(t *testing.T) {
	hub, tablet, text := newHub(t), newFixture(t), buildIncompressibleText(1, 500)
	hub.put("order", text, "other")
	options := DeltaOptions{Base: hub.db.DurableSequence(), Scope: []string{"crew"}, PeerDocumentCount: 1}
	documents, _ := sendDeltas(t, hub.Handle, tablet.Handle, DeltaOptions{Scope: options.Scope})
	requireEqual(t, "entries outside the scope", len(documents), 0)
	hub.put("order", text, "crew")
	hub.put("order", text+"edited", "crew")
	mergeDeltas(t, hub, tablet, options)
	requireEqual(t, "bodies", tablet.listLiveTexts("order"), []string{text + "edited"})
}

func TestWrongStampFailsOnlyItsEntry(t *testing.T) {
	hub, tablet, text := newHub(t), newFixture(t), buildIncompressibleText(1, 500)
	hub.put("planted", "1"+text+"1", "crew")
	hub.put("intact", "1"+text+"1", "crew")
	mergeDeltas(t, hub, tablet, DeltaOptions{})
	base := hub.db.DurableSequence()
	hub.put("planted", "2"+text+"1", "crew")
	_, earlier := hub.readStoredRecord("planted")
	hub.put("planted", "2"+text+"2", "crew")
	hub.put("intact", "2"+text+"2", "crew")
	// The earlier stamps fit the body, but omit the last edit.
	_, stored := hub.readStoredRecord("planted")
	stampsOffset := len(stored.Payload) - len(splitPayload(stored.Payload).stamps)
	hub.replacePayload("planted", append(stored.Payload[:stampsOffset], splitPayload(earlier.Payload).stamps...))

	documents, _ := sendDeltas(t, hub.Handle, tablet.Handle, DeltaOptions{Base: base})
	requireEqual(t, "entry with the wrong stamp", documents[0], Incoming{ID: "planted"})
	require.NoError(t, mergeIncoming(t, tablet.Handle, documents[1], true).Err)
	require.NoError(t, copyDocument(t, hub.Handle, tablet.Handle, "planted", true).Err)
	for _, id := range []string{"planted", "intact"} {
		requireEqual(t, "bodies of "+id, tablet.listLiveTexts(id), []string{"2" + text + "2"})
	}
}

func TestDeltaAppliesOnlyToWhatItsSenderMayRead(t *testing.T) {
	hub, tablet, text := newHub(t), newFixture(t), buildIncompressibleText(1, 500)
	hub.put("order", text, "crew")
	mergeDeltas(t, hub, tablet, DeltaOptions{})
	require.NoError(t, tablet.db.WaitUntilDurable())
	base := tablet.db.DurableSequence()
	tablet.put("order", text+"edited", "crew")
	for name, test := range map[string]struct {
		readChannel       string
		peerDocumentCount uint64
		isExpanded        bool
	}{"reader": {"crew", 0, true}, "no read grant": {"other", 0, false}, "reference": {"crew", 1, false}} {
		sender := hub.db.WithAccess(Access{Name: "tablet", Read: []string{test.readChannel}, WriteAll: true})
		documents, _ := sendDeltas(t, tablet.Handle, sender, DeltaOptions{Base: base, PeerDocumentCount: test.peerDocumentCount})
		requireEqual(t, name+": the entry is expanded", documents[0].Transfer != nil, test.isExpanded)
	}
}

func TestReferenceFindsDocumentThatArrivedAfterTheLastOne(t *testing.T) {
	hub, tablet := newHub(t), newFixture(t)
	for _, id := range []string{"first", "second"} {
		for _, text := range []string{"created", "edited"} {
			base := hub.db.DurableSequence()
			hub.put(id, text, "crew")
			mergeDeltas(t, hub, tablet, DeltaOptions{Base: base, PeerDocumentCount: 1})
		}
		requireEqual(t, "bodies", tablet.listLiveTexts(id), []string{"edited"})
	}
}

func TestDeltaAppliesToTheStateBeforeUnacknowledgedEdits(t *testing.T) {
	hub, tablet, text := newHub(t), newFixture(t), buildIncompressibleText(1, 500)
	tablet.db.SetUploadedSequence(0)
	hub.put("conflict", "a"+text+"a", "crew")
	mergeDeltas(t, hub, tablet, DeltaOptions{})
	tablet.put("conflict", "acknowledged"+text+"a", "crew")
	require.NoError(t, copyDocument(t, tablet.Handle, hub.Handle, "conflict", false).Err)
	require.NoError(t, hub.db.WaitUntilDurable())
	tablet.db.SetUploadedSequence(tablet.db.DurableSequence())
	options := DeltaOptions{Base: hub.db.DurableSequence()}

	tablet.put("conflict", "offline"+text+"a", "crew")
	tablet.put("conflict", "again"+text+"a", "crew")
	const ancestorBytes = 17
	// The later deltas follow a pull that was interrupted before the push.
	for index, ending := range []string{"b", "c", "d", "e"} {
		hub.put("conflict", "acknowledged"+text+ending, "crew")
		documents, byteCount := sendDeltas(t, hub.Handle, tablet.Handle, options)
		requireEqual(t, "the entry is a small delta", byteCount < 100+ancestorBytes*index, true)
		require.NoError(t, mergeIncoming(t, tablet.Handle, documents[0], true).Err)
		requireEqual(t, "bodies", slices.Sorted(slices.Values(tablet.listLiveTexts("conflict"))), []string{"acknowledged" + text + ending, "again" + text + "a"})
	}
}

func TestDeletionAndCompactionEraseTheFork(t *testing.T) {
	f := newFixture(t)
	f.db.SetUploadedSequence(0)
	requireSecret := func(id string, expected bool) {
		t.Helper()
		_, stored := f.readStoredRecord(id)
		requireEqual(t, id+" has the replaced text", bytes.Contains(stored.Payload, []byte("secret")), expected)
	}
	for _, id := range []string{"edited", "deleted"} {
		f.put(id, "secret", "crew")
		f.put(id, "-", "crew")
		requireSecret(id, true)
	}
	f.apply(Edit{ID: "deleted", Parent: f.readWinner("deleted").ID, Deleted: true})
	requireSecret("deleted", false)
	require.NoError(t, f.db.Compact(t.Context()))
	requireSecret("edited", false)
}

func TestEditBetweenExpansionAndMergeSurvives(t *testing.T) {
	hub, tablet, text := newHub(t), newFixture(t), buildIncompressibleText(1, 500)
	hub.put("order", text, "crew")
	mergeDeltas(t, hub, tablet, DeltaOptions{})
	options := DeltaOptions{Base: hub.db.DurableSequence()}
	hub.put("order", text+"hub", "crew")
	documents, _ := sendDeltas(t, hub.Handle, tablet.Handle, options)
	tablet.put("order", text+"tablet", "crew")
	require.NoError(t, mergeIncoming(t, tablet.Handle, documents[0], true).Err)
	requireEqual(t, "bodies", slices.Sorted(slices.Values(tablet.listLiveTexts("order"))), []string{text + "hub", text + "tablet"})
}
