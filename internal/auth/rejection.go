package auth

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/portmere/coppice/internal/remote"
)

// A node of release 0.4.0 looks for these words in the reason of a 401.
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

// GetErrorCode returns the code with which a server reports err.
func GetErrorCode(err error) remote.ErrorCode {
	switch {
	case errors.Is(err, ErrRevoked):
		return remote.CodeRevoked
	case errors.Is(err, ErrExpired):
		return remote.CodeExpired
	case errors.Is(err, errKeyUnknown):
		return remote.CodeKeyUnknown
	}
	return remote.CodeOther
}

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
		case failure.Code == remote.CodeRevoked:
			return ErrRevoked
		case failure.Code == remote.CodeExpired:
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
