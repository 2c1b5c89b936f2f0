package auth

import (
	"cmp"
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
	// Digest replaces Grants in a token that has no room for them.
	Digest string `json:"digest,omitzero"`
}

func (f formerGrants) hasExpired() bool {
	return time.Since(time.UnixMilli(f.ReplacedAt)) >= FormerGrantLifetime
}

// listReplacedGrants returns the former grants of the credential that replaces r at replacedAt, newest first.
func (r credentialRecord) listReplacedGrants(next Grants, replacedAt int64) []formerGrants {
	former := slices.DeleteFunc(append([]formerGrants{{Grants: r.Grants, ReplacedAt: replacedAt}}, r.FormerGrants...), func(f formerGrants) bool {
		return f.hasExpired() || len(f.Grants) == 0 || reflect.DeepEqual(f.Grants, next)
	})
	return former[:min(len(former), maxFormerGrants)]
}

// mergeFormerGrants adds to those of r the grants of earlier, a concurrent record that r has replaced without having seen it.
func (r credentialRecord) mergeFormerGrants(earlier credentialRecord) []formerGrants {
	// A depot keeps a record that a restored hub has lost for good, and later replacements must not renew its grants.
	if !r.IsReplacement || earlier.ValidSince < r.ValidSince || earlier.EnrolledAt < r.EnrolledAt-FormerGrantLifetime.Milliseconds() {
		return r.FormerGrants
	}
	merged := slices.Clone(r.FormerGrants)
	for _, f := range earlier.listReplacedGrants(r.Grants, r.EnrolledAt) {
		if !slices.ContainsFunc(merged, func(known formerGrants) bool { return reflect.DeepEqual(known.Grants, f.Grants) }) {
			merged = append(merged, f)
		}
	}
	slices.SortStableFunc(merged, func(a, b formerGrants) int { return cmp.Compare(b.ReplacedAt, a.ReplacedAt) })
	return merged[:min(len(merged), maxFormerGrants)]
}

// limitFormerGrants returns the unexpired elements of former, with a digest for the grants that do not fit into a token.
func limitFormerGrants(former []formerGrants) (limited []formerGrants) {
	remainingBytes := maxTokenFormerGrantBytes
	for _, f := range former {
		switch size := len(f.Grants.encode()); {
		case f.hasExpired():
		case f.Digest != "":
			limited = append(limited, f)
		case size <= remainingBytes:
			limited, remainingBytes = append(limited, f), remainingBytes-size
		default:
			limited = append(limited, formerGrants{ReplacedAt: f.ReplacedAt, Digest: f.Grants.computeDigest()})
		}
	}
	return limited
}

// findByDigest returns the grants with digest that r has or had.
func (r credentialRecord) findByDigest(digest string) (grants Grants, isFound bool) {
	if digest != "" {
		for _, known := range append([]formerGrants{{Grants: r.Grants}}, r.FormerGrants...) {
			if known.Grants.computeDigest() == digest {
				return known.Grants, true
			}
		}
	}
	return nil, false
}

// resolveFormerGrants replaces each digest in former with the grants that r has or had, and omits the others.
func (r credentialRecord) resolveFormerGrants(former []formerGrants) (resolved []formerGrants) {
	for _, f := range former {
		if f.Digest == "" {
			resolved = append(resolved, f)
		} else if grants, isFound := r.findByDigest(f.Digest); isFound {
			resolved = append(resolved, formerGrants{Grants: grants, ReplacedAt: f.ReplacedAt})
		}
	}
	return resolved
}

// listFormerGroupGrants returns the unexpired grants that changes of groups have replaced since stored was issued, newest first.
func (a *Authenticator) listFormerGroupGrants(name string, stored credentialRecord) (former []formerGrants) {
	for _, f := range a.replica.groups.ListFormerGrants(stored.getSubject(name), time.Now().Add(-FormerGrantLifetime).UnixMilli()) {
		former = append(former, formerGrants{Grants: f.Grants, ReplacedAt: f.ReplacedAt})
	}
	return former
}

// FormerAccess is what a replaced or moved credential could do in one database.
type FormerAccess struct {
	store.Access
	// ReplacedAt is in Unix milliseconds, and increases with each replacement of a name.
	ReplacedAt int64
}

// ListFormerAccess returns the unexpired predecessors of current in database, newest first. It
// returns none unless current is the access of the latest credential of its name.
func (a *Authenticator) ListFormerAccess(database string, current store.Access) ([]FormerAccess, error) {
	stored, err := a.readCredential(current.Name)
	if err != nil || stored.EnrolledAt == 0 || a.replica.isRevoked(current.Name, stored.EnrolledAt, stored.KnownRevocations) {
		return nil, err
	}
	replaced := append(a.listFormerGroupGrants(current.Name, stored), stored.FormerGrants...)
	if len(replaced) == 0 {
		return nil, nil
	}
	if latest, _ := a.resolveCredential(current.Name, stored).Access(database); !hasSameRights(latest, current) {
		return nil, nil
	}
	var former []FormerAccess
	for _, f := range replaced {
		if access, ok := (&Principal{Name: current.Name, grants: f.Grants}).Access(database); ok && !f.hasExpired() {
			former = append(former, FormerAccess{access, f.ReplacedAt})
		}
	}
	return former, nil
}

// hasSameRights ignores the signing key. An empty list equals nil, which it replaces in an access that a hub has forwarded to a shard.
func hasSameRights(left, right store.Access) bool {
	return left.ReadAll == right.ReadAll && left.WriteAll == right.WriteAll && left.Tier == right.Tier && left.CanAssign == right.CanAssign &&
		slices.Equal(left.Read, right.Read) && slices.Equal(left.Write, right.Write)
}
