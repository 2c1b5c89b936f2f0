package auth

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/remote"
)

// Every release puts these words into the reason of a 401.
const (
	revokedReason = "was revoked"
	expiredReason = "the token has expired"
)

// Causes of a server's rejection of this node's token. Both wrap ErrUnauthorized.
var (
	ErrRevoked = fmt.Errorf("%w: the credential %s", ErrUnauthorized, revokedReason)
	ErrExpired = fmt.Errorf("%w: %s", ErrUnauthorized, expiredReason)
)

// A rejectionError has the text of a failure, and also wraps its cause.
type rejectionError struct{ failure, cause error }

func (e rejectionError) Error() string   { return e.failure.Error() }
func (e rejectionError) Unwrap() []error { return []error{e.failure, e.cause} }

// ClassifyRejection makes a failure that holds a server's 401 wrap ErrRevoked, ErrExpired or else ErrUnauthorized.
// It returns any other failure unchanged.
func ClassifyRejection(failure error) error {
	cause := findRejectionCause(failure)
	if cause == nil {
		return failure
	}
	return rejectionError{failure, cause}
}

// findRejectionCause prefers a revocation, of which some of several servers may not know yet.
func findRejectionCause(failure error) (cause error) {
	switch failure := failure.(type) { //nolint:errorlint // visits every error of the tree
	case *remote.StatusError:
		switch {
		case failure.StatusCode != http.StatusUnauthorized:
			return nil
		case strings.HasSuffix(failure.Reason, revokedReason):
			return ErrRevoked
		case strings.Contains(failure.Reason, expiredReason):
			return ErrExpired
		}
		return ErrUnauthorized
	case interface{ Unwrap() []error }:
		for _, joined := range failure.Unwrap() {
			if found := findRejectionCause(joined); cause == nil || errors.Is(found, cause) || errors.Is(found, ErrRevoked) {
				cause = found
			}
		}
	case interface{ Unwrap() error }:
		return findRejectionCause(failure.Unwrap())
	}
	return cause
}

// IsKeyUnknown reports whether failure holds the refusal of a server that lacks the signing key of a token.
func IsKeyUnknown(failure error) bool {
	response, isResponse := errors.AsType[*remote.StatusError](failure)
	return isResponse && response.Reason == errKeyUnknown.Error()
}

// IsAlternativeOf reports whether candidate is a token of the same credential as token, with another signing key.
func IsAlternativeOf(candidate, token string) bool {
	other, isOtherValid := parseUnverified(candidate)
	parsed, isValid := parseUnverified(token)
	return isOtherValid && isValid && other.Subject == parsed.Subject && other.EnrolledAt == parsed.EnrolledAt && other.keyID != parsed.keyID
}

// HaveSameSigningKey is false if either token is malformed.
func HaveSameSigningKey(token, otherToken string) bool {
	other, isOtherValid := parseUnverified(otherToken)
	parsed, isValid := parseUnverified(token)
	return isOtherValid && isValid && other.keyID == parsed.keyID
}

// maxDescribedKeyCount keeps the result of describeRevokedKeys within the part of a refusal that a hub retains.
const maxDescribedKeyCount = 4

// describeRevokedKeys continues the refusal of a hub's token with the newest revoked keys, because that hub can
// no longer receive their records. It returns "" for any other role.
func (a *Authenticator) describeRevokedKeys(token *claims) string {
	if token.Role != RoleHub {
		return ""
	}
	// A hub's node name, which is the issuer of its keys, need not be the name of its credential.
	var ownClauses, otherClauses []string
	for _, id := range a.replica.listKeyIDs() {
		clause := "; key " + id + " " + revokedReason
		switch key, _ := a.replica.getKey(id); {
		case !key.Revoked || !key.RetiredAt.IsZero() || id == token.keyID:
		case key.Issuer == token.Subject:
			ownClauses = append(ownClauses, clause)
		default:
			otherClauses = append(otherClauses, clause)
		}
	}
	clauses := slices.Concat(otherClauses, ownClauses)
	return strings.Join(clauses[max(0, len(clauses)-maxDescribedKeyCount):], "")
}

// NamesCurrentKeyAsRevoked reports whether reason quotes a server whose refusal of a token names this hub's signing key as revoked.
func (a *Authenticator) NamesCurrentKeyAsRevoked(reason string) bool {
	keyID := a.publishedKeyID.Load()
	return keyID != nil && strings.Contains(reason, *keyID+" "+revokedReason)
}
