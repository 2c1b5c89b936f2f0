package cli

import (
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/client"
)

func newKeyCommand(g *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "key", Short: "List, rotate and revoke the keys that sign credentials", GroupID: groupSecurity}
	command.AddCommand(&cobra.Command{
		Use: "list", Short: "List the signing keys of all hubs", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return printRows(g, command, "/_keys", "keys", []any{"ID", "ISSUER", "CREATED", "STATUS"}, func(row auth.KeyInfo) []any {
				return []any{row.ID, row.Issuer, row.CreatedAt.Format(time.DateOnly), row.Status}
			})
		},
	}, &cobra.Command{
		Use: "identities", Short: "List the identity keys of all hubs", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return printRows(g, command, "/_keys", "identities", []any{"ID", "NAME", "STATUS"}, func(row auth.IdentityInfo) []any {
				return []any{row.ID, row.Name, row.Status}
			})
		},
	}, &cobra.Command{
		Use: "rotate", Short: "Retire this hub's signing key; issued tokens stay valid", Args: cobra.NoArgs,
		Example: "  coppice key rotate --config hub-1/coppice.toml",
		RunE: func(command *cobra.Command, _ []string) error {
			var response map[string]string
			if err := g.callServer(command.Context(), http.MethodPost, "/_keys", nil, &response); err != nil {
				return err
			}
			return g.printResult(command, response, func(output io.Writer) { fmt.Fprintf(output, "This hub now signs with key %s.\n", response["id"]) })
		},
	}, &cobra.Command{
		Use: "revoke ID", Short: "Revoke a leaked key and every token that it signed", Args: cobra.ExactArgs(1),
		Example: "  coppice key revoke 9f86d081884c7d65",
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := g.callServer(command.Context(), http.MethodDelete, client.JoinPath("_keys", arguments[0]), nil, nil); err != nil {
				return err
			}
			return g.printConfirmation(command, arguments[0], "Revoked key %s.")
		},
	})
	return addClientFlags(command)
}
