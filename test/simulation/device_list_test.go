package simulation

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node/devices"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// describeDevices returns the name, state, server, pending and refused count of each device that query selects.
func (s *authServer) describeDevices(query string) string {
	var page devices.Page
	_, reply := s.sendRequest("", http.MethodGet, "/orders/_devices?"+query, "")
	s.fleet.requireNoError(json.Unmarshal([]byte(reply), &page))
	var rows []string
	for _, row := range page.Rows {
		rows = append(rows, fmt.Sprint(row.Name, " ", row.State, " ", row.Server, " ", row.PendingEdits, row.RefusedCount))
	}
	slices.Sort(rows)
	return strings.Join(rows, ", ")
}

func TestEveryHubListsEachDeviceOnce(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		f := newGroupFleet(newFleet(configuration{HubCount: 2, HubTopology: peerMesh, DepotCount: 2, TabletCount: 2}, random), random)
		defer f.stopServers()
		expectDevices := func(servers []*authServer, query, expected string) {
			t.Helper()
			time.Sleep(quietTime)
			for _, s := range servers {
				if actual := s.describeDevices(query); actual != expected {
					t.Errorf("%s lists %q for %s, expected %q", s.name, actual, query, expected)
				}
			}
		}
		_, err := f.hubs[0].process.authenticator.Issue(auth.IssueRequest{Credentials: []auth.Credential{{Name: "tablet-spare", Groups: []string{"crew0"}}}})
		require.NoError(t, err)
		f.moveMember("crew1", "at-depot1")
		time.Sleep(quietTime)
		f.moveMember("tablet1", "crew1")
		f.waitUntilMembersFollow()
		// After a refusal, a tablet would also try its other upstreams.
		f.blockRoutes([]*replica{f.findReplica("tablet0")}, f.replicas[:len(f.hubs)], false)
		f.tablets[0].sendRequest("", http.MethodPut, "/orders/mistyped", `{"channels":["crew9"]}`)
		expectDevices(f.hubs, "prefix=tablet", "tablet-spare never  0 0, tablet0 connected depot0 1 1, tablet1 connected depot1 0 0")
		expectDevices(f.hubs, "pending=true&group=at-depot0", "tablet0 connected depot0 1 1")
		expectDevices(f.depots[:1], "", "tablet0 connected depot0 1 1, tablet1 moved depot0 0 0")

		// The report outlasts its depot, the restart of one hub, and the disk of the other.
		f.tablets[0].process.node.SetOnline(false)
		time.Sleep(quietTime)
		f.depots[0].losePower()
		f.hubs[0].losePower()
		f.hubs[1].replaceDisk(nil)
		f.hubs[0].startProcess()
		f.hubs[1].startProcess()
		expectDevices(f.hubs, "server=depot0", "tablet0 day depot0 1 1")

		require.NoError(t, f.hubs[0].process.authenticator.Revoke("tablet0", false))
		expectDevices(f.hubs, "server=depot0", "tablet0 revoked depot0 1 1")
		expectDevices(f.hubs, "server=depot0&older_than=1", "")
		f.hubs[1].requireReply(t, f.tablets[1].link.Token, "POST /_device_reports", http.StatusForbidden, "Only depots")
	})
}
