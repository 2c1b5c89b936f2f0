package cli

import (
	"context"
	"slices"

	"github.com/portmere/coppice/internal/auth"
)

// removeReplacedServers removes from the manifest, in memory, each server whose credential is revoked and whose name or address one of nodes takes.
func (g *globalOptions) removeReplacedServers(ctx context.Context, fleet *fleetDirectory, nodes []listedNode) error {
	isTaken := func(server fleetServer) bool {
		return slices.ContainsFunc(nodes, func(node listedNode) bool { return node.Name == server.Name || node.address == server.Address })
	}
	if !slices.ContainsFunc(fleet.Servers, isTaken) {
		return nil
	}
	credentials, err := g.fetchCredentials(ctx)
	if err != nil {
		return err
	}
	fleet.Servers = slices.DeleteFunc(fleet.Servers, func(server fleetServer) bool {
		return isTaken(server) && slices.ContainsFunc(credentials, func(info auth.CredentialInfo) bool { return info.Name == server.Name && info.Revoked })
	})
	return nil
}
