package simulation

import (
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// runGroupScenario starts with one tablet in crew0 at depot0. Afterwards it requires the fleet to converge, unless scenario returns false.
func runGroupScenario(t *testing.T, scenario func(t *testing.T, f *groupFleet, hub *auth.Authenticator, tablet *authServer) (mustConverge bool)) {
	t.Helper()
	bubbletest.Run(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		f := newGroupFleet(newFleet(configuration{HubCount: 1, DepotCount: 2, TabletCount: 1}, random), random)
		defer f.stopServers()
		if scenario(t, f, f.hubs[0].process.authenticator, f.tablets[0]) {
			f.startServers()
			f.waitUntilMembersFollow()
		}
		if f.hasFailed() {
			t.Fatal(f.failure)
		}
	})
}

func TestTabletFollowsTwoMovesAfterThreeWeeksOffline(t *testing.T) {
	runGroupScenario(t, func(t *testing.T, f *groupFleet, _ *auth.Authenticator, tablet *authServer) bool {
		f.editDocument(tablet)
		f.waitUntilMembersFollow()
		tablet.process.node.SetOnline(false)
		for range 10 {
			f.editDocument(tablet)
		}
		f.moveMember(tablet.name, "crew1")
		f.moveMember("crew1", "at-depot1")
		for _, s := range f.servers {
			s.losePower()
		}
		time.Sleep(21 * 24 * time.Hour)
		f.startServers()
		f.waitUntilMembersFollow()
		for _, s := range f.servers[:3] {
			s.requireReply(t, "", "GET /orders/_quarantine", http.StatusOK, "[]")
		}
		// The former grants have ended with the upload.
		if status, reply := f.depots[1].sendRequest(tablet.link.Token, http.MethodPut, "/orders/late", `{"channels":["crew0"]}`); status != http.StatusForbidden {
			t.Errorf("a write to the former crew: %d %s, expected 403", status, reply)
		}
		return true
	})
}

// The tablet accepts edits of an order until its removal arrives. The order here is the last of 2,000.
func TestEditDuringACrewChangeNeedsNoRelease(t *testing.T) {
	knownbug.ExpectFailure(t, 1601, "the credential needs read and write grants")
	bubbletest.Run(t, func(t *testing.T) {
		random, c := rand.New(rand.NewPCG(1, 1)), configuration{HubCount: 1, DepotCount: 1, TabletCount: 1}
		c.Network.BytesPerSecond = 16 << 10
		f := newGroupFleet(newFleet(c, random), random)
		defer f.stopServers()
		hub, tablet := f.hubs[0], f.tablets[0]
		f.depots[0].losePower()
		hub.sendRequest("", http.MethodPost, "/orders/_bulk_docs", `{"docs":[`+strings.Repeat(`{"channels":["crew0"]},`, 1999)+`{"_id":"order","channels":["crew0"]}]}`)
		time.Sleep(quietTime)
		tablet.requireReply(t, "", "GET /orders", http.StatusOK, `"doc_count":2000,`)
		_, order := tablet.sendRequest("", http.MethodGet, "/orders/order", "")

		f.moveMember(tablet.name, "crew1")
		for deadline := time.Now().Add(quietTime); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			if _, reply := tablet.sendRequest("", http.MethodGet, "/orders/_all_docs?skip=500&limit=1", ""); !strings.Contains(reply, `"id"`) {
				break
			}
		}
		status, reply := tablet.sendRequest("", http.MethodPut, "/orders/order", order)
		if status != http.StatusCreated && status != http.StatusConflict {
			t.Fatalf("the edit: %d %s, expected 201, or 409 for a hidden order", status, reply)
		}
		time.Sleep(quietTime)
		hub.requireReply(t, "", "GET /orders/_quarantine", http.StatusOK, `"rows":[]`)
	})
}

func TestTabletRecoversFromAMistypedUpstream(t *testing.T) {
	runGroupScenario(t, func(t *testing.T, f *groupFleet, hub *auth.Authenticator, tablet *authServer) bool {
		f.depots[1].losePower()
		group := auth.Group{Name: "at-depot0", Upstreams: []string{urlPrefix + "depot1"}, Servers: []string{"depot0"}}
		require.NoError(t, hub.PutGroup(group))
		f.editDocument(tablet)
		time.Sleep(quietTime)
		require.NoError(t, f.checkDocuments(f.hubs[0], nil))
		group.Upstreams = []string{urlPrefix + "depot0"}
		require.NoError(t, hub.PutGroup(group))
		return true
	})
}

func TestLinkKeepsTheChannelsAndUpstreamsThatItNames(t *testing.T) {
	runGroupScenario(t, func(t *testing.T, f *groupFleet, hub *auth.Authenticator, tablet *authServer) bool {
		tablet.link.FollowGroups, tablet.link.Channels = false, []string{"crew0"}
		require.NoError(t, tablet.process.node.SetLink(tablet.link))
		require.NoError(t, hub.MoveToGroups(auth.MoveRequest{Names: []string{tablet.name}, Groups: []string{"crew0", "crew1", "at-depot1"}}))
		time.Sleep(quietTime)
		tablet.requireReply(t, "", "GET /orders/_sync_status", http.StatusOK, `"server":"https://hub0"`)
		tablet.requireReply(t, "", "GET /orders/_sync_status", http.StatusOK, `"unsubscribed_channels":["crew1"]`)
		return false
	})
}

func TestDepotThatLacksAGroupRefusesItsMembers(t *testing.T) {
	runGroupScenario(t, func(t *testing.T, f *groupFleet, hub *auth.Authenticator, _ *authServer) bool {
		depot := f.depots[0]
		depot.process.node.SetOnline(false)
		require.NoError(t, hub.PutGroup(auth.Group{Name: "visitors", Groups: []string{"crew0"}}))
		issued, err := hub.Issue(auth.IssueRequest{Credentials: []auth.Credential{{Name: "known", Groups: []string{"crew0"}}, {Name: "visitor", Groups: []string{"visitors"}}}})
		require.NoError(t, err)
		depot.requireReply(t, issued[0].Token, "GET /orders", http.StatusOK, "")
		depot.requireReply(t, issued[1].Token, "GET /orders", http.StatusUnauthorized, "is not known to this server")
		depot.process.node.SetOnline(true)
		time.Sleep(quietTime)
		depot.requireReply(t, issued[1].Token, "GET /orders", http.StatusOK, "")
		return false
	})
}

// Bug 1821. The tablet sees the same upstreams before and after, and then reaches the depot that knows only the change between.
func TestCutOffDepotDoesNotMoveATabletThatMissedAReversedChange(t *testing.T) {
	runGroupScenario(t, func(t *testing.T, f *groupFleet, hub *auth.Authenticator, tablet *authServer) bool {
		setUpstreams := func(upstreams ...string) {
			require.NoError(t, hub.PutGroup(auth.Group{Name: "at-depot0", Upstreams: upstreams, Servers: []string{"depot0", "depot1"}}))
			time.Sleep(quietTime)
		}
		setUpstreams(urlPrefix+"hub0", urlPrefix+"depot0")
		tablet.process.node.SetOnline(false)
		setUpstreams(urlPrefix + "depot1")
		f.depots[0].losePower()
		setUpstreams(urlPrefix+"hub0", urlPrefix+"depot0")
		tablet.process.node.SetOnline(true)
		time.Sleep(quietTime)
		tablet.requireReply(t, "", "GET /orders/_sync_status", http.StatusOK, `"server":"https://hub0"`)

		f.hubs[0].losePower()
		f.depots[1].losePower()
		f.depots[0].startProcess()
		time.Sleep(quietTime)
		tablet.requireReply(t, "", "GET /orders/_sync_status", http.StatusOK, `"server":"https://depot0"`)
		database, err := tablet.process.node.Store().Database(databaseName)
		require.NoError(t, err)
		if assigned, err := database.GetMetadata("link/assigned"); !strings.Contains(string(assigned), `"urls":["https://hub0","https://depot0"]`) {
			t.Errorf("the assignment is %s, %v, expected the upstreams hub0 and depot0", assigned, err)
		}
		return false
	})
}
