package auth

import (
	"slices"
	"time"

	"github.com/portmere/coppice/internal/store"
)

// IsWithdrawnAfter reports whether, since receivedAt, the user access.Name was removed or has lost part of access, or the
// credential was revoked. A replacement that leaves former grants is no withdrawal.
func (a *Authenticator) IsWithdrawnAfter(database string, access store.Access, receivedAt time.Time) (bool, error) {
	name, milliseconds := access.Name, receivedAt.UnixMilli()
	if a.replica.signedRevocations.getCutoff(userPrefix+name) >= milliseconds {
		return a.hasUserLostAccess(database, access, milliseconds)
	}
	if !a.replica.isRevoked(name, milliseconds-1) {
		return false, nil
	}
	stored, err := a.readCredential(name)
	isReplaced := slices.ContainsFunc(stored.FormerGrants, func(f formerGrants) bool { return f.ReplacedAt >= milliseconds })
	return !isReplaced || a.replica.isRevoked(name, stored.EnrolledAt), err
}

// hasUserLostAccess is false after a change of the password alone, which like a token's replacement keeps what was uploaded.
func (a *Authenticator) hasUserLostAccess(database string, access store.Access, receivedAt int64) (bool, error) {
	stored, err := readRecord[userRecord](a.replica.handle.Load(), userPrefix+access.Name)
	if err != nil {
		return false, err
	}
	user, grant := stored.value, Grant{Read: access.Read, Write: access.Write}
	if access.ReadAll {
		grant.Read = []string{AllChannels}
	}
	if access.WriteAll {
		grant.Write = []string{AllChannels}
	}
	isRecreated := user.getSupersededUntil() >= receivedAt
	required := userRecord{PasswordHash: user.PasswordHash, Grants: Grants{database: grant}}
	return isRecreated || !a.replica.isUserActive(access.Name, user) || !user.keepsAccessOf(required), nil
}
