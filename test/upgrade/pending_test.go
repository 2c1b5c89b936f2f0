//go:build upgrade

package upgrade

import (
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// A stock device pushes an edit of another crew's order, and never repeats it. The release keeps it as a pending revision.
func TestPendingRevisionsOfTheReleaseBecomeRecords(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	hub := f.getNode("hub-1")
	token := f.issueToken(hub, "browser")
	f.waitForTokenStatus(token, http.StatusOK)
	edits, parents := map[string]revision{}, map[string]string{}
	for _, serverName := range []string{"hub-1", "depot-2"} {
		id, hash := "pushed-to-"+serverName, strings.Repeat("e", 32)
		parents[id] = f.writeRevisions(hub, true, revision{ID: id, Channels: []string{otherChannel}})
		edit := revision{ID: id, Revision: "2-" + hash, Channels: []string{otherChannel}, Text: "only copy"}
		edit.Attachments = map[string]attachment{"photo": {"image/jpeg", generateBytes(100 << 10)}}
		edits[id] = edit
		var results []client.WriteResult
		require.NoError(t, f.newDeviceClient(f.getNode(serverName), token).DoJSON(t.Context(), http.MethodPost, client.JoinPath(database, "_bulk_docs"),
			map[string]any{"new_edits": false, "docs": []any{map[string]any{
				"_id": id, "_rev": edit.Revision, "_revisions": map[string]any{"start": 2, "ids": []string{hash, parents[id][2:]}},
				"channels": edit.Channels, "text": edit.Text, "_attachments": edit.Attachments,
			}}}, &results))
		if len(results) != 1 || !strings.Contains(results[0].Reason, "within 30 days") {
			t.Fatalf("push to %s = %+v, expected a pending revision", serverName, results)
		}
	}
	f.upgradeServers()
	require.WaitUntil(t, "hub-2 lists both records", func() bool { return f.countQuarantinedRecords("hub-2") == len(edits) })

	// Once the device's crew has had the orders, the hubs accept its edits.
	for id, edit := range edits {
		f.writeRevisions(hub, true, newEdit(id, parents[id]))
		f.expected[id].leaves[edit.Revision] = edit
		clustertest.WaitUntil(t, func() error { return f.compareDocument(f.getNode("hub-2"), database, id) })
	}
	require.WaitUntil(t, "the quarantine is empty", func() bool { return f.countQuarantinedRecords("hub-2") == 0 })
	f.waitUntilConverged()
	f.stopAndCheck()
}

func (f *fleet) countQuarantinedRecords(hubName string) int {
	var page struct {
		Rows []any `json:"rows"`
	}
	f.sendRequest(f.getNode(hubName), http.MethodGet, client.JoinPath(database, "_quarantine"), nil, &page)
	return len(page.Rows)
}
