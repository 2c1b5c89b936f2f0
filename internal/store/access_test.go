package store

import (
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

var crewAccess = Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew", "depot"}}

func TestUnreadableDocumentLooksMissing(t *testing.T) {
	f := newFixture(t)
	edit := newEdit("secret", noParent, "1", "depot")
	edit.Attachments = []revtree.Attachment{f.putBlob("photo", "pixels")}
	revisions := []revtree.RevisionID{f.apply(edit)}
	entry := scanAll(t, f.Handle, "")[0]
	h := f.db.WithAccess(crewAccess)

	require.ErrorIs(t, h.View("secret", nil), ErrNotFound)
	_, err := h.OpenAttachment("secret", edit.Attachments[0].SHA256)
	require.ErrorIs(t, err, ErrNotFound)
	_, err = h.Resolve("secret", revisions, Edit{Parent: revisions[0]})
	require.ErrorIs(t, err, ErrNotFound)
	_, err = h.Scan(ScanOptions{Cursors: []Cursor{{Channel: "depot"}}})
	require.ErrorIs(t, err, ErrForbidden)
	_, err = h.ListConflicts("depot", "", 1)
	require.ErrorIs(t, err, ErrForbidden)
	requireEqual(t, "feed", scanAll(t, h, ""), nil)
	requireEqual(t, "feed with an empty grant", scanAll(t, f.db.WithAccess(Access{Read: []string{""}}), ""), nil)

	diffs, err := h.DiffRevisions([]RevisionsRequest{{ID: "secret", Revisions: revisions}})
	require.NoError(t, err)
	requireEqual(t, "diff", diffs[0], RevisionsDiff{Missing: revisions})
	comparisons, err := h.CompareOffers([]Offer{{ID: "secret"}})
	require.NoError(t, err)
	requireEqual(t, "holding", comparisons[0], OfferComparison{})
	require.NoError(t, h.ReadBodies("secret", revisions, func(_ revtree.RevisionID, body []byte) bool {
		requireEqual(t, "body", body, nil)
		return true
	}))

	f.put("own", "1", "crew")
	for _, id := range []string{"secret", "absent"} {
		for _, scope := range [][]string{nil, {"depot"}} {
			request := TransferRequest{ID: id, LocalityKey: entry.LocalityKey, Sequence: entry.Sequence}
			requireEqual(t, "transfer", readTransfer(t, h, request, scope), Transfer{})
		}
	}
	_, err = h.OpenAttachment("own", edit.Attachments[0].SHA256)
	require.ErrorIs(t, err, ErrNotFound)
}

func TestWriteRulesApplyToEditsAndMerges(t *testing.T) {
	depotAccess := Access{Name: "depot", Read: []string{"crew"}, WriteAll: true}
	for _, test := range []struct {
		name     string
		access   Access
		history  []string // one stored edit per channel
		channels []string
		expected error
	}{
		{"create in granted channels", crewAccess, nil, []string{"crew", "depot"}, nil},
		{"create without a channel", crewAccess, nil, nil, ErrForbidden},
		{"create in a foreign channel", crewAccess, nil, []string{"crew", "other"}, ErrForbidden},
		{"edit after reassignment", crewAccess, []string{"crew", "other"}, []string{"other"}, nil},
		{"reassign to a foreign channel", crewAccess, []string{"crew"}, []string{"other"}, ErrForbidden},
		{"pull in a foreign document", crewAccess, []string{"depot"}, []string{"crew"}, ErrForbidden},
		{"edit with a read grant only", Access{Read: []string{"crew"}}, []string{"crew"}, []string{"crew"}, ErrForbidden},
		{"forward a foreign document", depotAccess, []string{"other"}, []string{"other"}, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			hub, device := newHub(t), newFixture(t)
			var parent revtree.RevisionID
			for _, channel := range test.history {
				parent = hub.put("a", channel, channel)
				copyDocument(t, hub.Handle, device.Handle, "a", true)
			}
			edit := newEdit("a", parent, "edit", test.channels...)
			device.apply(edit)
			h := hub.db.WithAccess(test.access)
			require.ErrorIs(t, copyDocument(t, device.Handle, h, "a", false).Err, test.expected)
			if test.expected == nil {
				edit.Parent = hub.getLeaves("a")[0]
			}
			_, err := writeEdit(h, edit)
			require.ErrorIs(t, err, test.expected)
			if test.expected != nil {
				requireEqual(t, "UpdateSequence", int(hub.db.Info().UpdateSequence), len(test.history))
			}
		})
	}
}

func TestDeleteConflictPermitsNoUngrantedChannel(t *testing.T) {
	hub := newHub(t)
	hub.put("a", "1", "crew")
	tablet := newSubscriber(t, hub, "crew")
	tablet.deleteWinner("a")
	edited := hub.put("a", "2", "crew")
	require.NoError(t, copyDocument(t, tablet.Handle, hub.Handle, "a", false).Err)
	_, err := writeEdit(hub.db.WithAccess(crewAccess), newEdit("a", edited, "3", "crew", "office"))
	require.ErrorIs(t, err, ErrForbidden)
}

func TestDeletionOfOneBranchNamesNoUngrantedChannel(t *testing.T) {
	hub := newHub(t)
	hub.put("a", "1", "crew")
	tablet := newSubscriber(t, hub, "crew")
	branch := tablet.put("a", "tablet", "crew")
	hub.put("a", "hub", "crew")
	require.NoError(t, copyDocument(t, tablet.Handle, hub.Handle, "a", false).Err)
	for _, test := range []struct {
		channel  string
		expected error
	}{{"office", ErrForbidden}, {"crew", nil}} {
		deletion := newEdit("a", branch, "deleted", test.channel)
		deletion.Deleted = true
		_, err := writeEdit(hub.db.WithAccess(crewAccess), deletion)
		require.ErrorIs(t, err, test.expected)
	}
}

func TestWriterThatCannotReadADocumentDoesNotMoveIt(t *testing.T) {
	for _, channel := range []string{"third", "crew"} {
		hub := newHub(t)
		parent := hub.put("a", "1", "foreign")
		device, server := newSubscriber(t, hub, "foreign"), hub.db.WithAccess(depotAccess)
		_, err := writeEdit(server, newEdit("a", parent, "direct", channel))
		require.ErrorIs(t, err, ErrForbidden)
		device.put("a", "pushed", channel)
		require.ErrorIs(t, copyDocument(t, device.Handle, server, "a", false).Err, ErrForbidden)
		hub.requireCurrentChannels("a", "foreign")
		requireEqual(t, "feed of the requested channel", scanAll(t, hub.Handle, channel), nil)
		requireEqual(t, "transfer", readTransfer(t, server, TransferRequest{ID: "a"}, nil), Transfer{})
	}
}

func TestDepotUploadsACreationInAChannelThatNeitherItNorTheAuthorReads(t *testing.T) {
	hub, depot := newHub(t), newDepot(t)
	_, err := writeEdit(depot.db.WithAccess(crewAccess), newEdit("a", noParent, "1", "depot"))
	require.NoError(t, err)
	require.NoError(t, copyDocument(t, depot.Handle, hub.db.WithAccess(depotAccess), "a", false).Err)
	hub.requireCurrentChannels("a", "depot")
}

// The error must not tell whether the document has an attachment of that name.
func TestOutsidersStubIsRefusedAlikeWhetherOrNotItMatches(t *testing.T) {
	hub := newHub(t)
	edit := newEdit("a", noParent, "1", "foreign")
	edit.Attachments = []revtree.Attachment{hub.putBlob("photo", "pixels")}
	first := hub.apply(edit)
	for _, name := range []string{"photo", "absent"} {
		probe := newEdit("a", noParent, name, "crew")
		probe.Path, probe.AttachmentStubs = append(parsePath(t, "2-"+name), first), []AttachmentStub{{Name: name}}
		_, err := writeEdit(hub.db.WithAccess(crewAccess), probe)
		require.ErrorIs(t, err, ErrForbidden)
	}
}

func TestUntrustedTransferIsValidated(t *testing.T) {
	hub, device := newHub(t), newFixture(t)
	device.isDamaged = true
	for id, body := range map[string]string{"malformed": `{"channels":["crew"]`, "mislabelled": `{"channels":["other"]}`} {
		device.apply(Edit{ID: id, Path: parsePath(t, "1-a"), Body: []byte(body), Channels: []string{"crew"}})
		for _, access := range []Access{crewAccess, {Read: []string{"crew"}, WriteAll: true}} {
			requireEqual(t, id+" is refused", copyDocument(t, device.Handle, hub.db.WithAccess(access), id, false).Err != nil, true)
		}
	}
	require.ErrorIs(t, mergeIncoming(t, hub.Handle, Incoming{ID: "a", Transfer: []byte{1, 2, 3}}, false).Err, revtree.ErrInvalidEncoding)
	require.ErrorIs(t, mergeIncoming(t, hub.Handle, Incoming{ID: "a", Removal: &Removal{Confirmed: true}}, false).Err, ErrForbidden)
	requireEqual(t, "Info", hub.db.Info(), Info{})
}

func TestLocalDocumentsAreNamespaced(t *testing.T) {
	f := newFixture(t)
	handles := []*Handle{f.Handle, f.db.WithAccess(Access{}), f.db.WithAccess(Access{Name: "a"}), f.db.WithAccess(Access{Name: "ab"})}
	for index, h := range handles {
		require.NoError(t, h.PutLocal("id", []byte("{}"), uint64(index)))
	}
	for index, h := range handles {
		body, version, err := h.GetLocal("id")
		require.NoError(t, err)
		requireEqual(t, "body", string(body), "{}")
		requireEqual(t, "version", version, uint64(index))
		require.NoError(t, h.DeleteLocal("id"))
		require.ErrorIs(t, h.DeleteLocal("id"), ErrNotFound)
	}
	requireEqual(t, "Info", f.db.Info(), Info{})
}
