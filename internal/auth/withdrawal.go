package auth

import (
	"slices"
	"time"

	"github.com/portmere/coppice/internal/store"
)

// IsWithdrawnAfter reports whether, since receivedAt, the user access.Name was removed or has lost part of access, or the
// credential was revoked. A replacement is no withdrawal. A revocation can arrive before the
// record that it accompanies, so only a removal or a final revocation decides without one; any other gives store.ErrAccessUndecided.
func (a *Authenticator) IsWithdrawnAfter(database string, access store.Access, receivedAt time.Time) (bool, error) {
	name, milliseconds := access.Name, receivedAt.UnixMilli()
	if a.replica.getUserWithdrawal(name) >= milliseconds {
		return a.hasUserLostAccess(database, access, milliseconds)
	}
	if !a.replica.isRevoked(name, milliseconds-1, nil) {
		return false, nil
	}
	a.hasUndecidedAccess.Store(true)
	enrolled, err := readEnrolment(a.replica.handle.Load(), name)
	stored, revocation := enrolled.credential.value, enrolled.revocation.value
	if err != nil {
		return false, err
	} else if a.replica.isRevoked(name, stored.EnrolledAt, stored.KnownRevocations) && (!revocation.IsFinal || revocation.EnrolledBefore <= stored.EnrolledAt) {
		return false, store.ErrAccessUndecided
	}
	isReplaced := slices.ContainsFunc(stored.FormerGrants, func(f formerGrants) bool { return f.ReplacedAt >= milliseconds })
	if stored.ValidSince != 0 {
		isReplaced = stored.ValidSince < milliseconds
	}
	return !isReplaced || a.replica.isRevoked(name, stored.EnrolledAt, stored.KnownRevocations), nil
}

// hasUserLostAccess is false after a change of the password alone, which like a token's replacement keeps what was uploaded.
func (a *Authenticator) hasUserLostAccess(database string, access store.Access, receivedAt int64) (bool, error) {
	a.hasUndecidedAccess.Store(true)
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
	if user.Removed || user.getSupersededUntil() >= receivedAt {
		return true, nil
	} else if !a.replica.isUserActive(access.Name, user) {
		return false, store.ErrAccessUndecided
	}
	required := userRecord{PasswordHash: user.getPasswordID(), Grants: Grants{database: grant}}
	return !user.keepsAccessOf(required), nil
}

// reviewUndecidedAccess follows a change of any record.
func (a *Authenticator) reviewUndecidedAccess() {
	if a.hasUndecidedAccess.Swap(false) {
		a.options.Store.RequestPendingReview()
	}
}
