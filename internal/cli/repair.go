package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/store"
)

// damageStatus is the result of repair, and a part of GET /_status.
type damageStatus struct {
	Damage *store.Damage `json:"damage"`
}

func printDamage(w io.Writer, damage *store.Damage) {
	if damage != nil {
		fmt.Fprintf(w, "Storage was damaged: %s\n'coppice acknowledge-damage' clears this alarm.\n", quoteIfNeeded(damage.String()))
	}
}

// warnOfLostData follows a copy of the server's data. A credential that may not read the status gets no warning.
func warnOfLostData(ctx context.Context, c *client.Client, diagnostics io.Writer) {
	var status damageStatus
	if c.DoJSON(ctx, http.MethodGet, "/_status", nil, &status) == nil && status.Damage != nil && status.Damage.MayHaveLostData {
		fmt.Fprintf(diagnostics, "coppice: warning: the server's damage alarm is raised: %s\n", quoteIfNeeded(status.Damage.String()))
	}
}

func newRepairCommand(g *globalOptions) *cobra.Command {
	return g.newOfflineCommand(&cobra.Command{
		Use:     "repair",
		GroupID: groupOperate,
		Short:   "Repair the data directory of a stopped node",
		Long: `Read every file of a stopped node, correct what can be corrected, and keep all else that is readable.
The next sync uploads unsent edits and fetches what was lost. A running node does the same when it meets damage.
An undamaged directory is not changed.`,
		Example: "  coppice repair --data /var/lib/coppice",
		Args:    cobra.NoArgs,
	}, func(options store.Options, _ []string) error {
		var steps []func(*store.Store) error
		if auth.CheckSecrets(options.Directory) != nil {
			steps = append(steps, func(s *store.Store) error { return auth.RepairSecrets(s, options.Directory) })
		}
		damage, err := store.Repair(options, steps...)
		if err != nil {
			return fmt.Errorf("repair %s: %w", options.Directory, err)
		}
		return g.printResult(g.command, damageStatus{damage}, func(w io.Writer) {
			if damage == nil {
				fmt.Fprintln(w, "Found no damage.")
				return
			}
			for _, event := range damage.Events[:len(damage.Events)-1] {
				fmt.Fprintln(w, quoteIfNeeded(event.Problem))
			}
			printDamage(w, damage)
		})
	})
}

func newAcknowledgeDamageCommand(g *globalOptions) *cobra.Command {
	return g.newClientCommand(&cobra.Command{
		Use:     "acknowledge-damage",
		GroupID: groupOperate,
		Short:   "Clear the damage alarm of a running node, and delete the damaged files",
		Example: "  coppice acknowledge-damage --config /etc/coppice/coppice.toml",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		if err := c.DoJSON(ctx, http.MethodPost, "/_acknowledge_damage", nil, nil); err != nil {
			return err
		}
		return g.printResult(g.command, map[string]string{"url": c.URL()}, func(io.Writer) {})
	})
}
