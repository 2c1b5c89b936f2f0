package node_test

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func TestRefusedIDsOfOneDeviceTakeBoundedMemory(t *testing.T) {
	knownbug.ExpectFailure(t, 82, "bytes of refused ids")
	const maxBytes = 16 << 20
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.grants["token"] = store.Access{Name: "tablet", Tier: store.TierDevice, Read: []string{"crew"}, Write: []string{"crew"}}
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}, Token: "token", Manual: true})
		edits := make([]store.Edit, maxBytes/document.MaxIDBytes+1)
		for index := range edits {
			edits[index] = store.Edit{ID: fmt.Sprintf("%0*d", document.MaxIDBytes, index), Body: []byte(`{"channels":["other"]}`), Channels: []string{"other"}}
		}
		_, err := tablet.getHandle().Write(edits)
		require.NoError(t, err)
		_, _ = tablet.Sync(t.Context(), databaseName, nil) // The hub refuses every document.
		devices, err := hub.Devices(databaseName)
		require.NoError(t, err)
		if heldBytes := devices[0].DeferredCount * document.MaxIDBytes; heldBytes > maxBytes {
			t.Errorf("the hub's session held %d bytes of refused ids, expected at most %d", heldBytes, maxBytes)
		}
	})
}
