package auth

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/store"
)

// MaxAttestationBytes is the size limit of a signed attestation. It fits the longest history that a device may push.
const MaxAttestationBytes = 6 << 20

var errAttestationInvalid = fmt.Errorf("%w: the attestation is malformed, or its signer is unknown or revoked", ErrUnauthorized)

// Attestation states that a document has had the channels in History. Its signed form is a JWT,
// which lacks the claims of a token. It never expires, because a channel history only grows.
type Attestation struct {
	// Signer is the id of the record in DatabaseName that holds the public key.
	Signer     string   `json:"signer"`
	Database   string   `json:"database"`
	DocumentID string   `json:"id"`
	History    []string `json:"history"`
	// AssignmentNumber is that of the signer's state; see revtree.Assignment.
	AssignmentNumber uint64 `json:"assignment,omitzero"`
	// Writers is store.Attestation.Writers. Release 0.3.0 neither signs nor reads it.
	Writers []byte `json:"writers,omitempty"`
}

// IsSignedBy reports whether Signer is the credential name. It verifies nothing.
func (a Attestation) IsSignedBy(name string) bool { return a.Signer == credentialPrefix+name }

type attestationClaims struct {
	jwt.RegisteredClaims
	Attestation
}

// AttestationSigner signs for a hub or for the holder of a token.
type AttestationSigner struct {
	recordID   string
	privateKey ed25519.PrivateKey
}

// NewAttestationSigner returns the signer of a credential with privateKey, or nil if token is not a
// token. A nil privateKey selects the key inside token, if it has one.
func NewAttestationSigner(token string, privateKey ed25519.PrivateKey) *AttestationSigner {
	parsed, ok := parseUnverified(token)
	if privateKey == nil && len(parsed.AttestationSeed) == ed25519.SeedSize {
		privateKey = ed25519.NewKeyFromSeed(parsed.AttestationSeed)
	}
	if !ok || privateKey == nil {
		return nil
	}
	return NewCredentialSigner(parsed.Subject, privateKey)
}

// NewCredentialSigner returns the signer of the credential name.
func NewCredentialSigner(name string, privateKey ed25519.PrivateKey) *AttestationSigner {
	return &AttestationSigner{credentialPrefix + name, privateKey}
}

// GetAttestationSigner returns the signer with this hub's current key, or nil if the node has none.
func (a *Authenticator) GetAttestationSigner() *AttestationSigner { return a.attestationSigner.Load() }

// SignHistory returns a signed Attestation.
func (s *AttestationSigner) SignHistory(database, documentID string, history []string, assignmentNumber uint64, writers []byte) ([]byte, error) {
	claims := attestationClaims{Attestation: Attestation{s.recordID, database, documentID, history, assignmentNumber, writers}}
	signed, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, &claims).SignedString(s.privateKey)
	return []byte(signed), err
}

// ParseAttestation does not verify the signature.
func ParseAttestation(signed []byte) (Attestation, error) {
	var claims attestationClaims
	if len(signed) > MaxAttestationBytes {
		return Attestation{}, errAttestationInvalid
	}
	if _, _, err := jwt.NewParser().ParseUnverified(string(signed), &claims); err != nil || document.ValidateID(claims.DocumentID) != nil {
		return Attestation{}, errAttestationInvalid
	}
	return claims.Attestation, nil
}

// VerifyAttestation also returns the rights of the signer in database. The error wraps
// ErrUnauthorized unless the system database cannot be read.
func (a *Authenticator) VerifyAttestation(database string, signed []byte) (Attestation, store.Access, error) {
	attestation, err := ParseAttestation(signed)
	if err = errors.Join(err, a.replica.refresh()); err != nil {
		return Attestation{}, store.Access{}, err
	}
	signer, publicKeys, err := a.findSigner(attestation.Signer)
	if err != nil {
		return Attestation{}, store.Access{}, err
	}
	var keySet jwt.VerificationKeySet
	for _, publicKey := range publicKeys {
		keySet.Keys = append(keySet.Keys, ed25519.PublicKey(publicKey))
	}
	_, err = jwt.Parse(string(signed), func(*jwt.Token) (any, error) { return keySet, nil }, verificationOptions...)
	access, hasGrant := signer.Access(database)
	if err != nil || !hasGrant || attestation.Database != database {
		return Attestation{}, store.Access{}, errAttestationInvalid
	}
	return attestation, access, nil
}

// findSigner accepts a retired key and an expired credential, but nothing that was revoked or whose latest token a revoked key signed.
func (a *Authenticator) findSigner(recordID string) (signer *Principal, publicKeys [][]byte, err error) {
	if keyID, ok := strings.CutPrefix(recordID, keyPrefix); ok {
		if key, ok := a.replica.getKey(keyID); ok && !key.Revoked {
			return &Principal{Name: key.Issuer, Role: RoleHub}, [][]byte{key.PublicKey}, nil
		}
	}
	if name, ok := strings.CutPrefix(recordID, credentialPrefix); ok {
		credential, err := a.readCredential(name)
		if err != nil {
			return nil, nil, err
		}
		if issuer, ok := a.replica.getKey(credential.IssuerKeyID); ok && !issuer.Revoked && !a.replica.isRevoked(name, credential.EnrolledAt, credential.KnownRevocations) {
			return &Principal{Name: name, Role: credential.Role, grants: credential.Grants}, credential.listAttestationKeys(), nil
		}
	}
	return nil, nil, errAttestationInvalid
}

// readCredential returns the zero record if name has none that is intact.
func (a *Authenticator) readCredential(name string) (credentialRecord, error) {
	var stored versioned[credentialRecord]
	var err error
	if a.replica.source != nil && ValidateName(name) == nil {
		stored, err = readRecord[credentialRecord](a.replica.handle.Load(), credentialPrefix+name)
	}
	if errors.Is(err, store.ErrClosed) || errors.Is(err, store.ErrUnavailable) {
		return credentialRecord{}, err
	}
	return stored.value, nil
}
