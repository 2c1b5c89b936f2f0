package node_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/require"
)

func TestFurtherLinksDoNotReplaceTheSourceOfRevocations(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		depot := f.add("depot", node.RoleDepot, node.Link{Upstreams: buildURLs("hub")})
		setLink := func(link node.Link, expectedSource string) {
			t.Helper()
			link.Upstreams = buildURLs("other")
			require.NoError(t, depot.SetLink(link))
			for range 2 {
				if source := depot.AuthStatus().Source; source != expectedSource {
					t.Fatalf("Source = %q after linking %q, expected %q", source, link.Database, expectedSource)
				}
				depot.restartFrom(depot.copyDisk())
			}
		}
		setLink(node.Link{Database: "archive", Manual: true}, databaseName)
		setLink(node.Link{Database: "billing"}, databaseName)
		setLink(node.Link{Database: "stock", AuthSource: true}, "stock")
		require.ErrorIs(t, depot.SetLink(node.Link{Database: "billing", Upstreams: buildURLs("other"), AuthSource: true}), node.ErrInvalidRequest)
	})
}
