package auth

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestServerCredentialFollowsASignedRevocationOfItsNameWithoutTheRecord(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	credential, _ := ParseServerCredential(FormatServerCredential(issueToken(t, hub, "hub-2")))
	for _, before := range []int64{credential.EnrolledAt, credential.EnrolledAt + 1} {
		var batch recordBatch
		hub.writeMutex <- struct{}{}
		hub.addSignedRevocation(&batch, revocationPrefix+credential.Name, before)
		err := hub.replica.commit(&batch)
		checkError := credential.CheckNotRevoked(hub.replica.handle.Load().Database())
		hub.unlockWrites()
		require.NoError(t, err)
		if isRevoked := before > credential.EnrolledAt; (checkError != nil) != isRevoked {
			t.Errorf("CheckNotRevoked() = %v for EnrolledAt %d and Before %d, expected an error: %t", checkError, credential.EnrolledAt, before, isRevoked)
		}
	}
}
