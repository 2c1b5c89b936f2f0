package auth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func TestRecordsOfAnEarlierHubTellAReplacementFromARevocation(t *testing.T) {
	knownbug.ExpectFailure(t, 222, "IsWithdrawnAfter()")
	synctest.Test(t, func(t *testing.T) {
		for _, isRevoked := range []bool{false, true} {
			hub := openAuthenticator(t, Options{})
			issueToken(t, hub, "tablet-1")
			time.Sleep(time.Second)
			receivedAt := time.Now()
			time.Sleep(time.Second)
			if isRevoked {
				require.NoError(t, hub.Revoke("tablet-1", false))
			}
			issueToken(t, hub, "tablet-1")
			if isRevoked {
				_, err := hub.Issue(IssueRequest{Credentials: []Credential{{Name: "tablet-1", Grants: Grants{"orders": {Read: []string{"crew-2"}}}}}, Replace: true})
				require.NoError(t, err)
			}
			enrolled, err := readEnrolment(hub.replica.handle.Load(), "tablet-1")
			require.NoError(t, err)
			enrolled.credential.value.ValidSince = 0 // as version 0.3.0 writes the record
			var batch recordBatch
			addUpdate(&batch, enrolled.credential, enrolled.credential.value)
			require.NoError(t, hub.replica.commit(&batch))
			if isWithdrawn, err := copyNode(t, hub, RoleDepot).IsWithdrawnAfter("orders", store.Access{Name: "tablet-1"}, receivedAt); err != nil || isWithdrawn != isRevoked {
				t.Errorf("IsWithdrawnAfter() = %t, %v, expected %t", isWithdrawn, err, isRevoked)
			}
		}
	})
}
