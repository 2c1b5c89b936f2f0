package node

import (
	"github.com/portmere/coppice/internal/feedposition"
	"github.com/portmere/coppice/internal/store"
)

// HasPeers tells whether database is linked to other hubs.
func (n *Node) HasPeers(database *store.Database) bool {
	l := n.getLink(database.Name())
	return l != nil && len(l.settings.Peers) > 0
}

// ListFeedTranslations is feedposition.Table.List for database.
func (n *Node) ListFeedTranslations(database *store.Database) []feedposition.Translation {
	return n.engine.ListTranslations(database)
}
