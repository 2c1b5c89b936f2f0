//go:build upgrade

package upgrade

import (
	"net/http"
	"os/exec"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/require"
)

// The release reassigns a document that a tablet edits offline. Only hub-1 is upgraded when the two meet.
func TestReassignmentHoldsInAMixedFleet(t *testing.T) {
	t.Parallel()
	const id = "moved"
	f := startFleet(t)
	hub, releaseHub, tablet := f.getNode("hub-1"), f.getNode("hub-2"), f.getNode("tablet-1")
	fork := f.writeRevisions(hub, true, newEdit(id, ""))
	f.waitUntilConverged()
	f.setOnline(false)
	f.writeRevisions(tablet, true, newEdit(id, f.writeRevisions(tablet, true, newEdit(id, fork))))
	moved := f.writeRevisions(hub, true, revision{ID: id, Revision: fork, Channels: []string{otherChannel}})
	delete(f.expected, id)
	f.upgradeNode(hub, false)

	countLeaves := func(n *cluster.Node) int {
		leaves, _ := n.Client().GetLeaves(t.Context(), database, id) // A removed document has none.
		return len(leaves)
	}
	for name, expectedCount := range map[string]int{"hub-1": 2, "hub-2": 2, "tablet-2": 2, "depot-1": 0, "depot-2": 0, "tablet-1": 0} {
		require.WaitUntil(t, name+" has the expected leaves", func() bool { return countLeaves(f.getNode(name)) == expectedCount })
	}

	// The release has indexed the conflict by the channels of its leaves. The next change corrects that.
	f.upgradeNode(releaseHub, false)
	require.NoError(t, releaseHub.Stop(t.Context()))
	if output, err := exec.Command(currentBinary, "check", "--data", releaseHub.Config.Data).CombinedOutput(); err != nil {
		t.Fatalf("coppice check: %v\n%s", err, output)
	}
	require.NoError(t, releaseHub.Start(t.Context()))
	require.WaitUntil(t, "hub-2 accepts an edit", func() bool {
		edit := revision{ID: id, Revision: moved, Channels: []string{otherChannel}}
		return releaseHub.Client().DoJSON(t.Context(), http.MethodPut, client.JoinPath(database, id), edit, new(any)) == nil
	})
	for channel, isExpected := range map[string]bool{sharedChannel: false, otherChannel: true} {
		var page struct {
			Rows []struct {
				ID string `json:"id"`
			} `json:"rows"`
		}
		f.sendRequest(releaseHub, http.MethodGet, client.JoinPath(database, "_conflicts")+"?channel="+channel, nil, &page)
		var ids []string
		for _, row := range page.Rows {
			ids = append(ids, row.ID)
		}
		if slices.Contains(ids, id) != isExpected {
			t.Errorf("the conflicts of %s are %q, expected %q among them: %v", channel, ids, id, isExpected)
		}
	}
}
