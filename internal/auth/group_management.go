package auth

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/portmere/coppice/internal/auth/groups"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

const (
	maxGroupsPerMember = 32
	// MaxAssignedUpstreams and maxUpstreamBytes keep the upstreams of a group within a response header.
	MaxAssignedUpstreams = 8
	maxUpstreamBytes     = 256
)

// A Group gives its grants and upstreams to its members, which are credentials and other groups.
type Group struct {
	Name   string `json:"name"`
	Grants Grants `json:"grants,omitempty"`
	// Groups names the groups of which this one is a member.
	Groups    []string `json:"groups,omitempty"`
	Upstreams []string `json:"upstreams,omitempty"`
	// Servers names the depots that read every channel of the members, and are their forwarders.
	Servers []string `json:"servers,omitempty"`
}

// ValidateAssignedUpstream checks a URL that is sent to every member of a group.
func ValidateAssignedUpstream(serverURL string) error {
	address, err := remote.ParseURL(serverURL)
	switch {
	case err != nil:
		return err
	case address.User != nil:
		return fmt.Errorf("upstream %s has a user name or password, which every member would receive", remote.RedactURL(serverURL))
	case address.Scheme == "http" && !remote.IsLoopbackHost(address.Hostname()):
		return fmt.Errorf("http://%s would receive the members' credentials unencrypted; use https://", address.Host)
	case len(serverURL) > maxUpstreamBytes || strings.ContainsFunc(serverURL, func(r rune) bool { return r <= ' ' || r >= unicode.MaxASCII }):
		return fmt.Errorf("upstream %.300q must be at most %d bytes of ASCII without spaces", serverURL, maxUpstreamBytes)
	}
	return nil
}

func (g Group) validate() error {
	problems := []error{ValidateName(g.Name), validateForwarders(g.Servers), g.Grants.validateWithSize()}
	if len(g.Upstreams) > MaxAssignedUpstreams {
		return fmt.Errorf("%d upstreams, the limit is %d", len(g.Upstreams), MaxAssignedUpstreams)
	}
	for _, serverURL := range g.Upstreams {
		problems = append(problems, ValidateAssignedUpstream(serverURL))
	}
	return errors.Join(problems...)
}

// checkParents refuses groups that do not exist, and those that are, or are below, the group memberGroup.
func (a *Authenticator) checkParents(names []string, memberGroup string) error {
	if len(names) > maxGroupsPerMember {
		return fmt.Errorf("%w: %d groups, the limit is %d", ErrInvalidRequest, len(names), maxGroupsPerMember)
	}
	for _, name := range names {
		if _, exists := a.replica.groups.GetGroup(name); !exists {
			return fmt.Errorf("group %.200q: %w", name, ErrNotFound)
		}
	}
	if slices.Contains(a.replica.groups.Resolve(groups.Subject{Definition: groups.Definition{Groups: names}}).Groups, memberGroup) {
		return fmt.Errorf("%w: group %q would be a member of itself", ErrInvalidRequest, memberGroup)
	}
	return nil
}

// computeUpdateTime returns a time after every change of a group that this hub knows of, even if the clocks of the hubs disagree.
func (a *Authenticator) computeUpdateTime() int64 {
	return max(time.Now().UnixMilli(), a.replica.groups.GetLatestUpdate()+1)
}

// addGroupUpdate replaces the record id with next. base, unless nil, is the predecessor of a record that is missing or older than base.
func (a *Authenticator) addGroupUpdate(batch *recordBatch, id string, base *groups.Record, next groups.Definition, updatedAt int64) error {
	previous, err := readRecord[groupRecord](a.replica.handle.Load(), id)
	if err != nil {
		return err
	}
	if previous.exists() && (base == nil || previous.value.UpdatedAt >= base.UpdatedAt) {
		base = &previous.value.Record
	}
	updated := groups.Record{Definition: next, UpdatedAt: updatedAt}
	if base != nil && base.UpdatedAt < updatedAt {
		if reflect.DeepEqual(base.Definition, next) {
			return nil
		}
		updated = base.Replace(next, updatedAt, updatedAt-FormerGrantLifetime.Milliseconds())
	}
	addUpdate(batch, previous, groupRecord{updated})
	return nil
}

// PutGroup creates or replaces a group.
func (a *Authenticator) PutGroup(group Group) error {
	if err := group.validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return a.updateRecords(func(batch *recordBatch) error {
		enrolled, err := readEnrolment(a.replica.handle.Load(), group.Name)
		if err == nil {
			err = a.checkParents(group.Groups, group.Name)
		}
		if err != nil {
			return err
		}
		for _, server := range group.Servers {
			if stored, err := a.readCredential(server); err != nil {
				return err
			} else if stored.EnrolledAt != 0 && stored.Role != RoleDepot {
				return fmt.Errorf("%w: server %q has the role %s, expected %s", ErrInvalidRequest, server, stored.Role, RoleDepot)
			}
		}
		if _, exists := a.replica.groups.GetGroup(group.Name); !exists && enrolled.isActive() {
			return fmt.Errorf("%w: %q has a device credential", ErrNameInUse, group.Name)
		}
		definition := groups.Definition{Grants: group.Grants, Groups: group.Groups, Upstreams: group.Upstreams, Servers: group.Servers}
		return a.addGroupUpdate(batch, groupPrefix+group.Name, nil, definition, a.computeUpdateTime())
	})
}

// RemoveGroup refuses a group that has members.
func (a *Authenticator) RemoveGroup(name string) error {
	return a.updateRecords(func(batch *recordBatch) error {
		credentials, err := a.ListCredentials()
		if err = errors.Join(err, a.checkParents([]string{name}, "")); err != nil {
			return err
		}
		for _, group := range a.listGroups() {
			credentials = append(credentials, CredentialInfo{Credential: Credential{Name: group.Name, Groups: group.Groups}})
		}
		for _, member := range credentials {
			if !member.Revoked && slices.Contains(member.Groups, name) {
				return fmt.Errorf("%w: group %q has members, such as %q; move them first", ErrNameInUse, name, member.Name)
			}
		}
		return a.addGroupUpdate(batch, groupPrefix+name, nil, groups.Definition{IsRemoved: true}, a.computeUpdateTime())
	})
}

// A MoveRequest replaces the groups of credentials and groups.
type MoveRequest struct {
	Names  []string `json:"names"`
	Groups []string `json:"groups"`
	// DropGrants also removes the grants that each has of its own.
	DropGrants bool `json:"drop_grants,omitzero"`
}

// MoveToGroups changes no token. If one name is invalid, it moves none.
func (a *Authenticator) MoveToGroups(request MoveRequest) error {
	if count := len(request.Names); count == 0 || count > MaxBatchSize {
		return fmt.Errorf("%w: %d names, expected 1 to %d", ErrInvalidRequest, count, MaxBatchSize)
	}
	return a.updateRecords(func(batch *recordBatch) error {
		updatedAt := a.computeUpdateTime()
		for _, name := range slices.Compact(slices.Sorted(slices.Values(request.Names))) {
			if err := a.addMove(batch, name, request, updatedAt); err != nil {
				return err
			}
		}
		return nil
	})
}

func (a *Authenticator) addMove(batch *recordBatch, name string, request MoveRequest, updatedAt int64) error {
	if err := ValidateName(name); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	enrolled, err := readEnrolment(a.replica.handle.Load(), name)
	if err == nil {
		err = a.checkParents(request.Groups, name)
	}
	definition, isGroup := a.replica.groups.GetGroup(name)
	id, credential, base := groupPrefix+name, enrolled.credential.value, (*groups.Record)(nil)
	switch {
	case err != nil:
		return err
	case isGroup:
	case !enrolled.isActive():
		return fmt.Errorf("credential or group %q: %w", name, ErrNotFound)
	case !credential.Role.takesGrants():
		return fmt.Errorf("%w: credential %q has the role %s, which takes no groups", ErrInvalidRequest, name, credential.Role)
	default:
		subject := credential.getSubject(name)
		id, definition, updatedAt = memberPrefix+name, a.replica.groups.GetMembership(subject), max(updatedAt, credential.EnrolledAt+1)
		base = &groups.Record{Definition: subject.Definition, UpdatedAt: credential.EnrolledAt}
	}
	if definition.Groups = append([]string(nil), request.Groups...); request.DropGrants {
		definition.Grants = nil
	}
	if !isGroup && len(definition.Groups)+len(definition.Grants) == 0 {
		return fmt.Errorf("%w: credential %q would have no grant and no group; revoke it instead", ErrInvalidRequest, name)
	}
	return a.addGroupUpdate(batch, id, base, definition, updatedAt)
}

func (a *Authenticator) updateRecords(addUpdates func(*recordBatch) error) error {
	unlock, err := a.beginManagement()
	if err != nil {
		return err
	}
	defer unlock()
	var batch recordBatch
	if err = addUpdates(&batch); err == nil {
		err = a.replica.commit(&batch)
	}
	if err == nil && len(batch.updates) > 0 {
		a.options.Logger.Info("changed records", "count", len(batch.updates), "first_record", batch.updates[0].previous.id)
	}
	return err
}

// ResolveAccess returns what the credential called name may do in database now, which is nothing if there is none.
func (a *Authenticator) ResolveAccess(name, database string) (store.Access, error) {
	if err := a.replica.refresh(); err != nil {
		return store.Access{}, err
	}
	stored, err := a.readCredential(name)
	access, _ := a.resolveCredential(name, stored).Access(database)
	return access, err
}

// ListGroups returns the groups by name.
func (a *Authenticator) ListGroups() ([]Group, error) {
	err := a.replica.refresh()
	return a.listGroups(), err
}

func (a *Authenticator) listGroups() []Group {
	listed := []Group{}
	for _, name := range a.replica.groups.ListGroups() {
		definition, _ := a.replica.groups.GetGroup(name)
		listed = append(listed, Group{name, definition.Grants, definition.Groups, definition.Upstreams, definition.Servers})
	}
	return listed
}
