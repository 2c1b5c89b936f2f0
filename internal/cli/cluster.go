package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/demo"
)

const (
	clusterStopTimeout = 30 * time.Second
	demoTimeout        = 5 * time.Minute
)

// fleetOptions are the flags of the commands that run a local fleet.
type fleetOptions struct {
	topology  cluster.Topology
	directory string
}

func addFleetFlags(command *cobra.Command, options *fleetOptions) {
	options.topology.Database, options.topology.RevsLimit = "orders", demo.RevsLimit
	command.Flags().IntVar(&options.topology.HubCount, "hubs", 2, "number of hubs")
	command.Flags().IntVar(&options.topology.DepotCount, "depots", 3, "number of depots")
	command.Flags().IntVar(&options.topology.TabletCount, "tablets", 20, "number of tablets")
	command.Flags().StringVar(&options.directory, "directory", "", "`directory` for the nodes' data and logs (default: temporary, removed on exit)")
}

// runCluster calls use with an empty cluster, and then stops the nodes that it started.
func (o *fleetOptions) runCluster(ctx context.Context, use func(*cluster.Cluster) error) (err error) {
	if err := o.topology.Validate(); err != nil {
		return &exitError{exitUsage, err}
	}
	directory := o.directory
	if directory == "" {
		if directory, err = os.MkdirTemp("", "coppice-"); err != nil {
			return err
		}
		defer os.RemoveAll(directory)
	}
	c, err := cluster.New(cluster.Options{Directory: directory, AdminPassword: os.Getenv("COPPICE_ADMIN_PASSWORD")})
	if err != nil {
		return err
	}
	err = use(c)
	stopContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), clusterStopTimeout)
	defer cancel()
	if err == nil {
		err = cluster.ForEach(stopContext, c.Nodes(), func(_ context.Context, n *cluster.Node) error {
			if n.PID() == 0 {
				_ = n.Kill() // the user ended this node, which is no failure
				return nil
			}
			return n.Stop(stopContext)
		})
	}
	return errors.Join(err, c.Close())
}

func newClusterCommand(g *globalOptions) *cobra.Command {
	var options fleetOptions
	command := &cobra.Command{
		Use:     "cluster",
		GroupID: groupRun,
		Short:   "Run a fleet of local processes until interrupted",
		Long: `Run hubs, depots and tablets on loopback, each as its own process, and stop them all on exit.

Hubs hold everything. depot-N holds the channels depot-N and crew-N. Tablets are spread over
the depots; a tablet of depot-N holds crew-N and fails over to the hubs.`,
		Example: "  coppice cluster --hubs 2 --depots 3 --tablets 20",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			return options.runCluster(ctx, func(c *cluster.Cluster) error {
				if _, err := c.AddFleet(options.topology); err != nil {
					return err
				}
				if err := c.Start(ctx); err != nil {
					return err
				}
				if err := printCluster(g, command, c.Nodes(), options.topology.Database); err != nil {
					return err
				}
				<-ctx.Done()
				return nil
			})
		},
	}
	addFleetFlags(command, &options)
	command.Flags().StringVar(&options.topology.Database, "database", options.topology.Database, "database that the fleet syncs")
	command.Flags().IntVar(&options.topology.RevsLimit, "revs-limit", options.topology.RevsLimit, "revision ids kept per leaf")
	command.Flags().IntVar(&options.topology.ShardCount, "shards", 0, "number of shards")
	command.Flags().IntVar(&options.topology.GatewayCount, "gateways", 0, "number of gateways, with --shards")
	return command
}

func printCluster(g *globalOptions, command *cobra.Command, nodes []*cluster.Node, database string) error {
	type row struct {
		Name   string `json:"name"`
		URL    string `json:"url"`
		PID    int    `json:"pid"`
		Config string `json:"config"`
	}
	var rows []row
	for _, n := range nodes {
		rows = append(rows, row{n.Name, n.URL(), n.PID(), n.ConfigPath()})
	}
	return g.printResult(command, map[string]any{"nodes": rows}, func(w io.Writer) {
		table := [][]any{{"NODE", "URL", "PID", "CONFIG"}}
		for _, r := range rows {
			table = append(table, []any{r.Name, r.URL, r.PID, r.Config})
		}
		printTable(w, table)
		fmt.Fprintf(w, "\nEach config file holds the password of the user admin. In another terminal, try:\n"+
			"  coppice put %s order-1 '{\"channels\":[\"crew-1\"]}' --config %s\nPress Ctrl-C to stop the fleet.\n", database, rows[0].Config)
	})
}

func newDemoCommand(g *globalOptions) *cobra.Command {
	var options fleetOptions
	command := &cobra.Command{
		Use:     "demo",
		GroupID: groupRun,
		Short:   "Show offline edits and catch-up on a local fleet, and verify every node",
		Example: "  coppice demo\n  coppice demo --tablets 100",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.topology.TabletCount < 1 {
				return newExitError(exitUsage, "--tablets is %d, expected at least 1", options.topology.TabletCount)
			}
			if entries, _ := os.ReadDir(options.directory); len(entries) > 0 { // creating the nodes reports other errors
				return newExitError(exitUsage, "--directory %s is not empty", options.directory)
			}
			ctx, cancel := context.WithTimeout(command.Context(), demoTimeout)
			defer cancel()
			output := command.OutOrStdout()
			if g.json {
				output = command.ErrOrStderr()
			}
			return options.runCluster(ctx, func(c *cluster.Cluster) error {
				result, err := demo.Run(ctx, c, options.topology, output)
				if err != nil {
					return err
				}
				return g.printResult(command, result, func(io.Writer) {})
			})
		},
	}
	addFleetFlags(command, &options)
	return command
}
