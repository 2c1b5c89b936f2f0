//go:build upgrade

package upgrade

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func (f *fleet) waitForLogin(user, password string, expectedStatus int, serverNames ...string) {
	f.t.Helper()
	for _, name := range serverNames {
		n := f.getNode(name)
		tlsConfig, err := n.Config.TLS.LoadClientConfig()
		require.NoError(f.t, err)
		person, err := client.New(client.Options{URL: n.URL(), User: user, Password: password, TLS: tlsConfig})
		require.NoError(f.t, err)
		clustertest.WaitUntil(f.t, func() error {
			err := person.DoJSON(f.t.Context(), http.MethodGet, client.JoinPath(database), nil, nil)
			if err == nil && expectedStatus == http.StatusOK || remote.GetStatusCode(err) == expectedStatus {
				return nil
			}
			return fmt.Errorf("user %s on %s: expected status %d, got error %w", user, describeNode(n), expectedStatus, err)
		})
		person.CloseIdleConnections()
	}
}

func TestUsersOutlastTheUpgradeAndTheirRemovalReachesTheRelease(t *testing.T) {
	t.Parallel()
	const password = "first-password"
	f, servers := startFleet(t), []string{"hub-1", "hub-2", "depot-1", "depot-2"}
	hub := f.getNode("hub-1")
	for _, name := range []string{"kept", "removed", "chief"} {
		user := map[string]any{"password": password, "grants": map[string]any{database: map[string]any{"read": []string{"*"}}}}
		if name == "chief" {
			user = map[string]any{"password": password, "admin": true}
		}
		f.sendRequest(hub, http.MethodPut, "/_users/"+name, user, nil)
		f.waitForLogin(name, password, http.StatusOK, servers...)
	}

	f.replaceBinary(hub, false)
	f.sendRequest(hub, http.MethodDelete, "/_users/removed", nil, nil)
	f.waitForLogin("removed", password, http.StatusUnauthorized, servers...)
	f.waitForLogin("kept", password, http.StatusOK, servers...)
	for _, name := range servers[1:] {
		f.replaceBinary(f.getNode(name), false)
	}
	f.waitForLogin("removed", password, http.StatusUnauthorized, servers...)
	f.waitForLogin("kept", password, http.StatusOK, servers...)
	f.waitForLogin("chief", password, http.StatusOK, servers...)
}
