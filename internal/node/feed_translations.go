package node

import (
	"github.com/portmere/coppice/internal/feedposition"
	"github.com/portmere/coppice/internal/store"
)

// MayLagUnknownFeeds tells whether database may lack changes of the servers for which it has no translation: it is linked to
// other hubs, or is cut off from its upstreams. If connected depots or gateways said so too, a reader
// who alternates between two would repeat their feeds without end.
func (n *Node) MayLagUnknownFeeds(database *store.Database) bool {
	l := n.getLink(database.Name())
	if l == nil || len(l.settings.Peers) > 0 {
		return l != nil
	}
	isFollowing := n.supervisor.IsOnline() && n.GetVerdict(database.Name()).IsFollowing
	return len(l.settings.Upstreams) > 0 && !l.settings.Manual && !isFollowing
}

// ListFeedTranslations is feedposition.Table.List for database.
func (n *Node) ListFeedTranslations(database *store.Database) []feedposition.Translation {
	return n.engine.ListTranslations(database)
}
