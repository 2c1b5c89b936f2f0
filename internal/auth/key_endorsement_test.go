package auth

import (
	"slices"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestHubAcceptsOnlyAKeyThatAnUnrevokedOneHasEndorsed(t *testing.T) {
	stranger := newSigningKey(generateSecret())
	for name, modify := range map[string]func(restored *Authenticator, key *EndorsedKey){
		"intact":           func(*Authenticator, *EndorsedKey) {},
		"other public key": func(_ *Authenticator, key *EndorsedKey) { key.PublicKey = stranger.privateKey[32:] },
		"other issuer":     func(_ *Authenticator, key *EndorsedKey) { key.Issuer = "other" },
		"other time":       func(_ *Authenticator, key *EndorsedKey) { key.CreatedAt = key.CreatedAt.AddDate(1, 0, 0) },
		"unknown endorser": func(_ *Authenticator, key *EndorsedKey) {
			key.Endorsement = stranger.endorseKey(keyRecord{PublicKey: key.PublicKey, CreatedAt: key.CreatedAt})
		},
		"revoked endorser": func(restored *Authenticator, key *EndorsedKey) { _ = restored.RevokeKey(key.Endorsement.EndorserID) },
	} {
		t.Run(name, func(t *testing.T) {
			hub := openAuthenticator(t, Options{})
			restored := copyNode(t, hub, RoleHub)
			_, err := hub.RotateKey()
			require.NoError(t, err)
			keys := hub.replica.listEndorsedKeys(restored.replica.listKeyIDs())
			modify(restored, &keys[0])
			require.NoError(t, restored.AcceptSignedRevocations(&Principal{Name: "depot-1"}, SignedRevocationPage{Keys: slices.Repeat(keys, 2), AreKeysFinal: true}))
			if _, isKnown := restored.replica.getKey(computeKeyID(keys[0].PublicKey)); isKnown != (name == "intact") {
				t.Errorf("isKnown = %t, expected %t", isKnown, !isKnown)
			}
		})
	}
}
