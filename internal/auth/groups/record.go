// Package groups computes the grants and upstreams that a credential has through its groups, now or at an earlier time.
// It performs no I/O and reads no clock. All times are in Unix milliseconds.
package groups

import (
	"cmp"
	"reflect"
	"slices"
)

// MaxFormerVersions bounds Record.Former.
const MaxFormerVersions = 8

// Grant lists the channels of one database that a principal may read and write.
type Grant struct {
	Read  []string `json:"read,omitempty"`
	Write []string `json:"write,omitempty"`
}

// A Definition is one version of a group, or of a credential's membership.
type Definition struct {
	// Grants is indexed by database name.
	Grants map[string]Grant `json:"grants,omitempty"`
	// Groups names the groups whose grants and upstreams are inherited.
	Groups []string `json:"groups,omitempty"`
	// Upstreams are server URLs in failover order. They override inherited ones.
	Upstreams []string `json:"upstreams,omitempty"`
	// Servers names the depots or gateways that read every channel of the group's members, and may forward for them.
	Servers []string `json:"servers,omitempty"`
	// IsRemoved marks a group that grants nothing and takes no members, or a revoked member, for which no server reads a channel.
	IsRemoved bool `json:"removed,omitzero"`
}

// A FormerVersion was in force until ReplacedAt.
type FormerVersion struct {
	Definition
	ReplacedAt int64 `json:"replaced_at_ms"`
}

// A Record is a Definition with its recent history. It is immutable.
type Record struct {
	Definition
	UpdatedAt int64 `json:"updated_at_ms"`
	// Former is ordered newest first.
	Former []FormerVersion `json:"former,omitempty"`
}

// Replace returns the successor of r, without the versions that were replaced before retainedSince.
func (r Record) Replace(next Definition, updatedAt, retainedSince int64) Record {
	former := append([]FormerVersion{{r.Definition, updatedAt}}, r.Former...)
	former = slices.DeleteFunc(former, func(version FormerVersion) bool { return version.ReplacedAt < retainedSince })
	return Record{next, updatedAt, former[:min(len(former), MaxFormerVersions)]}
}

// Merge combines concurrent records. The later one holds, and the other becomes a former version, because a device may have followed it.
func (r Record) Merge(other Record) Record {
	if other.UpdatedAt > r.UpdatedAt {
		r, other = other, r
	}
	if other.UpdatedAt == r.UpdatedAt && !reflect.DeepEqual(r.Definition, other.Definition) {
		r.UpdatedAt++ // A device that has followed other accepts only a greater Resolution.Version.
	}
	former := slices.Concat([]FormerVersion{{other.Definition, r.UpdatedAt}}, other.Former, r.Former)
	slices.SortStableFunc(former, func(a, b FormerVersion) int { return cmp.Compare(b.ReplacedAt, a.ReplacedAt) })
	r.Former = nil
	for index, version := range former {
		// Both branches have replaced their common ancestor. Only the earlier replacement ends it.
		isRepeated := slices.ContainsFunc(former[index+1:], func(earlier FormerVersion) bool {
			return reflect.DeepEqual(earlier.Definition, version.Definition) && (earlier.ReplacedAt == version.ReplacedAt || version.ReplacedAt == r.UpdatedAt && index > 0)
		})
		if !isRepeated && len(r.Former) < MaxFormerVersions {
			r.Former = append(r.Former, version)
		}
	}
	return r
}

// findVersion returns the definition that was in force just before the time before, and since when, or 0 if no earlier one is known.
func (r *Record) findVersion(before int64) (definition *Definition, since int64) {
	definition = &r.Definition
	for index := range r.Former {
		if r.Former[index].ReplacedAt < before {
			return definition, r.Former[index].ReplacedAt
		}
		definition = &r.Former[index].Definition
	}
	return definition, 0
}

// listVersions returns the current definition and the former ones.
func (r *Record) listVersions() []*Definition {
	versions := []*Definition{&r.Definition}
	for index := range r.Former {
		versions = append(versions, &r.Former[index].Definition)
	}
	return versions
}
