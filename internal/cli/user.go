package cli

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/config"
)

func newUserCommand(g *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "user", Short: "Manage named users with passwords", GroupID: groupSecurity}
	command.AddCommand(newUserSetCommand(g), &cobra.Command{
		Use: "list", Short: "List the users of the fleet", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return printRows(g, command, "/_users", "users", []any{"NAME", "ADMIN", "GRANTS"}, func(row auth.User) []any {
				return []any{row.Name, row.Admin, formatGrants(row.Grants)}
			})
		},
	}, g.newRemoveCommand("Remove a user on every server and end its sessions", "_users", "Removed user %s."))
	return addClientFlags(command)
}

func newUserSetCommand(g *globalOptions) *cobra.Command {
	var database string
	var read, write []string
	var isAdmin, keepsPassword bool
	command := &cobra.Command{
		Use:   "set NAME",
		Short: "Create a user, or replace its password and grants",
		Long:  "Create or replace a user on a hub. The password is read from the terminal or from standard input.",
		Example: `  coppice user set dispatcher --database orders --read '*' --write '*'
  coppice user set operator --admin < password.txt`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			request := map[string]any{"admin": isAdmin}
			if !isAdmin {
				request["grants"] = newGrants(database, read, write)
			}
			if !keepsPassword {
				if request["password"], err = readNewPassword(command); err != nil {
					return err
				}
			}
			if err := g.callServer(command.Context(), http.MethodPut, client.JoinPath("_users", arguments[0]), request, nil); err != nil {
				return err
			}
			return g.printConfirmation(command, arguments[0], "Saved user %s.")
		},
	}
	flags := command.Flags()
	flags.StringVar(&database, "database", "", "the database of the grants")
	flags.StringSliceVar(&read, "read", nil, "`channels` that the user may read; * is all")
	flags.StringSliceVar(&write, "write", nil, "`channels` that the user may write; * is all")
	flags.BoolVar(&isAdmin, "admin", false, "make the user an administrator of every hub and depot")
	flags.BoolVar(&keepsPassword, "keep-password", false, "change only the grants of an existing user")
	command.MarkFlagsOneRequired("admin", "database")
	for _, name := range []string{"database", "read", "write"} {
		command.MarkFlagsMutuallyExclusive("admin", name)
	}
	return command
}

func readNewPassword(command *cobra.Command) (string, error) {
	var content []byte
	var err error
	file, isFile := command.InOrStdin().(*os.File)
	isTyped := isFile && term.IsTerminal(int(file.Fd()))
	if isTyped {
		command.PrintErr("New password: ")
		content, err = term.ReadPassword(int(file.Fd()))
		command.PrintErrln()
	} else {
		content, err = io.ReadAll(io.LimitReader(config.NewTextReader(command.InOrStdin()), 2*auth.MaxPasswordBytes))
	}
	if err != nil {
		return "", fmt.Errorf("read the password: %w", err)
	}
	password, err := config.ParseSecret(content)
	switch {
	case err != nil:
		return "", newExitError(exitUsage, "the input for the password %w", err)
	case password == "":
		return "", newExitError(exitUsage, "the password is empty; type it, pipe it in, or pass --keep-password")
	case !isTyped && password != strings.TrimSpace(password):
		return "", newExitError(exitUsage, "the password starts or ends with white space; remove that, or type the password at a terminal")
	}
	return password, nil
}
