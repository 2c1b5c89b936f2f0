package auth

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/test/require"
)

func TestAttestationHoldsForTheLongestHistory(t *testing.T) {
	hub, history := openAuthenticator(t, Options{}), make([]string, 8192)
	for index := range history {
		history[index] = fmt.Sprintf("%0*d", document.MaxChannelBytes, index)
	}
	_, _, err := hub.VerifyAttestation("orders", signHistory(t, hub.GetAttestationSigner(), history...))
	require.NoError(t, err)
}

func TestAttestationFollowsTheKeyOfTheRenewedToken(t *testing.T) {
	hub := openAuthenticator(t, Options{})
	token, retiredKeyID := issueToken(t, hub, "tablet-1"), hub.signingKeys[0].id
	signer := registerSigner(t, hub, token)
	_, err := hub.RotateKey()
	require.NoError(t, err)
	renewed, err := hub.Renew(t.Context(), requireValidToken(t, hub, token))
	require.NoError(t, err)
	require.NoError(t, hub.RevokeKey(retiredKeyID))
	require.NoError(t, hub.RegisterAttestationKey(requireValidToken(t, hub, renewed.Token), signer.privateKey[32:], nil))

	signed := signHistory(t, signer, "crew-1")
	_, _, err = hub.VerifyAttestation("orders", signed)
	require.NoError(t, err)
	require.NoError(t, hub.RevokeKey(hub.signingKeys[0].id))
	requireInvalidAttestation(t, hub, "orders", signed)
}
