package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/client"
)

// gatewayAssignments is a hub's view of the pairs and their members.
type gatewayAssignments struct {
	*pairDirectory
	pairs map[string][]string
	// groupsByName has the groups of each valid credential, and of each group but those of the pairs.
	groupsByName map[string][]string
	// movedNames holds the credentials to move, by their new groups joined with spaces.
	movedNames map[string][]string
}

// A pairStatus is a row of `gateway list`.
type pairStatus struct {
	Name string   `json:"name"`
	URLs []string `json:"urls"`
	// CredentialCount includes the tablets behind the pair's depots.
	CredentialCount int `json:"credential_count"`
}

func newGatewayCommand(g *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "gateway", Short: "Assign depots and tablets to the gateways of a sharded fleet", GroupID: groupOperate}
	add := func(use, short string, arguments cobra.PositionalArgs, change func(a *gatewayAssignments, arguments []string) error) {
		command.AddCommand(&cobra.Command{Use: use, Short: short, Args: arguments, RunE: func(command *cobra.Command, arguments []string) error {
			assignments, err := g.fetchAssignments(command.Context())
			if err != nil {
				return err
			} else if err := change(assignments, arguments); err != nil {
				return newExitError(exitUsage, "%w", err)
			} else if err := g.saveAssignments(command.Context(), assignments); err != nil {
				return err
			}
			if len(arguments) > 0 { // A listing changes nothing.
				if err := g.completeHandovers(command, assignments); err != nil {
					return err
				}
			}
			pairs := assignments.listStatuses()
			return g.printResult(command, map[string]any{"pairs": pairs}, func(output io.Writer) {
				rows := [][]any{{"PAIR", "CREDENTIALS", "GATEWAYS"}}
				for _, pair := range pairs {
					rows = append(rows, []any{pair.Name, pair.CredentialCount, strings.Join(pair.URLs, ",")})
				}
				printTable(output, rows)
			})
		}})
	}
	add("list", "List the pairs of gateways", cobra.NoArgs, func(*gatewayAssignments, []string) error { return nil })
	add("assign NAME... PAIR", "Move depots with their tablets, other tablets, or groups to a pair", cobra.MinimumNArgs(2), func(a *gatewayAssignments, arguments []string) error {
		for _, name := range arguments[:len(arguments)-1] {
			if err := a.assign(name, arguments[len(arguments)-1]); err != nil {
				return err
			}
		}
		return nil
	})
	add("drain PAIR", "Spread the members of a pair over the others", cobra.ExactArgs(1), func(a *gatewayAssignments, arguments []string) error {
		return a.drain(arguments[0])
	})
	return addClientFlags(command)
}

func (g *globalOptions) fetchPairDirectory(ctx context.Context) (*pairDirectory, error) {
	var response struct {
		Groups []auth.Group `json:"groups"`
	}
	err := g.callServer(ctx, http.MethodGet, "/_groups", nil, &response)
	return newPairDirectory(response.Groups), err
}

func (g *globalOptions) saveGroups(ctx context.Context, directory *pairDirectory) error {
	for _, group := range directory.listChangedGroups() {
		if err := g.callServer(ctx, http.MethodPut, client.JoinPath("_groups", group.Name), group, nil); err != nil {
			return err
		}
	}
	return nil
}

func (g *globalOptions) fetchAssignments(ctx context.Context) (*gatewayAssignments, error) {
	directory, err := g.fetchPairDirectory(ctx)
	if err != nil {
		return nil, err
	}
	var response struct {
		Credentials []auth.CredentialInfo `json:"credentials"`
	}
	if err := g.callServer(ctx, http.MethodGet, "/_credentials", nil, &response); err != nil {
		return nil, err
	}
	a := &gatewayAssignments{directory, directory.listPairs(), map[string][]string{}, map[string][]string{}}
	for _, credential := range response.Credentials {
		if !credential.Revoked && credential.Role != auth.RoleHub {
			a.groupsByName[credential.Name] = credential.Groups
		}
	}
	for name, group := range directory.groups {
		a.groupsByName[name] = group.Groups
	}
	for pair, pairGroups := range a.pairs {
		for _, name := range slices.Concat(pairGroups, directory.groups[pair].Servers, []string{pair + formerMemberSuffix}) {
			delete(a.groupsByName, name)
		}
	}
	return a, nil
}

// saveAssignments moves a depot after its clients, so that a repeated drain still finds it.
func (g *globalOptions) saveAssignments(ctx context.Context, a *gatewayAssignments) error {
	if err := g.saveGroups(ctx, a.pairDirectory); err != nil {
		return err
	}
	for groups, names := range a.movedNames {
		for batch := range slices.Chunk(names, maxMovedNames) {
			if err := g.callServer(ctx, http.MethodPost, "/_groups/_move", auth.MoveRequest{Names: batch, Groups: strings.Fields(groups)}, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// maxMovedNames keeps a request within the limit of its body.
const maxMovedNames = 2000

func (a *gatewayAssignments) assign(name, pair string) error {
	previous, isKnown := a.groupsByName[name]
	if !isKnown {
		return fmt.Errorf("%q is not a depot, a tablet or a group", name)
	}
	groups, err := a.assignMember(name, previous, pair, a.pairs)
	if err == nil {
		a.setGroups(name, groups)
	}
	return err
}

// setGroups changes the credential or group called name in memory.
func (a *gatewayAssignments) setGroups(name string, groups []string) {
	if group, isGroup := a.groups[name]; isGroup {
		group.Groups = groups
		a.putGroup(group)
	} else {
		a.movedNames[strings.Join(groups, " ")] = append(a.movedNames[strings.Join(groups, " ")], name)
	}
	a.groupsByName[name] = groups
}

// countCredentials returns the number of credentials below each group.
func (a *gatewayAssignments) countCredentials() map[string]int {
	counts := map[string]int{}
	for name, groups := range a.groupsByName {
		if _, isGroup := a.groups[name]; !isGroup {
			for _, ancestor := range a.listAncestors(groups) {
				counts[ancestor]++
			}
		}
	}
	return counts
}

// drain gives each member of pair to the other pair that has the fewest credentials.
func (a *gatewayAssignments) drain(pair string) error {
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(a.pairs)), func(other string) bool { return other == pair })
	if a.pairs[pair] == nil || len(others) == 0 {
		return fmt.Errorf("the pairs are %q, expected %q and another", slices.Sorted(maps.Keys(a.pairs)), pair)
	}
	counts := a.countCredentials()
	// A depot sorts before the group of its clients, and takes that with it.
	for _, name := range slices.Sorted(maps.Keys(a.groupsByName)) {
		if group, isGroup := a.groups[name]; isGroup {
			a.groupsByName[name] = group.Groups
		}
		if !slices.ContainsFunc(a.groupsByName[name], func(group string) bool { return slices.Contains(a.pairs[pair], group) }) {
			continue
		}
		target := slices.MinFunc(others, func(first, second string) int { return counts[first] - counts[second] })
		if err := a.assign(name, target); err != nil {
			return err
		}
		counts[target] += max(1, counts[name]) + counts[name+clientGroupSuffix]
	}
	return nil
}

func (a *gatewayAssignments) listStatuses() []pairStatus {
	statuses, counts := []pairStatus{}, a.countCredentials()
	for _, name := range slices.Sorted(maps.Keys(a.pairs)) {
		statuses = append(statuses, pairStatus{name, a.groups[name].Upstreams, counts[name]})
	}
	return statuses
}
