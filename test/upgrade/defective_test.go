//go:build upgrade

package upgrade

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/require"
)

// Each hub accepts one revision while they are apart. Their repair reaches the tablets of the release.
func TestMixedFleetAgreesOnUnusualRevisionIDs(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	f.upgradeServers()
	f.setOnline(false)
	hexadecimal := "1-" + strings.Repeat("f", 32)
	revisionsByID := map[string][2]string{"two-bodies": {hexadecimal, hexadecimal}, "winner-1": {hexadecimal, "1-g"}, "winner-2": {"1-g", hexadecimal}}
	for id, revisions := range revisionsByID {
		for index, revisionID := range revisions {
			f.writeRevisions(f.nodes[index], false, newEdit(id, revisionID))
		}
	}
	f.setOnline(true)
	for id := range revisionsByID {
		var winner revision
		require.WaitUntil(t, "every node has the same two live leaves of "+id, func() bool {
			return !slices.ContainsFunc(f.nodes, func(n *cluster.Node) bool {
				var actual struct {
					Revision  string   `json:"_rev"`
					Conflicts []string `json:"_conflicts"`
					Text      string   `json:"text"`
				}
				err := n.Client().DoJSON(t.Context(), http.MethodGet, client.JoinPath(database, id)+"?conflicts=true", nil, &actual)
				if n == f.nodes[0] {
					winner.Revision, winner.Text = actual.Revision, actual.Text
				}
				return err != nil || len(actual.Conflicts) != 1 || actual.Revision != winner.Revision || actual.Text != winner.Text
			})
		})
		if expected := f.expected[id].leaves[hexadecimal].Text; id != "two-bodies" && winner.Text != expected {
			t.Errorf("%s: the winner has the text %q, expected %q, that of CouchDB's winner", id, winner.Text, expected)
		}
	}
}
