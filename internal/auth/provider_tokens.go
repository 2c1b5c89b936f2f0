package auth

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/portmere/coppice/internal/auth/groups"
	"github.com/portmere/coppice/internal/auth/provider"
)

// The name of a provider's user is that of the provider, a colon, and the token's name. No credential or other user has a colon.

const (
	maxProviderUserBytes = 255
	// keyRefreshTimeout bounds how long a request waits for the provider.
	keyRefreshTimeout = 3 * time.Second
	// allProviderUsers stands for every user of a provider in the name of a revocation. No token has that name.
	allProviderUsers = ""
)

func formatProviderUser(providerName, user string) string { return providerName + ":" + user }

// A providerLogin is a token that verifier has accepted. It is immutable.
type providerLogin struct {
	*provider.Identity
	token, providerName string
	verifier            *provider.Verifier
}

// HasToken tells whether a token, of a hub or of a provider, has authenticated the principal.
func (p *Principal) HasToken() bool { return p.claims != nil || p.login != nil }

func (r *replica) getProvider(name string) *provider.Verifier {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.providers[name]
}

func (r *replica) findProvider(issuer string, audiences []string) (string, *provider.Verifier) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, name := range slices.Sorted(maps.Keys(r.providers)) {
		if verifier := r.providers[name]; verifier.Issuer == issuer && slices.Contains(audiences, verifier.Audience) {
			return name, verifier
		}
	}
	return "", nil
}

// validateRevokedName accepts the name of a credential, or of a provider's user.
func validateRevokedName(name string) error {
	providerName, user, isProviderUser := strings.Cut(name, ":")
	if isProviderUser && (user == "" || len(user) > maxProviderUserBytes || strings.ContainsFunc(user, func(r rune) bool { return !unicode.IsPrint(r) })) {
		return fmt.Errorf("the name of a provider's user must have 1 to %d printable bytes", maxProviderUserBytes)
	}
	return ValidateName(providerName)
}

// verifyBearerToken accepts a token of a hub or of a provider.
func (a *Authenticator) verifyBearerToken(ctx context.Context, token string) (*Principal, error) {
	principal, err := a.VerifyToken(token)
	if !errors.Is(err, ErrUnauthorized) || len(token) > MaxTokenBytes {
		return principal, err
	}
	if issuer, _ := provider.ReadIssuer(token); issuer == "" {
		return nil, err
	}
	if principal, err = a.verifyProviderToken(token); errors.Is(err, provider.ErrUnverified) && a.options.Role == RoleHub {
		a.waitForKeyRefresh(ctx)
		return a.verifyProviderToken(token)
	}
	return principal, err
}

func (a *Authenticator) waitForKeyRefresh(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, keyRefreshTimeout)
	defer cancel()
	done := make(chan struct{})
	for requests := a.keyRefreshRequests; ; requests = nil {
		select {
		case requests <- done:
		case <-done:
			return
		case <-ctx.Done():
			return
		}
	}
}

// verifyProviderToken checks a signature once for each version of the provider's records. It does not refresh the replica.
func (a *Authenticator) verifyProviderToken(token string) (*Principal, error) {
	digest := sha256.Sum256([]byte(token))
	login, isCached := a.providerLogins.Get(digest)
	if !isCached || login.verifier != a.replica.getProvider(login.providerName) {
		login = &providerLogin{token: token}
		if login.providerName, login.verifier = a.replica.findProvider(provider.ReadIssuer(token)); login.verifier == nil {
			return nil, missingRecordError{fmt.Errorf("%w: no provider has the token's issuer and audience", ErrUnauthorized)}
		}
		var err error
		if login.Identity, err = login.verifier.Verify(token); err != nil {
			return nil, missingRecordError{fmt.Errorf("%w: the token of provider %q: %w", ErrUnauthorized, login.providerName, err)}
		}
		if lead := time.Until(login.IssuedAt); lead > maxProviderLead {
			return nil, fmt.Errorf("%w: the token of provider %q was issued %v ahead of this server's clock", ErrUnauthorized, login.providerName, lead.Round(time.Second))
		}
		a.providerClocks.observeTime(login.providerName, login.IssuedAt)
		a.providerLogins.Add(digest, login)
	}
	name, issuedAt := formatProviderUser(login.providerName, login.Name), max(0, login.IssuedAt.UnixMilli())
	if now := time.Now(); !now.Before(login.ExpiresAt) {
		return nil, newExpiryError(login.ExpiresAt, now)
	} else if err := validateRevokedName(name); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnauthorized, err)
	} else if a.replica.isRevoked(name, issuedAt, nil) || a.replica.isRevoked(formatProviderUser(login.providerName, allProviderUsers), issuedAt, nil) {
		return nil, newRevocationError(name)
	}
	// A company's directory has many groups that mean nothing here.
	known := slices.DeleteFunc(slices.Clone(login.Groups), func(group string) bool {
		_, exists := a.replica.groups.GetGroup(group)
		return !exists
	})
	principal := a.resolveGroups(&Principal{Name: name, login: login, subject: groups.Subject{Definition: groups.Definition{Groups: known}}})
	return principal, checkKnownGroups(principal)
}

// checkProviderLogin is checkPrincipal for a provider's user.
func (a *Authenticator) checkProviderLogin(principal *Principal) error {
	current, err := a.verifyProviderToken(principal.login.token)
	if err == nil && (current.Name != principal.Name || !current.resolution.HasEffectOf(principal.resolution)) {
		return ErrGrantsChanged
	}
	return err
}
