package cli

import (
	"cmp"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/auth/provider"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/config"
)

func newProviderCommand(g *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "provider", Short: "Accept the tokens of an OpenID Connect provider", GroupID: groupSecurity}
	command.AddCommand(newProviderSetCommand(g), &cobra.Command{
		Use: "list", Short: "List the providers of the fleet", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var response struct {
				Providers map[string]provider.Settings `json:"providers"`
			}
			if err := g.callServer(command.Context(), http.MethodGet, "/_providers", nil, &response); err != nil {
				return err
			}
			rows := [][]any{{"NAME", "ISSUER", "AUDIENCE", "GROUPS CLAIM"}}
			for _, name := range slices.Sorted(maps.Keys(response.Providers)) {
				settings := response.Providers[name]
				rows = append(rows, []any{name, settings.Issuer, settings.Audience, cmp.Or(settings.GroupsClaim, "groups")})
			}
			return g.printResult(command, response, func(w io.Writer) { printTable(w, rows) })
		},
	}, g.newRemoveCommand("Remove a provider on every server and end its users' sessions", "_providers", "Removed provider %s."))
	return addClientFlags(command)
}

// newRemoveCommand returns `remove NAME`, which deletes /collection/NAME.
func (g *globalOptions) newRemoveCommand(summary, collection, confirmation string) *cobra.Command {
	return &cobra.Command{
		Use: "remove NAME", Short: summary, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := g.callServer(command.Context(), http.MethodDelete, client.JoinPath(collection, arguments[0]), nil, nil); err != nil {
				return err
			}
			return g.printConfirmation(command, arguments[0], confirmation)
		},
	}
}

func newProviderSetCommand(g *globalOptions) *cobra.Command {
	settings := provider.Settings{GroupMap: map[string]string{}}
	var mappings []string
	var authorityPath string
	command := &cobra.Command{
		Use:     "set NAME --issuer URL --audience CLIENT_ID",
		Short:   "Add a provider, or replace its settings",
		Long:    "On a hub, fetch the provider's keys, and publish them with these settings to every hub and depot.",
		Example: "  coppice provider set company --issuer https://login.example.com --audience coppice --map Dispatch=dispatchers",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			for _, mapping := range mappings {
				// A value may be a distinguished name, which has commas and equals signs.
				separator := strings.LastIndex(mapping, "=")
				if separator < 0 {
					return newExitError(exitUsage, "--map: %q, expected VALUE=GROUP", mapping)
				}
				settings.GroupMap[mapping[:separator]] = mapping[separator+1:]
			}
			if authorityPath != "" {
				authority, err := config.ReadTextFile(authorityPath)
				if err != nil {
					return err
				}
				settings.Authority = string(authority)
			}
			if err := g.callServer(command.Context(), http.MethodPut, client.JoinPath("_providers", arguments[0]), settings, nil); err != nil {
				return err
			}
			return g.printConfirmation(command, arguments[0], "Saved provider %s.")
		},
	}
	flags := command.Flags()
	flags.StringVar(&settings.Issuer, "issuer", "", "the provider's `URL`, exactly as in its tokens")
	flags.StringVar(&settings.Audience, "audience", "", "the `value` that a token's aud must include")
	flags.StringVar(&settings.NameClaim, "name-claim", "", "the `claim` that identifies a user (default: sub)")
	flags.StringVar(&settings.GroupsClaim, "groups-claim", "", "the `claim` that lists a user's groups (default: groups)")
	flags.StringArrayVar(&mappings, "map", nil, "`VALUE=GROUP`, repeated; other values of the claim grant nothing")
	flags.StringVar(&settings.GroupPrefix, "group-prefix", "", "without --map, a value is this `text` and the name of a group")
	flags.StringVar(&authorityPath, "provider-ca-file", "", "PEM `file` of the provider's certificate authority (default: the system's)")
	command.MarkFlagsOneRequired("issuer")
	command.MarkFlagsOneRequired("audience")
	return command
}
