package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
)

func TestTabletUploadsPromptlyBetweenFallbackSessions(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		a, both := []string{"a"}, []string{"a", "b"}
		f.add("hub", node.RoleHub, node.Link{})
		f.addSubscriber("partial", node.RoleDepot, "hub", a, []string{"b"})
		complete := f.addSubscriber("complete", node.RoleDepot, "hub", both, []string{"b"})
		complete.edit("refused", "a")
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("partial", "complete"), Channels: both})
		time.Sleep(20 * time.Minute)
		for index := range 400 {
			id := fmt.Sprint("order-", index)
			tablet.edit(id, "b")
			time.Sleep(3 * time.Second)
			if len(complete.listLeaves(id)) == 0 {
				t.Fatalf("%s is not uploaded after 3 s, with Connected = %t", id, tablet.getStatus().Connected)
			}
		}
	})
}
