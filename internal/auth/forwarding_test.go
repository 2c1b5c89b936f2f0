package auth

import (
	"errors"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestPushOfAReplacedPasswordGainsNoRight(t *testing.T) {
	narrow, wide := []string{"crew"}, []string{"crew", "office"}
	for name, test := range map[string]struct {
		// The changes precede or follow the push, which a cut-off server receives.
		before, after []userChange
		isAccepted    bool
	}{
		"a new grant":                           {nil, []userChange{{channels: wide}}, true},
		"a new password":                        {nil, []userChange{{password: newPassword, channels: narrow}}, true},
		"a new password and an equal change":    {nil, []userChange{{password: newPassword, channels: narrow}, {channels: narrow}}, true},
		"a new password with a grant":           {nil, []userChange{{password: newPassword, channels: wide}}, false},
		"a new password and then a grant":       {nil, []userChange{{password: newPassword, channels: narrow}, {channels: wide}, {channels: wide}}, false},
		"the same password with a grant":        {nil, []userChange{{password: oldPassword, channels: wide}, {password: oldPassword, channels: wide}, {channels: wide}}, true},
		"an earlier equal password":             {[]userChange{{password: oldPassword, channels: narrow}}, nil, true},
		"a new password twice, with a grant":    {nil, []userChange{{password: newPassword, channels: narrow}, {password: newPassword, channels: wide}}, false},
		"an earlier new password":               {[]userChange{{password: newPassword, channels: narrow}}, nil, false},
		"an earlier and a later new password":   {[]userChange{{password: newPassword, channels: narrow}}, []userChange{{password: "third-password", channels: narrow}}, false},
		"an earlier grant of the same password": {[]userChange{{channels: wide}}, nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				hub := openAuthenticator(t, Options{Role: RoleHub})
				describeSender := func() (sender store.PendingSender) {
					enrolledAt, version, err := hub.GetEnrollment("clerk")
					require.NoError(t, err)
					return store.PendingSender{Name: "clerk", EnrolledAt: enrolledAt, GroupsVersion: version}
				}
				userChange{password: oldPassword, channels: narrow}.applyTo(t, hub)
				sender := describeSender()
				for _, change := range test.before {
					change.applyTo(t, hub)
				}
				time.Sleep(time.Second)
				receivedAt := time.Now()
				for _, change := range test.after {
					change.applyTo(t, hub)
				}
				if _, err := hub.FindSenderRights("orders", sender, receivedAt); test.isAccepted && err != nil || !test.isAccepted && !errors.Is(err, store.ErrForbidden) {
					t.Errorf("FindSenderRights = %v, expected an acceptance: %t", err, test.isAccepted)
				}
				_, err := hub.FindSenderRights("orders", describeSender(), time.Now())
				require.NoError(t, err)
			})
		})
	}
}

// A hub that has missed the new password may change the user later, and then receive a push with the old one.
func TestLaterChangeOfGrantsDoesNotDateAReplacedPassword(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		first, second := openAuthenticator(t, Options{Role: RoleHub}), openAuthenticator(t, Options{Role: RoleHub})
		for _, hub := range []*Authenticator{second, first} {
			userChange{password: oldPassword, channels: []string{"crew"}}.applyTo(t, hub)
		}
		time.Sleep(time.Second)
		userChange{password: newPassword, channels: []string{"crew"}}.applyTo(t, first)
		time.Sleep(time.Second)
		userChange{channels: []string{"crew", "office"}}.applyTo(t, second)
		_, version, err := second.GetEnrollment("clerk")
		require.NoError(t, err)
		if _, err := first.FindSenderRights("orders", store.PendingSender{Name: "clerk", GroupsVersion: version}, time.Now()); !errors.Is(err, store.ErrForbidden) {
			t.Errorf("FindSenderRights = %v, expected ErrForbidden", err)
		}
	})
}
