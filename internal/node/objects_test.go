package node_test

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/objecttest"
	"github.com/portmere/coppice/test/require"
)

func TestDocumentsDoNotWaitForAStalledObjectStore(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f, server := newFleet(t), new(objecttest.Server)
		hub := f.add("hub", node.RoleHub, node.Link{})
		hub.objects = server
		hub.restartFrom(hub.disk)
		down := hub.attachPhoto("down")
		server.SetFault(objecttest.FaultStalled)
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub")})
		up := tablet.attachPhoto("up")
		time.Sleep(objecttest.StallTimeout / 4)
		tablet.edit("text up", "crew")
		hub.edit("text down", "crew")
		time.Sleep(objecttest.StallTimeout / 4)
		hub.requireGenerations("text up", 1)
		tablet.requireGenerations("text down", 1)

		waitUntilQuiescent()
		hub.requireGenerations("up")
		if status := tablet.getStatus(); status.PendingEdits != 1 || hub.GetObjectStorageStatus().Error == "" {
			t.Fatalf("status during the outage: %+v and %+v, expected one pending edit and an error", status, hub.GetObjectStorageStatus())
		}
		server.SetFault(objecttest.FaultNone)
		waitUntilQuiescent()
		require.NoError(t, hub.fetchPhoto("up", up))
		require.NoError(t, tablet.fetchPhoto("down", down))
	})
}
