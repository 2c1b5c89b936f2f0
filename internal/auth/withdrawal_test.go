package auth

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

func TestPendingRevisionWaitsForTheRecordThatFollowsARevocation(t *testing.T) {
	putUser := func(t *testing.T, hub *Authenticator, password string) {
		require.NoError(t, hub.PutUser(t.Context(), User{Name: "clerk", Grants: crewGrants}, password))
	}
	for name, change := range map[string]func(*testing.T, *Authenticator, string){
		"password": putUser,
		"token":    func(t *testing.T, hub *Authenticator, _ string) { issueToken(t, hub, "clerk") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				hub := openAuthenticator(t, Options{})
				change(t, hub, oldPassword)
				depot := copyNode(t, hub, RoleDepot)
				depot.options.Store.SetWithdrawalCheck(depot.IsWithdrawnAfter)
				orders, err := depot.options.Store.CreateDatabase("orders")
				require.NoError(t, err)
				writeRevision := func(access store.Access, edit store.Edit, path string) error {
					for text := range strings.FieldsSeq(path) {
						revision, err := revtree.ParseRevisionID(text)
						require.NoError(t, err)
						edit.Path = append(edit.Path, revision)
					}
					results, err := orders.WithAccess(access).Write([]store.Edit{edit})
					require.NoError(t, err)
					return results[0].Err
				}
				requireDeletion := func(expected bool) {
					t.Helper()
					synctest.Wait()
					if isDeleted := orders.Info().DeletedCount == 1; isDeleted != expected {
						t.Fatalf("isDeleted = %t, expected %t", isDeleted, expected)
					}
				}
				channels := []string{"crew-1"}
				time.Sleep(time.Second)
				require.ErrorIs(t, writeRevision(store.Access{Name: "clerk", Read: channels, Write: channels}, store.Edit{ID: "order", Deleted: true}, "2-b 1-a"), store.ErrForbidden)
				time.Sleep(time.Second)
				change(t, hub, newPassword)
				require.NoError(t, depot.restoreSignedRevocations(hub.replica.signedRevocations.listDifferent(nil)))
				require.NoError(t, writeRevision(store.FullAccess, store.Edit{ID: "order", Body: []byte(`{"channels":["crew-1"]}`), Channels: channels}, "1-a"))
				requireDeletion(false)
				replicateRecords(t, hub, depot)
				time.Sleep(time.Second)
				requireDeletion(true)
			})
		})
	}
}

func TestOnlyAFinalRevocationWithdrawsACredential(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := openAuthenticator(t, Options{})
		requireWithdrawal := func(receivedAt time.Time, expected bool) {
			t.Helper()
			if isWithdrawn, err := hub.IsWithdrawnAfter("orders", store.Access{Name: "tablet-1"}, receivedAt); err != nil || isWithdrawn != expected {
				t.Errorf("IsWithdrawnAfter() = %t, %v, expected %t", isWithdrawn, err, expected)
			}
		}
		replaceToken := func() time.Time {
			time.Sleep(time.Second)
			issueToken(t, hub, "tablet-1")
			time.Sleep(time.Second)
			return time.Now()
		}
		firstTime := replaceToken()
		replaceToken()
		requireWithdrawal(firstTime, false)
		require.NoError(t, hub.Revoke("tablet-1", false))
		requireWithdrawal(firstTime, true)
		secondTime := replaceToken()
		replaceToken()
		requireWithdrawal(firstTime, true)
		requireWithdrawal(secondTime, false)
	})
}
