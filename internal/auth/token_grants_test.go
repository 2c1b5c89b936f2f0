package auth

import (
	"fmt"
	"slices"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestLongGrantsFitATokenAndACookie(t *testing.T) {
	for _, channelCount := range []int{150, 2000} {
		hub, depot := openAuthenticator(t, Options{Role: RoleHub}), openAuthenticator(t, Options{Role: RoleDepot})
		var channels []string
		for index := range channelCount {
			channels = append(channels, fmt.Sprintf("customer-%06d", index))
		}
		checkGrants := func(principal *Principal) {
			t.Helper()
			if access, _ := principal.Access("orders"); !slices.Equal(access.Read, channels) || !slices.Equal(access.Write, channels) {
				t.Fatalf("the principal reads %d and writes %d channels, expected %d", len(access.Read), len(access.Write), channelCount)
			}
		}
		issueToken(t, hub, "sales")
		replicateRecords(t, hub, depot)
		issued, err := hub.Issue(IssueRequest{Credentials: []Credential{{Name: "sales", Grants: Grants{"orders": {Read: channels, Write: channels}}}}, Replace: true})
		require.NoError(t, err)
		token := issued[0].Token
		if channelCount == 2000 {
			// The depot has the record of the earlier credential, whose grants must not stand in.
			if _, err := depot.VerifyToken(token); !IsRecordMissing(err) {
				t.Errorf("VerifyToken() without the credential's record = %v, expected a missing record", err)
			}
			replicateRecords(t, hub, depot)
		}
		checkGrants(requireValidToken(t, depot, token))
		principal, err := depot.Authenticate(logIn(t, depot, "sales", token))
		require.NoError(t, err)
		checkGrants(principal)
		renewed, err := hub.Renew(t.Context(), requireValidToken(t, hub, token))
		require.NoError(t, err)
		checkGrants(requireValidToken(t, hub, renewed.Token))

		cookie, err := logIn(t, hub, "sales", token).Cookie(SessionCookieName)
		require.NoError(t, err)
		if len(cookie.Value) > 4000 {
			t.Errorf("the cookie for %d channels has %d bytes, expected at most 4000", channelCount, len(cookie.Value))
		}
		principal, err = hub.verifySession(cookie.Value)
		require.NoError(t, err)
		checkGrants(principal)

		issueToken(t, hub, "sales")
		requireInvalidToken(t, hub, token)
		_, err = hub.verifySession(cookie.Value)
		require.ErrorIs(t, err, ErrUnauthorized)
	}
}
