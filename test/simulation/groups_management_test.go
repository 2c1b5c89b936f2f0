package simulation

import (
	"net/http"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/test/require"
)

func TestInvalidChangesOfGroupsChangeNothing(t *testing.T) {
	runGroupScenario(t, func(t *testing.T, f *groupFleet, _ *auth.Authenticator, _ *authServer) bool {
		hub := f.hubs[0]
		describeGroups := func() string {
			_, groups := hub.sendRequest("", http.MethodGet, "/_groups", "")
			_, credentials := hub.sendRequest("", http.MethodGet, "/_credentials", "")
			return groups + credentials
		}
		before := describeGroups()
		for _, c := range []struct {
			method, path, body string
			expectedStatus     int
		}{
			{http.MethodPut, "/_groups/new", `{"upstreams":["http://depot.invalid"]}`, http.StatusBadRequest},
			{http.MethodPut, "/_groups/new", `{"upstreams":["https://user:secret@depot.invalid"]}`, http.StatusBadRequest},
			{http.MethodPut, "/_groups/new", `{"upstreams":["https://depot.invalid/a b"]}`, http.StatusBadRequest},
			{http.MethodPut, "/_groups/new", `{"grants":{"_auth":{"read":["*"]}}}`, http.StatusBadRequest},
			{http.MethodPut, "/_groups/new", `{"servers":["tablet0"]}`, http.StatusBadRequest},
			{http.MethodPut, "/_groups/new", `{"groups":["absent"]}`, http.StatusNotFound},
			{http.MethodPut, "/_groups/tablet0", `{}`, http.StatusConflict},
			{http.MethodPut, "/_groups/at-depot0", `{"groups":["crew0"]}`, http.StatusBadRequest},
			{http.MethodPost, "/_groups/_move", `{"names":["tablet0","unknown"],"groups":["crew1"]}`, http.StatusNotFound},
			{http.MethodPost, "/_groups/_move", `{"names":["tablet0"],"groups":[]}`, http.StatusBadRequest},
			{http.MethodDelete, "/_groups/crew0", ``, http.StatusConflict},
			{http.MethodPost, "/_credentials", `{"credentials":[{"name":"crew1","groups":["crew0"]}]}`, http.StatusConflict},
			{http.MethodPost, "/_credentials", `{"credentials":[{"name":"new","groups":["absent"]}]}`, http.StatusNotFound},
		} {
			if status, reply := hub.sendRequest("", c.method, c.path, c.body); status != c.expectedStatus {
				t.Errorf("%s %s %s = %d %s, expected %d", c.method, c.path, c.body, status, reply, c.expectedStatus)
			}
		}
		if after := describeGroups(); after != before {
			t.Errorf("the groups are %s, expected %s", after, before)
		}
		return false
	})
}

func TestReplacementKeepsAMoveButANewEnrollmentDoesNot(t *testing.T) {
	runGroupScenario(t, func(t *testing.T, f *groupFleet, hub *auth.Authenticator, tablet *authServer) bool {
		expectRead := func(credential auth.Credential, expectedChannel string) (formerCount int) {
			t.Helper()
			issued, err := hub.Issue(auth.IssueRequest{Credentials: []auth.Credential{credential}, Replace: true})
			require.NoError(t, err)
			principal, err := hub.VerifyToken(issued[0].Token)
			require.NoError(t, err)
			access, _ := principal.Access(databaseName)
			if !slices.Equal(access.Read, []string{expectedChannel}) {
				t.Errorf("the token reads %v, expected %s", access.Read, expectedChannel)
			}
			former, err := hub.ListFormerAccess(databaseName, access)
			require.NoError(t, err)
			return len(former)
		}
		f.moveMember(tablet.name, "crew1")
		if formerCount := expectRead(auth.Credential{Name: tablet.name}, "crew1"); formerCount != 1 {
			t.Errorf("the replacement has %d former grants, expected that of crew0", formerCount)
		}
		require.NoError(t, hub.Revoke(tablet.name, false))
		if formerCount := expectRead(auth.Credential{Name: tablet.name, Groups: []string{"crew2"}}, "crew2"); formerCount != 0 {
			t.Errorf("the new enrollment has %d former grants, expected none", formerCount)
		}
		return false
	})
}
