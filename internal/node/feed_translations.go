package node

import (
	"github.com/portmere/coppice/internal/feedposition"
	"github.com/portmere/coppice/internal/store"
)

// ListFeedTranslations is feedposition.Table.List for database.
func (n *Node) ListFeedTranslations(database *store.Database) []feedposition.Translation {
	return n.engine.ListTranslations(database)
}
