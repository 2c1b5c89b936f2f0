package auth

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/golang-jwt/jwt/v5"

	"github.com/portmere/coppice/internal/auth/statement"

	"github.com/portmere/coppice/internal/store"
)

// ErrServerRevoked ends the error of CheckNotRevoked for a revoked name. Unlike ErrRevoked, it does not concern this node's credential.
var ErrServerRevoked = errors.New(revokedReason)

// A ServerCredential identifies the token that a hub or depot uses on its own links, without disclosing it. It is
// not signed: it stops a revoked server that keeps running, not one whose software was modified.
type ServerCredential struct {
	Name, KeyID string
	EnrolledAt  int64
	// KnownRevocations is that of the token.
	KnownRevocations statement.Version
}

// FormatServerCredential returns an HTTP header value, or "" if token is not a token.
func FormatServerCredential(token string) string {
	parsed, isToken := parseUnverified(token)
	if !isToken {
		return ""
	}
	values := url.Values{"name": {parsed.Subject}, "key_id": {parsed.keyID}, "enrolled_at_ms": {strconv.FormatInt(parsed.EnrolledAt, 10)}}
	if parsed.KnownRevocations != nil {
		encoded, _ := json.Marshal(parsed.KnownRevocations, json.Deterministic(true)) // It was decoded from JSON.
		values.Set("known_revocations", string(encoded))
	}
	return values.Encode()
}

// ParseServerCredential is the inverse of FormatServerCredential.
func ParseServerCredential(text string) (credential ServerCredential, isValid bool) {
	values, queryError := url.ParseQuery(text)
	enrolledAt, numberError := strconv.ParseInt(values.Get("enrolled_at_ms"), 10, 64)
	credential = ServerCredential{Name: values.Get("name"), KeyID: values.Get("key_id"), EnrolledAt: enrolledAt}
	versionError := json.Unmarshal([]byte(cmp.Or(values.Get("known_revocations"), "null")), &credential.KnownRevocations)
	return credential, errors.Join(queryError, numberError, versionError, ValidateName(credential.Name)) == nil
}

// identityMember of a header value lists the identity keys that vouch for a server.
const identityMember = "identity"

// FormatServerStatement extends FormatServerCredential(token) with the ids of this hub's identity key, and of the one that
// has signed the key of token. A hub without a link has no token, and states only the former.
func (a *Authenticator) FormatServerStatement(token string) string {
	values, _ := url.ParseQuery(FormatServerCredential(token)) // It was encoded there.
	if own := a.replica.identity.Load(); own != nil {
		values.Add(identityMember, own.id)
	}
	if unverified, _, err := jwt.NewParser().ParseUnverified(token, &claims{}); err == nil {
		encoded, _ := json.Marshal(unverified.Header[keyStatementHeader]) // It was decoded from JSON.
		if key, err := statement.Decode(keyPrefix, encoded); err == nil && key.SignerID != "" {
			values.Add(identityMember, key.SignerID)
		}
	}
	return values.Encode()
}

// IsServerVouchedFor tells whether text, a result of FormatServerStatement, names a signing key that records has, or an identity key that it trusts.
// A revoked hub has neither, once its keys are revoked: it can only create new ones.
func IsServerVouchedFor(records *store.Database, text string) bool {
	if credential, isStated := ParseServerCredential(text); isStated && credential.HasKnownKey(records) {
		return credential.CheckNotRevoked(records) == nil
	}
	values, _ := url.ParseQuery(text) // The valid members suffice.
	return slices.ContainsFunc(values[identityMember], func(id string) bool { return isIdentityTrusted(records, id) })
}

// isIdentityTrusted is replica.listTrustedIdentities for the links, which start before the authenticator.
func isIdentityTrusted(records *store.Database, id string) bool {
	var latest pinRecord
	err := listRecords(records.WithAccess(store.FullAccess), formatPinID(id, ""), func(_ string, pin pinRecord) { latest = pin.mergeConflict(latest) })
	pinned := ServerCredential{Name: latest.Credential.Name, KeyID: id, EnrolledAt: latest.Credential.EnrolledAt, KnownRevocations: latest.Credential.KnownRevocations}
	return err == nil && latest.PublicKey != nil && pinned.CheckNotRevoked(records) == nil
}

// CheckNotRevokedByTrustedHub is CheckNotRevoked, except that it ignores a revocation which no trusted hub has signed.
// The only hub may have revoked its own name and keys, and is then the only source of their successors.
func CheckNotRevokedByTrustedHub(records *store.Database, name string) error {
	revocationError := CheckNotRevoked(records, name)
	if !errors.Is(revocationError, ErrServerRevoked) {
		return revocationError
	}
	stored, err := readStatements(records.WithAccess(store.FullAccess), revocationPrefix+name)
	if err != nil || slices.ContainsFunc(stored.statements, func(s statement.Statement) bool { return isIdentityTrusted(records, s.SignerID) }) {
		return revocationError
	}
	return nil
}

// HasKnownKey tells whether records, the database DatabaseName, has the signing key of c.
func (c ServerCredential) HasKnownKey(records *store.Database) bool {
	key, _ := readRecord[keyRecord](records.WithAccess(store.FullAccess), keyPrefix+c.KeyID)
	return key.exists()
}

// CheckNotRevoked fails if records, the database DatabaseName, says that c or its signing key was revoked.
func (c ServerCredential) CheckNotRevoked(records *store.Database) error {
	handle := records.WithAccess(store.FullAccess)
	revocation, revocationError := readRecord[revocationRecord](handle, revocationPrefix+c.Name)
	key, keyError := readRecord[keyRecord](handle, keyPrefix+c.KeyID)
	keyCutoff, cutoffError := readRecord[cutoffRecord](handle, cutoffPrefix+key.id)
	if revocation.value.covers(c.EnrolledAt, c.KnownRevocations) || key.value.Revoked || keyCutoff.exists() {
		return fmt.Errorf("the server uses a token of %q that was revoked or replaced; install a valid one there", c.Name)
	}
	if err := errors.Join(revocationError, keyError, cutoffError); !errors.Is(err, store.ErrCorruption) {
		return err
	}
	return nil // Only a sync repairs the record.
}

// CheckNotRevoked fails if records, the database DatabaseName, says that name was revoked and has
// received no credential since.
func CheckNotRevoked(records *store.Database, name string) error {
	enrolled, err := readEnrolment(records.WithAccess(store.FullAccess), name)
	if err == nil && enrolled.revocation.value.IsFinal && !enrolled.isActive() {
		return fmt.Errorf("the credential of %q %w", name, ErrServerRevoked)
	}
	if errors.Is(err, store.ErrCorruption) {
		return nil // Only a sync repairs the record.
	}
	return err
}
