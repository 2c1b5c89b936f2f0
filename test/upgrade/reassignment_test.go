//go:build upgrade

package upgrade

import (
	"net/http"
	"os/exec"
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

	// The release has indexed the conflict by the channels of its leaves. The migration corrects that.
	f.upgradeNode(releaseHub, false)
	require.NoError(t, releaseHub.Stop(t.Context()))
	if output, err := exec.Command(currentBinary, "check", "--data", releaseHub.Config.Data).CombinedOutput(); err != nil {
		t.Fatalf("coppice check: %v\n%s", err, output)
	}
	require.NoError(t, releaseHub.Start(t.Context()))
	isListedOnlyForNewCrew := func() bool {
		return f.countListedConflicts(releaseHub, id, otherChannel) == 1 && f.countListedConflicts(releaseHub, id, sharedChannel) == 0
	}
	require.WaitUntil(t, "hub-2 lists the conflict only for the new crew", isListedOnlyForNewCrew)
	require.WaitUntil(t, "hub-2 accepts an edit", func() bool {
		edit := revision{ID: id, Revision: moved, Channels: []string{otherChannel}}
		return releaseHub.Client().DoJSON(t.Context(), http.MethodPut, client.JoinPath(database, id), edit, new(any)) == nil
	})
	if !isListedOnlyForNewCrew() {
		t.Errorf("after an edit, hub-2 does not list %q only for %s", id, otherChannel)
	}
}

// countListedConflicts returns the number of rows of id in the conflicts of channel, or -1 if the request fails.
func (f *fleet) countListedConflicts(n *cluster.Node, id, channel string) (rowCount int) {
	var page struct {
		Rows []struct {
			ID string `json:"id"`
		} `json:"rows"`
	}
	if n.Client().DoJSON(f.t.Context(), http.MethodGet, client.JoinPath(database, "_conflicts")+"?channel="+channel, nil, &page) != nil {
		return -1
	}
	for _, row := range page.Rows {
		if row.ID == id {
			rowCount++
		}
	}
	return rowCount
}

// Hub-2 stores a delete conflict before its upgrade.
func TestUpgradedHubListsAnEarlierDeleteConflict(t *testing.T) {
	t.Parallel()
	const id = "cancelled"
	f := startFleet(t)
	hub, releaseHub, tablet := f.getNode("hub-1"), f.getNode("hub-2"), f.getNode("tablet-1")
	fork := f.writeRevisions(hub, true, newEdit(id, ""))
	f.waitUntilConverged()
	f.setOnline(false)
	f.writeRevisions(tablet, true, newEdit(id, fork))
	f.writeRevisions(hub, true, revision{ID: id, Revision: fork, Deleted: true, Channels: []string{sharedChannel}})
	f.upgradeNode(hub, false)
	require.WaitUntil(t, "hub-2 has the state of the conflict", func() bool {
		leaves, _ := releaseHub.Client().GetLeaves(t.Context(), database, id)
		return len(leaves) == 2 && f.countListedConflicts(hub, id, sharedChannel) == 1
	})
	f.upgradeNode(releaseHub, false)
	require.WaitUntil(t, "hub-2 lists the delete conflict", func() bool { return f.countListedConflicts(releaseHub, id, sharedChannel) == 1 })
}
