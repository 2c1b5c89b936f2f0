package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/server"
	"github.com/portmere/coppice/internal/server/address"
	"github.com/portmere/coppice/internal/store"
)

func newSyncCommand(g *globalOptions) *cobra.Command {
	return addClientFlags(&cobra.Command{
		Use:     "sync DATABASE",
		GroupID: groupRun,
		Short:   "Upload local edits and download missed ones, once",
		Long: `Sync a database over its link, and exit with 0 once both directions are on disk.

If a node is running on the data directory, it performs the sync. Otherwise this command opens
the directory itself, in the role in which it was last served; --upstream then replaces the stored link.
A new directory is a tablet unless configured otherwise.`,
		Example: `  coppice sync orders --config tablet.toml
  coppice sync orders --data ./tablet --upstream https://depot-1:5984 --channels crew-1 \
      --link-token-file tablet.token --ca-file ca.pem`,
		Args: validateDatabaseArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			bar := newProgressBar(command.ErrOrStderr())
			result, err := g.runSync(command.Context(), arguments[0], bar.draw)
			bar.finish(result.Progress)
			if err != nil {
				return fmt.Errorf("sync %q: %w", arguments[0], err)
			}
			return g.printResult(command, result, func(w io.Writer) {
				fmt.Fprintf(w, "Caught up with %s: uploaded %d and downloaded %d changes (%s sent, %s received).\n", quoteIfNeeded(result.Peer),
					result.Push.Done, result.Pull.Done, formatBytes(result.BytesSent), formatBytes(result.BytesReceived))
				if len(result.UnsubscribedChannels) > 0 {
					fmt.Fprintf(w, "The granted channels %q were not downloaded; add them to the link's channels.\n", result.UnsubscribedChannels)
				}
			})
		},
	}, "name", "role", "link.upstreams", "link.channels", "link.token_file")
}

func (g *globalOptions) runSync(ctx context.Context, database string, onProgress func(replicate.Progress)) (replicate.Result, error) {
	g.environmentDefaults = map[string]string{"COPPICE_LINK_DATABASE": database}
	c, err := g.newClient()
	if errors.Is(err, address.ErrNotRunning) {
		return g.syncDataDirectory(ctx, database, onProgress)
	}
	if err != nil {
		return replicate.Result{}, err
	}
	defer c.CloseIdleConnections()
	// Only this request tells the command's own rejected credential from that of the node's link.
	if err := c.DoJSON(ctx, http.MethodGet, "/_status", nil, nil); err != nil {
		return replicate.Result{}, err
	}
	for _, name := range []string{"name", "role", "upstream", "channels", "link-token-file"} {
		if g.command.Flags().Changed(name) {
			return replicate.Result{}, newExitError(exitUsage, "--%s cannot change the node that is running at %s", name, c.URL())
		}
	}
	return syncRunningNode(ctx, c, database, onProgress)
}

func syncRunningNode(ctx context.Context, c *client.Client, database string, onProgress func(replicate.Progress)) (result replicate.Result, err error) {
	finished := make(chan error)
	go func() { finished <- c.DoJSON(ctx, http.MethodPost, client.JoinPath(database, "_sync"), nil, &result) }()
	for {
		select {
		case err := <-finished:
			return result, classifySyncError(err)
		case <-time.After(pollInterval):
			// The sync request reports failures.
			if status, err := getSyncStatus(ctx, c, database); err == nil && !status.Progress.CaughtUp {
				onProgress(status.Progress)
			}
		}
	}
}

func (g *globalOptions) syncDataDirectory(ctx context.Context, database string, onProgress func(replicate.Progress)) (result replicate.Result, err error) {
	settings, storedProfile, err := g.loadSyncConfig()
	if err != nil {
		return result, err
	}
	// A misspelled name must not create a database.
	settings.Links = slices.DeleteFunc(settings.Links, func(link config.Link) bool { return len(link.Upstreams)+len(link.Peers) == 0 })
	settings.Log.Level = "error"
	clientConfig, err := settings.TLS.LoadClientConfig()
	if err != nil {
		return result, err
	}
	options, err := server.BuildNodeOptions(settings, clientConfig, server.NewLogger(settings.Log, g.command.ErrOrStderr()))
	if err != nil {
		return result, err
	}
	if _, err := os.Stat(settings.Data); err != nil && len(options.Links) == 0 {
		return result, newExitError(exitUsage, "%w; a new data directory needs --upstream", err)
	}
	options.ManualOnly, options.KeepsStoredRole, options.Store.ObserveMigration = true, true, g.reportMigration
	if storedProfile != nil && settings.Storage.FingerprintMiB == nil {
		options.Store.FingerprintBytes = storedProfile.FingerprintBytes
	}
	n, err := node.Open(options)
	if err != nil {
		return result, fmt.Errorf("open data directory %s: %w", settings.Data, err)
	}
	defer func() { err = errors.Join(err, n.Close()) }()
	if err := server.EnsureDatabases(n, settings); err != nil {
		return result, err
	}
	result, err = n.Sync(ctx, database, onProgress)
	return result, classifySyncError(err)
}

// classifySyncError gives a failed sync the exit code that it would have through a running node.
func classifySyncError(err error) error {
	switch {
	case err == nil || errors.Is(err, context.Canceled):
		return err
	case errors.Is(err, node.ErrNoLink) || errors.Is(err, store.ErrDatabaseNotFound):
		return &exitError{exitNotFound, err}
	case remote.GetStatusCode(err) != 0:
		return &exitError{convertStatusCode(remote.GetStatusCode(err)), err}
	}
	return &exitError{exitUnavailable, err}
}

// progressBar redraws one line of a terminal. It prints nothing to a file or pipe.
type progressBar struct {
	terminal io.Writer
	lastDraw time.Time
}

func newProgressBar(output io.Writer) *progressBar {
	if file, ok := output.(*os.File); ok && term.IsTerminal(int(file.Fd())) {
		return &progressBar{terminal: output}
	}
	return &progressBar{}
}

func (b *progressBar) draw(p replicate.Progress) {
	const width = 30
	if b.terminal == nil || time.Since(b.lastDraw) < pollInterval/2 {
		return
	}
	b.lastDraw = time.Now()
	filled := min(width, p.Percent()*width/100)
	fmt.Fprintf(b.terminal, "\r[%s%s] %3d%%  up %d/%d  down %d/%d  ", strings.Repeat("#", filled), strings.Repeat(".", width-filled),
		p.Percent(), p.Push.Done, p.Push.Total, p.Pull.Done, p.Pull.Total)
}

func (b *progressBar) finish(p replicate.Progress) {
	if b.lastDraw.IsZero() {
		return
	}
	if p.CaughtUp {
		b.lastDraw = time.Time{}
		b.draw(p)
	}
	fmt.Fprintln(b.terminal)
}
