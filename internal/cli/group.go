package cli

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/config"
)

func newGroupCommand(g *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "group", Short: "Manage groups, and move devices and crews between them", GroupID: groupSecurity}
	command.AddCommand(newGroupSetCommand(g), newGroupMoveCommand(g), &cobra.Command{
		Use: "list", Short: "List the groups of the fleet", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return printRows(g, command, "/_groups", "groups", []any{"NAME", "MEMBER OF", "SERVERS", "UPSTREAMS", "GRANTS"}, func(row auth.Group) []any {
				return []any{row.Name, strings.Join(row.Groups, ","), strings.Join(row.Servers, ","), strings.Join(row.Upstreams, ","), formatGrants(row.Grants)}
			})
		},
	}, g.newRemoveCommand("Remove a group that has no members", "_groups", "Removed group %s."))
	return addClientFlags(command)
}

// fetchGroup returns an empty group if none has name.
func (g *globalOptions) fetchGroup(ctx context.Context, name string) (auth.Group, error) {
	var response struct {
		Groups []auth.Group `json:"groups"`
	}
	err := g.callServer(ctx, http.MethodGet, "/_groups", nil, &response)
	if index := slices.IndexFunc(response.Groups, func(group auth.Group) bool { return group.Name == name }); index >= 0 {
		return response.Groups[index], err
	}
	return auth.Group{Name: name}, err
}

func newGroupSetCommand(g *globalOptions) *cobra.Command {
	var database string
	command := &cobra.Command{
		Use:   "set NAME",
		Short: "Create a group, or change its grants, upstreams or servers",
		Long:  "Create or change a group on a hub. A flag that is left out keeps its value; an empty one, such as --upstream '', clears it.",
		Example: `  coppice group set north --upstream https://depot-1:5984,https://hub-1:5984 --server depot-1
  coppice group set crew-3 --group north --database orders --read crew-3 --write crew-3`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&database, "database", "", "the database of --read and --write")
	flags.StringSlice("read", nil, "`channels` that the members may read; * is all")
	flags.StringSlice("write", nil, "`channels` that the members may write; * is all")
	flags.StringSlice("upstream", nil, "`URLs` of the members' servers, in failover order")
	flags.StringSlice("server", nil, "`names` of the depots that hold the members' channels, and forward for them")
	flags.StringSlice("group", nil, "`names` of the groups whose grants and upstreams this one inherits")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if hasChannels := flags.Changed("read") || flags.Changed("write"); hasChannels != (database != "") {
			return newExitError(exitUsage, "expected --database together with --read or --write")
		}
		group, err := g.fetchGroup(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		grants, grant := auth.Grants{}, group.Grants[database]
		for name, list := range map[string]*[]string{"read": &grant.Read, "write": &grant.Write, "upstream": &group.Upstreams, "server": &group.Servers, "group": &group.Groups} {
			if values, flagError := flags.GetStringSlice(name); flags.Changed(name) {
				*list, err = config.TrimItems(values), errors.Join(err, flagError)
			}
		}
		maps.Copy(grants, group.Grants)
		if grants[database] = grant; len(grant.Read)+len(grant.Write) == 0 {
			delete(grants, database)
		}
		if group.Grants = grants; err == nil {
			err = g.callServer(command.Context(), http.MethodPut, client.JoinPath("_groups", group.Name), group, nil)
		}
		if err != nil {
			return err
		}
		return g.printConfirmation(command, group.Name, "Saved group %s.")
	}
	return command
}

func newGroupMoveCommand(g *globalOptions) *cobra.Command {
	var request auth.MoveRequest
	command := &cobra.Command{
		Use:   "move NAME... --to GROUP",
		Short: "Move credentials or groups into other groups",
		Long:  "Replace the groups of each NAME on a hub. Tokens stay valid, and each device follows at its next contact.",
		Example: `  coppice group move tablet-17 --to crew-4
  coppice group move crew-3 --to south`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Names, request.Groups = arguments, config.TrimItems(request.Groups)
			if err := g.callServer(command.Context(), http.MethodPost, "/_groups/_move", request, nil); err != nil {
				return err
			}
			return g.printConfirmation(command, strings.Join(arguments, ", "), "Moved %s.")
		},
	}
	command.Flags().StringSliceVar(&request.Groups, "to", nil, "`names` of the new groups; '' is none")
	command.Flags().BoolVar(&request.DropGrants, "drop-grants", false, "also remove the grants that each NAME has of its own")
	command.MarkFlagsOneRequired("to")
	return command
}
