package security_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func TestEnrolReassignAndRevokeOnARunningFleet(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	first := f.putDocument(f.hub1, "order-1", "", "open", "depot-1", "crew-1")
	f.waitForLeaves(f.tablet1, "order-1", first)

	t.Log("a tablet enrols at a depot that is cut off from the hubs")
	f.setOnline(f.depot, false)
	f.runOn(f.hub1, "", "key", "rotate")
	tablet3 := f.addNode("tablet-3", "tablet")
	f.runOn(f.hub1, "name,upstream,read,write\ntablet-3,depot-1,crew-1,crew-1\n", "fleet", "add", f.directory, "--list", "-")
	f.loadGeneratedConfig(tablet3)
	require.NoError(t, tablet3.Start(t.Context()))
	f.waitForLeaves(tablet3, "order-1", first)
	f.setOnline(f.depot, true)

	t.Log("the order moves to crew-2 while tablet-1 edits it offline")
	f.setOnline(f.tablet1, false)
	offline := f.putDocument(f.tablet1, "order-1", first, "inspected", "depot-1", "crew-1")
	moved := f.putDocument(f.hub1, "order-1", first, "moved", "depot-1", "crew-2")
	f.waitForLeaves(f.tablet2, "order-1", moved)
	f.waitForLeaves(tablet3, "order-1")
	var feed struct {
		Results []struct {
			ID      string `json:"id"`
			Removed bool   `json:"removed"`
		} `json:"results"`
	}
	require.NoError(t, tablet3.Client().DoJSON(t.Context(), http.MethodGet, "/orders/_changes?removals=true", nil, &feed))
	if len(feed.Results) != 1 || !feed.Results[0].Removed {
		t.Errorf("feed of tablet-3 = %+v, expected the removal of order-1", feed)
	}
	f.setOnline(f.tablet1, true)
	for _, n := range []*cluster.Node{f.hub1, f.hub2, f.tablet2} {
		f.waitForLeaves(n, "order-1", moved, offline)
	}

	t.Log("the conflict is resolved for crew-2, and the order later comes back")
	_, err := f.hub2.Client().DeleteDocument(t.Context(), databaseName, "order-1", offline)
	require.NoError(t, err)
	f.waitForLeaves(f.tablet1, "order-1")
	returned := f.putDocument(f.hub2, "order-1", moved, "returned", "depot-1", "crew-1")
	f.waitForLeaves(f.tablet1, "order-1", returned)
	f.waitForLeaves(f.tablet2, "order-1")

	t.Log("a revocation on the other hub ends the open session at the depot")
	f.waitForSyncStatus(f.tablet1, func(status node.SyncStatus) bool { return status.Connected })
	stolenToken := f.readToken(f.tablet1)
	f.runOn(f.hub2, "", "credential", "revoke", "tablet-1")
	f.waitForSyncStatus(f.tablet1, func(status node.SyncStatus) bool {
		return !status.Connected && strings.Contains(status.LastError, "revoked")
	})
	for _, server := range []*cluster.Node{f.hub1, f.hub2, f.depot} {
		f.waitForLogin(server, client.Options{Token: stolenToken}, http.StatusUnauthorized)
	}
	later := f.putDocument(f.hub1, "order-2", "", "open", "depot-1", "crew-1")
	f.waitForLeaves(tablet3, "order-2", later)
	f.waitForLeaves(f.tablet1, "order-2")

	t.Log("a new credential uploads the edit that was made without one")
	pending := f.putDocument(f.tablet1, "order-1", returned, "done", "depot-1", "crew-1")
	f.installToken(f.tablet1, f.runOn(f.hub2, "", "credential", "issue", "tablet-1", "--database", databaseName, "--read", "crew-1", "--write", "crew-1"))
	f.waitForLeaves(f.hub1, "order-1", pending)
	f.waitForLeaves(f.tablet1, "order-2", later)
	f.waitForLogin(f.depot, client.Options{Token: stolenToken}, http.StatusUnauthorized)
}

func TestRefusedDocumentIsNamedKeptAndRetried(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	refused := f.putDocument(f.tablet1, "handover", "", "for another crew", "crew-1", "crew-2")
	accepted := f.putDocument(f.tablet1, "report", "", "done", "crew-1")
	f.waitForLeaves(f.hub2, "report", accepted)
	f.waitForSyncStatus(f.tablet1, func(status node.SyncStatus) bool {
		return !status.CaughtUp && len(status.Refused) == 1 && status.Refused[0].ID == "handover" && strings.Contains(status.Refused[0].Reason, "crew-2")
	})
	f.waitForLeaves(f.depot, "handover")

	f.installToken(f.tablet1, f.runOn(f.hub1, "", "credential", "issue", "tablet-1", "--replace", "--database", databaseName, "--read", "crew-1", "--write", "crew-1,crew-2"))
	f.waitForLeaves(f.tablet2, "handover", refused)
	f.waitForSyncStatus(f.tablet1, func(status node.SyncStatus) bool { return status.CaughtUp && len(status.Refused) == 0 })
}

// The depot does not hold the foreign document, so it takes the tablet's for a new one.
func TestTabletCannotPullAForeignDocumentThroughADepot(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	foreign := f.putDocument(f.hub1, "order-9", "", marker, "depot-9", "crew-9")
	f.waitForLeaves(f.hub2, "order-9", foreign)
	own := f.putDocument(f.tablet1, "order-9", "", "the same id", "crew-1")
	f.waitForSyncStatus(f.depot, func(status node.SyncStatus) bool { return len(status.Refused) == 1 })
	f.waitForLeaves(f.hub1, "order-9", foreign)
	f.waitForLeaves(f.hub2, "order-9", foreign)
	f.waitForLeaves(f.tablet1, "order-9", own)
}

// The depot holds neither the foreign document nor the roaming tablet's channel.
func TestRoamingTabletMovesOnlyItsOwnDocumentsThroughAForeignDepot(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	token := f.runOn(f.hub1, "", "credential", "issue", "roaming", "--database", databaseName, "--read", "crew-7", "--write", "crew-7,crew-8", "--forwarders", "depot-1")
	foreign := f.putDocument(f.hub1, "order-9", "", marker, "crew-9")
	own := f.putDocument(f.hub1, "order-7", "", "open", "crew-7")
	f.waitForLeaves(f.hub2, "order-7", own)
	clustertest.WaitUntil(t, func() error {
		if listing := f.runOn(f.depot, "", "credential", "list"); !strings.Contains(listing, "roaming") {
			return fmt.Errorf("the depot lists %q, expected the credential roaming", listing)
		}
		return nil
	})
	link := &f.tablet1.Config.Links[0]
	link.Channels, link.Upstreams = []string{"crew-7"}, []string{f.hub1.URL()}
	f.installToken(f.tablet1, token)
	f.waitForLeaves(f.tablet1, "order-7", own)
	link.Upstreams = []string{f.depot.URL()}
	require.NoError(t, f.tablet1.Restart(t.Context()))

	f.putDocument(f.tablet1, "order-9", "", "the same id", "crew-7")
	f.waitForLeaves(f.hub1, "order-7", f.putDocument(f.tablet1, "order-7", own, "moved", "crew-8"))
	f.waitForSyncStatus(f.depot, func(status node.SyncStatus) bool {
		return len(status.Refused) == 1 && status.Refused[0].ID == "order-9"
	})
	f.waitForLeaves(f.hub1, "order-9", foreign)
}

func TestTabletRenewsItsTokenThroughADepot(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	var response struct {
		Credentials []auth.IssuedCredential `json:"credentials"`
	}
	require.NoError(t, f.hub1.Client().DoJSON(t.Context(), http.MethodPost, "/_credentials", map[string]any{
		"lifetime_seconds": 40, "credentials": []auth.Credential{{Name: "short-lived", Grants: buildGrants([]string{"crew-1"}, "crew-1")}},
	}, &response))
	issued := response.Credentials[0]
	f.installToken(f.tablet1, issued.Token)
	time.Sleep(time.Until(issued.ExpiresAt))
	f.waitForLogin(f.depot, client.Options{Token: issued.Token}, http.StatusUnauthorized)

	// The config file still holds the expired token.
	require.NoError(t, f.tablet1.Restart(t.Context()))
	f.waitForLeaves(f.hub1, "report", f.putDocument(f.tablet1, "report", "", "done", "crew-1"))
}

func TestHubWithAnEmptyDiskLearnsRevocationsBeforeItServes(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	f.runOn(f.hub1, "dispatcher-password\n", "user", "set", "dispatcher", "--database", databaseName, "--read", "*")
	f.runOn(f.hub1, "", "credential", "revoke", "tablet-2")
	revoked := client.Options{Token: f.readToken(f.tablet2)}
	f.waitForLogin(f.hub2, revoked, http.StatusUnauthorized)

	require.NoError(t, f.hub1.Kill()) // the hub that signed every token
	f.hub1.Config.Data += "-empty"
	require.NoError(t, f.hub1.Launch())
	stolen := f.newClient(f.hub1, revoked)
	clustertest.WaitUntil(t, func() error {
		err := stolen.DoJSON(t.Context(), http.MethodGet, "/orders", nil, nil)
		if err == nil {
			t.Fatal("the hub accepted a revoked token")
		}
		if !strings.Contains(err.Error(), "revoked") {
			return err
		}
		return nil
	})
	f.waitForLogin(f.hub1, client.Options{Token: f.readToken(f.tablet1)}, 0)
	for _, server := range []*cluster.Node{f.hub1, f.depot} {
		f.waitForLogin(server, client.Options{User: "dispatcher", Password: "dispatcher-password"}, 0)
	}
}

func TestEmptyServerThatReachesNoServerDoesNotRejectValidCredentials(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	f.runOn(f.hub1, "dispatcher-password\n", "user", "set", "dispatcher", "--database", databaseName, "--read", "*")
	credentials := []client.Options{{Token: f.readToken(f.tablet1)}, {User: "dispatcher", Password: "dispatcher-password"}}
	servers := []*cluster.Node{f.depot, f.hub2}
	f.killNodes()
	for _, server := range servers {
		require.NoError(t, errors.Join(os.RemoveAll(server.Config.Data), server.Launch()))
		wrongPasswordStatus := http.StatusUnauthorized
		if server == f.hub2 {
			wrongPasswordStatus = http.StatusServiceUnavailable // It judges no credential until it reaches a peer.
			f.waitForLogin(server, credentials[0], http.StatusServiceUnavailable)
			for _, path := range []string{"/_up", "/orders/absent"} {
				if err := server.Client().DoJSON(t.Context(), http.MethodGet, path, nil, nil); remote.GetStatusCode(err) != http.StatusServiceUnavailable {
					t.Errorf("the empty hub answered %v to its admin's GET %s, expected status 503", err, path)
				}
			}
		} else {
			f.waitForLogin(server, client.Options{User: "admin", Password: "wrong-password"}, wrongPasswordStatus) // Its check has ended.
			if err := server.Client().DoJSON(t.Context(), http.MethodGet, "/_up", nil, nil); remote.GetStatusCode(err) != http.StatusServiceUnavailable {
				t.Errorf("the empty depot answered %v to GET /_up, expected status 503", err)
			}
		}
		for _, credential := range credentials {
			err := f.newClient(server, credential).DoJSON(t.Context(), http.MethodGet, "/orders", nil, nil)
			if remote.GetStatusCode(err) != http.StatusServiceUnavailable {
				t.Errorf("%s answered %v to a valid credential, expected status 503", server.Name, err)
			}
		}
		f.waitForLogin(server, client.Options{User: "admin", Password: "wrong-password"}, wrongPasswordStatus)
	}
	require.NoError(t, f.hub1.Start(t.Context()))
	for _, server := range servers {
		for _, credential := range credentials {
			f.waitForLogin(server, credential, 0)
		}
		f.waitForLogin(server, client.Options{User: "unknown", Password: "wrong-password"}, http.StatusUnauthorized)
	}
}

// Programs wait for /_up before they request the first sync of a manual link.
func TestEmptyDepotDeniesNoDocumentBeforeItsFirstSync(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	f.putDocument(f.hub1, "order", "", "", "crew-1")
	clustertest.WaitUntil(t, func() error { return f.hub2.Client().DoJSON(t.Context(), http.MethodGet, "/orders/order", nil, nil) })
	requireStatuses := func(expectedStatus int, paths ...string) {
		t.Helper()
		for _, path := range paths {
			if err := f.depot.Client().DoJSON(t.Context(), http.MethodGet, path, nil, nil); remote.GetStatusCode(err) != expectedStatus {
				t.Errorf("the depot answered %v to its admin's GET %s, expected status %d", err, path, expectedStatus)
			}
		}
	}
	paths := []string{"/orders/order", "/orders/_all_docs", "/orders/_changes"}
	require.NoError(t, errors.Join(f.depot.Kill(), os.RemoveAll(f.depot.Config.Data)))
	f.depot.Config.Links[0].Manual = true
	for range 2 {
		require.NoError(t, errors.Join(f.depot.Kill(), f.depot.Start(t.Context())))
		requireStatuses(http.StatusServiceUnavailable, paths...)
	}
	f.runOn(f.depot, "", "sync", databaseName)
	requireStatuses(0, paths...)
	requireStatuses(http.StatusNotFound, "/orders/absent")

	// A continuous link that reaches no hub.
	f.killNodes()
	f.depot.Config.Links[0].Manual = false
	require.NoError(t, errors.Join(os.RemoveAll(f.depot.Config.Data), f.depot.Launch()))
	f.waitForLogin(f.depot, client.Options{User: "admin", Password: "wrong-password"}, http.StatusUnauthorized) // Its check has ended.
	requireStatuses(http.StatusServiceUnavailable, paths...)
}

// The credentials use the upstreams of another link, so that only the connections for the orders fail.
func TestEmptyDepotThatHasOnlyItsCredentialsDeniesNoDocument(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	f.putDocument(f.hub1, "order", "", "", "crew-1")
	require.NoError(t, errors.Join(f.depot.Kill(), os.RemoveAll(f.depot.Config.Data)))
	otherLink, orderLink := f.depot.Config.Links[0], f.depot.Config.Links[0]
	otherLink.Database, orderLink.Upstreams = "invoices", []string{"https://" + f.addNode("stopped", "hub").Config.Listen}
	f.depot.Config.Links = append(f.depot.Config.Links[:0], otherLink, orderLink)
	require.NoError(t, f.depot.Launch())
	credential := client.Options{Token: f.readToken(f.tablet1)}
	f.waitForLogin(f.depot, credential, 0)
	if err := f.newClient(f.depot, credential).DoJSON(t.Context(), http.MethodGet, "/orders/order", nil, nil); remote.GetStatusCode(err) == http.StatusNotFound {
		t.Errorf("the depot denies an order that its hub holds: %v", err)
	}
}

func TestHubsThatAreBothRestoredCatchUpFromEachOther(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	f.runOn(f.hub1, "", "credential", "revoke", "tablet-2")
	revoked, hubs := client.Options{Token: f.readToken(f.tablet2)}, []*cluster.Node{f.hub1, f.hub2}
	f.waitForLogin(f.hub2, revoked, http.StatusUnauthorized)
	for _, hub := range hubs {
		backupPath := filepath.Join(t.TempDir(), "backup")
		f.runOn(hub, "", "backup", backupPath)
		require.NoError(t, errors.Join(hub.Kill(), os.RemoveAll(hub.Config.Data)))
		f.runOn(hub, "", "restore", backupPath)
	}
	require.NoError(t, errors.Join(f.hub1.Launch(), f.hub2.Launch()))
	for _, hub := range hubs {
		f.waitForLogin(hub, client.Options{Token: f.readToken(f.tablet1)}, 0)
		f.waitForLogin(hub, revoked, http.StatusUnauthorized)
	}
}

func TestUpstreamURLWithADatabaseNameIsExplained(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	f.tablet1.Config.Links[0].Upstreams[0] += "/" + databaseName
	require.NoError(t, f.tablet1.Restart(t.Context()))
	f.waitForSyncStatus(f.tablet1, func(status node.SyncStatus) bool {
		return strings.Contains(status.LastError, `the URL has the path "/orders"`)
	})
}

func TestCertificatesAreVerified(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	plain, err := client.New(client.Options{URL: f.hub1.URL()}) // trusts only the system's authorities
	require.NoError(t, err)
	if err := plain.DoJSON(t.Context(), http.MethodGet, "/_up", nil, nil); !errors.As(err, new(*tls.CertificateVerificationError)) {
		t.Errorf("a client without the fleet's CA: error = %v, expected a certificate error", err)
	}

	otherFleet := t.TempDir() + "/other"
	runCLI(t, "", "fleet", "init", otherFleet, "--database", databaseName, "--hub", f.hub1.Config.Listen)
	f.tablet1.Config.TLS.CAFile = otherFleet + "/ca.pem"
	require.NoError(t, f.tablet1.Restart(t.Context()))
	f.waitForSyncStatus(f.tablet1, func(status node.SyncStatus) bool {
		return !status.Connected && strings.Contains(status.LastError, "certificate")
	})

	runCLI(t, "", "fleet", "renew-certificates", f.directory)
	require.NoError(t, f.depot.Restart(t.Context()))
	f.waitForLeaves(f.tablet2, "order-1", f.putDocument(f.hub1, "order-1", "", "open", "crew-2"))
}

func TestIssueThousandsFromAList(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	list := []string{"name,read,write"}
	for index := range 2000 {
		list = append(list, fmt.Sprintf("device-%d,crew-%d,crew-%[2]d", index, index/10))
	}
	rows := strings.Split(f.runOn(f.hub1, strings.Join(list, "\n"), "credential", "issue", "--list", "-", "--database", databaseName), "\n")
	last := strings.Split(rows[len(rows)-1], ",")
	if len(rows) != len(list) || last[0] != "device-1999" {
		t.Fatalf("%d rows ending in %q, expected %d ending in device-1999", len(rows), last[0], len(list))
	}
	f.waitForLogin(f.depot, client.Options{User: last[0], Password: last[1]}, 0)
	if listing := strings.Fields(f.runOn(f.hub1, "", "credential", "list")); !slices.Contains(listing, "device-1999") || slices.Contains(listing, last[1]) {
		t.Error("credential list does not show device-1999, or shows its token")
	}
}
