package simulation

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// No gateway holds the channel of the document, so after the restore only the leaving replica on hub0 has it.
func TestRestoredFleetAwaitsTheReplicaThatAShardHasLeft(t *testing.T) {
	runShardScenario(t, func(t *testing.T, f *shardFleet) {
		const path = "/" + databaseName + "/archived"
		if status, reply := f.hubs[0].sendRequest("", http.MethodPut, path, `{"channels":["archive"]}`); status != http.StatusCreated {
			t.Fatalf("the write returned %d %s", status, reply)
		}
		f.hubs[0].takeBackup()
		if status, reply := f.hubs[0].sendRequest("", http.MethodPost, "/_shards/move", `{"database":"orders","shard":0,"from":"hub0","to":"hub2"}`); status != http.StatusOK {
			t.Fatalf("the move returned %d %s", status, reply)
		}
		f.waitUntilSettled()
		time.Sleep(time.Minute)
		for index, hub := range f.hubs {
			hub.replaceDisk([][]byte{hub.backup, nil}[index%2])
		}
		f.startServers()
		for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(10 * time.Millisecond) {
			servingCount := 0
			for _, hub := range f.hubs[1:3] {
				if status, reply := hub.sendRequest("", http.MethodGet, path, ""); status == http.StatusOK {
					servingCount++
				} else if status != http.StatusServiceUnavailable || time.Now().After(deadline) {
					t.Fatalf("%s answers %d %s, expected 503 and then 200", hub.name, status, strings.TrimSpace(reply))
				}
			}
			if servingCount == 2 {
				return
			}
		}
	})
}

// The depot syncs only with the gateways, and is the only server that has the revocation.
func TestRestoredShardedFleetGetsTheRevocationsOfItsDepots(t *testing.T) {
	knownbug.ExpectFailure(t, 1921, "the revoked token on hub0: 200")
	runShardScenario(t, func(t *testing.T, f *shardFleet) {
		hub, channels := f.hubs[0], []string{formatCrew(0)}
		issued, err := hub.process.authenticator.Issue(auth.IssueRequest{Credentials: []auth.Credential{
			{Name: "local-depot", Role: auth.RoleDepot, Grants: auth.Grants{databaseName: {Read: channels, Write: channels}}},
		}})
		require.NoError(t, err)
		depot := &authServer{fleet: f.authFleet, name: "local-depot", role: node.RoleDepot, isUnsharded: true, link: node.Link{
			Database: databaseName, Upstreams: []string{urlPrefix + f.gateways[0].name, urlPrefix + f.gateways[1].name}, Channels: channels, Token: issued[0].Token,
		}}
		depot.replaceDisk(nil)
		depot.startProcess()
		defer depot.losePower()
		stolenToken := f.requestToken(hub, "stolen", auth.RoleTablet, auth.DefaultLifetime).Token
		hub.takeBackup()
		hub.requireReply(t, "", "DELETE /_credentials/stolen", http.StatusOK, "")
		time.Sleep(quietTime)
		depot.requireReply(t, stolenToken, "GET /orders", http.StatusUnauthorized, "revoked")

		for index, s := range f.hubs {
			s.replaceDisk([][]byte{s.backup, nil}[index%2])
		}
		for _, s := range f.gateways {
			s.replaceDisk(nil)
		}
		f.startServers()
		f.waitUntilSettled()
		time.Sleep(quietTime)
		if status, _ := hub.sendRequest(stolenToken, http.MethodGet, "/_all_dbs", ""); status != http.StatusUnauthorized {
			t.Fatalf("the revoked token on %s: %d, expected 401", hub.name, status)
		}
	})
}
