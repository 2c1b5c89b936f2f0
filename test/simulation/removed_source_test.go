package simulation

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// Bug 1960. The source of a recovery is removed by force, and later uploads its replica.
// About four of five interleavings show the bug, and every one must recover.
func TestRecoveryEndsAfterTheRemovalOfItsSource(t *testing.T) {
	knownbug.ExpectFailure(t, 1960, "is catching up from its upstream or peers (a server is not ready)")
	for range 16 {
		removeSourceDuringRecovery(t)
	}
}

func removeSourceDuringRecovery(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		f := newShardFleet(newFleet(configuration{ShardCount: 1, HubCount: 4, HubTopology: peerMesh, DepotCount: 2, TabletCount: 1}, random), random)
		defer f.stopServers()
		source, other := f.hubs[0], f.hubs[1]
		// The replica cannot receive this order in one connection, so its recovery lasts until the route is blocked.
		if status, reply := source.sendRequest("", http.MethodPut, "/orders/first", fmt.Sprintf(`{"channels":["crew0"],"values":"%v"}`, random.Perm(50_000))); status != http.StatusCreated {
			t.Fatalf("PUT answers %d %s, expected 201", status, reply)
		}
		time.Sleep(time.Minute)
		other.replaceDisk(nil)
		f.network.SetByteLimit(50_000)
		other.startProcess()
		deadline := time.Now().Add(5 * time.Minute)
		for time.Now().Before(deadline) && !strings.Contains(fmt.Sprint(other.process.node.CheckReady("orders$0")), `"orders$0" is old or empty`) {
			time.Sleep(time.Millisecond)
		}
		unblockSource := f.blockRoutes(f.replicas[:1], f.replicas[1:2], false)
		f.network.SetByteLimit(0)
		require.NoError(t, f.hubs[2].process.node.RemoveHub(t.Context(), source.name, true))
		time.Sleep(2 * time.Minute)
		unblockSource()
		time.Sleep(10 * time.Minute)
		other.requireReply(t, "", "GET /orders/first", http.StatusOK, "")
	})
}
