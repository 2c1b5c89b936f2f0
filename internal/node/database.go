package node

import "github.com/portmere/coppice/internal/store"

// EnsureDatabase creates the named database unless it exists, and sets its revs_limit
// unless revsLimit is zero.
func (n *Node) EnsureDatabase(name string, revsLimit int) (*store.Database, error) {
	if err := store.ValidateUserDatabaseName(name); err != nil {
		return nil, err
	}
	database, err := n.store.OpenOrCreateDatabase(name)
	if err == nil && revsLimit != 0 && revsLimit != database.RevsLimit() {
		err = database.SetRevsLimit(revsLimit)
	}
	return database, err
}
