package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/node/devices"
)

func newDevicesCommand(g *globalOptions) *cobra.Command {
	var staleDays uint16
	command := g.newClientCommand(&cobra.Command{
		Use:     "devices DATABASE",
		GroupID: groupOperate,
		Short:   "List the devices of the fleet, least recently seen first",
		Long:    "On a hub, list each enrolled device once, wherever it syncs. On a depot, list those that have synced with it.",
		Example: "  coppice devices orders --pending\n  coppice devices orders --stale-days 21 --group north",
		Args:    validateDatabaseArguments(1, 1),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		query := url.Values{"older_than": {fmt.Sprint(int64(staleDays) * int64(day/time.Second))}}
		for flagName, parameter := range map[string]string{"search": "search", "state": "state", "last-server": "server", "group": "group", "pending": "pending", "skip": "skip", "limit": "limit"} {
			if flag := g.command.Flags().Lookup(flagName); flag.Changed {
				query.Set(parameter, flag.Value.String())
			}
		}
		var page devices.Page
		if err := c.DoJSON(ctx, http.MethodGet, client.JoinPath(arguments[0], "_devices")+"?"+query.Encode(), nil, &page); err != nil {
			return err
		}
		return g.printResult(g.command, page, func(w io.Writer) { printDevices(w, page) })
	})
	flags := command.Flags()
	flags.Uint16Var(&staleDays, "stale-days", 0, "list only devices not seen for this many `days`, and neither moved nor revoked")
	flags.Bool("pending", false, "list only devices with pending or refused edits")
	flags.String("search", "", "list only names that contain this `text`")
	flags.String("state", "", "list only this `state`: "+strings.Join(devices.States, ", "))
	flags.String("last-server", "", "list only devices whose last contact was with the server of this `name`")
	flags.String("group", "", "list only the members of the group of this `name`, and of those below it")
	flags.Uint("skip", 0, "omit this `number` of devices")
	flags.Uint("limit", 0, "list at most this `number` of devices (default: all)")
	return command
}

func printDevices(w io.Writer, page devices.Page) {
	rows := [][]any{{"NAME", "ROLE", "VERSION", "CONNECTED", "LAST CONTACT", "LAG", "SET ASIDE", "PENDING", "REFUSED", "SERVER", "STATE"}}
	for _, d := range page.Rows {
		lag := time.Duration(d.LagSeconds) * time.Second
		rows = append(rows, []any{
			d.Name, d.Role, cmp.Or(d.Version, "unknown"), d.Connected, formatTime(d.LastContact), lag, d.DeferredCount, d.PendingEdits, d.RefusedCount, cmp.Or(d.Server, "none"), d.State,
		})
	}
	printTable(w, rows)
	if len(page.Rows) < page.Total {
		fmt.Fprintf(w, "%d of %d devices\n", len(page.Rows), page.Total)
	}
}
