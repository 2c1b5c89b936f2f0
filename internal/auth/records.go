package auth

import (
	"cmp"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/auth/statement"
)

// Document id prefixes in DatabaseName. The rest of an id is a name or a key id.
const (
	keyPrefix        = "key:"
	credentialPrefix = "credential:"
	revocationPrefix = "revocation:"
	userPrefix       = "user:"
	groupPrefix      = "group:"
	// memberPrefix is followed by the name of a credential.
	memberPrefix = "member:"
	// pinPrefix is followed by the ids of the pinned identity key and of the hub that pins it.
	pinPrefix = "pin:"
	// cutoffPrefix is followed by the id of another record, or by passwordPrefix and a user's name.
	cutoffPrefix   = "withdrawal:"
	passwordPrefix = "password:"
)

// MayWithdrawAccess tells whether a server that lacks a change of the record id could accept a credential that it must refuse.
func MayWithdrawAccess(id string) bool {
	return !strings.HasPrefix(id, credentialPrefix) && !strings.HasPrefix(id, policyPrefix)
}

// record is the content of a statement. Hubs write concurrently, so a record can have several current
// statements. mergeConflict combines two such that a withdrawal of access always prevails. For the same
// reason access is withdrawn by a field, never by a tombstone.
type record[R any] interface{ mergeConflict(loser R) R }

// keyRecord has no PublicKey if it revokes an identity key, or a signing key that its writer did not know.
type keyRecord struct {
	PublicKey []byte    `json:"public_key"`
	Issuer    string    `json:"issuer"`
	CreatedAt time.Time `json:"created_at"`
	RetiredAt time.Time `json:"retired_at,omitzero"`
	Revoked   bool      `json:"revoked,omitzero"`

	// isUnreadable marks a stored record that may hold a revocation.
	isUnreadable bool
}

func (r keyRecord) mergeConflict(loser keyRecord) keyRecord {
	if len(r.PublicKey) == 0 {
		r, loser = loser, r
	}
	r.Revoked = r.Revoked || loser.Revoked
	if r.RetiredAt.IsZero() {
		r.RetiredAt = loser.RetiredAt
	}
	return r
}

// credentialRecord lists an issued credential. The verification of a token does not read it.
type credentialRecord struct {
	Role         Role           `json:"role"`
	Grants       Grants         `json:"grants,omitempty"`
	Groups       []string       `json:"groups,omitempty"`
	EnrolledAt   int64          `json:"enrolled_at_ms"`
	IssuerKeyID  string         `json:"issuer_key_id"`
	FormerGrants []formerGrants `json:"former_grants,omitempty"`
	Forwarders   []string       `json:"forwarders,omitempty"`
	// KnownRevocations is the revocationRecord.FinalRevocations that the issuing hub held.
	KnownRevocations statement.Version `json:"known_revocations,omitzero"`
	// ValidSince is the time of the last revocation of the name that was no replacement, or 1 if there is none.
	// It is 0 in a record that was rebuilt from a token, or written by version 0.3.0 or earlier.
	ValidSince int64 `json:"valid_since_ms,omitzero"`
	// IsReplacement tells that the enrolment has revoked all earlier ones, also those that its hub lacked.
	IsReplacement bool `json:"replacement,omitzero"`
}

func (r credentialRecord) mergeConflict(loser credentialRecord) credentialRecord {
	// Of one enrolment, the issued record prevails over one that was rebuilt from a token.
	if cmp.Or(cmp.Compare(loser.EnrolledAt, r.EnrolledAt), cmp.Compare(loser.ValidSince, r.ValidSince)) > 0 {
		r, loser = loser, r
	}
	r.FormerGrants = r.mergeFormerGrants(loser)
	return r
}

// revocationRecord revokes the credentials of one name that were enrolled before a time, or without knowledge of a final revocation.
type revocationRecord struct {
	EnrolledBefore int64 `json:"enrolled_before_ms"`
	// IsFinal tells that the credential was not replaced by another.
	IsFinal bool `json:"final,omitzero"`
	// FinalRevocations counts the revocations of the name that were no replacement.
	FinalRevocations statement.Version `json:"final_revocations,omitempty"`
}

func (r revocationRecord) mergeConflict(loser revocationRecord) revocationRecord {
	if loser.EnrolledBefore > r.EnrolledBefore || loser.EnrolledBefore == r.EnrolledBefore && loser.IsFinal {
		r, loser = loser, r
	}
	r.FinalRevocations = r.FinalRevocations.Join(loser.FinalRevocations)
	return r
}

// covers tells whether r revokes a credential. knownRevocations is nil for one of release 0.4.0.
func (r revocationRecord) covers(enrolledAt int64, knownRevocations statement.Version) bool {
	return enrolledAt < r.EnrolledBefore || knownRevocations != nil && !knownRevocations.Covers(r.FinalRevocations)
}

// cutoffRecord is written only by release 0.4.0 and earlier, where it can be the only record of a withdrawal. It ends
// the access that its target gave before a time.
type cutoffRecord struct {
	Before int64 `json:"before_ms"`
}

func (r cutoffRecord) mergeConflict(other cutoffRecord) cutoffRecord {
	return cutoffRecord{max(r.Before, other.Before)}
}
