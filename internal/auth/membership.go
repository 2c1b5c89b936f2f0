package auth

import (
	"errors"
	"fmt"
	"time"

	"github.com/portmere/coppice/internal/auth/groups"
	"github.com/portmere/coppice/internal/store"
)

// A token names the groups that its credential had when it was issued. A record with memberPrefix overrides them and the token's grants.

// ErrGrantsChanged ends a request that began under other grants or upstreams. The same credential may repeat it at once.
var ErrGrantsChanged = errors.New("the credential's groups have changed; repeat the request")

type groupRecord struct{ groups.Record }

func (r groupRecord) mergeConflict(other groupRecord) groupRecord {
	return groupRecord{r.Merge(other.Record)}
}

// applyGroup loads a group or a membership. An unreadable one refuses the credentials that depend on it.
func (r *replica) applyGroup(handle *store.Handle, id string, key groups.Key) error {
	stored, err := loadRecord[groupRecord](r, handle, id)
	switch {
	case stored.exists():
		r.groups.Put(key, &stored.value.Record)
	case err != nil && !key.IsGroup:
		r.groups.Put(key, &groups.Record{Definition: groups.Definition{Groups: []string{id}}, UpdatedAt: time.Now().UnixMilli()})
	default:
		r.groups.Put(key, nil)
	}
	return err
}

func (r credentialRecord) getSubject(name string) groups.Subject {
	return groups.Subject{Name: name, EnrolledAt: r.EnrolledAt, IsServer: r.Role == RoleDepot, Definition: groups.Definition{Grants: r.Grants, Groups: r.Groups}}
}

// resolveCredential returns the principal, without a token, that the latest credential of name has now.
func (a *Authenticator) resolveCredential(name string, stored credentialRecord) *Principal {
	return a.resolveGroups(&Principal{Name: name, Role: stored.Role, subject: stored.getSubject(name)})
}

// resolveGroups returns a copy of principal with the present grants of its subject.
func (a *Authenticator) resolveGroups(principal *Principal) *Principal {
	resolved := *principal
	// A change between these two reads only causes another resolution.
	resolved.groupRevision = a.replica.groups.GetRevision()
	resolved.resolution = a.replica.groups.Resolve(principal.subject)
	resolved.grants = resolved.resolution.Grants
	return &resolved
}

// checkKnownGroups refuses a principal whose grants are incomplete, because its holder would drop the documents of the others.
func checkKnownGroups(principal *Principal) error {
	if principal.resolution.UnknownGroup == "" {
		return nil
	}
	err := missingRecordError{fmt.Errorf("%w: the credential's group %q is not known to this server", ErrUnauthorized, principal.resolution.UnknownGroup)}
	if principal.Role == RoleDepot {
		return grantlessDepotError{err, &Principal{Name: principal.Name, Role: principal.Role, claims: principal.claims}}
	}
	return err
}

// checkGroups reports whether a change of the groups has outdated principal.
func (a *Authenticator) checkGroups(principal *Principal) error {
	if principal.resolution == nil || principal.groupRevision == a.replica.groups.GetRevision() || a.replica.groups.Resolve(principal.subject).HasEffectOf(principal.resolution) {
		return nil
	}
	return ErrGrantsChanged
}

// GetUpstreams returns the servers that the principal's groups assign to it. version is "" if it has never had a group.
func (p *Principal) GetUpstreams() (version string, serverURLs []string) {
	if p.resolution == nil {
		return "", nil
	}
	return p.resolution.Version, p.resolution.Upstreams
}
