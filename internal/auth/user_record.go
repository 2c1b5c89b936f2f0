package auth

import (
	"bytes"
	"cmp"
	"reflect"
	"slices"

	"github.com/portmere/coppice/internal/auth/statement"
)

// userRecord holds times in Unix milliseconds.
type userRecord struct {
	// Without a Salt, PasswordHash is the result of getPasswordID.
	Salt         []byte `json:"salt,omitempty"`
	PasswordHash []byte `json:"argon2id,omitempty"`
	Admin        bool   `json:"admin,omitzero"`
	Grants       Grants `json:"grants,omitempty"`
	Removed      bool   `json:"removed,omitzero"`
	// UpdatedAt orders concurrent changes; it exceeds that of the record it replaced.
	UpdatedAt int64 `json:"updated_at_ms"`
	// KnownWithdrawal is the time of the latest loss of a password or a right that the writing hub knew.
	KnownWithdrawal int64 `json:"known_withdrawal_ms,omitzero"`

	// A hub of version 0.3.0 or earlier drops the remaining fields.

	// PasswordSetAt is the UpdatedAt of the change that set the password.
	PasswordSetAt int64 `json:"password_set_at_ms,omitzero"`
	// IsWithdrawal tells that this change ends a password or a right.
	IsWithdrawal bool `json:"is_withdrawal,omitzero"`
	// SupersededUntil is the time up to which concurrent versions are void: they precede the user's creation.
	SupersededUntil int64 `json:"superseded_until_ms,omitzero"`
	// PushesValidSince is the PasswordSetAt of the oldest password whose pending pushes a hub may merge; see acceptsPush.
	PushesValidSince int64 `json:"pushes_valid_since_ms,omitzero"`
	// PasswordFirstSetAt is 0 unless the same password has been set again since then, with another Salt.
	PasswordFirstSetAt int64 `json:"password_first_set_at_ms,omitzero"`

	// overriddenAt is the UpdatedAt of an older hub's concurrent change that a merge has ignored.
	overriddenAt int64
}

func (r userRecord) isFromOlderHub() bool { return r.PasswordSetAt == 0 }

func (r userRecord) hasPasswordOf(other userRecord) bool {
	return bytes.Equal(r.getPasswordID(), other.getPasswordID())
}

// getLastWithdrawal returns the time of the latest withdrawal of access that r may reflect.
func (r userRecord) getLastWithdrawal() int64 {
	if r.IsWithdrawal || r.isFromOlderHub() {
		return r.UpdatedAt
	}
	return r.KnownWithdrawal
}

// getPasswordTime returns an upper bound of the time at which the password was set.
func (r userRecord) getPasswordTime() int64 {
	if r.isFromOlderHub() {
		return r.UpdatedAt
	}
	return r.PasswordSetAt
}

func (r userRecord) getSupersededUntil() int64 {
	if r.isFromOlderHub() {
		return r.KnownWithdrawal
	}
	return r.SupersededUntil
}

// acceptsPush reports whether r applies to a push that a server received at receivedAt, when its record of the user
// had the PasswordSetAt senderVersion. A replaced password may have been stolen. Its pushes stay valid only if they preceded the
// replacement, and only until the user gains a right or another password.
func (r userRecord) acceptsPush(senderVersion, receivedAt int64) bool {
	replacedAt := r.getReplacementTime()
	return senderVersion >= replacedAt || senderVersion >= r.PushesValidSince && receivedAt <= replacedAt
}

// getReplacementTime returns the time at which the password replaced a different one.
func (r userRecord) getReplacementTime() int64 {
	return cmp.Or(r.PasswordFirstSetAt, r.PasswordSetAt)
}

// mergeConflict returns the later change, less any password or right that the earlier one has withdrawn.
func (r userRecord) mergeConflict(loser userRecord) userRecord {
	later, earlier := r, loser
	if loser.UpdatedAt > r.UpdatedAt {
		later, earlier = loser, r
	}
	switch {
	case earlier.UpdatedAt <= later.getSupersededUntil(), later.Removed:
		return later
	case earlier.Removed:
		return earlier
	case later.isFromOlderHub() && earlier.isFromOlderHub():
		// Neither tells what it has withdrawn, so only a cutoffRecord changes the result that older servers have.
		later.overriddenAt = max(later.overriddenAt, earlier.UpdatedAt)
		return later
	}
	merged := later
	merged.PushesValidSince = max(later.PushesValidSince, earlier.PushesValidSince)
	if withdrawal := earlier.getLastWithdrawal(); withdrawal > later.getSupersededUntil() && withdrawal != later.KnownWithdrawal {
		merged.Admin, merged.Grants = intersectRights(later, earlier)
		merged.KnownWithdrawal = max(later.KnownWithdrawal, withdrawal)
	}
	if !later.hasPasswordOf(earlier) {
		source := selectLaterPassword(later, earlier)
		merged.Salt, merged.PasswordHash, merged.PasswordSetAt = source.Salt, source.PasswordHash, source.PasswordSetAt
		merged.PasswordFirstSetAt = 0
	} else if len(later.Salt) == 0 { // An admin's record has only the id of the same password.
		merged.Salt, merged.PasswordHash = earlier.Salt, earlier.PasswordHash
	}
	return merged
}

// limitToSigned returns merged without the access that only an unsigned statement gives. Release 0.4.0 wrote that, and
// no hub accepts it back from a depot.
func limitToSigned(merged userRecord, signed []statement.Statement) userRecord {
	confirmed, err := mergeStatements[userRecord](signed)
	if len(signed) == 0 || reflect.DeepEqual(merged, confirmed) {
		return merged
	}
	if merged.Admin, merged.Grants = intersectRights(merged, confirmed); err != nil || !merged.hasPasswordOf(confirmed) {
		merged.Salt, merged.PasswordHash = nil, nil
	}
	return merged
}

// selectLaterPassword returns the record whose password cannot be one that the other has replaced. If
// that is unknown, it returns none, and the user is disabled until it gets a new password.
func selectLaterPassword(later, earlier userRecord) userRecord {
	areTimesKnown := !later.isFromOlderHub() && !earlier.isFromOlderHub()
	switch {
	case areTimesKnown && later.PasswordSetAt >= earlier.PasswordSetAt, later.PasswordSetAt == later.UpdatedAt:
		return later
	case areTimesKnown, earlier.PasswordSetAt == earlier.UpdatedAt:
		return earlier
	}
	return userRecord{}
}

func intersectRights(a, b userRecord) (isAdmin bool, grants Grants) {
	if a.Admin {
		return b.Admin, b.Grants
	} else if b.Admin {
		return false, a.Grants
	}
	grants = Grants{}
	for database, grant := range a.Grants {
		other := b.Grants[database]
		if grant = (Grant{Read: intersectChannels(grant.Read, other.Read), Write: intersectChannels(grant.Write, other.Write)}); len(grant.Read)+len(grant.Write) > 0 {
			grants[database] = grant
		}
	}
	return false, grants
}

func intersectChannels(a, b []string) []string {
	if slices.Contains(a, AllChannels) {
		return b
	} else if slices.Contains(b, AllChannels) {
		return a
	}
	return slices.DeleteFunc(slices.Clone(a), func(channel string) bool { return !slices.Contains(b, channel) })
}
