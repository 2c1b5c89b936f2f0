package auth

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestReissueKeepsTheRole(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	for _, credential := range []Credential{{Name: "depot-1", Role: RoleDepot, Grants: crewGrants}, {Name: "hub-2", Role: RoleHub}} {
		for _, role := range []Role{credential.Role, ""} {
			issued, err := hub.Issue(IssueRequest{Credentials: []Credential{{Name: credential.Name, Role: role, Grants: credential.Grants}}, Replace: true})
			require.NoError(t, err)
			if actual := requireValidToken(t, hub, issued[0].Token).Role; actual != credential.Role {
				t.Errorf("role of %s is %q, expected %q", credential.Name, actual, credential.Role)
			}
		}
	}
}
