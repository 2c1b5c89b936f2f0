package security_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func TestHubAsksADepotForTheUsersThatItWrote(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	token := f.runOn(f.hub1, "", "credential", "issue", "depot-2", "--role", "depot", "--database", databaseName, "--read", "crew-1", "--write", "crew-1")
	var digest auth.SignedRevocationDigest
	require.NoError(t, f.newClient(f.hub1, client.Options{Token: token}).DoJSON(t.Context(), http.MethodGet, auth.SignedRevocationsPath, nil, &digest))
	if digest.Writer != f.hub1.Name {
		t.Errorf("Writer = %q, expected %q", digest.Writer, f.hub1.Name)
	}
}

func TestIssueFailsOnAHubWhoseKeyItsPeerHasRevoked(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	credential, _ := auth.ParseServerCredential(auth.FormatServerCredential(f.readToken(f.hub1)))
	require.NoError(t, f.hub1.Kill())
	f.runOn(f.hub2, "", "key", "revoke", credential.KeyID)
	require.NoError(t, f.hub2.Client().DoJSON(t.Context(), http.MethodPut, "/_online", false, nil))
	require.NoError(t, f.hub1.Launch())
	clustertest.WaitUntil(t, func() error {
		request := map[string]any{"credentials": []auth.Credential{{Name: "hub-3", Role: auth.RoleHub}}, "replace": true}
		if err := f.hub1.Client().DoJSON(t.Context(), http.MethodPost, "/_credentials", request, nil); !strings.Contains(fmt.Sprint(err), "a peer has revoked this hub's signing key") {
			return fmt.Errorf("hub-1 answered %v, expected a refusal that names its revoked key", err) //nolint:errorlint // err may be nil.
		}
		return nil
	})
}
