// Package provider verifies the tokens of an OpenID Connect provider with keys that another node may have fetched.
package provider

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/golang-jwt/jwt/v5"
)

// ErrUnverified reports a token that a later key of the provider might verify.
var ErrUnverified = errors.New("its algorithm, signing key or signature is not accepted, or it is not valid yet")

// algorithms has no HMAC, whose key would be the public one.
var algorithms = []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.EdDSA}

// Settings tell which tokens to accept, and what they grant.
type Settings struct {
	Issuer   string `json:"issuer"`
	Audience string `json:"audience"`
	// NameClaim identifies the user. The default is "sub".
	NameClaim string `json:"name_claim,omitzero"`
	// GroupsClaim is a string or an array of strings. The default is "groups". A name that the token lacks is read as a path with dots.
	GroupsClaim string `json:"groups_claim,omitzero"`
	// GroupMap gives the group of a value of GroupsClaim. If it is empty, a value is GroupPrefix and the name of a group.
	GroupMap    map[string]string `json:"group_map,omitempty"`
	GroupPrefix string            `json:"group_prefix,omitzero"`
	// Authority holds the PEM certificates that the provider's must chain to, in place of the system's.
	Authority string `json:"authority,omitzero"`
}

// A Verifier is immutable.
type Verifier struct {
	Settings
	verifier *oidc.IDTokenVerifier
}

// NewVerifier takes keys from FetchKeys. It accepts no token if they are unreadable.
func NewVerifier(settings Settings, keys []string) *Verifier {
	var publicKeys []crypto.PublicKey
	for _, text := range keys {
		if key, isUsable := parseKey([]byte(text)); isUsable {
			publicKeys = append(publicKeys, key.Key)
		}
	}
	config := &oidc.Config{ClientID: settings.Audience, SupportedSigningAlgs: algorithms}
	return &Verifier{settings, oidc.NewVerifier(settings.Issuer, &oidc.StaticKeySet{PublicKeys: publicKeys}, config)}
}

func parseKey(text []byte) (key jose.JSONWebKey, isUsable bool) {
	err := key.UnmarshalJSON(text)
	return key, err == nil && key.Valid() && key.IsPublic() && (key.Use == "" || key.Use == "sig")
}

// ReadIssuer returns the issuer and the audiences that token claims, unverified. Coppice's own tokens have none.
func ReadIssuer(token string) (issuer string, audiences []string) {
	var claims jwt.RegisteredClaims
	_, _, _ = jwt.NewParser().ParseUnverified(token, &claims) // An unknown algorithm fails after the claims are read.
	return claims.Issuer, claims.Audience
}

// An Identity is what a valid token tells.
type Identity struct {
	Name                string
	IssuedAt, ExpiresAt time.Time
	// Groups may name some that do not exist.
	Groups []string
}

// Verify checks the signature, the issuer, the audience and the start of validity. The caller must check
// Identity.ExpiresAt, which is all that an expired token yields. No error quotes token.
func (v *Verifier) Verify(token string) (*Identity, error) {
	verified, err := v.verifier.Verify(context.Background(), token)
	if expired, isExpired := errors.AsType[*oidc.TokenExpiredError](err); isExpired {
		return &Identity{ExpiresAt: expired.Expiry}, nil
	} else if err != nil {
		return nil, ErrUnverified
	}
	var claims jsontext.Value
	if err := verified.Claims(&claims); err != nil {
		return nil, errors.New("its claims are not valid JSON")
	}
	nameClaim := cmp.Or(v.NameClaim, "sub")
	names := findStrings(claims, nameClaim)
	if len(names) != 1 || names[0] == "" {
		return nil, fmt.Errorf("its claim %q is not one string", nameClaim)
	}
	identity := &Identity{Name: names[0], IssuedAt: verified.IssuedAt, ExpiresAt: verified.Expiry}
	for _, value := range findStrings(claims, cmp.Or(v.GroupsClaim, "groups")) {
		group, isMapped := v.GroupMap[value]
		if len(v.GroupMap) == 0 {
			group, isMapped = strings.CutPrefix(value, v.GroupPrefix)
		}
		if isMapped && !slices.Contains(identity.Groups, group) {
			identity.Groups = append(identity.Groups, group)
		}
	}
	return identity, nil
}

// findStrings returns nil unless the claim at path is a string or an array of strings.
func findStrings(object jsontext.Value, path string) (values []string) {
	var members map[string]jsontext.Value
	if json.Unmarshal(object, &members) != nil {
		return nil
	}
	claim, isFound := members[path]
	if first, rest, isNested := strings.Cut(path, "."); !isFound && isNested {
		return findStrings(members[first], rest)
	}
	if claim.Kind() == '"' {
		claim = slices.Concat([]byte("["), claim, []byte("]"))
	}
	if json.Unmarshal(claim, &values) != nil {
		return nil
	}
	return values
}
