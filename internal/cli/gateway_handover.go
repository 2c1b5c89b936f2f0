package cli

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/notify"
)

// An assignment has two steps. The first moves a member, and adds it to the former members of its previous pair. That pair keeps
// the member's channels, and serves it while the new one lacks them. The second step ends that membership after the backfill.

// gatewayAbsenceTimeout covers several of a gateway's attempts to connect.
const gatewayAbsenceTimeout = 30 * time.Second

func (a *gatewayAssignments) isFormerMemberGroup(name string) bool {
	pair, hasSuffix := strings.CutSuffix(name, formerMemberSuffix)
	return hasSuffix && a.pairs[pair] != nil
}

// listHandovers returns the members that await the second step, by their new pair.
func (a *gatewayAssignments) listHandovers() map[string][]string {
	members := map[string][]string{}
	for name, groups := range a.groupsByName {
		if !slices.ContainsFunc(groups, a.isFormerMemberGroup) {
			continue
		}
		ancestors := a.listAncestors(groups)
		if index := slices.IndexFunc(ancestors, func(group string) bool { return a.pairs[group] != nil }); index >= 0 {
			members[ancestors[index]] = append(members[ancestors[index]], name)
		}
	}
	return members
}

// describeBackfill reports whether a gateway of pair has all its channels, and whether one reaches every shard.
func (a *gatewayAssignments) describeBackfill(pair string, status node.ShardStatus) (isComplete, isConnected bool) {
	servers := a.groups[pair].Servers
	isComplete = len(servers) == 0 // The gateways read every channel.
	for _, gateway := range status.Gateways {
		if slices.Contains(servers, gateway.Name) {
			isComplete, isConnected = isComplete || gateway.BackfilledCount == status.Count, isConnected || gateway.ShardCount == status.Count
		}
	}
	return isComplete, isConnected
}

// waitForBackfills returns once each new pair has its channels, or has not reached every shard for gatewayAbsenceTimeout.
func (g *globalOptions) waitForBackfills(command *cobra.Command, a *gatewayAssignments) error {
	for _, pair := range slices.Sorted(maps.Keys(a.listHandovers())) {
		command.PrintErrf("waiting until a gateway of %s has downloaded its channels\n", pair)
		for connectedAt := time.Now(); time.Since(connectedAt) < gatewayAbsenceTimeout; {
			status, err := g.getShardStatus(command.Context())
			if err != nil {
				return err
			}
			if isComplete, isConnected := a.describeBackfill(pair, status); isComplete {
				break
			} else if isConnected {
				connectedAt = time.Now()
			}
			if !notify.Sleep(command.Context(), shardPollInterval) {
				return command.Context().Err()
			}
		}
	}
	return nil
}

// completeHandovers takes the second step, also for the assignments of earlier commands.
func (g *globalOptions) completeHandovers(command *cobra.Command, a *gatewayAssignments) error {
	if len(a.listHandovers()) == 0 {
		return nil
	} else if err := g.waitForBackfills(command, a); err != nil {
		return err
	}
	// The groups may have changed during the wait.
	a, err := g.fetchAssignments(command.Context())
	if err != nil {
		return err
	}
	status, err := g.getShardStatus(command.Context())
	if err != nil {
		return err
	}
	for pair, names := range a.listHandovers() {
		if isComplete, _ := a.describeBackfill(pair, status); !isComplete {
			command.PrintErrf("no gateway of %s has its channels yet, so the former pair keeps them and serves the devices; repeat the command once %s runs\n", pair, pair)
			continue
		}
		for _, name := range names {
			a.setGroups(name, slices.DeleteFunc(slices.Clone(a.groupsByName[name]), a.isFormerMemberGroup))
		}
	}
	return g.saveAssignments(command.Context(), a)
}
