package auth

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

// RenewalPath is the endpoint that exchanges a valid token for a later one.
const RenewalPath = "/_renew"

// Renew returns a token with the same name, grants and lifetime as the
// principal's, valid from now. The old token stays valid until it expires, so a
// lost reply costs nothing. A depot forwards the request to a hub.
func (a *Authenticator) Renew(ctx context.Context, principal *Principal) (IssuedCredential, error) {
	current := principal.claims
	if current == nil || principal.HasSession() {
		return IssuedCredential{}, fmt.Errorf("%w: only a token can be renewed, not a password or a cookie", ErrInvalidRequest)
	}
	if a.options.Role != RoleHub && a.options.ForwardRenewal != nil {
		return a.forwardRenewal(ctx, current)
	}
	unlock, err := a.beginManagement()
	if err != nil {
		return IssuedCredential{}, err
	}
	defer unlock()
	if err := errors.Join(a.checkClaims(current), a.prepareSigningKeys()); err != nil {
		return IssuedCredential{}, err
	}
	return a.signToken(*current, current.getLifetime())
}

// RenewOwnToken is Renew for the token with which this hub connects to its peers, which may have expired. It must not be a client's.
func (a *Authenticator) RenewOwnToken(ctx context.Context, token string) (IssuedCredential, error) {
	if err := a.replica.refresh(); err != nil {
		return IssuedCredential{}, err
	}
	current, err := a.verifySignature(token)
	if err != nil {
		return IssuedCredential{}, err
	}
	now := time.Now()
	current.IssuedAt, current.ExpiresAt = jwt.NewNumericDate(now), jwt.NewNumericDate(now.Add(current.getLifetime()))
	return a.Renew(ctx, &Principal{claims: current})
}

// forwardToHub calls forward with the token of a client whose request to path only a hub can answer.
func (a *Authenticator) forwardToHub(path string, client *claims, forward func(token string) error) error {
	// Depots may be each other's upstreams; a request that comes back is not forwarded again.
	if _, isForwarding := a.forwardedNames.LoadOrStore(client.Subject+path, true); isForwarding {
		return ErrRenewalUnavailable
	}
	defer a.forwardedNames.Delete(client.Subject + path)
	if err := forward(client.token); err != nil {
		// The cause can name the upstream's address, which the device need not know.
		a.options.Logger.Warn("request was not forwarded to a hub", "path", path, "name", client.Subject, "error", err)
		return ErrRenewalUnavailable
	}
	return nil
}

func (a *Authenticator) forwardRenewal(ctx context.Context, current *claims) (IssuedCredential, error) {
	var token string
	if err := a.forwardToHub(RenewalPath, current, func(currentToken string) (err error) {
		token, err = a.options.ForwardRenewal(ctx, currentToken)
		return err
	}); err != nil {
		return IssuedCredential{}, err
	}
	renewed, ok := parseUnverified(token)
	if !ok {
		return IssuedCredential{}, ErrRenewalUnavailable
	}
	return IssuedCredential{Name: renewed.Subject, Token: token, ExpiresAt: renewed.ExpiresAt.UTC()}, nil
}

// parseUnverified reads a token on behalf of its holder, who has no public key.
func parseUnverified(token string) (*claims, bool) {
	parsed := &claims{}
	unverified, _, err := jwt.NewParser().ParseUnverified(token, parsed)
	if err == nil {
		parsed.keyID, _ = unverified.Header["kid"].(string)
	}
	return parsed, err == nil && parsed.isComplete()
}

// GetRenewalTime returns when the holder should renew token: after a third of
// its lifetime. ok is false if token is not a token.
func GetRenewalTime(token string) (renewalTime time.Time, ok bool) {
	parsed, ok := parseUnverified(token)
	if !ok {
		return time.Time{}, false
	}
	return parsed.IssuedAt.Add(parsed.getLifetime() / 3), true
}

// GetIssueTime returns when a hub signed token, or the zero time if it is not a token.
func GetIssueTime(token string) time.Time {
	if parsed, ok := parseUnverified(token); ok {
		return parsed.IssuedAt.Time
	}
	return time.Time{}
}

// GetName returns the credential that token claims, or "" if it is not a token.
func GetName(token string) string {
	parsed, _ := parseUnverified(token)
	return parsed.Subject
}

// IdentifyCredential returns a text that all renewals of token have in common, and that no other credential has.
func IdentifyCredential(token string) string {
	parsed, _ := parseUnverified(token)
	return fmt.Sprint(parsed.Subject, ":", parsed.EnrolledAt)
}

// GetRole returns the role that token claims, or "" if it is not a token.
func GetRole(token string) Role {
	parsed, _ := parseUnverified(token)
	return parsed.Role
}

// HasValidSigningKey tells whether records, the database DatabaseName, holds the key that has signed token as valid.
func HasValidSigningKey(records *store.Database, token string) bool {
	parsed, _ := parseUnverified(token)
	key, _ := readRecord[keyRecord](records.WithAccess(store.FullAccess), keyPrefix+parsed.keyID)
	return key.exists() && !key.value.Revoked
}

// LacksSigningKey tells whether credential is a token for which HasValidSigningKey is false.
func LacksSigningKey(records *store.Database, credential string) bool {
	return isToken(credential) && !HasValidSigningKey(records, credential)
}

// IsRenewalOf reports whether candidate is a later token of the same credential as token.
func IsRenewalOf(candidate, token string) bool {
	later, isLaterValid := parseUnverified(candidate)
	earlier, isEarlierValid := parseUnverified(token)
	return isLaterValid && isEarlierValid && later.Subject == earlier.Subject &&
		later.EnrolledAt == earlier.EnrolledAt && later.ExpiresAt.After(earlier.ExpiresAt.Time)
}

// RequestRenewal asks the server at serverURL to renew token.
func RequestRenewal(ctx context.Context, client *http.Client, serverURL, token string) (string, error) {
	var reply IssuedCredential
	if err := callServer(ctx, client, http.MethodPost, serverURL, RenewalPath, buildBearerHeader(token), nil, &reply); err != nil {
		return "", fmt.Errorf("renew token at %s: %w", remote.RedactURL(serverURL), err)
	}
	if !IsRenewalOf(reply.Token, token) {
		return "", fmt.Errorf("renew token at %s: the reply is not a later token of the same credential", remote.RedactURL(serverURL))
	}
	return reply.Token, nil
}
