package auth

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unique"

	"github.com/portmere/coppice/internal/auth/groups"
	"github.com/portmere/coppice/internal/auth/statement"
	"github.com/portmere/coppice/internal/store"
)

// A roster keeps a summary of every credential in a hub's memory, because reading 400,000 records takes seconds.
type roster struct {
	// mutex is a channel because reads wait for fsync, for which a simulated clock must advance.
	mutex           chan struct{}
	handle          *store.Handle
	appliedSequence atomic.Uint64
	// indexes locates a name in entries.
	indexes map[string]int
	entries []rosterEntry
}

type rosterEntry struct {
	name             string
	role             Role
	enrolledAt       int64
	knownRevocations statement.Version
	// databases are those in which the token has a grant.
	databases, groups []string
}

func newRosterEntry(name string, stored credentialRecord) rosterEntry {
	entry := rosterEntry{name, unique.Make(stored.Role).Value(), stored.EnrolledAt, stored.KnownRevocations, slices.Collect(maps.Keys(stored.Grants)), stored.Groups}
	if entry.knownRevocations != nil && len(entry.knownRevocations) == 0 {
		entry.knownRevocations = noRevocations
	}
	return entry
}

func (r *roster) setEntry(entry rosterEntry) {
	if index, isKnown := r.indexes[entry.name]; isKnown {
		r.entries[index] = entry
	} else {
		r.indexes[entry.name], r.entries = len(r.entries), append(r.entries, entry)
	}
}

// noRevocations saves an empty map per entry.
var noRevocations = statement.Version{}

// A Holder is a credential as a device list shows it.
type Holder struct {
	Name       string
	Role       Role
	EnrolledAt time.Time
	IsRevoked  bool
	// HasGrant concerns the database of the listing.
	HasGrant bool
	// Groups are the credential's own. AllGroups adds their ancestors, and Servers are those of AllGroups.
	Groups, AllGroups, Servers []string
}

// holderFactory resolves each group once.
type holderFactory struct {
	*replica
	database    string
	resolutions map[string]*groups.Resolution
}

func (f *holderFactory) newHolder(entry rosterEntry) Holder {
	name := entry.name
	holder := Holder{
		Name: name, Role: entry.role, EnrolledAt: time.UnixMilli(entry.enrolledAt), IsRevoked: f.isRevoked(name, entry.enrolledAt, entry.knownRevocations),
		HasGrant: entry.role == RoleHub || slices.Contains(entry.databases, f.database), Groups: entry.groups,
	}
	if membership := f.groups.GetMembership(groups.Subject{Name: name, EnrolledAt: entry.enrolledAt}); len(membership.Groups)+len(membership.Grants) > 0 {
		_, holder.HasGrant = membership.Grants[f.database]
		holder.Groups = membership.Groups
	}
	if key := strings.Join(holder.Groups, " "); key != "" {
		inherited := f.resolutions[key]
		if inherited == nil {
			inherited = f.groups.Resolve(groups.Subject{Definition: groups.Definition{Groups: holder.Groups}})
			f.resolutions[key] = inherited
		}
		_, inheritsGrant := inherited.Grants[f.database]
		holder.HasGrant, holder.AllGroups, holder.Servers = holder.HasGrant || inheritsGrant, inherited.Groups, inherited.Servers
	}
	return holder
}

// VisitHolders visits those of names that are credentials. It reads their records.
func (a *Authenticator) VisitHolders(database string, names []string, visit func(Holder)) error {
	if err := a.replica.refresh(); err != nil {
		return err
	}
	factory := holderFactory{a.replica, database, map[string]*groups.Resolution{}}
	for _, name := range names {
		if stored, err := a.readCredential(name); err != nil {
			return err
		} else if stored.EnrolledAt != 0 {
			visit(factory.newHolder(newRosterEntry(name, stored)))
		}
	}
	return nil
}

// VisitAllHolders visits every credential, in no order. It reads only the records that have changed since the last call, and a nil visit does only that.
func (a *Authenticator) VisitAllHolders(ctx context.Context, database string, visit func(Holder)) error {
	if err := a.replica.refresh(); err != nil {
		return err
	}
	r := &a.roster
	r.mutex <- struct{}{}
	defer func() { <-r.mutex }()
	if handle := a.replica.handle.Load(); handle != r.handle {
		r.handle, r.indexes, r.entries = handle, map[string]int{}, nil
		r.appliedSequence.Store(0)
	}
	err := scanChanges(r.handle, &r.appliedSequence, func(ids []string) error {
		for _, id := range ids {
			if name, isCredential := strings.CutPrefix(id, credentialPrefix); isCredential {
				if stored, err := a.readCredential(name); err != nil {
					return err
				} else if stored.EnrolledAt != 0 {
					r.setEntry(newRosterEntry(strings.Clone(name), stored))
				}
			}
		}
		return ctx.Err()
	})
	if err == nil && visit != nil {
		factory := holderFactory{a.replica, database, map[string]*groups.Resolution{}}
		for _, entry := range r.entries {
			visit(factory.newHolder(entry))
		}
	}
	return err
}
