package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/test/require"
)

// checkDepotTokenOfLaterKey restores a hub whose only depot has a token of a key that the backup lacks.
func checkDepotTokenOfLaterKey(t *testing.T, isDepotNew, reissuesAfterRestore bool) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		hub.takeBackup()
		for range 2 {
			hub.requireReply(t, "", "POST /_keys", http.StatusCreated, "")
		}
		// These fill a page that sorts after the revocation of the depot's earlier token.
		for index := range 70 {
			require.NoError(t, hub.process.authenticator.Revoke(fmt.Sprint("retired-", index), true))
		}
		time.Sleep(quietTime)
		replacedToken := depot.link.Token
		laterToken := hub.replaceCredential(t, "later", 0, "crew-1")
		depot.replaceOwnToken(t, hub)
		if isDepotNew {
			depot.replaceDisk(nil)
			depot.startProcess()
			time.Sleep(quietTime)
		}
		hub.replaceDisk(hub.backup)
		hub.startProcess()
		for deadline := time.Now().Add(quietTime); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
			if status, _ := hub.sendRequest(replacedToken, http.MethodGet, "/orders", ""); status == http.StatusOK && !isDepotNew {
				t.Fatal("the restored hub accepts a revoked token before its depot has reported")
			}
		}
		if reissuesAfterRestore {
			depot.replaceOwnToken(t, hub)
		}
		hub.requireReply(t, laterToken, "GET /orders", http.StatusOK, "")
		depot.requireReply(t, laterToken, "GET /orders", http.StatusOK, "")
		hub.requireReply(t, replacedToken, "GET /orders", http.StatusUnauthorized, "was revoked")
	})
}

func TestRestoredHubAdmitsADepotWhoseTokenHasALaterKey(t *testing.T) {
	checkDepotTokenOfLaterKey(t, false, false)
}

func TestRestoredHubAdmitsANewDepotWhoseTokenHasALaterKey(t *testing.T) {
	checkDepotTokenOfLaterKey(t, true, false)
}

func TestDepotWithANewTokenReturnsTheLaterKeys(t *testing.T) {
	checkDepotTokenOfLaterKey(t, false, true)
	checkDepotTokenOfLaterKey(t, true, true)
}

func TestRestoredHubAtAnotherURLGetsTheLaterKeys(t *testing.T) {
	runAuthScenario(t, 1, func(t *testing.T, f *authFleet, depot *authServer) {
		hub := f.hubs[0]
		hub.takeBackup()
		for range 2 {
			hub.requireReply(t, "", "POST /_keys", http.StatusCreated, "")
		}
		replacedToken := depot.link.Token
		depot.replaceOwnToken(t, hub)
		depot.losePower()
		depot.link.Upstreams = []string{depot.link.Upstreams[0] + ":443"}
		hub.restoreBackup()
		depot.startProcess()
		time.Sleep(quietTime)
		hub.requireReply(t, replacedToken, "GET /orders", http.StatusUnauthorized, "was revoked")
	})
}

func (s *authServer) replaceOwnToken(t *testing.T, hub *authServer) {
	grants := auth.Grants{databaseName: {Read: []string{auth.AllChannels}, Write: []string{auth.AllChannels}}}
	issued, err := hub.process.authenticator.Issue(auth.IssueRequest{Credentials: []auth.Credential{{Name: s.name, Role: auth.RoleDepot, Grants: grants}}, Replace: true})
	require.NoError(t, err)
	s.link.Token = issued[0].Token
	require.NoError(t, s.process.node.SetLink(s.link))
	time.Sleep(quietTime)
}
