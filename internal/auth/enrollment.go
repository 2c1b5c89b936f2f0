package auth

import (
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
)

const (
	enrollmentPrefix   = "coppice1:"
	maxEnrollmentBytes = 256 << 10
)

// An Enrollment is all that a new device needs in order to sync. It is as secret as its token.
type Enrollment struct {
	Upstreams []string `json:"upstreams"`
	// Authorities holds the DER certificates that the upstreams must chain to. None selects the system's.
	Authorities [][]byte `json:"authorities,omitempty"`
	Token       string   `json:"token"`
}

// Encode returns one word of URL-safe characters.
func (e Enrollment) Encode() (string, error) {
	encoded, err := json.Marshal(e)
	return enrollmentPrefix + base64.RawURLEncoding.EncodeToString(encoded), err
}

// ParseEnrollment is the inverse of Encode. It ignores white space, which mail and terminals insert. No error quotes text.
func ParseEnrollment(text string) (e Enrollment, err error) {
	if len(text) > maxEnrollmentBytes {
		return e, fmt.Errorf("the enrollment string has %d bytes, the limit is %d", len(text), maxEnrollmentBytes)
	}
	text, hasPrefix := strings.CutPrefix(strings.Join(strings.Fields(strings.TrimPrefix(text, "\ufeff")), ""), enrollmentPrefix)
	if !hasPrefix {
		return e, fmt.Errorf("the enrollment string does not start with %q", enrollmentPrefix)
	}
	if decoded, err := base64.RawURLEncoding.DecodeString(text); err != nil || json.Unmarshal(decoded, &e) != nil {
		return e, errors.New("the enrollment string is truncated or damaged")
	}
	return e, nil
}

// CheckReadGrant fails if the token shows that its credential reads no channel of database.
func (e Enrollment) CheckReadGrant(database string) error {
	parsed, isToken := parseUnverified(e.Token)
	if !isToken {
		return errors.New("the token of the enrollment string is damaged")
	}
	if len(parsed.Groups) == 0 && parsed.Grants.digest == "" && len(parsed.Grants.listed[database].Read) == 0 {
		return fmt.Errorf("the credential %q reads no channel of database %q; it has grants in %q", parsed.Subject, database, slices.Sorted(maps.Keys(parsed.Grants.listed)))
	}
	return nil
}
