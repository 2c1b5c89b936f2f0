package store

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

// A tablet that has changed from "crew" to "other" brings a tombstone to a hub that lacks the document.
func TestCarriedTombstoneGivesTheNewCrewNothing(t *testing.T) {
	for _, body := range []string{`{"note":"only for crew"}`, "{}"} {
		first, second := newServerFixture(t, ProfileServer), newServerFixture(t, ProfileServer)
		first.put("a", "1", "crew")
		editor := newSubscriber(t, first, "crew")
		first.apply(Edit{ID: "a", Parent: first.getLeaves("a")[0], Deleted: true, Body: []byte(body)})
		carrier := newSubscriber(t, first, "crew")
		require.ErrorIs(t, copyDocument(t, carrier.Handle, second.db.WithAccess(buildCrewAccess("other")), "a", false).Err, ErrForbidden)

		// Each hub merges the state that the other had during the partition.
		transfer := readTransfer(t, second.Handle, TransferRequest{ID: "a"}, nil)
		require.NoError(t, copyDocument(t, first.Handle, second.Handle, "a", true).Err)
		if transfer.Data != nil {
			require.NoError(t, mergeIncoming(t, first.Handle, Incoming{ID: "a", Transfer: transfer.Data}, true).Err)
		}
		editor.put("a", "offline", "crew")
		for _, hub := range []*fixture{first, second} {
			hub.requireCurrentChannels("a", "crew")
			_, err := writeEdit(hub.db.WithAccess(buildCrewAccess("other")), newEdit("a", noParent, "claim", "other"))
			require.ErrorIs(t, err, ErrForbidden)
			pushDocument(t, editor, hub, "crew")
			hub.requireCurrentChannels("a", "crew")
		}
	}
}
