package node_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/adhoc"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestAdHocPushCopiesAHiddenEditThatARestoredHubRefuses(t *testing.T) {
	f := newFleet(t)
	f.grants["token"] = store.Access{Name: "tablet", Tier: store.TierDevice, Read: []string{"crew"}, Write: []string{"crew"}}
	hub := f.add("hub", node.RoleHub, node.Link{})
	tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}, Token: "token", Manual: true})
	hub.edit("order", "unassigned")
	backup := hub.copyDisk()
	hub.edit("order", "crew")
	tablet.sync()
	tablet.edit("order", "crew")
	tablet.sync()
	hub.edit("order", "archive")
	tablet.sync()
	tablet.requireHidden("order", true)

	hub.restartFrom(backup)
	tablet.requireIncompleteSync()
	tablet.requireBacklog(1, 1)

	api := hub.startAuthentication()
	headers := http.Header{"Authorization": {"Bearer " + api.issueToken("operator", auth.RoleHub)}}
	server := httptest.NewServer(api.handler)
	t.Cleanup(server.Close)
	// The fleet's Transport carries no WebSocket, so the tablet restarts with the default one.
	tablet.stop()
	holder, err := node.Open(node.Options{Store: store.Options{Directory: "data", FS: tablet.disk}, Name: tablet.name, Role: tablet.role, Connect: f.connect})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, holder.Close()) })
	_, err = holder.Replications().Run(t.Context(), adhoc.Request{
		Source: adhoc.Endpoint{URL: databaseName}, Target: adhoc.Endpoint{URL: server.URL + "/" + databaseName, Headers: headers},
	})
	require.NoError(t, err)
	hub.requireGenerations("order", 3)
}
