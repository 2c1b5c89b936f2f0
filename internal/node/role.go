package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/store"
)

// ErrWrongRole reports a data directory that was last served in another role.
var ErrWrongRole = errors.New("the data directory has another role")

// GetProfile returns the storage profile of a valid role.
func GetProfile(role Role) store.Profile { return profiles[role] }

// GetStoredRole returns the role in which a directory was last served, or "" if it has stored none.
func GetStoredRole(directory store.Description) Role {
	for role, profile := range profiles {
		if directory.Profile != nil && directory.Profile.Profile == profile {
			return role
		}
	}
	return ""
}

// CheckRole returns ErrWrongRole if a directory has stored another role. Opening it would apply the
// wrong rules for what may be deleted.
func CheckRole(directory store.Description, role Role) error {
	if storedRole := GetStoredRole(directory); storedRole != "" && storedRole != role {
		return fmt.Errorf("%w: it was last served as a %s, expected a %s; only 'coppice serve --role %[3]s' changes that", ErrWrongRole, storedRole, role)
	}
	return nil
}

// WasServer reports whether a directory was ever opened as a hub or depot: no tablet has authDatabase.
func WasServer(directory store.Description) bool {
	return slices.Contains(directory.DatabaseNames, authDatabase)
}

// saveRole only logs that the store is read-only, because a node must start then too.
func (n *Node) saveRole() error {
	if n.options.KeepsStoredRole && len(n.store.DatabaseNames()) > 0 {
		return nil
	}
	err := n.store.SaveProfile()
	if err != nil && n.store.IsReadOnly() || errors.Is(err, store.ErrDiskFull) {
		n.logger.Warn("the role is not stored until the next start", "error", err)
		return nil
	}
	return err
}
