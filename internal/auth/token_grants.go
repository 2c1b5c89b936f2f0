package auth

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/golang-jwt/jwt/v5"
)

const (
	// maxGrantBytes bounds the grants of a credential, whose record also keeps maxFormerGrants earlier ones.
	maxGrantBytes = 256 << 10
	// maxCookieTokenBytes keeps a cookie below the 4 KiB that browsers store.
	maxCookieTokenBytes = 3 << 10
)

var errGrantsUnknown error = missingRecordError{fmt.Errorf("%w: the token refers to grants that this server's record of the credential lacks", ErrUnauthorized)}

// tokenGrants is the grants claim: the grants, or the digest of those that are too long to list. A server
// finds them in the credential's record. One before 0.3.0 refuses a token with a digest.
type tokenGrants struct {
	listed Grants
	digest string
}

// encode is canonical, because json.Marshal sorts the keys of a map.
func (g Grants) encode() []byte {
	encoded, _ := json.Marshal(g) // g has only strings.
	return encoded
}

func (g Grants) computeDigest() string {
	sum := sha256.Sum256(g.encode())
	return base64.RawURLEncoding.EncodeToString(sum[:])
}

// IsZero omits the claim of a hub.
func (g tokenGrants) IsZero() bool { return len(g.listed) == 0 && g.digest == "" }

// MarshalJSON implements json.Marshaler.
func (g tokenGrants) MarshalJSON() ([]byte, error) {
	if g.digest != "" {
		return json.Marshal(g.digest)
	}
	return json.Marshal(g.listed)
}

// UnmarshalJSON implements json.Unmarshaler.
func (g *tokenGrants) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte(`"`)) {
		return json.Unmarshal(data, &g.digest)
	}
	return json.Unmarshal(data, &g.listed)
}

// withGrantsDigest returns a copy of c that does not list its grants.
func (c claims) withGrantsDigest() claims {
	if c.Grants.digest == "" {
		c.Grants = tokenGrants{digest: c.Grants.listed.computeDigest()}
	}
	return c
}

// newTokenPrincipal requires verified claims. A replaced credential is reported as revoked, not as unknown.
func (a *Authenticator) newTokenPrincipal(token *claims) (*Principal, error) {
	principal := &Principal{Name: token.Subject, Role: token.Role, claims: token, isRecordChecked: new(atomic.Bool)}
	principal.subject = credentialRecord{Role: token.Role, Grants: token.Grants.listed, Groups: token.Groups, EnrolledAt: token.EnrolledAt}.getSubject(token.Subject)
	if token.Grants.digest == "" {
		return a.resolveGroups(principal), nil
	}
	if err := a.checkClaims(token); err != nil {
		return nil, err
	}
	stored, err := a.readCredential(token.Subject)
	grants, isFound := stored.findByDigest(token.Grants.digest)
	switch {
	case err != nil:
		return nil, err
	case !isFound && token.Role == RoleDepot:
		return nil, grantlessDepotError{errGrantsUnknown, &Principal{Name: token.Subject, Role: token.Role, claims: token}}
	case !isFound:
		return nil, errGrantsUnknown
	}
	principal.subject.Grants = grants
	return a.resolveGroups(principal), nil
}

// A grantlessDepotError is the missingRecordError of the grants of an otherwise valid token of a depot.
type grantlessDepotError struct {
	error
	principal *Principal
}

func (e grantlessDepotError) Unwrap() error { return e.error }

// FindGrantlessDepot returns a principal without grants if err refuses a depot only because its grants are
// unknown, or else nil. That depot may still exchange DatabaseName, and so return them.
func FindGrantlessDepot(err error) *Principal {
	refusal, _ := errors.AsType[grantlessDepotError](err)
	return refusal.principal
}

// encodeForCookie returns the token without its signature, and with the digest of long grants if this server has their record.
func (a *Authenticator) encodeForCookie(token *claims) string {
	header, _ := json.Marshal(map[string]string{"alg": jwt.SigningMethodEdDSA.Alg(), "kid": token.keyID})
	encoded := *token
	if len(token.token) > maxCookieTokenBytes {
		short := token.withGrantsDigest()
		if _, err := a.newTokenPrincipal(&short); err == nil {
			encoded = short
		}
	}
	encoded.FormerGrants = nil
	payload, _ := json.Marshal(encoded) // token was decoded from JSON.
	return fmt.Sprintf("%s.%s.", base64.RawURLEncoding.EncodeToString(header), base64.RawURLEncoding.EncodeToString(payload))
}
