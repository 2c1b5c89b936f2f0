package groups

import (
	"fmt"
	"math"
	"reflect"
	"slices"
)

const (
	allChannels = "*"
	// maxExaminedChanges bounds the work of ListFormerGrants.
	maxExaminedChanges = 64
	present            = math.MaxInt64
)

// A Subject is a credential as it was issued.
type Subject struct {
	Name       string
	EnrolledAt int64
	// IsServer admits the subject as one of Definition.Servers.
	IsServer bool
	Definition
}

// A Resolution is what a subject has, directly and through its groups. It is immutable.
type Resolution struct {
	Grants map[string]Grant
	// Groups lists the subject's groups and their ancestors, nearest first.
	Groups []string
	// Upstreams are those of the nearest group that has any, and Servers those of all Groups.
	Upstreams, Servers []string
	// UpdatedAt is the latest among the records that apply to the subject, or 0 if it has never had a group.
	UpdatedAt int64
	// Version is "" if UpdatedAt is 0. Otherwise it sorts after that of any directory whose changes this one includes, also concurrent ones.
	Version string
	// UnknownGroup names a group whose record is missing. The other fields are then incomplete.
	UnknownGroup string

	// changedAt is the latest replacement of a record that was read, or 0.
	changedAt int64
}

// HasEffectOf tells whether a session that began under other may continue under r.
func (r *Resolution) HasEffectOf(other *Resolution) bool {
	return r.UnknownGroup == other.UnknownGroup && slices.Equal(r.Upstreams, other.Upstreams) && reflect.DeepEqual(r.Grants, other.Grants)
}

// Resolve returns what subject has now.
func (d *Directory) Resolve(subject Subject) *Resolution {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	resolution := d.resolveBefore(subject, present)
	if resolution.UpdatedAt != 0 {
		resolution.Version = fmt.Sprintf("%011x%016x", d.latestUpdate, d.updateSum)
	}
	return resolution
}

// FormerGrants were a subject's until ReplacedAt.
type FormerGrants struct {
	Grants     map[string]Grant
	ReplacedAt int64
}

// ListFormerGrants returns the distinct grants that subject has lost after the time since, newest first.
func (d *Directory) ListFormerGrants(subject Subject, since int64) (former []FormerGrants) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	later := d.resolveBefore(subject, present)
	for range maxExaminedChanges {
		if later.changedAt <= max(since, subject.EnrolledAt) {
			break
		}
		earlier := d.resolveBefore(subject, later.changedAt)
		if !reflect.DeepEqual(earlier.Grants, later.Grants) {
			former = append(former, FormerGrants{earlier.Grants, later.changedAt})
		}
		later = earlier
	}
	return former
}

// A traversal reads the versions that were in force just before a time. It requires Directory.mutex.
type traversal struct {
	*Directory
	before, changedAt int64
}

func (t *traversal) readVersion(record *Record) *Definition {
	definition, since := record.findVersion(t.before)
	t.changedAt = max(t.changedAt, since)
	return definition
}

// visitAncestors visits the groups names and their ancestors breadth first, except those in isVisited. record is nil if it is missing.
func (t *traversal) visitAncestors(names []string, isVisited map[string]bool, visit func(name string, record *Record, definition *Definition)) {
	for queue := slices.Clone(names); len(queue) > 0; queue = queue[1:] {
		name := queue[0]
		if isVisited[name] {
			continue // Concurrent moves on two hubs can form a cycle.
		}
		isVisited[name] = true
		record, definition := t.records[Key{name, true}], &Definition{}
		if record != nil {
			definition = t.readVersion(record)
		}
		visit(name, record, definition)
		queue = append(queue, definition.Groups...)
	}
}

func (d *Directory) resolveBefore(subject Subject, before int64) *Resolution {
	t, own, r := &traversal{Directory: d, before: before}, &subject.Definition, &Resolution{}
	if record := d.findMembership(subject); record != nil {
		own, r.UpdatedAt = t.readVersion(record), record.UpdatedAt
	}
	var inherited []map[string]Grant
	t.visitAncestors(own.Groups, map[string]bool{}, func(name string, record *Record, definition *Definition) {
		if record == nil {
			r.UnknownGroup = name
			return
		}
		r.Groups, r.Servers, r.UpdatedAt = append(r.Groups, name), append(r.Servers, definition.Servers...), max(r.UpdatedAt, record.UpdatedAt)
		if inherited = append(inherited, definition.Grants); r.Upstreams == nil {
			r.Upstreams = definition.Upstreams
		}
	})
	if subject.IsServer && len(d.servedGroups[subject.Name]) > 0 {
		inherited = append(inherited, t.getServedChannels(subject.Name))
	}
	if r.Grants, r.changedAt = own.Grants, t.changedAt; len(inherited) > 0 {
		r.Grants = uniteGrants(append(inherited, own.Grants))
	}
	return r
}

type servedChannels struct {
	grants    map[string]Grant
	changedAt int64
}

func (t *traversal) getServedChannels(server string) map[string]Grant {
	cached, _ := t.servedChannels.Load(server)
	served, isCached := cached.(servedChannels)
	if !isCached || t.before != present {
		if served = t.collectServedChannels(server, t.before); t.before == present {
			t.servedChannels.Store(server, served)
		}
	}
	t.changedAt = max(t.changedAt, served.changedAt)
	return served.grants
}

// collectServedChannels returns the named channels that any member below the groups of server reads, including those
// that such a member serves. A reader of every channel adds none, so that no server gains full access through a member.
func (d *Directory) collectServedChannels(server string, before int64) servedChannels {
	t := &traversal{Directory: d, before: before}
	var parts []map[string]Grant
	isQueued, isCollected := map[Key]bool{{Name: server}: true}, map[string]bool{}
	for queue := []Key{{Name: server}}; len(queue) > 0; queue = queue[1:] {
		key, edges := queue[0], t.servedGroups
		if key.IsGroup {
			edges = t.children
		}
		for next := range edges[key.Name] {
			definition := t.readVersion(t.records[next])
			if isQueued[next] || definition.IsRemoved || key.IsGroup && !slices.Contains(definition.Groups, key.Name) || !key.IsGroup && !slices.Contains(definition.Servers, key.Name) {
				continue
			}
			isQueued[next], queue, parts = true, append(queue, next), append(parts, definition.Grants)
			t.visitAncestors(definition.Groups, isCollected, func(_ string, _ *Record, ancestor *Definition) { parts = append(parts, ancestor.Grants) })
		}
	}
	grants := uniteGrants(parts)
	for database, grant := range grants {
		if read := slices.DeleteFunc(grant.Read, func(channel string) bool { return channel == allChannels }); len(read) > 0 {
			grants[database] = Grant{Read: read}
		} else {
			delete(grants, database)
		}
	}
	return servedChannels{grants, t.changedAt}
}

// uniteGrants returns new, sorted lists without duplicates.
func uniteGrants(parts []map[string]Grant) map[string]Grant {
	united := map[string]Grant{}
	for _, part := range parts {
		for database, grant := range part {
			united[database] = Grant{append(united[database].Read, grant.Read...), append(united[database].Write, grant.Write...)}
		}
	}
	for database, grant := range united {
		slices.Sort(grant.Read)
		slices.Sort(grant.Write)
		united[database] = Grant{slices.Compact(grant.Read), slices.Compact(grant.Write)}
	}
	return united
}
