package simulation

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/store"
)

// attestationKeys is the node.AttestationKeys of a replica. It stands in for the keys and grants in the
// system database, which VariantAuthentication simulates.
type attestationKeys struct{ *replica }

func (k attestationKeys) GetAttestationSigner() *auth.AttestationSigner {
	seed := sha256.Sum256([]byte(k.name))
	return auth.NewCredentialSigner(k.name, ed25519.NewKeyFromSeed(seed[:]))
}

// VerifyAttestation checks no signature, because no simulated node forges one.
func (k attestationKeys) VerifyAttestation(_ string, signed []byte) (attestation auth.Attestation, access store.Access, err error) {
	if attestation, err = auth.ParseAttestation(signed); err != nil {
		return attestation, access, err
	}
	for _, signer := range k.fleet.replicas {
		if attestation.IsSignedBy(signer.name) {
			k.fleet.withLock(func() {
				access = signer.getAccess()
				k.fleet.counters["verified attestation"]++
			})
			return attestation, access, nil
		}
	}
	return attestation, access, fmt.Errorf("%w: unknown signer %q", auth.ErrUnauthorized, attestation.Signer)
}
