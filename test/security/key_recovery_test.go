package security_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func TestAdminLogsInAtADepotOnlyThroughAHub(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	for _, name := range []string{"first", "second"} {
		require.NoError(t, f.hub1.Client().DoJSON(t.Context(), http.MethodPut, "/_users/"+name, map[string]any{"password": "long-password", "admin": true}, nil))
	}
	f.waitForLogin(f.hub2, client.Options{User: "first", Password: "long-password"}, 0)
	f.waitForLogin(f.depot, client.Options{User: "first", Password: "long-password"}, 0)
	f.waitForLogin(f.depot, client.Options{User: "first", Password: "wrong-password"}, http.StatusUnauthorized)
	f.waitForLogin(f.depot, client.Options{User: "second", Password: "wrong-password"}, http.StatusUnauthorized)
	require.NoError(t, errors.Join(f.hub1.Kill(), f.hub2.Kill()))
	f.waitForLogin(f.depot, client.Options{User: "second", Password: "long-password"}, http.StatusServiceUnavailable)
}

func TestRefusedHubStopsSigningWithAKeyThatItsPeerHasRevoked(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	credential, _ := auth.ParseServerCredential(auth.FormatServerCredential(f.readToken(f.hub1)))
	require.NoError(t, f.hub1.Kill())
	f.runOn(f.hub2, "", "key", "revoke", credential.KeyID)
	require.NoError(t, f.hub2.Client().DoJSON(t.Context(), http.MethodPut, "/_online", false, nil))
	require.NoError(t, f.hub1.Launch())
	clustertest.WaitUntil(t, func() error {
		request := map[string]any{"credentials": []auth.Credential{{Name: "hub-3", Role: auth.RoleHub}}, "replace": true}
		var reply struct {
			Credentials [1]auth.IssuedCredential `json:"credentials"`
		}
		if err := f.hub1.Client().DoJSON(t.Context(), http.MethodPost, "/_credentials", request, &reply); err != nil {
			return err
		}
		if issued, _ := auth.ParseServerCredential(auth.FormatServerCredential(reply.Credentials[0].Token)); issued.KeyID == credential.KeyID {
			return fmt.Errorf("hub-1 signs with the revoked key %s", issued.KeyID)
		}
		return nil
	})
}

func TestHubThatIsRestoredTwiceKeepsItsTokensAndRevocations(t *testing.T) {
	t.Parallel()
	f, backupPath := startSecuredFleet(t), filepath.Join(t.TempDir(), "backup")
	f.waitForLogin(f.depot, client.Options{Token: f.readToken(f.tablet1)}, 0)
	f.runOn(f.hub1, "", "backup", backupPath)
	restoreHub := func() {
		require.NoError(t, errors.Join(f.hub1.Kill(), f.hub2.Kill(), os.RemoveAll(f.hub1.Config.Data), os.RemoveAll(f.hub2.Config.Data)))
		runCLI(t, "", "restore", backupPath, "--data", f.hub1.Config.Data)
		require.NoError(t, errors.Join(f.hub2.Launch(), f.hub1.Launch()))
		f.waitForLogin(f.hub1, client.Options{Token: f.readToken(f.tablet2)}, 0)
	}
	restoreHub()
	token := f.runOn(f.hub1, "", "credential", "issue", "tablet-3", "--database", databaseName, "--read", "crew-1")
	f.runOn(f.hub1, "", "credential", "revoke", "tablet-1")
	f.waitForLogin(f.depot, client.Options{Token: f.readToken(f.tablet1)}, http.StatusUnauthorized)

	restoreHub()
	for _, hub := range []*cluster.Node{f.hub1, f.hub2} {
		f.waitForLogin(hub, client.Options{Token: token}, 0)
		f.waitForLogin(hub, client.Options{Token: f.readToken(f.tablet1)}, http.StatusUnauthorized)
	}
}
