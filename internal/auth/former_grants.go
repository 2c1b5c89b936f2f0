package auth

import (
	"reflect"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/store"
)

const (
	// FormerGrantLifetime is how long after a replacement the holder can still upload what it wrote
	// under the replaced credential. It exceeds the three weeks that a tablet may stay offline.
	FormerGrantLifetime = 30 * 24 * time.Hour
	maxFormerGrants     = 8
	// maxTokenFormerGrantBytes bounds the former grants that a token repeats.
	maxTokenFormerGrantBytes = 2 << 10
)

// formerGrants are the grants of a credential that was replaced while it was active.
type formerGrants struct {
	Grants     Grants `json:"grants"`
	ReplacedAt int64  `json:"replaced_at_ms"`
}

func (f formerGrants) hasExpired() bool {
	return time.Since(time.UnixMilli(f.ReplacedAt)) >= FormerGrantLifetime
}

// listReplacedGrants returns the former grants of the credential that replaces r at replacedAt, newest first.
func (r credentialRecord) listReplacedGrants(next Grants, replacedAt int64) []formerGrants {
	former := slices.DeleteFunc(append([]formerGrants{{r.Grants, replacedAt}}, r.FormerGrants...), func(f formerGrants) bool {
		return f.hasExpired() || len(f.Grants) == 0 || reflect.DeepEqual(f.Grants, next)
	})
	return former[:min(len(former), maxFormerGrants)]
}

// limitFormerGrants returns the unexpired elements of former that fit into a token.
func limitFormerGrants(former []formerGrants) (limited []formerGrants) {
	remainingBytes := maxTokenFormerGrantBytes
	for _, f := range former {
		if size := len(f.Grants.encode()); size <= remainingBytes && !f.hasExpired() {
			limited, remainingBytes = append(limited, f), remainingBytes-size
		}
	}
	return limited
}

// FormerAccess is what a replaced credential could do in one database.
type FormerAccess struct {
	store.Access
	// ReplacedAt is in Unix milliseconds, and increases with each replacement of a name.
	ReplacedAt int64
}

// ListFormerAccess returns the unexpired predecessors of current in database, newest first. It
// returns none unless current is the access of the latest credential of its name.
func (a *Authenticator) ListFormerAccess(database string, current store.Access) ([]FormerAccess, error) {
	stored, err := a.readCredential(current.Name)
	if err != nil || len(stored.FormerGrants) == 0 || a.replica.isRevoked(current.Name, stored.EnrolledAt) {
		return nil, err
	}
	if latest, _ := (&Principal{Name: current.Name, Role: stored.Role, grants: stored.Grants}).Access(database); !reflect.DeepEqual(latest, current) {
		return nil, nil
	}
	var former []FormerAccess
	for _, f := range stored.FormerGrants {
		if access, ok := (&Principal{Name: current.Name, grants: f.Grants}).Access(database); ok && !f.hasExpired() {
			former = append(former, FormerAccess{access, f.ReplacedAt})
		}
	}
	return former, nil
}
