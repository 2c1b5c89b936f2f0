package node

import (
	"github.com/portmere/coppice/internal/feedposition"
	"github.com/portmere/coppice/internal/store"
)

// SelectRewindScope tells which servers without a translation may have changes that database lacks. That is all of them if it is linked to
// other hubs, or is cut off from its upstreams. If connected depots or gateways said so too, a reader
// who alternates between two would repeat their feeds without end.
func (n *Node) SelectRewindScope(database *store.Database) feedposition.Scope {
	switch l := n.getLink(database.Name()); {
	case l != nil && len(l.settings.Peers) > 0:
		return feedposition.AllServers
	case l == nil || len(l.settings.Upstreams) == 0:
		return feedposition.AllDepots
	case l.settings.Manual || n.supervisor.IsOnline() && n.GetVerdict(database.Name()).IsFollowing:
		return feedposition.OwnDepots
	}
	return feedposition.AllServers
}

// GetFeedUpload returns feedposition.Codec.Upload for database, which is nil except on a server with an upstream.
func (n *Node) GetFeedUpload(database *store.Database) *feedposition.Acknowledgement {
	if l := n.getLink(database.Name()); l == nil || len(l.settings.Upstreams) == 0 || len(l.settings.Peers) > 0 || n.options.Role == RoleTablet {
		return nil
	}
	return new(n.engine.GetUpload(database))
}

// ListFeedTranslations is feedposition.Table.List for database.
func (n *Node) ListFeedTranslations(database *store.Database) []feedposition.Translation {
	return n.engine.ListTranslations(database)
}
