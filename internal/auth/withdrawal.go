package auth

import (
	"slices"
	"time"
)

// IsWithdrawnAfter reports whether, since receivedAt, the user called name has lost its password or a right, or the
// credential was revoked. A replacement that leaves former grants is no withdrawal.
func (a *Authenticator) IsWithdrawnAfter(name string, receivedAt time.Time) (bool, error) {
	milliseconds := receivedAt.UnixMilli()
	if a.replica.signedRevocations.getCutoff(userPrefix+name) >= milliseconds {
		return true, nil
	}
	if !a.replica.isRevoked(name, milliseconds-1) {
		return false, nil
	}
	stored, err := a.readCredential(name)
	isReplaced := slices.ContainsFunc(stored.FormerGrants, func(f formerGrants) bool { return f.ReplacedAt >= milliseconds })
	return !isReplaced || a.replica.isRevoked(name, stored.EnrolledAt), err
}
