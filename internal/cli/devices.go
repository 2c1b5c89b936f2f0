package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/node/devices"
)

func newDevicesCommand(g *globalOptions) *cobra.Command {
	var staleDays uint
	command := g.newClientCommand(&cobra.Command{
		Use:     "devices DATABASE",
		GroupID: groupOperate,
		Short:   "List the nodes that have synced with this one, least recently seen first",
		Example: "  coppice devices orders --stale-days 21",
		Args:    validateDatabaseArguments(1, 1),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		var response struct {
			Devices []devices.Device `json:"devices"`
		}
		path := fmt.Sprintf("%s?older_than=%d", client.JoinPath(arguments[0], "_devices"), staleDays*24*60*60)
		if err := c.DoJSON(ctx, http.MethodGet, path, nil, &response); err != nil {
			return err
		}
		return g.printResult(g.command, response, func(w io.Writer) {
			rows := [][]any{{"NAME", "ROLE", "VERSION", "CONNECTED", "LAST CONTACT", "LAG", "SET ASIDE"}}
			for _, d := range response.Devices {
				lag := time.Duration(d.LagSeconds) * time.Second
				rows = append(rows, []any{d.Name, d.Role, cmp.Or(d.Version, "unknown"), d.Connected, formatTime(d.LastContact), lag, d.DeferredCount})
			}
			printTable(w, rows)
		})
	})
	command.Flags().UintVar(&staleDays, "stale-days", 0, "list only devices not seen for this many days")
	return command
}
