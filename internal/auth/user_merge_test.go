package auth

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

const oldPassword, newPassword = "old-password", "new-password"

// A userChange is one request for the user "clerk". No channels make it an admin.
type userChange struct {
	hubIndex  int
	password  string
	channels  []string
	isRemoval bool
	// isOlderHub leaves out what a hub of version 0.3.0 does not store.
	isOlderHub bool
}

func buildReadGrants(channels []string) Grants {
	if channels == nil {
		return nil
	}
	return Grants{"orders": {Read: channels}}
}

func (c userChange) applyTo(t *testing.T, hub *Authenticator) {
	t.Helper()
	time.Sleep(time.Second)
	switch {
	case c.isRemoval:
		require.NoError(t, hub.RemoveUser("clerk"))
	case c.isOlderHub:
		previous, err := readRecord[userRecord](hub.replica.handle.Load(), userPrefix+"clerk")
		require.NoError(t, err)
		updated := userRecord{Salt: previous.value.Salt, PasswordHash: previous.value.PasswordHash, Grants: buildReadGrants(c.channels), UpdatedAt: time.Now().UnixMilli()}
		var batch recordBatch
		if c.password != "" {
			updated.Salt = generateSecret()
			updated.PasswordHash, err = hub.computePasswordHash(t.Context(), c.password, updated.Salt)
			cutoff, _ := readRecord[cutoffRecord](hub.replica.handle.Load(), cutoffPrefix+previous.id)
			addUpdate(&batch, cutoff, cutoffRecord{updated.UpdatedAt})
		}
		addUpdate(&batch, previous, updated)
		require.NoError(t, errors.Join(err, hub.replica.commit(&batch)))
	default:
		require.NoError(t, hub.PutUser(t.Context(), User{Name: "clerk", Admin: c.channels == nil, Grants: buildReadGrants(c.channels)}, c.password))
	}
}

// requireOnlyPassword requires that no password but expected, which may be "", logs in.
func requireOnlyPassword(t *testing.T, server *Authenticator, expected string, channels []string) {
	t.Helper()
	for _, password := range []string{oldPassword, newPassword} {
		principal, err := authenticateBasic(server, "192.0.2.1:1", "clerk", password)
		if (err == nil) != (password == expected) {
			t.Errorf("login with %s: error %v, expected only %q to be accepted", password, err, expected)
		} else if err == nil && (principal.Admin != (channels == nil) || !reflect.DeepEqual(principal.grants, buildReadGrants(channels))) {
			t.Errorf("admin %t with grants %v, expected the channels %q", principal.Admin, principal.grants, channels)
		}
	}
}

func TestConcurrentChangeOfAUserRestoresNoAccess(t *testing.T) {
	a, ab, abc := []string{"a"}, []string{"a", "b"}, []string{"a", "b", "c"}
	for name, test := range map[string]struct {
		changes  []userChange
		password string
		channels []string
	}{
		"password, then wider":          {[]userChange{{password: newPassword, channels: ab}, {hubIndex: 1, channels: abc}}, newPassword, ab},
		"password, then narrower":       {[]userChange{{password: newPassword, channels: ab}, {hubIndex: 1, channels: a}}, newPassword, a},
		"password, then two changes":    {[]userChange{{password: newPassword, channels: ab}, {hubIndex: 1, channels: a}, {hubIndex: 1, channels: ab}}, newPassword, ab},
		"narrower, then password":       {[]userChange{{channels: a}, {hubIndex: 1, password: newPassword, channels: ab}}, newPassword, a},
		"narrower, then admin":          {[]userChange{{channels: a}, {hubIndex: 1}}, oldPassword, a},
		"narrower, then every channel":  {[]userChange{{channels: a}, {hubIndex: 1, channels: []string{AllChannels}}}, oldPassword, a},
		"both wider":                    {[]userChange{{}, {hubIndex: 1, channels: abc}}, oldPassword, abc},
		"removal, then two changes":     {[]userChange{{isRemoval: true}, {hubIndex: 1, channels: a}, {hubIndex: 1, channels: ab}}, "", nil},
		"new user, then wider":          {[]userChange{{isRemoval: true}, {password: newPassword, channels: a}, {hubIndex: 1, channels: abc}}, newPassword, a},
		"password, then an older hub":   {[]userChange{{password: newPassword, channels: ab}, {hubIndex: 1, channels: abc, isOlderHub: true}}, newPassword, ab},
		"an older hub's password first": {[]userChange{{password: newPassword, channels: ab, isOlderHub: true}, {hubIndex: 1, channels: a}}, "", nil},
	} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				first := openAuthenticator(t, Options{})
				userChange{password: oldPassword, channels: ab}.applyTo(t, first)
				hubs := []*Authenticator{first, copyNode(t, first, RoleHub)}
				for _, change := range test.changes {
					change.applyTo(t, hubs[change.hubIndex])
				}
				replicateRecords(t, hubs[0], hubs[1])
				replicateRecords(t, hubs[1], hubs[0])
				require.NoError(t, hubs[0].exchangePasswordHashes(func(request ExchangeRequest) (ExchangeReply, error) {
					return hubs[1].AnswerExchange(Sender{Principal: &Principal{Role: RoleHub}}, request, TrustPinned)
				}))
				for _, hub := range hubs {
					requireOnlyPassword(t, hub, test.password, test.channels)
				}
				userChange{password: newPassword, channels: abc}.applyTo(t, hubs[1])
				replicateRecords(t, hubs[1], hubs[0])
				requireOnlyPassword(t, hubs[0], newPassword, abc)
			})
		})
	}
}

func TestChangeOnARestoredHubRestoresNoAccess(t *testing.T) {
	a, ab, abc := []string{"a"}, []string{"a", "b"}, []string{"a", "b", "c"}
	// The lost change, the change after the restore, and the result.
	for _, changes := range [][3]userChange{
		{{password: newPassword, channels: ab}, {channels: abc}, {password: newPassword, channels: ab}},
		{{password: newPassword, channels: ab}, {channels: a}, {password: newPassword, channels: a}},
		{{isRemoval: true}, {channels: a}},
		{{channels: a}, {channels: abc}, {password: oldPassword, channels: a}},
	} {
		bubbletest.Run(t, func(t *testing.T) {
			hub := openAuthenticator(t, Options{})
			userChange{password: oldPassword, channels: ab}.applyTo(t, hub)
			restored := copyNode(t, hub, RoleHub)
			changes[0].applyTo(t, hub)
			depot := copyNode(t, hub, RoleDepot)
			changes[1].applyTo(t, restored)
			returnStatements(t, depot, restored)
			requireOnlyPassword(t, restored, changes[2].password, changes[2].channels)

			// The depot keeps the lost leaf, which must not affect the new user or its later changes.
			for _, change := range []userChange{{password: oldPassword, channels: abc}, {password: newPassword, channels: abc}} {
				change.applyTo(t, restored)
			}
			replicateRecords(t, restored, depot)
			requireOnlyPassword(t, depot, newPassword, abc)
		})
	}
}

func TestConflictOfOlderHubsChangesOnlyByAProvenWithdrawal(t *testing.T) {
	a, ab, abc := []string{"a"}, []string{"a", "b"}, []string{"a", "b", "c"}
	for _, test := range []struct {
		first, second userChange
		password      string
	}{
		{userChange{channels: ab}, userChange{channels: abc}, oldPassword},
		{userChange{channels: ab}, userChange{password: newPassword, channels: abc}, newPassword},
		{userChange{password: newPassword, channels: ab}, userChange{channels: abc}, ""},
	} {
		bubbletest.Run(t, func(t *testing.T) {
			hub := openAuthenticator(t, Options{})
			userChange{password: oldPassword, channels: a}.applyTo(t, hub)
			other := copyNode(t, hub, RoleHub)
			test.first.isOlderHub, test.second.isOlderHub = true, true
			test.first.applyTo(t, hub)
			test.second.applyTo(t, other)
			replicateRecords(t, hub, other)
			requireOnlyPassword(t, other, test.password, abc)
		})
	}
}
