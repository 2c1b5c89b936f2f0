//go:build upgrade

package upgrade

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func TestFilteredPullFromARelease(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	hub, releaseHub := f.getNode("hub-1"), f.getNode("hub-2")
	f.replaceBinary(hub, false)
	f.writeRevisions(releaseHub, true, newEdit("kept", ""))
	f.writeRevisions(releaseHub, true, revision{ID: "moved", Revision: f.writeRevisions(releaseHub, true, newEdit("moved", "")), Channels: []string{otherChannel}})
	source := formatAdminURL(t, releaseHub) + "/" + database

	var result struct {
		WrittenCount int `json:"docs_written"`
	}
	f.sendRequest(hub, http.MethodPost, "/_replicate", map[string]any{"source": source, "target": "channel", "create_target": true, "channels": []string{sharedChannel}}, &result)
	if err := hub.Client().DoJSON(t.Context(), http.MethodGet, client.JoinPath("channel", "moved"), nil, new(any)); err == nil || result.WrittenCount == 0 {
		t.Errorf("the pull wrote %d documents, and a read of the reassigned one returned %v, expected it to be missing", result.WrittenCount, err)
	}

	target := formatAdminURL(t, hub) + "/relayed"
	f.sendRequest(hub, http.MethodPost, "/_replicate", map[string]any{"source": source, "target": target, "create_target": true, "doc_ids": []string{"kept"}, "continuous": true}, new(any))
	clustertest.WaitUntil(t, func() error { return f.compareDocument(hub, "relayed", "kept") })
}

func formatAdminURL(t *testing.T, n *cluster.Node) string {
	address, err := url.Parse(n.URL())
	require.NoError(t, err)
	address.User = url.UserPassword(n.Config.Admin.User, n.Config.Admin.Password)
	return address.String()
}
