package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/store"
)

func newAttachmentsCommand(g *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "attachments", GroupID: groupOperate, Short: "Pin attachments on a node that holds them on demand, and pause their transfer"}
	command.AddCommand(
		newPinCommand(g, "pin", http.MethodPut, "Download a document's attachments, or the one called NAME, and never evict them"),
		newPinCommand(g, "unpin", http.MethodDelete, "Remove a pin that was added with the same arguments"),
		newListPinsCommand(g),
		newPauseCommand(g, "pause", true, "Stop attachment transfers over all links, until resume or a restart"),
		newPauseCommand(g, "resume", false, "Resume attachment transfers"),
	)
	return command
}

func newPinCommand(g *globalOptions, name, method, description string) *cobra.Command {
	return g.newClientCommand(&cobra.Command{
		Use: name + " DATABASE ID [NAME]", Short: description, Example: "  coppice attachments " + name + " orders order-1 pump.jpg", Args: validateDocumentArguments(3),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		pin := store.Pin{ID: arguments[1]}
		if len(arguments) > 2 {
			pin.Name = arguments[2]
		}
		if err := c.DoJSON(ctx, method, client.JoinPath(arguments[0], "_pins", pin.ID)+"?attachment="+url.QueryEscape(pin.Name), nil, nil); err != nil {
			return err
		}
		return g.printResult(g.command, pin, func(io.Writer) {})
	})
}

func newListPinsCommand(g *globalOptions) *cobra.Command {
	return g.newClientCommand(&cobra.Command{
		Use: "pins DATABASE", Short: "List the pins", Example: "  coppice attachments pins orders", Args: validateDatabaseArguments(1, 1),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		var result struct {
			Pins []store.Pin `json:"pins"`
		}
		if err := c.DoJSON(ctx, http.MethodGet, client.JoinPath(arguments[0], "_pins"), nil, &result); err != nil {
			return err
		}
		return g.printResult(g.command, result, func(w io.Writer) {
			for _, pin := range result.Pins {
				fmt.Fprintf(w, "%s\t%s\n", quoteIfNeeded(pin.ID), quoteIfNeeded(pin.Name))
			}
		})
	})
}

func newPauseCommand(g *globalOptions, name string, isPaused bool, description string) *cobra.Command {
	return g.newClientCommand(&cobra.Command{
		Use: name, Short: description, Example: "  coppice attachments " + name, Args: cobra.NoArgs,
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		if err := c.DoJSON(ctx, http.MethodPut, "/_attachments_paused", isPaused, nil); err != nil {
			return err
		}
		return g.printResult(g.command, map[string]bool{"paused": isPaused}, func(io.Writer) {})
	})
}
