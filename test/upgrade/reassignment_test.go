//go:build upgrade

package upgrade

import (
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/require"
)

// runAroundUpgrade runs test twice. Its callback connects the fleet and upgrades the servers, in either order.
func runAroundUpgrade(t *testing.T, test func(t *testing.T, f *fleet, connectAndUpgrade func(waitUntilMerged func()))) {
	t.Parallel()
	for name, isMergedByRelease := range map[string]bool{"merged by the release": true, "merged after the upgrade": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t)
			test(t, f, func(waitUntilMerged func()) {
				if isMergedByRelease {
					f.setOnline(true)
					waitUntilMerged()
				}
				f.upgradeServers()
				f.setOnline(true)
				waitUntilMerged()
			})
		})
	}
}

func (f *fleet) countLeaves(n *cluster.Node, id string) int {
	leaves, _ := n.Client().GetLeaves(f.t.Context(), database, id) // A removed document has none.
	return len(leaves)
}

// The release reassigns a document that a tablet edits offline.
func TestReassignmentHoldsAcrossTheUpgrade(t *testing.T) { runAroundUpgrade(t, checkReassignmentHolds) }

func checkReassignmentHolds(t *testing.T, f *fleet, connectAndUpgrade func(waitUntilMerged func())) {
	const id = "moved"
	hub, peerHub, tablet := f.getNode("hub-1"), f.getNode("hub-2"), f.getNode("tablet-1")
	fork := f.writeRevisions(hub, true, newEdit(id, ""))
	f.waitUntilConverged()
	f.setOnline(false)
	f.writeRevisions(tablet, true, newEdit(id, f.writeRevisions(tablet, true, newEdit(id, fork))))
	moved := f.writeRevisions(hub, true, revision{ID: id, Revision: fork, Channels: []string{otherChannel}})
	delete(f.expected, id)
	connectAndUpgrade(func() {
		for name, expectedCount := range map[string]int{"hub-1": 2, "hub-2": 2, "tablet-2": 2, "depot-1": 0, "depot-2": 0, "tablet-1": 0} {
			require.WaitUntil(t, name+" has the expected leaves", func() bool { return f.countLeaves(f.getNode(name), id) == expectedCount })
		}
	})

	require.NoError(t, peerHub.Stop(t.Context()))
	if output, err := exec.Command(currentBinary, "check", "--data", peerHub.Config.Data).CombinedOutput(); err != nil {
		t.Fatalf("coppice check: %v\n%s", err, output)
	}
	require.NoError(t, peerHub.Start(t.Context()))
	isListedOnlyForNewCrew := func() bool {
		return f.countListedConflicts(peerHub, id, otherChannel) == 1 && f.countListedConflicts(peerHub, id, sharedChannel) == 0
	}
	require.WaitUntil(t, "hub-2 lists the conflict only for the new crew", isListedOnlyForNewCrew)
	require.WaitUntil(t, "hub-2 accepts an edit", func() bool {
		edit := revision{ID: id, Revision: moved, Channels: []string{otherChannel}}
		return peerHub.Client().DoJSON(t.Context(), http.MethodPut, client.JoinPath(database, id), edit, new(any)) == nil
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

func TestUpgradedHubListsAnEarlierDeleteConflict(t *testing.T) {
	runAroundUpgrade(t, checkDeleteConflictIsListed)
}

func checkDeleteConflictIsListed(t *testing.T, f *fleet, connectAndUpgrade func(waitUntilMerged func())) {
	const id = "cancelled"
	hub, peerHub, tablet := f.getNode("hub-1"), f.getNode("hub-2"), f.getNode("tablet-1")
	fork := f.writeRevisions(hub, true, newEdit(id, ""))
	f.waitUntilConverged()
	f.setOnline(false)
	f.writeRevisions(tablet, true, newEdit(id, fork))
	f.writeRevisions(hub, true, revision{ID: id, Revision: fork, Deleted: true, Channels: []string{sharedChannel}})
	connectAndUpgrade(func() {
		for _, n := range []*cluster.Node{hub, peerHub, tablet} {
			require.WaitUntil(t, n.Name+" lists the delete conflict", func() bool {
				return f.countLeaves(n, id) == 2 && f.countListedConflicts(n, id, sharedChannel) == 1
			})
		}
	})
}

// A tablet of the release creates orders and hands them over, before and after the depot has them or is upgraded.
func TestTabletDropsItsHandoversAcrossTheUpgrade(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	depot, tablet := f.getNode("depot-1"), f.getNode("tablet-1")
	var orders []revision
	// Each step creates orders, of which it and each later step moves one.
	const stepCount = 5
	runStep := func(step int) {
		for moveStep := step; moveStep < stepCount; moveStep++ {
			order := newEdit(fmt.Sprint("created-", step, "-moved-", moveStep), "")
			order.Attachments = map[string]attachment{"photo": {"image/jpeg", generateBytes(20 << 10)}}
			order.Revision = f.writeRevisions(tablet, true, order)
			orders = append(orders, order)
		}
		for _, order := range orders {
			if strings.HasSuffix(order.ID, fmt.Sprint(step)) {
				order.Channels = []string{otherChannel}
				f.writeRevisions(tablet, true, order)
			}
		}
	}
	runStep(0)
	f.waitUntilConverged()
	f.restartWith(f.getNode("hub-1"), currentBinary)
	f.restartWith(f.getNode("hub-2"), currentBinary)
	runStep(1)
	_ = tablet.Client().Sync(t.Context(), database) // The refused depot cannot report that it has caught up.
	require.NoError(t, tablet.Client().SetOnline(t.Context(), false))
	runStep(2)
	f.restartWith(depot, currentBinary)
	f.restartWith(f.getNode("depot-2"), currentBinary)
	require.NoError(t, tablet.Client().SetOnline(t.Context(), true))
	runStep(3)
	f.waitUntilConverged()
	require.NoError(t, tablet.Client().SetOnline(t.Context(), false))
	runStep(4)
	f.restartWith(tablet, currentBinary)
	f.setOnline(true)
	f.waitUntilConverged()
}
