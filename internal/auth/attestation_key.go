package auth

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

// A depot or tablet generates its own attestation key, and registers the public half under its
// credential. The private half is never sent. A credential takes one key, so a copy of its token cannot sign.

// AttestationKeyPath is the endpoint that takes an AttestationKeyRequest.
const AttestationKeyPath = "/_attestation_key"

// maxEarlierAttestationKeys bounds the other keys of a record, which concurrent or older hubs accepted.
const maxEarlierAttestationKeys = 7

const keyRegisteredReason = "the credential has another attestation key"

// ErrKeyRegistered reports a credential that has another attestation key. It wraps store.ErrForbidden.
var ErrKeyRegistered = fmt.Errorf("%w: %s, so its token was copied or the key was lost; replace the credential", store.ErrForbidden, keyRegisteredReason)

// AttestationKeyRequest registers an Ed25519 key for the credential that authenticates the request.
type AttestationKeyRequest struct {
	PublicKey []byte `json:"public_key"`
}

// listAttestationKeys returns the keys that verify the holder's attestations, newest first.
func (r credentialRecord) listAttestationKeys() [][]byte {
	if len(r.AttestationKey) == 0 {
		return nil
	}
	return append([][]byte{r.AttestationKey}, r.EarlierAttestationKeys...)
}

func (r credentialRecord) hasAttestationKey(key []byte) bool {
	return slices.ContainsFunc(r.listAttestationKeys(), func(known []byte) bool { return bytes.Equal(known, key) })
}

func (r credentialRecord) addAttestationKey(key []byte) credentialRecord {
	if earlier := r.listAttestationKeys(); !r.hasAttestationKey(key) {
		r.AttestationKey, r.EarlierAttestationKeys = key, earlier[:min(len(earlier), maxEarlierAttestationKeys)]
	}
	return r
}

// acceptsAttestationKey tells whether r has no key, or only the one inside token, which every copy of token has too.
func (r credentialRecord) acceptsAttestationKey(token *claims) bool {
	if len(token.AttestationSeed) != ed25519.SeedSize || len(r.listAttestationKeys()) != 1 {
		return len(r.listAttestationKeys()) == 0
	}
	return r.hasAttestationKey(ed25519.NewKeyFromSeed(token.AttestationSeed)[ed25519.SeedSize:])
}

// RegisterAttestationKey records publicKey for the principal's credential. A node that is not a hub
// calls forward with the principal's token instead.
func (a *Authenticator) RegisterAttestationKey(principal *Principal, publicKey []byte, forward func(token string) error) error {
	token := principal.claims
	if token == nil || principal.HasSession() {
		return fmt.Errorf("%w: only a token can register an attestation key, not a password or a cookie", ErrInvalidRequest)
	}
	if len(publicKey) != ed25519.PublicKeySize {
		return fmt.Errorf("%w: public_key has %d bytes, expected %d", ErrInvalidRequest, len(publicKey), ed25519.PublicKeySize)
	}
	if a.options.Role != RoleHub {
		return a.forwardToHub(AttestationKeyPath, token, forward)
	}
	unlock, err := a.beginManagement()
	if err != nil {
		return err
	}
	defer unlock()
	stored, err := readRecord[credentialRecord](a.replica.handle.Load(), credentialPrefix+token.Subject)
	if err != nil {
		return err
	}
	if stored.value.EnrolledAt != token.EnrolledAt {
		return fmt.Errorf("the record of credential %q: %w on this hub", token.Subject, ErrNotFound)
	}
	isKnown := stored.value.hasAttestationKey(publicKey)
	if !isKnown && !stored.value.acceptsAttestationKey(token) {
		a.options.Logger.Warn("refused a second attestation key", "name", token.Subject)
		return ErrKeyRegistered
	}
	var batch recordBatch
	// A node registers its key with each token, so the key stays valid after the signer of an earlier one is revoked.
	if !isKnown || stored.value.IssuerKeyID != token.keyID {
		updated := stored.value.addAttestationKey(publicKey)
		updated.IssuerKeyID = token.keyID
		addUpdate(&batch, stored, updated)
	}
	return a.replica.commit(&batch)
}

// RequestKeyRegistration asks the server at serverURL to register publicKey for token.
func RequestKeyRegistration(ctx context.Context, client *http.Client, serverURL, token string, publicKey []byte) error {
	body, err := json.Marshal(AttestationKeyRequest{publicKey})
	if err == nil {
		err = callServer(ctx, client, http.MethodPost, serverURL, AttestationKeyPath, buildBearerHeader(token), body, new(struct{}))
	}
	// A server of 0.1.0 takes the path for a database, and answers 403 with another reason.
	if response, isResponse := errors.AsType[*remote.StatusError](err); isResponse && strings.Contains(response.Reason, keyRegisteredReason) {
		return ErrKeyRegistered
	} else if err != nil {
		return fmt.Errorf("register attestation key at %s: %w", remote.RedactURL(serverURL), err)
	}
	return nil
}
