package auth

import (
	"context"
	"crypto/hmac"
	"fmt"
	"slices"
	"time"
)

// Length limits of a user's password, in bytes.
const (
	MinPasswordBytes = 8
	MaxPasswordBytes = 1024
)

// User is a named account with a password. It is valid on every hub and depot.
type User struct {
	Name   string `json:"name"`
	Admin  bool   `json:"admin"`
	Grants Grants `json:"grants,omitempty"`
}

// PutUser creates or replaces a user and ends its open feeds. An empty password
// keeps that of an existing user; a new one also invalidates the user's cookies.
func (a *Authenticator) PutUser(ctx context.Context, user User, password string) error {
	if err := validateUser(user, password); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	updated := userRecord{Admin: user.Admin, Grants: user.Grants}
	if password != "" {
		var err error
		updated.Salt = generateSecret()
		if updated.PasswordHash, err = a.computePasswordHash(ctx, password, updated.Salt); err != nil {
			return err
		}
	}
	return a.updateUser(user.Name, func(previous userRecord, exists bool) (userRecord, error) {
		enrolled, err := readEnrolment(a.replica.handle.Load(), user.Name)
		switch {
		case err != nil:
			return updated, err
		case user.Name == a.options.AdminUser:
			return updated, fmt.Errorf("%w: %q is this node's configured admin", ErrNameInUse, user.Name)
		case !exists && enrolled.isActive():
			return updated, fmt.Errorf("%w: %q has a device credential", ErrNameInUse, user.Name)
		case !exists && password == "":
			return updated, fmt.Errorf("%w: the new user %q needs a password", ErrInvalidRequest, user.Name)
		case password == "":
			updated.Salt, updated.PasswordHash = previous.Salt, previous.PasswordHash
		case exists && len(previous.Salt) > 0:
			hash, err := a.computePasswordHash(ctx, password, previous.Salt)
			if err != nil {
				return updated, err
			} else if hmac.Equal(hash, previous.PasswordHash) {
				updated.PasswordFirstSetAt = previous.getReplacementTime()
			}
		}
		return updated, nil
	})
}

func validateUser(user User, password string) error {
	if err := ValidateName(user.Name); err != nil {
		return err
	}
	if password != "" && (len(password) < MinPasswordBytes || len(password) > MaxPasswordBytes || isToken(password)) {
		return fmt.Errorf("the password must have %d to %d bytes and must not be a token", MinPasswordBytes, MaxPasswordBytes)
	}
	if user.Admin && len(user.Grants) > 0 {
		return fmt.Errorf("admin %q has full access and takes no grants", user.Name)
	}
	return user.Grants.validate()
}

// RemoveUser deletes a user, invalidates its cookies and ends its open feeds.
func (a *Authenticator) RemoveUser(name string) error {
	if err := ValidateName(name); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return a.updateUser(name, func(previous userRecord, _ bool) (userRecord, error) {
		// A user that is disabled here may still be valid on a depot.
		if previous.UpdatedAt == 0 || previous.Removed {
			return userRecord{}, fmt.Errorf("user %q: %w", name, ErrNotFound)
		}
		return userRecord{Removed: true}, nil
	})
}

func (a *Authenticator) updateUser(name string, update func(previous userRecord, exists bool) (userRecord, error)) error {
	unlock, err := a.beginManagement()
	if err != nil {
		return err
	}
	defer unlock()
	previous, err := readRecord[userRecord](a.replica.handle.Load(), userPrefix+name)
	if err != nil {
		return err
	}
	exists := previous.exists() && a.replica.isUserActive(name, previous.value)
	updated, err := update(previous.value, exists)
	if err != nil {
		return err
	}
	var batch recordBatch
	if updated, err = a.placePasswordHash(a.dateUserUpdate(name, previous.value, updated)); err != nil {
		return err
	}
	addUpdate(&batch, previous, updated)
	if err := a.replica.commit(&batch); err != nil {
		return err
	}
	a.options.Logger.Info("updated user", "name", name, "admin", updated.Admin, "removed", updated.Removed)
	return nil
}

// dateUserUpdate returns updated with the fields by which it merges with a concurrent change.
func (a *Authenticator) dateUserUpdate(name string, previous, updated userRecord) userRecord {
	updated.KnownWithdrawal = a.replica.getUserWithdrawal(name)
	updated.UpdatedAt = max(time.Now().UnixMilli(), previous.UpdatedAt+1, updated.KnownWithdrawal+1)
	updated.PasswordSetAt, updated.SupersededUntil, updated.IsWithdrawal = updated.UpdatedAt, updated.KnownWithdrawal, updated.Removed
	if a.replica.isUserActive(name, previous) {
		updated.SupersededUntil, updated.IsWithdrawal = previous.getSupersededUntil(), !updated.keepsAccessOf(previous)
		if updated.hasPasswordOf(previous) {
			updated.PasswordSetAt, updated.PasswordFirstSetAt = previous.getPasswordTime(), previous.PasswordFirstSetAt
		}
		switch {
		case !previous.hasRightsOf(updated):
			updated.PushesValidSince = updated.getReplacementTime()
		case updated.hasPasswordOf(previous) || updated.PasswordFirstSetAt != 0:
			updated.PushesValidSince = previous.PushesValidSince
		default:
			updated.PushesValidSince = previous.getReplacementTime()
		}
	}
	return updated
}

// keepsAccessOf tells whether r has the password and every right of previous.
func (r userRecord) keepsAccessOf(previous userRecord) bool {
	return r.hasPasswordOf(previous) && r.hasRightsOf(previous)
}

// hasRightsOf tells whether r has every right of previous.
func (r userRecord) hasRightsOf(previous userRecord) bool {
	includesAll := func(channels, required []string) bool {
		return slices.Contains(channels, AllChannels) || !slices.ContainsFunc(required, func(channel string) bool { return !slices.Contains(channels, channel) })
	}
	keepsGrants := !previous.Admin
	for database, grant := range previous.Grants {
		keepsGrants = keepsGrants && includesAll(r.Grants[database].Read, grant.Read) && includesAll(r.Grants[database].Write, grant.Write)
	}
	return r.Admin || keepsGrants
}

// ListUsers returns the replicated users, by name.
func (a *Authenticator) ListUsers() ([]User, error) {
	users := []User{}
	err := listRecords(a.replica.handle.Load(), userPrefix, func(name string, stored userRecord) {
		if a.replica.isUserActive(name, stored) {
			users = append(users, User{Name: name, Admin: stored.Admin, Grants: stored.Grants})
		}
	})
	return users, err
}
