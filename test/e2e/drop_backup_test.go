package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func TestStatusReportsDropsThatWaitUntilTheNextBackup(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 1, 1, 1)
	require.NoError(t, c.Start(t.Context()))
	hub, tablet := fleet.Hubs[0], fleet.Tablets[0]
	body := fmt.Sprintf(`{"channels":[%q,%q]}`, tablet.Config.Links[0].Channels[0], fleet.Depots[0].Config.Links[0].Channels[0])
	revision := strings.TrimSpace(runOnNode(t, tablet, 0, "put", database, "order", body))
	clustertest.WaitUntil(t, func() error { return hub.Client().DoJSON(t.Context(), http.MethodGet, "/orders/order", nil, nil) })
	runOnNode(t, hub, 0, "put", database, "order", `{"channels":["archive"]}`, "--rev", revision)
	clustertest.WaitUntil(t, func() error { return requireText(runOnNode(t, tablet, 0, "status"), "drops waiting for a backup") })
	expectText(t, runOnNode(t, hub, 0, "status"), "Drops in orders wait for a backup")

	runOnNode(t, hub, 0, "backup", filepath.Join(t.TempDir(), "hub.backup"))
	clustertest.WaitUntil(t, func() error {
		if status := runOnNode(t, hub, 0, "status") + runOnNode(t, tablet, 0, "status"); strings.Contains(status, "for a backup") {
			return fmt.Errorf("the status after a backup is %q, expected no waiting drops", status)
		}
		return nil
	})
}
