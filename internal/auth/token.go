package auth

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/auth/statement"

	"github.com/golang-jwt/jwt/v5"
)

const (
	// DefaultLifetime leaves a device at least 60 days offline, because renewal is due after a third of it.
	DefaultLifetime = 90 * 24 * time.Hour
	// MaxLifetime also bounds how long a retired key verifies.
	MaxLifetime = 730 * 24 * time.Hour
	// MaxTokenBytes is the size limit of an encoded token. Grants that would exceed it are replaced with their digest.
	MaxTokenBytes = 16 << 10
)

// tokenPrefix is the base64 of `{"alg":"EdDSA",`, with which every token starts.
const tokenPrefix = "eyJhbGciOiJFZERTQSIs"

var (
	errTokenInvalid       = fmt.Errorf("%w: the token is malformed or its signature is invalid", ErrUnauthorized)
	errKeyUnknown   error = missingRecordError{fmt.Errorf("%w: the token's signing key is not known to this server", ErrUnauthorized)}
)

var verificationOptions = []jwt.ParserOption{
	jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}), jwt.WithStrictDecoding(), jwt.WithoutClaimsValidation(),
}

type claims struct {
	jwt.RegisteredClaims
	Role   Role        `json:"role"`
	Grants tokenGrants `json:"grants,omitzero"`
	Groups []string    `json:"groups,omitempty"`
	// EnrolledAt, in Unix milliseconds, identifies the credential. Renewal keeps
	// it, so a token renewed by a hub that has not yet received a revocation is still revoked.
	EnrolledAt int64 `json:"enrolled_at_ms"`
	// KnownRevocations is that of the credential's record. A final revocation that it lacks revokes the token, whatever the clocks read.
	KnownRevocations statement.Version `json:"known_revocations,omitzero"`
	// FormerGrants repeats those of the credential's record, for a hub that has lost it.
	FormerGrants []formerGrants `json:"former_grants,omitempty"`

	keyID string
	token string
	// presentedKey is the statement in the header, if this server lacked the signing key.
	presentedKey *statement.Statement
}

func isToken(text string) bool { return strings.HasPrefix(text, tokenPrefix) }

// signToken returns a token with the claims of credential that is valid from now for lifetime. It requires writeMutex.
func (a *Authenticator) signToken(credential claims, lifetime time.Duration) (IssuedCredential, error) {
	key, now := a.signingKeys[0], getCurrentSecond()
	expiresAt := now.Add(lifetime).Truncate(time.Second)
	credential.IssuedAt, credential.ExpiresAt = jwt.NewNumericDate(now), jwt.NewNumericDate(expiresAt)
	credential.FormerGrants = limitFormerGrants(credential.FormerGrants)
	token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, &credential)
	token.Header["kid"] = key.id
	a.replica.addKeyStatement(token.Header, key.id)
	signed, err := token.SignedString(key.privateKey)
	if err != nil {
		return IssuedCredential{}, fmt.Errorf("sign the token of %q: %w", credential.Subject, err)
	}
	if len(signed) > MaxTokenBytes && credential.Grants.digest == "" {
		return a.signToken(credential.withGrantsDigest(), lifetime)
	}
	return IssuedCredential{Name: credential.Subject, Token: signed, ExpiresAt: expiresAt}, nil
}

// VerifyToken returns the principal of a valid token. The signature is verified
// once per process; expiry and revocation are checked on every call.
func (a *Authenticator) VerifyToken(token string) (*Principal, error) {
	if len(token) > MaxTokenBytes {
		return nil, errTokenInvalid
	}
	if err := a.replica.refresh(); err != nil {
		return nil, err
	}
	digest := sha256.Sum256([]byte(token))
	principal, ok := a.tokens.Get(digest)
	if !ok {
		parsed, err := a.verifySignature(token)
		if err != nil {
			return nil, err
		}
		if principal, err = a.newTokenPrincipal(parsed); err != nil {
			return nil, err
		}
		a.tokens.Add(digest, principal)
	} else if principal.groupRevision != a.replica.groups.GetRevision() {
		principal = a.resolveGroups(principal)
		a.tokens.Add(digest, principal)
	}
	if err := cmp.Or(a.checkClaims(principal.claims), checkKnownGroups(principal)); err != nil {
		return nil, err
	}
	return principal, nil
}

func (a *Authenticator) verifySignature(token string) (*claims, error) {
	parsed := &claims{token: token}
	_, err := jwt.ParseWithClaims(token, parsed, func(unverified *jwt.Token) (any, error) {
		parsed.keyID, _ = unverified.Header["kid"].(string)
		key, ok := a.replica.getKey(parsed.keyID)
		if !ok {
			parsed.presentedKey, key.PublicKey = a.replica.verifyPresentedKey(parsed.keyID, unverified.Header)
		}
		if len(key.PublicKey) != ed25519.PublicKeySize {
			return nil, errKeyUnknown
		}
		return ed25519.PublicKey(key.PublicKey), nil
	}, verificationOptions...)
	switch {
	case errors.Is(err, errKeyUnknown):
		return nil, errKeyUnknown
	case err != nil || !parsed.isComplete():
		return nil, errTokenInvalid // The parser's error can quote the token.
	}
	return parsed, nil
}

// isComplete is false for the token of a provider.
func (c *claims) isComplete() bool {
	return c.Issuer == "" && c.Subject != "" && c.IssuedAt != nil && c.ExpiresAt != nil
}

func (c *claims) getLifetime() time.Duration { return c.ExpiresAt.Sub(c.IssuedAt.Time) }

// checkClaims checks what can change after the signature was verified. It accepts
// an issue time in the future, because a depot's clock may be behind the hub's.
func (a *Authenticator) checkClaims(token *claims) error {
	key, ok := a.replica.getKey(token.keyID)
	now := time.Now()
	switch {
	case key.Revoked:
		return rejectionError{fmt.Errorf("%w: signing key %s %s", ErrUnauthorized, token.keyID, revokedReason), ErrRevoked}
	case !ok && (key.isUnreadable || token.presentedKey == nil || a.replica.listTrustedIdentities()[token.presentedKey.SignerID] == nil):
		return errKeyUnknown
	case a.replica.isRevoked(token.Subject, token.EnrolledAt, token.KnownRevocations):
		return newRevocationError(token.Subject)
	case !now.Before(token.ExpiresAt.Time), !key.RetiredAt.IsZero() && now.Sub(key.RetiredAt) > MaxLifetime:
		return newExpiryError(token.ExpiresAt.Time, now)
	}
	return nil
}

func newRevocationError(name string) error {
	return rejectionError{fmt.Errorf("%w: credential %q %s", ErrUnauthorized, name, revokedReason), ErrRevoked}
}

func newExpiryError(expiresAt, now time.Time) error {
	return fmt.Errorf("%w: it was valid until %s, and the server's clock reads %s", ErrExpired, expiresAt.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
}
