package cli

import (
	"context"
	"slices"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/auth/groups"
)

// resolveGroupDatabases sets groupDatabases for each of nodes to those of databases in which the groups give it a grant.
func (g *globalOptions) resolveGroupDatabases(ctx context.Context, nodes []listedNode, databases []string) error {
	if !slices.ContainsFunc(nodes, func(node listedNode) bool { return len(node.Groups) > 0 }) {
		return nil
	}
	listing, err := g.fetchPairDirectory(ctx)
	if err != nil {
		return err
	}
	var directory groups.Directory
	for name, group := range listing.groups {
		directory.Put(groups.Key{Name: name, IsGroup: true}, &groups.Record{Definition: groups.Definition{Grants: group.Grants, Groups: group.Groups, Servers: group.Servers}})
	}
	for index, node := range nodes {
		grants := directory.Resolve(groups.Subject{Name: node.Name, IsServer: node.Role == auth.RoleDepot, Definition: groups.Definition{Groups: node.Groups}}).Grants
		nodes[index].groupDatabases = slices.DeleteFunc(slices.Clone(databases), func(database string) bool {
			return len(grants[database].Read)+len(grants[database].Write) == 0
		})
	}
	return nil
}
