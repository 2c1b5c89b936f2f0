package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/store"
)

const fleetListHelp = deviceListHelp + `

A hub or a depot also needs the column address (HOST:PORT). The column upstream
names the servers that a node tries before the hubs. A node subscribes to the
channels that it may read. A sharded fleet adds the role gateway, and the columns
region and gateway (the name of a pair).`

func newFleetCommand(g *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "fleet", Short: "Set up a private fleet with TLS and credentials", GroupID: groupSecurity}
	command.AddCommand(newFleetInitCommand(g), newFleetAddCommand(g), newFleetShardCommand(g), &cobra.Command{
		Use: "renew-certificates DIRECTORY", Short: "Write a new certificate for every hub and depot", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			fleet, err := loadFleetDirectory(arguments[0])
			if err != nil {
				return err
			}
			if err := fleet.renewCertificates(); err != nil {
				return err
			}
			return g.printConfirmation(command, arguments[0],
				"Renewed the certificates in %s. Copy each certificate.pem to its server, with the key.pem beside it if there is one, and send SIGHUP.")
		},
	})
	return command
}

func newFleetInitCommand(g *globalOptions) *cobra.Command {
	var hubAddresses []string
	var listPath, database string
	var shardCount int
	command := &cobra.Command{
		Use:   "init DIRECTORY",
		Short: "Create a certificate authority, and a ready-to-run directory for every node",
		Long:  "Create a certificate authority and, for every node, a directory with its config file,\ncertificate and credential. No server has to be running.\n\n" + fleetListHelp,
		Example: `  coppice fleet init fleet --database orders --hub hub-1.example.com:5984 --hub hub-2.example.com:5984 --list nodes.csv
  coppice serve --config fleet/hub-1/coppice.toml`,
		Args: cobra.ExactArgs(1),
	}
	dayCount := addLifetimeFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		var request auth.IssueRequest
		if request.Lifetime, err = convertLifetime(*dayCount); err != nil {
			return err
		}
		nodes := parseHubAddresses(hubAddresses, 1)
		if listPath != "" {
			listed, err := loadPlacedDeviceList(command, listPath, auth.RoleTablet, database)
			if err != nil {
				return err
			}
			nodes = append(nodes, listed...)
		}
		if err := initializeFleet(arguments[0], database, shardCount, nodes, request); err != nil {
			return err
		}
		return g.printFleetNodes(command, arguments[0], nodes, nil)
	}
	command.Flags().StringArrayVar(&hubAddresses, "hub", nil, "`HOST:PORT` of a hub; repeat it for hub-1, hub-2, ...")
	command.Flags().StringVar(&listPath, "list", "", "CSV `file` of depots and tablets; - is standard input")
	command.Flags().StringVar(&database, "database", "", "the database that the fleet syncs")
	command.Flags().IntVar(&shardCount, "shards", 0, "permanent number of shards; each --hub is then REGION=HOST:PORT")
	_ = command.MarkFlagRequired("database")
	return command
}

// parseHubAddresses converts the values of --hub to hubs whose names count from firstNumber.
func parseHubAddresses(hubAddresses []string, firstNumber int) (nodes []listedNode) {
	for index, address := range hubAddresses {
		hub := listedNode{Credential: auth.Credential{Name: fmt.Sprintf("hub-%d", firstNumber+index), Role: auth.RoleHub}, address: address}
		if region, rest, hasRegion := strings.Cut(address, "="); hasRegion {
			hub.Region, hub.address = region, rest
		}
		nodes = append(nodes, hub)
	}
	return nodes
}

// initializeFleet creates the fleet's directory, or leaves nothing behind.
func initializeFleet(path, database string, shardCount int, nodes []listedNode, request auth.IssueRequest) (err error) {
	if _, err := newCredential("fleet", auth.RoleTablet, database, []string{auth.AllChannels}, nil); err != nil {
		return newExitError(exitUsage, "--database: %w", err)
	}
	fleet := &fleetDirectory{path: path, Databases: []string{database}, ShardCount: shardCount}
	directory := newPairDirectory(nil)
	if shardCount != 0 {
		err = fleet.addShardedNodes(nodes, directory)
	} else {
		err = cmp.Or(checkUnsharded(nodes), fleet.addNodes(nodes))
	}
	if err != nil {
		return newExitError(exitUsage, "%w", err)
	}
	issuerIndex := slices.IndexFunc(nodes, func(node listedNode) bool { return node.Role == auth.RoleHub })
	if issuerIndex < 0 {
		return newExitError(exitUsage, "the fleet has no hub; pass --hub HOST:PORT")
	}
	if err := os.Mkdir(path, 0o700); err != nil {
		return newExitError(exitUsage, "DIRECTORY must be new: %w", err)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}()
	if err := fleet.createAuthority(); err != nil {
		return err
	}
	request.Credentials = listCredentials(nodes)
	issuerName := nodes[issuerIndex].Name
	issued, err := issueOffline(filepath.Join(path, issuerName), issuerName, request, database, directory.listChangedGroups())
	if err != nil {
		return err
	}
	return fleet.writeNodes(nodes, issued)
}

// defaultHistoryDays is twice the three weeks for which a tablet may be offline. A conflict cannot be explained without earlier history.
const defaultHistoryDays = 45

// issueOffline issues the first credentials, the policy of database and groups, in the data directory of a hub that has not yet run.
func issueOffline(hubDirectory, hubName string, request auth.IssueRequest, database string, groups []auth.Group) (issued []auth.IssuedCredential, err error) {
	dataDirectory, settings := filepath.Join(hubDirectory, nodeDataDirectory), config.Config{Path: filepath.Join(hubDirectory, nodeConfigFile)}
	hubStore, err := store.Open(store.Options{Directory: dataDirectory})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, hubStore.Close()) }()
	authenticator, err := auth.New(auth.Options{Store: hubStore, NodeName: hubName, Directory: dataDirectory, IdentityPath: settings.GetIdentityPath()})
	if err != nil {
		return nil, err
	}
	defer authenticator.Close()
	if err := authenticator.PutPolicy(database, &fieldmerge.Policy{HistoryDays: defaultHistoryDays}); err != nil {
		return nil, err
	}
	for _, group := range groups {
		if err := authenticator.PutGroup(group); err != nil {
			return nil, err
		}
	}
	return authenticator.Issue(request)
}

func newFleetAddCommand(g *globalOptions) *cobra.Command {
	var listPath string
	command := &cobra.Command{
		Use:     "add DIRECTORY --list FILE",
		Short:   "Add nodes to a running fleet",
		Long:    "Issue credentials on a running hub and write a directory for every new node.\nA new hub is also added to the peers of the other hubs, which must then be restarted.\n\n" + fleetListHelp,
		Example: "  coppice fleet add fleet --list new-nodes.csv --config fleet/hub-1/coppice.toml",
		Args:    cobra.ExactArgs(1),
	}
	dayCount := addLifetimeFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		lifetime, err := convertLifetime(*dayCount)
		if err != nil {
			return err
		}
		fleet, err := loadFleetDirectory(arguments[0])
		if err != nil {
			return err
		}
		if fleet.ShardCount > 0 {
			return g.extendShardedFleet(command, fleet, listPath, lifetime)
		}
		nodes, err := loadDeviceList(command, listPath, auth.RoleTablet, fleet.Databases[0])
		if err != nil {
			return err
		}
		if err := g.removeReplacedServers(command.Context(), fleet, nodes); err != nil {
			return err
		}
		credentials, err := g.fetchCredentials(command.Context())
		if err != nil {
			return err
		}
		fleet.markRevokedServers(credentials)
		earlierHubs, earlierDatabaseCount := fleet.listHubs(), len(fleet.Databases)
		if err := fleet.addNodes(nodes); err != nil {
			return newExitError(exitUsage, "%w", err)
		}
		for _, database := range fleet.Databases[earlierDatabaseCount:] {
			if err := g.checkNewDatabase(command.Context(), database, len(earlierHubs)); err != nil {
				return err
			}
		}
		if len(fleet.listHubs()) > len(earlierHubs) {
			if fleet.hubDatabases, err = g.listHubDatabases(command.Context(), fleet.Databases, len(earlierHubs)); err != nil {
				return err
			}
		}
		if err := g.resolveGroupDatabases(command.Context(), nodes, fleet.Databases); err != nil {
			return err
		}
		updates, err := fleet.planHubUpdates(earlierHubs)
		if err != nil {
			return err
		}
		if len(updates) == 1 {
			if err := g.checkOnlyHubCredential(command.Context(), updates[0].Name); err != nil {
				return err
			}
		}
		issued, err := g.requestCredentials(command.Context(), auth.IssueRequest{Credentials: listCredentials(nodes), Lifetime: lifetime})
		if err != nil {
			return err
		}
		if err := fleet.writeNodes(nodes, issued); err != nil {
			return err
		}
		for _, update := range updates {
			if err := update.apply(); err != nil {
				return fmt.Errorf("the new nodes are written, but %w. %s", err, update.describe())
			}
		}
		return g.printFleetNodes(command, arguments[0], nodes, updates)
	}
	command.Flags().StringVar(&listPath, "list", "", "CSV `file` of new nodes; - is standard input")
	_ = command.MarkFlagRequired("list")
	return addClientFlags(command)
}

func (g *globalOptions) printFleetNodes(command *cobra.Command, path string, nodes []listedNode, updates []hubUpdate) error {
	for _, update := range updates {
		command.PrintErrln("coppice:", update.describe())
	}
	configPaths := map[string]string{}
	for _, node := range nodes {
		configPaths[node.Name] = filepath.Join(path, node.Name, nodeConfigFile)
	}
	return g.printResult(command, map[string]any{"config_files": configPaths, "hub_updates": updates}, func(output io.Writer) {
		fmt.Fprintf(output, "Wrote %d node directories in %s. Move each to its machine and start it, hubs first:\n  coppice serve --config %s\n",
			len(nodes), path, configPaths[nodes[0].Name])
		fmt.Fprintf(output, "Keep %s off the servers: it signs their certificates.\n", filepath.Join(path, authorityKeyFile))
	})
}
