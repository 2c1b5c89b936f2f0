package auth

import (
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestReplacementKeepsFormerGrantsForALimitedTime(t *testing.T) {
	for _, role := range []Role{RoleTablet, RoleDepot} {
		t.Run(string(role), func(t *testing.T) { checkFormerGrants(t, role) })
	}
}

func checkFormerGrants(t *testing.T, role Role) {
	bubbletest.Run(t, func(t *testing.T) {
		hub := openAuthenticator(t, Options{})
		replace := func(channel string) store.Access {
			grants := Grants{"orders": {Read: []string{channel}, Write: []string{channel}}}
			issued, err := hub.Issue(IssueRequest{Credentials: []Credential{{Name: "tablet-1", Role: role, Grants: grants}}, Replace: true})
			require.NoError(t, err)
			access, _ := requireValidToken(t, hub, issued[0].Token).Access("orders")
			return access
		}
		requireFormerChannels := func(current store.Access, expected ...string) {
			t.Helper()
			former, err := hub.ListFormerAccess("orders", current)
			var channels []string
			for _, access := range former {
				channels = append(channels, access.Write...)
			}
			if err != nil || !slices.Equal(channels, expected) {
				t.Errorf("ListFormerAccess() has the channels %q and error %v, expected %q", channels, err, expected)
			}
		}
		replace("crew-1")
		first := replace("crew-1")
		requireFormerChannels(first)
		requireFormerChannels(replace("crew-2"), "crew-1")
		requireFormerChannels(first)

		time.Sleep(FormerGrantLifetime - time.Hour)
		third := replace("crew-3")
		requireFormerChannels(third, "crew-2", "crew-1")
		time.Sleep(2 * time.Hour)
		requireFormerChannels(third, "crew-2")

		require.NoError(t, hub.Revoke("tablet-1", false))
		requireFormerChannels(third)
		requireFormerChannels(replace("crew-4"))
	})
}

func TestConcurrentReplacementsKeepTheFormerGrantsOfBoth(t *testing.T) {
	for isRevoked, expected := range map[bool][]string{false: {"crew-1", "crew-2"}, true: nil} {
		bubbletest.Run(t, func(t *testing.T) {
			replaceCredential := func(hub *Authenticator, channel string) store.Access {
				time.Sleep(time.Second)
				issued, err := hub.Issue(IssueRequest{Credentials: []Credential{{Name: "tablet-1", Grants: Grants{"orders": {Write: []string{channel}}}}}, Replace: true})
				require.NoError(t, err)
				access, _ := requireValidToken(t, hub, issued[0].Token).Access("orders")
				return access
			}
			hub := openAuthenticator(t, Options{})
			replaceCredential(hub, "crew-1")
			peer := copyNode(t, hub, RoleHub)
			if isRevoked {
				require.NoError(t, peer.Revoke("tablet-1", false))
			}
			replaceCredential(hub, "crew-2")
			current := replaceCredential(peer, "crew-3")
			replicateRecords(t, peer, hub)
			former, err := hub.ListFormerAccess("orders", current)
			var channels []string
			for _, access := range former {
				channels = append(channels, access.Write...)
			}
			if slices.Sort(channels); err != nil || !slices.Equal(channels, expected) {
				t.Errorf("isRevoked=%t: ListFormerAccess() has the channels %q and error %v, expected %q", isRevoked, channels, err, expected)
			}
		})
	}
}

func TestRepeatedReplacementAfterARestoreKeepsFormerGrants(t *testing.T) {
	for isRevoked, expectedCount := range map[bool]int{false: 1, true: 0} {
		bubbletest.Run(t, func(t *testing.T) {
			request := IssueRequest{Credentials: []Credential{{Name: "tablet-1", Grants: Grants{"orders": {Write: []string{"crew-2"}}}}}, Replace: true}
			hub := openAuthenticator(t, Options{})
			issueToken(t, hub, "tablet-1")
			restored := copyNode(t, hub, RoleHub)
			if time.Sleep(time.Second); isRevoked {
				require.NoError(t, hub.Revoke("tablet-1", false))
			}
			time.Sleep(time.Second)
			_, err := hub.Issue(request)
			require.NoError(t, err)
			returnStatements(t, copyNode(t, hub, RoleDepot), restored)
			issued, err := restored.Issue(request)
			require.NoError(t, err)
			access, _ := requireValidToken(t, restored, issued[0].Token).Access("orders")
			if former, err := restored.ListFormerAccess("orders", access); err != nil || len(former) != expectedCount {
				t.Errorf("isRevoked=%t: ListFormerAccess() = %v, %v, expected %d elements", isRevoked, former, err, expectedCount)
			}
		})
	}
}

// A hub forwards an access to a shard as JSON, which turns a nil list of channels into an empty one.
func TestFormerGrantsApplyToAForwardedAccess(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	for name, grants := range map[string]Grants{
		"viewer":   {"orders": {Read: []string{"crew-1"}}},
		"foreman":  {"orders": {Read: []string{AllChannels}, Write: []string{"crew-2"}}},
		"stranger": {"other": {Read: []string{"crew-1"}}},
	} {
		issueToken(t, hub, name)
		issued, err := hub.Issue(IssueRequest{Credentials: []Credential{{Name: name, Grants: grants}}, Replace: true})
		require.NoError(t, err)
		access, _ := requireValidToken(t, hub, issued[0].Token).Access("orders")
		encoded, err := json.Marshal(access)
		require.NoError(t, err)
		var forwarded store.Access
		require.NoError(t, json.Unmarshal(encoded, &forwarded))
		if former, err := hub.ListFormerAccess("orders", forwarded); err != nil || len(former) != 1 {
			t.Errorf("ListFormerAccess() of %s = %v, %v, expected one access", name, former, err)
		}
	}
}
