package store

import (
	"testing"

	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// The tablet has built the push before its later edits, which reach the hub first and without fingerprints.
func TestDelayedPushAddsNoConflictOnAHubThatLacksFingerprints(t *testing.T) {
	knownbug.ExpectFailure(t, 1697, "live bodies after the delayed push = [edit 2 first]")
	push, tablet := newStaleRecord(t)
	hub := newHub(t)
	require.NoError(t, mergeIncoming(t, hub.Handle, Incoming{ID: "order", Transfer: readTransfer(t, tablet.Handle, TransferRequest{ID: "order"}, nil).Data}, false).Err)
	require.NoError(t, mergeIncoming(t, hub.Handle, Incoming{ID: "order", Transfer: push.Transfer}, false).Err)
	bodies := hub.listLiveTexts("order")
	pullDocument(t, hub, tablet, "order")
	pullDocument(t, tablet, hub, "order")
	requireEqual(t, "live bodies after the next sync", hub.listLiveTexts("order"), []string{"edit 2"})
	requireEqual(t, "live bodies after the delayed push", bodies, []string{"edit 2"})
}
