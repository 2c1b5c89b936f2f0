package simulation

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// A hub with upstreams instead of peers serves on an empty disk while it reaches none. Only the depot has the revocation.
func TestEmptyHubThatHasIssuedTokensAcceptsNoRevokedOne(t *testing.T) {
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, depot *authServer) {
		restored, empty := f.hubs[0], f.hubs[1]
		token := f.requestToken(restored, "stolen", auth.RoleTablet, auth.DefaultLifetime).Token
		restored.takeBackup()
		restored.requireReply(t, "", "DELETE /_credentials/stolen", http.StatusOK, "")
		time.Sleep(quietTime)
		depot.losePower()
		restored.replaceDisk(restored.backup)
		empty.replaceDisk(nil)
		empty.link.Upstreams, empty.link.Peers = empty.link.Peers, nil
		empty.startProcess()
		time.Sleep(quietTime)
		for index := range 20 {
			if f.requestToken(empty, fmt.Sprint("device", index), auth.RoleTablet, time.Hour).Token == "" {
				t.Fatal("the empty hub issues no token")
			}
		}

		restored.startProcess()
		for deadline := time.Now().Add(quietTime); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			empty.requireReply(t, token, "GET /_all_dbs", http.StatusServiceUnavailable, "")
		}
		depot.startProcess()
		time.Sleep(quietTime)
		empty.requireReply(t, token, "GET /_all_dbs", http.StatusUnauthorized, "revoked")
		empty.requireReply(t, f.fleetToken, "GET /_all_dbs", http.StatusOK, "")
	})
}

// The empty hub learns of the revocation of its peer's name before it has the record of the peer's new credential.
func TestEmptyHubRecoversFromAPeerThatWasReplacedUnderItsName(t *testing.T) {
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, _ *authServer) {
		replaced, empty := f.hubs[0], f.hubs[1]
		replaced.replaceDisk(nil)
		empty.requireReply(t, "", "DELETE /_credentials/"+replaced.name, http.StatusOK, "")
		time.Sleep(time.Second)
		replaced.link.Token = f.requestToken(empty, replaced.name, auth.RoleHub, auth.DefaultLifetime).Token
		replaced.startProcess()
		time.Sleep(quietTime)
		replaced.requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")

		replaced.takeBackup()
		empty.replaceDisk(nil)
		replaced.replaceDisk(replaced.backup)
		replaced.startProcess()
		empty.startProcess()
		time.Sleep(quietTime)
		for _, hub := range f.hubs {
			hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
		}
	})
}

func TestOnlyHubOnAnEmptyDiskAdmitsItsDepot(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		f.hubs[0].replaceDisk(nil)
		f.hubs[0].startProcess()
		time.Sleep(quietTime)
		depot.requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
	})
}

func TestOnlyHubOnAnEmptyDiskAwaitsTheRevocationsAndOrdersOfItsDepot(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		stolenToken := f.requestToken(hub, "stolen", auth.RoleTablet, auth.DefaultLifetime).Token
		revokedDepotToken := f.requestToken(hub, "revoked-depot", auth.RoleDepot, auth.DefaultLifetime).Token
		hub.requireReply(t, "", "DELETE /_credentials/stolen", http.StatusOK, "")
		hub.requireReply(t, "", "DELETE /_credentials/revoked-depot", http.StatusOK, "")
		hub.putOrder(t, "early")
		time.Sleep(quietTime)
		depot.losePower()
		hub.replaceDisk(nil)
		for range 2 {
			hub.losePower()
			hub.startProcess()
			time.Sleep(quietTime)
			hub.requireReply(t, "", "GET /_up", http.StatusServiceUnavailable, "")
			hub.requireReply(t, "", "GET /orders/early", http.StatusServiceUnavailable, "")
			hub.requireReply(t, stolenToken, "GET /_all_dbs", http.StatusServiceUnavailable, "")
			hub.requireReply(t, revokedDepotToken, "GET /_auth/_sync", http.StatusServiceUnavailable, "")
		}

		depot.startProcess()
		for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			if status, reply := hub.sendRequest(f.fleetToken, http.MethodGet, "/orders/early", ""); status != http.StatusOK && status != http.StatusServiceUnavailable {
				t.Fatalf("GET /orders/early on the hub: %d %s, expected 200 or 503", status, reply)
			}
		}
		time.Sleep(quietTime)
		hub.requireReply(t, f.fleetToken, "GET /orders/early", http.StatusOK, "")
		hub.requireReply(t, stolenToken, "GET /orders/early", http.StatusUnauthorized, "was revoked")
		hub.putOrder(t, "late")
		time.Sleep(quietTime)
		depot.requireReply(t, f.fleetToken, "GET /orders/late", http.StatusOK, "")
	})
}

// No server could return the revocations, so the earlier tokens must not work.
func TestOnlyHubOnAnEmptyDiskIsNewOnceItsDepotIsRevoked(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		hub.requireReply(t, "", "DELETE /_credentials/"+depot.name, http.StatusOK, "")
		time.Sleep(quietTime)
		hub.replaceDisk(nil)
		hub.startProcess()
		time.Sleep(quietTime)
		hub.requireReply(t, "", "GET /_up", http.StatusOK, "")
		hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusUnauthorized, "")
	})
}

// Bug 1823.
func TestOnlyHubOnAnEmptyDiskKeepsRevocationsThatNoDepotReturns(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		stolenToken := f.requestToken(hub, "tablet", auth.RoleTablet, auth.DefaultLifetime).Token
		hub.requireReply(t, "", "DELETE /_credentials/tablet", http.StatusOK, "")
		nextToken := f.requestToken(hub, "tablet", auth.RoleTablet, auth.DefaultLifetime).Token
		time.Sleep(quietTime)
		servers := []*authServer{hub, depot}
		for _, s := range servers {
			s.replaceDisk(nil)
		}
		f.startServers()
		time.Sleep(quietTime)
		for _, s := range servers {
			s.requireReply(t, nextToken, "GET /orders", http.StatusOK, "")
			s.requireReply(t, stolenToken, "GET /orders", http.StatusUnauthorized, "revoked")
		}
	})
}

// Bug 1920.
func TestOnlyHubOnAnEmptyDiskKeepsMembershipsThatNoDepotReturns(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		token := f.requestToken(hub, "tablet", auth.RoleTablet, auth.DefaultLifetime).Token
		require.NoError(t, hub.process.authenticator.PutGroup(auth.Group{Name: "crew", Grants: auth.Grants{databaseName: {Read: []string{"crew"}, Write: []string{"crew"}}}}))
		require.NoError(t, hub.process.authenticator.MoveToGroups(auth.MoveRequest{Names: []string{"tablet"}, Groups: []string{"crew"}, DropGrants: true}))
		time.Sleep(quietTime)
		servers := []*authServer{hub, depot}
		for _, s := range servers {
			s.replaceDisk(nil)
		}
		f.startServers()
		time.Sleep(quietTime)
		for _, s := range servers {
			for channel, expectedStatus := range map[string]int{"crew": http.StatusCreated, "other": http.StatusForbidden} {
				if status, reply := s.sendRequest(token, http.MethodPut, "/orders/"+s.name+channel, fmt.Sprintf(`{"channels":[%q]}`, channel)); status != expectedStatus {
					t.Errorf("a write to channel %q on %s: %d %s, expected %d", channel, s.name, status, reply, expectedStatus)
				}
			}
		}
	})
}

// Bug 1923. An invalid id ends the first start before the revocation is stored, as a kill between two transactions does.
func TestOnlyHubRepeatsAnInterruptedRestoreOfItsFleetRecord(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		stolenToken := f.requestToken(hub, "stolen", auth.RoleTablet, auth.DefaultLifetime).Token
		hub.requireReply(t, "", "DELETE /_credentials/stolen", http.StatusOK, "")
		time.Sleep(quietTime)
		hub.replaceDisk(nil)
		depot.replaceDisk(nil)
		var file map[string]jsontext.Value
		require.NoError(t, json.Unmarshal(*hub.fleetRecord.Load(), &file))
		content := jsontext.Value(bytes.Replace(file["record"], []byte("revocation:stolen"), []byte("_revocation:stolen"), 1))
		invalidRecord, err := json.Marshal(map[string]any{"sha256": sha256.Sum256(content), "record": content})
		require.NoError(t, err)
		if opened, err := node.Open(node.Options{
			Name: hub.name, Role: node.RoleHub, Store: hub.buildStoreOptions(hub.image), LoadFleetRecord: func() ([]byte, error) { return invalidRecord, nil },
		}); err == nil {
			t.Fatalf("the hub has stored a record with an invalid id; Close: %v", opened.Close())
		} else if strings.Contains(err.Error(), "checksum") {
			t.Fatalf("the start has failed before it stored a statement: %v", err)
		}

		f.startServers()
		time.Sleep(quietTime)
		for _, s := range []*authServer{hub, depot} {
			s.requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
			s.requireReply(t, stolenToken, "GET /orders", http.StatusUnauthorized, "revoked")
		}
	})
}

// Bug 1980. The damaged record is still valid JSON.
func TestOnlyHubRejectsADamagedFleetRecord(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, _ *authServer) {
		hub := f.hubs[0]
		require.NoError(t, hub.process.authenticator.PutGroup(auth.Group{Name: "crew", Grants: auth.Grants{databaseName: {Read: []string{"crew-2", "<é\u2028\">"}}}}))
		time.Sleep(quietTime)
		hub.replaceDisk(nil)
		damagedRecord := bytes.Replace(*hub.fleetRecord.Load(), []byte("crew-2"), []byte("crew-3"), 1)
		if opened, err := node.Open(node.Options{
			Name: hub.name, Role: node.RoleHub, Store: hub.buildStoreOptions(hub.image), LoadFleetRecord: func() ([]byte, error) { return damagedRecord, nil },
		}); err == nil {
			t.Fatalf("the hub has stored a damaged record; Close: %v", opened.Close())
		}

		f.startServers()
		time.Sleep(quietTime)
		hub.requireReply(t, f.fleetToken, "GET /orders", http.StatusOK, "")
	})
}

// Bug 2020. The hub writes its fleet record while it has no link, and the revocation follows the addition of its peer.
func TestOnlyHubOnAnEmptyDiskRejectsATokenRevokedWhileItHadAPeer(t *testing.T) {
	knownbug.ExpectFailure(t, 2020, "GET /orders on hub0: 200")
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		stolenToken := f.requestToken(hub, "stolen", auth.RoleTablet, auth.DefaultLifetime).Token
		for _, link := range []node.Link{{}, hub.link} {
			hub.losePower()
			hub.link = link
			hub.startProcess()
			time.Sleep(quietTime)
		}
		hub.requireReply(t, "", "DELETE /_credentials/stolen", http.StatusOK, "")
		time.Sleep(quietTime)
		for _, s := range f.servers {
			s.replaceDisk(nil)
		}
		hub.link = node.Link{}
		hub.startProcess()
		depot.startProcess()
		time.Sleep(quietTime)
		hub.requireReply(t, stolenToken, "GET /orders", http.StatusUnauthorized, "")
	})
}
