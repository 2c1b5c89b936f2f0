package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// The id of an imported revision is not the hash of its content, so a server cannot verify it.
func TestRoamingTabletDoesNotRewriteImportedDocuments(t *testing.T) {
	for name, channels := range map[string][]string{"foreign": {"visitor"}, "formerly local": {"local", "visitor"}} {
		t.Run(name, func(t *testing.T) {
			runFleetTest(t, func(t *testing.T, f *fleet) {
				hub, _ := f.addHubPair()
				f.addSubscriber("depot", node.RoleDepot, "hub-a", []string{"local"}, nil)
				visitor := []string{"visitor"}
				f.setGrant("tablet", channels, channels)
				tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("depot", "hub-a"), Channels: visitor, Token: "tablet", Manual: true})
				var path []revtree.RevisionID
				for index, channel := range channels {
					path = append([]revtree.RevisionID{revtree.NewHashedRevisionID(uint64(index+1), [16]byte{1})}, path...)
					results, err := hub.getHandle().Write([]store.Edit{{ID: "order", Path: path, Channels: []string{channel}, Body: []byte(`{"channels":["` + channel + `"]}`)}})
					require.NoError(t, err)
					require.NoError(t, results[0].Err)
					waitUntilQuiescent()
				}
				sequence := hub.getDatabase().DurableSequence()
				for range 4 {
					tablet.sync()
					waitUntilQuiescent()
				}
				tablet.requireGenerations("order", uint64(len(channels)))
				if actual := hub.getDatabase().DurableSequence(); actual != sequence {
					t.Errorf("the hub's sequence is %d after syncs without an edit, expected %d", actual, sequence)
				}
			})
		})
	}
}
