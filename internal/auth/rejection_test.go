package auth

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/remote"
)

// The responses are those of 0.4.0, which have no code.
func TestClassifyRejection(t *testing.T) {
	reject := func(reason string) error {
		return fmt.Errorf("sync: %w", remote.ReadStatusError(&http.Response{StatusCode: http.StatusUnauthorized, Body: io.NopCloser(strings.NewReader(fmt.Sprintf(`{"reason":%q}`, "unauthorized: "+reason)))}))
	}
	revoked, expired := reject(`credential "tablet-1" was revoked`), reject("the token has expired: it was valid until 2027-01-01T00:00:00Z")
	unknown := reject("the token's signing key is not known to this server")
	for _, testCase := range []struct{ failure, expected error }{
		{&remote.StatusError{StatusCode: http.StatusUnauthorized, Code: remote.CodeOther, Reason: "the name was revoked"}, ErrUnauthorized},
		{revoked, ErrRevoked}, {expired, ErrExpired}, {unknown, ErrUnauthorized}, {nil, nil}, {io.EOF, nil},
		{&remote.StatusError{StatusCode: http.StatusServiceUnavailable, Reason: "cannot tell whether the credential was revoked"}, nil},
		{errors.Join(io.EOF, unknown, expired, unknown), ErrExpired}, {errors.Join(expired, revoked, expired, io.EOF), ErrRevoked},
	} {
		actual := ClassifyRejection(testCase.failure)
		for _, cause := range []error{ErrRevoked, ErrExpired, ErrUnauthorized} {
			if errors.Is(actual, cause) != errors.Is(testCase.expected, cause) || !errors.Is(actual, testCase.failure) {
				t.Errorf("ClassifyRejection(%v) does not wrap exactly the failure and %v", testCase.failure, testCase.expected)
			}
		}
	}
}
