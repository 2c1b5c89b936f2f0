package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestInvalidStoredLinkLeavesDocumentsAccessible(t *testing.T) {
	tablet := newFleet(t).add("tablet", node.RoleTablet, node.Link{})
	tablet.edit("offline", "crew")
	require.NoError(t, tablet.getDatabase().PutMetadata(store.MetadataEntry{
		Key: "link/settings", Value: []byte(`{"database":"orders","upstreams":["http://hub"]}`),
	}))
	tablet.stop()
	tablet.start()
	tablet.requireDocumentCount(1)
	if links := tablet.Links(); len(links) > 0 {
		t.Fatalf("Links() = %v, expected none", links)
	}
}
