package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/require"
)

// sendDeltas encodes what source has changed after options.Base, and returns it as target expands it, with its size.
func sendDeltas(t *testing.T, source, target *Handle, options DeltaOptions) (_ []Incoming, byteCount int) {
	t.Helper()
	var requests []DeltaRequest
	for _, entry := range scanAll(t, source, "") {
		if entry.Sequence > options.Base {
			requests = append(requests, DeltaRequest{ID: entry.ID, Partition: entry.Partition, Sequence: entry.Sequence})
		}
	}
	var encoder delta.Encoder
	require.NoError(t, source.ReadDeltas(&encoder, requests, options, func(int, Transfer, bool) bool { return true }))
	byteCount = encoder.Len()
	entries, err := delta.Decode(encoder.Finish())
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
	hub, depot, tablet, text := newFixture(t), newFixture(t), newFixture(t), buildIncompressibleText(1, 25_000)
	const documentCount = 40
	for index := range documentCount {
		hub.put(fmt.Sprint(index), "open"+text+"12:00", "crew")
	}
	mergeDeltas(t, hub, depot, DeltaOptions{})
	mergeDeltas(t, depot, tablet, DeltaOptions{OmitsPaths: true})
	hubBase, depotBase := hub.db.DurableSequence(), depot.db.DurableSequence()
	for index := range documentCount {
		hub.put(fmt.Sprint(index), "started"+text+"12:30", "crew")
		hub.put(fmt.Sprint(index), "closed"+text+"13:15", "crew")
	}
	hub.crash(vfs.CrashCloneCfg{})
	for _, byteCount := range []int{
		mergeDeltas(t, hub, depot, DeltaOptions{Base: hubBase}),
		mergeDeltas(t, depot, tablet, DeltaOptions{Base: depotBase, OmitsPaths: true, PeerDocumentCount: documentCount}),
	} {
		if byteCount/documentCount > 100 || byteCount == 0 {
			t.Errorf("%d bytes for %d documents, expected at most 100 each", byteCount, documentCount)
		}
	}
}

func TestDocumentThatEntersAChannelIsSentWhole(t *testing.T) {
	hub, tablet, text := newFixture(t), newFixture(t), buildIncompressibleText(1, 500)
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
	hub, tablet, text := newFixture(t), newFixture(t), buildIncompressibleText(1, 500)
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
	stampsOffset := len(stored.Payload) - len(splitPayload("", 0, stored.Payload).Stamps)
	hub.replacePayload("planted", append(stored.Payload[:stampsOffset], splitPayload("", 0, earlier.Payload).Stamps...))

	documents, _ := sendDeltas(t, hub.Handle, tablet.Handle, DeltaOptions{Base: base})
	requireEqual(t, "entry with the wrong stamp", documents[0], Incoming{ID: "planted"})
	require.NoError(t, mergeIncoming(t, tablet.Handle, documents[1], true).Err)
	require.NoError(t, copyDocument(t, hub.Handle, tablet.Handle, "planted", true).Err)
	for _, id := range []string{"planted", "intact"} {
		requireEqual(t, "bodies of "+id, tablet.listLiveTexts(id), []string{"2" + text + "2"})
	}
}

func TestDeltaAppliesOnlyToWhatItsSenderMayRead(t *testing.T) {
	hub, tablet, text := newFixture(t), newFixture(t), buildIncompressibleText(1, 500)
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
	hub, tablet := newFixture(t), newFixture(t)
	for _, id := range []string{"first", "second"} {
		for _, text := range []string{"created", "edited"} {
			base := hub.db.DurableSequence()
			hub.put(id, text, "crew")
			mergeDeltas(t, hub, tablet, DeltaOptions{Base: base, PeerDocumentCount: 1})
		}
		requireEqual(t, "bodies", tablet.listLiveTexts(id), []string{"edited"})
	}
}
