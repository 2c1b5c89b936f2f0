package auth

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/store"
)

const maxForwarders = 64

func validateForwarders(names []string) error {
	if len(names) > maxForwarders {
		return fmt.Errorf("%d forwarders, the limit is %d", len(names), maxForwarders)
	}
	for _, name := range names {
		if err := ValidateName(name); err != nil {
			return fmt.Errorf("forwarder: %w", err)
		}
	}
	return nil
}

// GetEnrollment returns the time, in Unix milliseconds, at which the latest known credential of name was issued and its groups last changed, or 0.
// For a user, groupsVersion is the time at which its password was set.
func (a *Authenticator) GetEnrollment(name string) (enrolledAt, groupsVersion int64, err error) {
	stored, err := a.readCredential(name)
	if user := a.findAccount(name); user != nil && stored.EnrolledAt == 0 {
		return 0, user.record.getPasswordTime(), err
	}
	return stored.EnrolledAt, a.resolveCredential(name, stored).resolution.UpdatedAt, err
}

// FindSenderRights returns the present rights in database of a sender whose push a server received at receivedAt.
// The replacement of a credential inherits its pushes, but a credential that follows a revocation does not.
func (a *Authenticator) FindSenderRights(database string, sender store.PendingSender, receivedAt time.Time) (rights store.SenderRights, err error) {
	if err := a.replica.refresh(); err != nil {
		return rights, err
	}
	stored, err := a.readCredential(sender.Name)
	if err != nil {
		return rights, err
	}
	principal := a.resolveCredential(sender.Name, stored)
	key, _ := a.replica.getKey(sender.KeyID)
	switch user := a.findAccount(sender.Name); {
	case key.Revoked:
		return rights, fmt.Errorf("%w: the key of the token with which %q sent the change has been revoked", store.ErrForbidden, sender.Name)
	case user != nil && sender.EnrolledAt == 0 && receivedAt.UnixMilli() <= user.record.SupersededUntil:
		return rights, fmt.Errorf("%w: the user %q has been removed since it sent the change", store.ErrForbidden, sender.Name)
	case user != nil && sender.EnrolledAt == 0 && !user.record.acceptsPush(cmp.Or(sender.GroupsVersion, receivedAt.UnixMilli()), receivedAt.UnixMilli()):
		return rights, fmt.Errorf("%w: the password with which %q sent the change has been replaced", store.ErrForbidden, sender.Name)
	case user != nil && sender.EnrolledAt == 0:
		principal = user.principal
	case stored.EnrolledAt == 0:
		return rights, fmt.Errorf("%w: %q is no known credential or user", store.ErrForbidden, sender.Name)
	case a.replica.isRevoked(sender.Name, stored.EnrolledAt, stored.KnownRevocations) || cmp.Or(sender.EnrolledAt, receivedAt.UnixMilli()) < stored.ValidSince:
		return rights, fmt.Errorf("%w: the credential %q has been revoked since it sent the change", store.ErrForbidden, sender.Name)
	default:
		rights.Forwarders = slices.Concat(stored.Forwarders, principal.resolution.Servers)
	}
	access, hasGrant := principal.Access(database)
	if !hasGrant {
		return rights, fmt.Errorf("%w: %q has no grant in database %q", store.ErrForbidden, sender.Name, database)
	}
	rights.Access = access
	return rights, nil
}

// requestPendingReview follows a change of any record.
func (a *Authenticator) requestPendingReview() {
	if a.options.Store != nil {
		a.options.Store.RequestPendingReview()
	}
}
