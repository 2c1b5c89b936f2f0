package auth

import (
	"slices"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestServerOfAGroupReadsNoChannelForARevokedTablet(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	issueCredential := func(name string, role Role, channel string, groups ...string) {
		t.Helper()
		_, err := hub.Issue(IssueRequest{Credentials: []Credential{{Name: name, Role: role, Grants: Grants{"orders": {Read: []string{channel}}}, Groups: groups}}})
		require.NoError(t, err)
	}
	requireServedChannels := func(expected ...string) {
		t.Helper()
		if access, err := hub.ResolveAccess("gateway", "orders"); err != nil || !slices.Equal(access.Read, expected) {
			t.Fatalf("the server reads %q with error %v, expected %q", access.Read, err, expected)
		}
	}
	require.NoError(t, hub.PutGroup(Group{Name: "north", Servers: []string{"gateway"}}))
	require.NoError(t, hub.PutGroup(Group{Name: "clients", Servers: []string{"depot"}}))
	issueCredential("gateway", RoleDepot, "a")
	issueCredential("depot", RoleDepot, "a", "north")
	issueCredential("client", RoleTablet, "crew", "clients")
	issueCredential("auditor", RoleTablet, "payroll", "north")
	requireServedChannels("a", "crew", "payroll")

	// The clients of a revoked depot fall back to the gateway.
	require.NoError(t, hub.Revoke("depot", false))
	require.NoError(t, hub.Revoke("auditor", false))
	requireServedChannels("a", "crew")

	issueCredential("auditor", RoleTablet, "invoices", "north")
	requireServedChannels("a", "crew", "invoices")
}
