package store

import (
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/test/require"
)

// The forwarder attributes to the creator a move to "crew", with the counters of the first hub and the parent that it knows.
func TestUnlistedForwarderMovesNoCreationOutOfAChannelThatItCannotRead(t *testing.T) {
	for name, test := range map[string]struct{ isParentKnown, usesLaggingHub bool }{
		"child of the creation": {true, false}, "copied counters": {false, false}, "hub without the document": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			hub, peer := newHub(t), newHub(t)
			creator := SenderRights{Access: Access{Name: "tablet", Read: []string{"crew"}, Write: []string{"crew", "reports"}}}
			parent, err := writeEdit(hub.db.WithAccess(creator.Access), newEdit("a", noParent, "secret", "reports"))
			require.NoError(t, err)
			if !test.isParentKnown {
				parent = parsePath(t, "1-guessed")[0]
			}
			if !test.usesLaggingHub {
				pullDocument(t, hub, peer, "a")
			}
			edit, state := buildStockCorrection(parent), new(revtree.State)
			transfer, err := revtree.DecodeTransfer(buildDefectiveTransfer(edit, hub.getVersionVector("a")).Transfer)
			require.NoError(t, err)
			_, err = state.MergeTransfer(transfer, revtree.Options{DocumentID: "a", Writer: 8})
			require.NoError(t, err)
			state.SetRouting(routing.State{Requests: []routing.Assignment{
				{Channels: []string{"reports"}}, {Number: 1, Source: []string{"reports"}, Channels: edit.Channels, Revision: edit.Path[0].RoutingRevision()},
			}})
			encoded, err := revtree.AppendTransfer(nil, state, nil, revtree.TransferOptions{})
			require.NoError(t, err)
			forwarded := peer.db.newReplayHandle(creator.limitTo(Access{Name: "depot", Read: []string{"crew"}, WriteAll: true}))
			err = mergeIncoming(t, forwarded, Incoming{ID: "a", Transfer: encoded}, false).Err
			if test.usesLaggingHub { // The forged document is another creation, which merges with the real one on neither hub.
				require.NoError(t, err)
				readRouting := func(f *fixture) (stored routing.State) {
					require.NoError(t, f.View("a", func(d *Document) error { stored = d.State.Routing(); return nil }))
					return stored
				}
				requireEqual(t, "HaveDistinctCreations", routing.HaveDistinctCreations(readRouting(hub), readRouting(peer)), true)
				return
			}
			require.ErrorIs(t, err, ErrForbidden)
			pullDocument(t, hub, peer, "a")
			peer.requireCurrentChannels("a", "reports")
		})
	}
}
