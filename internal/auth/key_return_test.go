package auth

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// revocationTransport answers SignedRevocationsPath from hub.
type revocationTransport struct {
	hub *Authenticator
	// omitsKeyIDs makes the depot send no keys, like one of version 0.3.0.
	omitsKeyIDs bool
	afterPage   func()
}

func (r revocationTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := r.hub.GetSignedRevocationDigest()
	sender := &Principal{Name: "depot-1", claims: new(claims)}
	reply.Writer = r.hub.FindUnreportedWriter(sender)
	if r.omitsKeyIDs {
		reply.KeyIDs = nil
	}
	var page SignedRevocationPage
	if err == nil && request.Method == http.MethodPost {
		if err = json.UnmarshalRead(request.Body, &page); err == nil {
			err = r.hub.AcceptSignedRevocations(sender, page)
		}
		r.afterPage()
	}
	if err != nil {
		return nil, err
	}
	recorder := httptest.NewRecorder()
	err = json.MarshalWrite(recorder, reply)
	return recorder.Result(), err
}

func (r revocationTransport) deliverReport(t *testing.T, depot *Authenticator) {
	t.Helper()
	require.NoError(t, depot.ReturnSignedRevocations(t.Context(), &http.Client{Transport: r}, "http://hub.invalid", http.Header{}))
}

func TestStaleDepotMakesNoRevokedTokenValid(t *testing.T) {
	for name, revoke := range map[string]func(hub *Authenticator, keyID string) error{
		"key":        (*Authenticator).RevokeKey,
		"credential": func(hub *Authenticator, _ string) error { return hub.Revoke("thief", false) },
	} {
		for _, omitsKeyIDs := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",omitsKeyIDs=", omitsKeyIDs), func(t *testing.T) {
				hub := openAuthenticator(t, Options{})
				snapshot := copyNode(t, hub, RoleHub)
				_, err := hub.RotateKey()
				require.NoError(t, err)
				keyID, err := hub.RotateKey()
				require.NoError(t, err)
				revokedToken := issueToken(t, hub, "thief")
				staleDepot := copyNode(t, hub, RoleDepot)
				for index := range maxPageSignedRevocations {
					require.NoError(t, hub.Revoke(fmt.Sprint("retired-", index), true))
				}
				require.NoError(t, revoke(hub, keyID))
				validToken := issueToken(t, hub, "later")
				currentDepot := copyNode(t, hub, RoleDepot)

				transport := revocationTransport{snapshot, omitsKeyIDs, func() { requireInvalidToken(t, snapshot, revokedToken) }}
				transport.deliverReport(t, currentDepot)
				transport.omitsKeyIDs = false
				transport.deliverReport(t, staleDepot)
				transport.deliverReport(t, currentDepot)
				requireValidToken(t, snapshot, validToken)
			})
		}
	}
}

func TestUnverifiedCutoffsAreBounded(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	var unverified []SignedRevocation
	for index := range maxUnverifiedCutoffs + 10 {
		unverified = append(unverified, SignedRevocation{RecordID: fmt.Sprint(revocationPrefix, index), Before: 1})
	}
	if count, err := hub.updateUnverifiedCutoffs(unverified); err != nil || count != maxUnverifiedCutoffs+1 {
		t.Errorf("updateUnverifiedCutoffs() = %d, %v, expected %d", count, err, maxUnverifiedCutoffs+1)
	}
}

// rotateAfterSnapshot returns a hub that signs with a key which its snapshot lacks, and the id of that key's endorser.
func rotateAfterSnapshot(t *testing.T) (hub, snapshot *Authenticator, endorserID string) {
	t.Helper()
	hub = openAuthenticator(t, Options{})
	snapshot = copyNode(t, hub, RoleHub)
	endorserID, err := hub.RotateKey()
	require.NoError(t, err)
	_, err = hub.RotateKey()
	require.NoError(t, err)
	return hub, snapshot, endorserID
}

func TestStaleDepotThatReportsFirstMakesNoRevokedTokenValid(t *testing.T) {
	knownbug.ExpectFailure(t, 54, "expected authentication failed")
	hub, snapshot, _ := rotateAfterSnapshot(t)
	token := issueToken(t, hub, "thief")
	staleDepot := copyNode(t, hub, RoleDepot)
	require.NoError(t, hub.Revoke("thief", false))
	revocationTransport{hub: snapshot, afterPage: func() {}}.deliverReport(t, staleDepot)
	requireInvalidToken(t, snapshot, token)
}

func TestLaterKeyReturnsAfterAnEarlierDepotReportedItsEndorserRevoked(t *testing.T) {
	knownbug.ExpectFailure(t, 107, "signing key is not known")
	hub, snapshot, endorserID := rotateAfterSnapshot(t)
	token := issueToken(t, hub, "tablet-1")
	require.NoError(t, hub.RevokeKey(endorserID))
	depot := copyNode(t, hub, RoleDepot)
	snapshot.lossTime.Store(hub.replica.signedRevocations.getCutoff(keyPrefix + endorserID))
	for _, omitsKeyIDs := range []bool{true, false} {
		revocationTransport{snapshot, omitsKeyIDs, func() {}}.deliverReport(t, depot)
	}
	requireValidToken(t, snapshot, token)
}
