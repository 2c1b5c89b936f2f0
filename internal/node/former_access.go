package node

import (
	"slices"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/store"
)

// After its credential is replaced, a device can push what its former grants allowed, until it has
// uploaded everything to this server once or auth.FormerGrantLifetime has passed. A depot's assign grant ends in the same way.

// formerAccessPrefix, with a credential's name, is the key of the latest auth.FormerAccess.ReplacedAt that has ended here.
const formerAccessPrefix = "former-access/"

// listFormerAccess returns the predecessors of current that are still in effect, and the latest ReplacedAt among them.
// It omits those that were replaced up to omittedThrough.
func (n *Node) listFormerAccess(database *store.Database, current store.Access, omittedThrough int64) (effective []store.Access, replacedAt int64, err error) {
	if current.IsFull() {
		return nil, 0, nil
	}
	former, err := n.listAssignGrant(database, current)
	if authenticator := n.authenticator.Load(); authenticator != nil && err == nil {
		var replaced []auth.FormerAccess
		replaced, err = authenticator.ListFormerAccess(database.LogicalName(), current)
		former = append(former, slices.DeleteFunc(replaced, func(access auth.FormerAccess) bool { return access.ReplacedAt <= omittedThrough })...)
	}
	if len(former) == 0 || err != nil {
		return nil, 0, err
	}
	var endedThrough int64
	if _, err := database.DecodeMetadata(formerAccessPrefix+current.Name, &endedThrough); err != nil {
		return nil, 0, err
	}
	for _, access := range former {
		if access.ReplacedAt > endedThrough {
			effective, replacedAt = append(effective, access.Access), max(replacedAt, access.ReplacedAt)
		}
	}
	return effective, replacedAt, nil
}

// HasFormerAccess reports whether a predecessor of current had a grant in the database, and is still in effect here.
func (n *Node) HasFormerAccess(databaseName string, current store.Access) (bool, error) {
	authenticator := n.authenticator.Load()
	if authenticator == nil {
		return false, nil
	}
	logicalName, _ := n.store.ShardLayout().ParseDatabaseName(databaseName)
	replaced, err := authenticator.ListFormerAccess(logicalName, current)
	if len(replaced) == 0 || err != nil {
		return false, err
	}
	var endedThrough int64
	if database, openError := n.store.Database(databaseName); openError == nil { // The request reports an absent database itself.
		_, err = database.DecodeMetadata(formerAccessPrefix+current.Name, &endedThrough)
	}
	return err == nil && slices.ContainsFunc(replaced, func(access auth.FormerAccess) bool { return access.ReplacedAt > endedThrough }), err
}

// addFormerAccess returns the handle of an incoming session or request.
func (n *Node) addFormerAccess(handle *store.Handle) *store.Handle {
	if n.authenticator.Load() == nil && handle.Access().Tier != store.TierDepot {
		return handle
	}
	return handle.WithFormerAccess(func() ([]store.Access, error) {
		former, _, err := n.listFormerAccess(handle.Database(), handle.Access(), 0)
		return former, err
	}).WithHistoryAccess(func() (former []store.Access, err error) {
		var replaced []auth.FormerAccess
		if authenticator := n.authenticator.Load(); authenticator != nil {
			replaced, err = authenticator.ListFormerAccess(handle.Database().LogicalName(), handle.Access())
		}
		for _, access := range replaced {
			former = append(former, access.Access)
		}
		return former, err
	})
}

// endFormerAccess follows a session in which the client with handle has uploaded everything.
func (n *Node) endFormerAccess(handle *store.Handle) {
	database, name := handle.Database(), handle.Access().Name
	former, replacedAt, err := n.listFormerAccess(database, handle.Access(), 0)
	if len(former) > 0 {
		err = database.PutMetadata(store.EncodeMetadata(formerAccessPrefix+name, replacedAt))
	}
	if err != nil {
		n.logger.Warn("cannot store the end of the former grants; the next session tries again", "database", database.Name(), "name", name, "error", err)
	}
}
