package node

import "github.com/portmere/coppice/internal/store"

// After its credential is replaced, a device can push what its former grants allowed, until it has
// uploaded everything to this server once or auth.FormerGrantLifetime has passed.

// formerAccessPrefix, with a credential's name, is the key of the latest auth.FormerAccess.ReplacedAt that has ended here.
const formerAccessPrefix = "former-access/"

// listFormerAccess returns the predecessors of current that are still in effect, and the latest ReplacedAt among them.
func (n *Node) listFormerAccess(database *store.Database, current store.Access) (effective []store.Access, replacedAt int64, err error) {
	authenticator := n.authenticator.Load()
	if authenticator == nil || current.IsFull() {
		return nil, 0, nil
	}
	former, err := authenticator.ListFormerAccess(database.Name(), current)
	if len(former) == 0 {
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

// addFormerAccess returns the handle of an incoming session or request.
func (n *Node) addFormerAccess(handle *store.Handle) *store.Handle {
	if n.authenticator.Load() == nil {
		return handle
	}
	return handle.WithFormerAccess(func() ([]store.Access, error) {
		former, _, err := n.listFormerAccess(handle.Database(), handle.Access())
		return former, err
	})
}

// endFormerAccess follows a session in which the client with handle has uploaded everything.
func (n *Node) endFormerAccess(handle *store.Handle) {
	database, name := handle.Database(), handle.Access().Name
	former, replacedAt, err := n.listFormerAccess(database, handle.Access())
	if len(former) > 0 {
		err = database.PutMetadata(store.EncodeMetadata(formerAccessPrefix+name, replacedAt))
	}
	if err != nil {
		n.logger.Warn("cannot store the end of the former grants; the next session tries again", "database", database.Name(), "name", name, "error", err)
	}
}
