package faults

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/clustertest"
)

// waitForWinner waits until "order" has the winner expected on n, or is missing if that is "".
func waitForWinner(t *testing.T, n *cluster.Node, expected string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		winner, err := n.Client().GetWinner(t.Context(), database, "order")
		if err != nil && remote.GetStatusCode(err) != http.StatusNotFound {
			return err
		}
		if winner.Revision != expected {
			return fmt.Errorf("%s has the winner %q, expected %q", n.Name, winner.Revision, expected)
		}
		return nil
	})
}

// Only the nodes that hide the order still hold it when the hubs return.
func TestHiddenEditSurvivesCrashesAndTheLossOfItsOnlyVisibleCopy(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t)
	fleet, err := c.AddFleet(cluster.Topology{Database: database, HubCount: 2, DepotCount: 2, TabletCount: 1})
	requireNoError(t, err)
	narrow, wide, tablet := fleet.Depots[0], fleet.Depots[1], fleet.Tablets[0]
	wide.Config.Links[0].Channels = append(wide.Config.Links[0].Channels, narrow.Config.Links[0].Channels...)
	for index, depot := range fleet.Depots {
		depot.Config.Links[0].Upstreams = cluster.ListAdminURLs(fleet.Hubs[0], fleet.Depots[1-index])
	}
	requireNoError(t, c.Start(t.Context()))
	revision, err := fleet.Hubs[0].Client().PutDocument(t.Context(), database, "order", "", map[string]any{"channels": []string{"crew-1"}})
	requireNoError(t, err)
	for _, n := range c.Nodes() {
		waitForWinner(t, n, revision)
	}

	requireNoError(t, errors.Join(fleet.Hubs[0].Kill(), fleet.Hubs[1].Kill()))
	revision, err = tablet.Client().PutDocument(t.Context(), database, "order", revision, map[string]any{"channels": []string{"crew-2"}})
	requireNoError(t, err)
	waitForWinner(t, wide, revision)
	waitForWinner(t, narrow, "")
	waitForWinner(t, tablet, "")

	requireNoError(t, errors.Join(tablet.Kill(), narrow.Kill(), wide.Kill(), os.RemoveAll(wide.Config.Data)))
	requireNoError(t, c.Start(t.Context()))
	waitForWinner(t, fleet.Hubs[1], revision)
}
