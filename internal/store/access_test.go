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
		{"forward into a third channel", depotAccess, []string{"other"}, []string{"third"}, ErrForbidden},
		{"forward into own channel", depotAccess, []string{"other"}, []string{"crew"}, ErrForbidden},
	} {
		t.Run(test.name, func(t *testing.T) {
			hub, device := newFixture(t), newFixture(t)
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

func TestSubscribedNodeRefusesANewDocumentThatNoServerCanAuthorize(t *testing.T) {
	for subscribed, expected := range map[string]error{"depot": nil, "foreign-depot": ErrForbidden} {
		f := newFixture(t)
		require.NoError(t, f.db.SetSubscription([]string{subscribed}))
		_, err := writeEdit(f.db.WithAccess(crewAccess), newEdit("write-only", noParent, "1", "depot"))
		require.ErrorIs(t, err, expected)
		_, err = writeEdit(f.db.WithAccess(crewAccess), newEdit("readable", noParent, "1", "crew", "depot"))
		require.NoError(t, err)
	}
}

func TestUntrustedTransferIsValidated(t *testing.T) {
	hub, device := newFixture(t), newFixture(t)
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
