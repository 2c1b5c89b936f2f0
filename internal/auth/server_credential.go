package auth

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"

	"github.com/portmere/coppice/internal/store"
)

// A ServerCredential identifies the token that a hub or depot uses on its own links, without disclosing it. It is
// not signed: it stops a revoked server that keeps running, not one whose software was modified.
type ServerCredential struct {
	Name, KeyID string
	EnrolledAt  int64
}

// FormatServerCredential returns an HTTP header value, or "" if token is not a token.
func FormatServerCredential(token string) string {
	parsed, isToken := parseUnverified(token)
	if !isToken {
		return ""
	}
	return url.Values{"name": {parsed.Subject}, "key_id": {parsed.keyID}, "enrolled_at_ms": {strconv.FormatInt(parsed.EnrolledAt, 10)}}.Encode()
}

// ParseServerCredential is the inverse of FormatServerCredential.
func ParseServerCredential(text string) (credential ServerCredential, isValid bool) {
	values, queryError := url.ParseQuery(text)
	enrolledAt, numberError := strconv.ParseInt(values.Get("enrolled_at_ms"), 10, 64)
	credential = ServerCredential{values.Get("name"), values.Get("key_id"), enrolledAt}
	return credential, errors.Join(queryError, numberError, ValidateName(credential.Name)) == nil
}

// CheckNotRevoked fails if records, the database DatabaseName, says that c or its signing key was revoked.
func (c ServerCredential) CheckNotRevoked(records *store.Database) error {
	handle := records.WithAccess(store.FullAccess)
	revocation, revocationError := readRecord[revocationRecord](handle, revocationPrefix+c.Name)
	key, keyError := readRecord[keyRecord](handle, keyPrefix+c.KeyID)
	// A hub that lacks the record of a key revokes it by a signed revocation alone.
	signedKey, signedKeyError := readRecord[SignedRevocation](handle, signedRevocationPrefix+key.id)
	signedName, signedNameError := readRecord[SignedRevocation](handle, signedRevocationPrefix+revocation.id)
	if c.EnrolledAt < max(revocation.value.EnrolledBefore, signedName.value.Before) || key.value.Revoked || signedKey.exists() {
		return fmt.Errorf("the server uses a token of %q that was revoked or replaced; install a valid one there", c.Name)
	}
	if err := errors.Join(revocationError, keyError, signedKeyError, signedNameError); !errors.Is(err, store.ErrCorruption) {
		return err
	}
	return nil // Only a sync repairs the record.
}
