package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/store"
)

func newObjectsCommand(g *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "objects", GroupID: groupOperate, Short: "Manage a hub's attachments in object storage"}
	command.AddCommand(newMigrateObjectsCommand(g), newListHoldsCommand(g), newReleaseHoldCommand(g))
	return command
}

func newMigrateObjectsCommand(g *globalOptions) *cobra.Command {
	return g.newClientCommand(&cobra.Command{
		Use:   "migrate",
		Short: "Move a running hub's attachment files into its bucket",
		Long: `Move the attachment files of a running hub into the bucket that its configuration names.
A file is removed once its object is stored. After an interruption, run the command again.`,
		Example: "  coppice objects migrate --config /etc/coppice/coppice.toml",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		var migration store.Migration
		if err := c.DoJSON(ctx, http.MethodPost, "/_objects/migrate", nil, &migration); err != nil {
			return err
		}
		err := g.printResult(g.command, migration, func(w io.Writer) {
			fmt.Fprintf(w, "Moved %d attachments of %s.\n", migration.MovedCount, formatBytes(migration.MovedBytes))
		})
		if err == nil && migration.DamagedCount > 0 {
			return newExitError(exitCorruption, "%d damaged files were not moved; 'coppice repair' requests them from other nodes", migration.DamagedCount)
		}
		return err
	})
}

func newListHoldsCommand(g *globalOptions) *cobra.Command {
	return g.newClientCommand(&cobra.Command{
		Use:     "holds",
		Short:   "List the backups and restored nodes that keep objects from deletion",
		Example: "  coppice objects holds",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		var result struct {
			Holds []string `json:"holds"`
		}
		if err := c.DoJSON(ctx, http.MethodGet, "/_objects/holds", nil, &result); err != nil {
			return err
		}
		return g.printResult(g.command, result, func(w io.Writer) {
			for _, name := range result.Holds {
				fmt.Fprintln(w, quoteIfNeeded(name))
			}
		})
	})
}

func newReleaseHoldCommand(g *globalOptions) *cobra.Command {
	return g.newClientCommand(&cobra.Command{
		Use:     "release HOLD",
		Short:   "Release the hold of a backup or node that no longer exists",
		Long:    "Release a hold. Its backup or node then loses each attachment that the uploading hub no longer needs.",
		Example: "  coppice objects release backup-20270108T020000Z-5f3a9c01",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		if err := c.DoJSON(ctx, http.MethodDelete, client.JoinPath("_objects", "holds", arguments[0]), nil, nil); err != nil {
			return err
		}
		return g.printResult(g.command, map[string]string{"hold": arguments[0]}, func(io.Writer) {})
	})
}
