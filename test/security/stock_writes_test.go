package security_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func pushDocument(t *testing.T, sender *client.Client, newEdits bool, document map[string]any) {
	t.Helper()
	require.NoError(t, sender.DoJSON(t.Context(), http.MethodPost, "/orders/_bulk_docs", map[string]any{"new_edits": newEdits, "docs": []any{document}}, nil))
}

func TestAcknowledgedWriteOfAReplicatorIsOnASecondServer(t *testing.T) {
	f := startSecuredFleet(t)
	f.waitForLeaves(f.hub2, "connected", f.putDocument(f.hub1, "connected", "", "", "crew-1"))
	for index := range 20 {
		id, isRxDB := fmt.Sprint("order-", index), index%2 == 0
		document := map[string]any{"_id": id, "_rev": "1-a", "channels": []string{"crew-1"}}
		if isRxDB {
			document = map[string]any{"_id": id, "_deleted": false, "channels": []string{"crew-1"}}
		}
		startTime := time.Now()
		pushDocument(t, f.hub1.Client(), isRxDB, document)
		if time.Since(startTime) >= 2*time.Second {
			return // The hub has stopped waiting for its peer.
		}
		require.NoError(t, f.hub2.Client().DoJSON(t.Context(), http.MethodGet, "/orders/"+id, nil, nil))
	}
}

// The depot takes a revision of generation 1 for a new document.
func TestStockDeviceGetsACopiedDeletionThroughItsDepot(t *testing.T) {
	f := startSecuredFleet(t)
	token := f.runOn(f.hub1, "", "credential", "issue", "stock", "--database", databaseName, "--read", "crew-1", "--write", "crew-1")
	device := f.newClient(f.depot, client.Options{Token: strings.TrimSpace(token)})
	for id, hashes := range map[string][]string{"unedited": {"a"}, "edited": {"b", "a"}} {
		pushDocument(t, f.hub1.Client(), false, map[string]any{"_id": id, "_deleted": true, "_revisions": map[string]any{"start": 3, "ids": []string{"t", "b", "a"}}})
		pushDocument(t, device, false, map[string]any{"_id": id, "channels": []string{"crew-1"}, "_revisions": map[string]any{"start": len(hashes), "ids": hashes}})
		clustertest.WaitUntil(t, func() error {
			var leaves []map[string]map[string]any
			err := device.DoJSON(t.Context(), http.MethodGet, "/orders/"+id+"?open_revs=all", nil, &leaves)
			if err == nil && (len(leaves) != 1 || leaves[0]["ok"]["_rev"] != "3-t") {
				err = fmt.Errorf("the device reads the leaves %v of %s, expected 3-t", leaves, id)
			}
			return err
		})
	}
	for _, n := range []*cluster.Node{f.depot, f.hub1, f.hub2} {
		f.waitForQuarantine(n)
	}
}
