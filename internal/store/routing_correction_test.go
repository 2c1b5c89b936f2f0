package store

import (
	"errors"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/test/require"
)

// A handover is the document "a" on a hub, which handoverAccess has moved from "crew" to "next" in the revision move.
type handover struct {
	hub             *fixture
	author          *Handle
	tombstone, move revtree.RevisionID
}

func newHandover(t *testing.T) *handover {
	hub := newHub(t)
	h := &handover{hub: hub, author: hub.db.WithAccess(handoverAccess), tombstone: parsePath(t, "2-deleted")[0]}
	created, err := writeEdit(h.author, newEdit("a", noParent, "created", "crew"))
	require.NoError(t, err)
	require.NoError(t, pushStockEdit(h.author, Edit{ID: "a", Deleted: true, Path: parsePath(t, "2-deleted", "1-branch")}))
	move := newEdit("a", created, "moved", "next")
	move.Attachments = []revtree.Attachment{hub.putBlob("own", "a photo of the author")}
	h.move, err = writeEdit(h.author, move)
	require.NoError(t, err)
	return h
}

// addLaterEdit writes a revision that the author may not read.
func (h *handover) addLaterEdit() revtree.RevisionID {
	edit := newEdit("a", h.move, "later", "next")
	edit.Attachments = []revtree.Attachment{h.hub.putBlob("photo", "a later photo")}
	return h.hub.apply(edit)
}

// buildCorrection returns a write that extends parent, returns the document to "crew" and has a stub for each of stubNames.
func buildCorrection(parent revtree.RevisionID, stubNames ...string) Edit {
	edit := newEdit("a", parent, "corrected", "crew")
	for _, name := range stubNames {
		edit.AttachmentStubs = append(edit.AttachmentStubs, AttachmentStub{Name: name})
	}
	return edit
}

func buildStockCorrection(parent revtree.RevisionID, stubNames ...string) Edit {
	edit := buildCorrection(noParent, stubNames...)
	edit.Path = []revtree.RevisionID{revtree.NewHashedRevisionID(parent.Generation()+1, [16]byte{1}), parent}
	return edit
}

// pushCorrection sends a native state with a child of the move, the hub's counters and a request for "crew".
func (h *handover) pushCorrection(t *testing.T) error {
	edit, state := buildStockCorrection(h.move), new(revtree.State)
	incoming := buildDefectiveTransfer(edit, h.hub.getVersionVector("a"))
	transfer, err := revtree.DecodeTransfer(incoming.Transfer)
	require.NoError(t, err)
	_, err = state.MergeTransfer(transfer, revtree.Options{DocumentID: "a", Writer: 8})
	require.NoError(t, err)
	require.NoError(t, h.hub.View("a", func(d *Document) error {
		pushed, err := routing.ApplyWrite(d.State.Routing(), routing.Write{Revision: edit.Path[0].RoutingRevision(), Channels: edit.Channels})
		require.NoError(t, err)
		state.SetRouting(pushed)
		incoming.Transfer, err = revtree.AppendTransfer(nil, state, nil, revtree.TransferOptions{})
		return err
	}))
	return mergeIncoming(t, h.author, incoming, false).Err
}

func TestAuthorCorrectsItsMove(t *testing.T) {
	for name, correct := range map[string]func(*testing.T, *handover) error{
		"write": func(_ *testing.T, h *handover) error { return pushStockEdit(h.author, buildCorrection(h.move, "own")) },
		"stock": func(_ *testing.T, h *handover) error {
			return pushStockEdit(h.author, buildStockCorrection(h.move, "own"))
		},
		"native": func(t *testing.T, h *handover) error { return h.pushCorrection(t) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHandover(t)
			require.NoError(t, correct(t, h))
			h.hub.requireCurrentChannels("a", "crew")
		})
	}
}

func TestCorrectionRevealsNoLaterEdit(t *testing.T) {
	for name, correct := range map[string]func(*testing.T, *handover, revtree.RevisionID) error{
		"write on a tombstone": func(_ *testing.T, h *handover, _ revtree.RevisionID) error {
			return pushStockEdit(h.author, buildCorrection(h.tombstone))
		},
		"write with a stub": func(_ *testing.T, h *handover, later revtree.RevisionID) error {
			return pushStockEdit(h.author, buildCorrection(later, "photo"))
		},
		"stock push with a stub": func(_ *testing.T, h *handover, later revtree.RevisionID) error {
			return pushStockEdit(h.author, buildStockCorrection(later, "photo"))
		},
		"native push with copied counters": func(t *testing.T, h *handover, _ revtree.RevisionID) error { return h.pushCorrection(t) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHandover(t)
			if err := correct(t, h, h.addLaterEdit()); !errors.Is(err, ErrForbidden) {
				require.NoError(t, err) // The revision is a listed conflict.
			}
			h.hub.requireCurrentChannels("a", "next")
		})
	}
}

func TestAuthorCannotReturnADocumentByOverwritingALaterEdit(t *testing.T) {
	h := newHandover(t)
	if err := pushStockEdit(h.author, buildStockCorrection(h.addLaterEdit())); !errors.Is(err, ErrForbidden) {
		require.NoError(t, err)
	}
	h.hub.requireCurrentChannels("a", "next")
}

func TestAuthorCannotReturnADocumentAfterOverwritingALaterEdit(t *testing.T) {
	h := newHandover(t)
	overwrite := buildStockCorrection(h.addLaterEdit())
	overwrite.Channels = []string{"next"}
	require.NoError(t, pushStockEdit(h.author, overwrite))
	require.ErrorIs(t, pushStockEdit(h.author, buildCorrection(overwrite.Path[0])), ErrForbidden)
	require.NoError(t, pushStockEdit(h.author, buildStockCorrection(overwrite.Path[0])))
	h.move = h.hub.getLeaves("a")[0]
	require.NoError(t, h.pushCorrection(t))
	h.hub.requireCurrentChannels("a", "next")
}

func TestAuthorCorrectsItsMoveAfterItsOwnEditsOnEitherHub(t *testing.T) {
	for name, usesPeer := range map[string]bool{"same hub": false, "peer": true} {
		t.Run(name, func(t *testing.T) {
			hub, peer, tablet := newHub(t), newHub(t), newFixture(t)
			upload := func(server *fixture) {
				require.NoError(t, copyDocument(t, tablet.Handle, server.db.WithAccess(handoverAccess), "a", false).Err)
			}
			hub.put("a", "created", "crew")
			require.NoError(t, copyDocument(t, hub.Handle, tablet.Handle, "a", true).Err)
			tablet.put("a", "moved", "next")
			for _, text := range []string{"uploaded with the move", "uploaded later"} {
				tablet.put("a", text, "next")
				upload(hub)
			}
			if usesPeer {
				pullDocument(t, hub, peer, "a")
				hub = peer
			}
			hub.reopen()
			hub.requireCurrentChannels("a", "next")
			tablet.put("a", "corrected", "crew")
			upload(hub)
			hub.requireCurrentChannels("a", "crew")
		})
	}
}

func TestFormerGrantsMoveNoDocumentToAChannelOfThePresentOnes(t *testing.T) {
	hub := newHub(t)
	former := Access{Name: "tablet", Read: []string{"next"}, Write: []string{"next", "site"}}
	present := Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew", "site"}}
	created, err := writeEdit(hub.db.WithAccess(former), newEdit("a", noParent, "created", "next", "site"))
	require.NoError(t, err)
	h := &handover{hub: hub, move: hub.apply(newEdit("a", created, "dispatched", "next"))}
	h.author = hub.db.WithAccess(present).WithFormerAccess(func() ([]Access, error) { return []Access{former}, nil })
	h.addLaterEdit()
	// The present grants add "crew" to the history, after which the former ones would need no write grant for it.
	for range 2 {
		require.NoError(t, h.pushCorrection(t))
		hub.requireCurrentChannels("a", "next")
	}
}
