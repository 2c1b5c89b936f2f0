package node_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// An earlier session may have ended between staging the last body and receiving the state.
func TestDocumentWithEveryBodyStagedArrivesWithItsPaths(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}, Manual: true})
		var edits []store.Edit
		var bodies []store.StagedBody
		for index := range byte(30) {
			content := make([]byte, store.MaxTransferBodyBytes/40)
			_, _ = rand.Read(content)
			body := fmt.Appendf(nil, `{"channels":["crew"],"text":"%x"}`, content)
			path := []revtree.RevisionID{revtree.NewHashedRevisionID(2, [16]byte{index}), revtree.NewHashedRevisionID(1, [16]byte{index})}
			edits = append(edits, store.Edit{ID: "wide", Body: body, Channels: []string{"crew"}, Path: path})
			bodies = append(bodies, store.StagedBody{Revision: path[0], Body: body})
		}
		_, err := hub.getHandle().Write(edits)
		require.NoError(t, err)
		require.NoError(t, tablet.getHandle().StageBodies("wide", bodies))
		if result := tablet.sync(); result.BytesReceived > 20_000 {
			t.Errorf("BytesReceived = %d, expected no body", result.BytesReceived)
		}
		require.NoError(t, tablet.getHandle().View("wide", func(document *store.Document) error {
			for _, edit := range edits {
				if path := document.State.Path(edit.Path[0]); !slices.Equal(path, edit.Path) {
					return fmt.Errorf("path = %v, expected %v", path, edit.Path)
				}
			}
			return nil
		}))
	})
}
