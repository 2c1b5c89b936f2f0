package cli

import (
	"context"
	"io"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/server"
	"github.com/portmere/coppice/internal/version"
)

func newServeCommand(g *globalOptions) *cobra.Command {
	var exitOnStdinClose bool
	command := &cobra.Command{
		Use:     "serve",
		GroupID: groupRun,
		Short:   "Run a hub, depot or tablet",
		Long: `Run one node and its HTTP API until SIGINT or SIGTERM. SIGHUP reloads the certificates.

The administrator's password comes from COPPICE_ADMIN_PASSWORD or the configuration.
Without one, the first start generates it into DATA/admin-password.
The node writes its URL to DATA/server-url, and is ready when GET /_up returns 200.`,
		Example: `  coppice serve --data ./hub --database orders
  coppice serve --config /etc/coppice/coppice.toml
  coppice serve --data ./tablet --role tablet --listen 127.0.0.1:0 --database orders \
      --upstream https://depot-1:5984 --channels crew-1 --link-token-file tablet.token`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if g.json {
				return newExitError(exitUsage, "--json: serve prints no result; for a JSON log, pass --log-format json")
			}
			settings, err := g.loadServeConfig()
			if err != nil {
				return err
			}
			// A panic then ends the process by SIGABRT. Its default exit code is that of a configuration
			// error, after which a service manager does not restart the node.
			debug.SetTraceback("crash")
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			// The read starts only once the node is open and has timers. If a blocking read starts together with a
			// stop-the-world pause, Go 1.26 stays paused until the next timer, or 60 s or more without one (bug 2010).
			watchStdin := func(context.Context, *node.Node) {
				if exitOnStdinClose {
					go func() {
						_, _ = io.Copy(io.Discard, command.InOrStdin()) // an error also means that the parent is gone
						cancel()
					}()
				}
			}
			// Every garbage collection would mark the flags of the other commands, which are a third of a tablet's pointers.
			root := command.Root()
			root.RemoveCommand(slices.DeleteFunc(slices.Clone(root.Commands()), func(other *cobra.Command) bool { return other == command })...)
			if settings.Role == "tablet" {
				tuneRuntimeForTablet()
			}
			return server.Run(ctx, settings, version.Get(), command.ErrOrStderr(), releaseMemoryWhenIdle, watchStdin)
		},
	}
	config.AddFlags(command.Flags())
	command.Flags().BoolVar(&exitOnStdinClose, "exit-on-stdin-close", false, "shut down when standard input closes, to end with a parent process")
	return command
}
