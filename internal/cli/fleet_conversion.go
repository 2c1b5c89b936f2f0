package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/store"
)

const (
	// gatewayConfigFile is what a converted hub's operator installs as its nodeConfigFile, once the new hubs run.
	gatewayConfigFile = "gateway.toml"
	firstGatewayPair  = "pair-1"
)

func newFleetShardCommand(g *globalOptions) *cobra.Command {
	var hubAddresses []string
	var shardCount int
	command := &cobra.Command{
		Use: "shard DIRECTORY", Short: "Convert a running fleet of two hubs to shards", Args: cobra.ExactArgs(1),
		Long:    "Issue credentials on a running hub, and write a directory for every new hub.\nThe two present hubs become the first pair of gateways, so depots and tablets stay as they are.",
		Example: "  coppice fleet shard fleet --shards 12 --hub east=h3:5984 --hub west=h4:5984 --config fleet/hub-1/coppice.toml",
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
		if err := g.checkConvertible(command.Context(), fleet.Databases[0]); err != nil {
			return err
		} else if err := g.callServer(command.Context(), http.MethodGet, client.JoinPath(fleet.Databases[0], "_revs_limit"), nil, &fleet.formerRevsLimit); err != nil {
			return err
		}
		credentials, err := g.fetchCredentials(command.Context())
		if err != nil {
			return err
		}
		hubs := parseHubAddresses(hubAddresses, fleet.findLastHubNumber()+1)
		fleet.removeRevokedHubs(credentials)
		directory, err := g.fetchPairDirectory(command.Context())
		if err != nil {
			return err
		}
		gatewayConfigs, err := fleet.planConversion(shardCount, hubs, directory)
		if err != nil {
			return newExitError(exitUsage, "%w", err)
		} else if err := g.saveGroups(command.Context(), directory); err != nil {
			return err
		}
		issued, err := g.requestCredentials(command.Context(), auth.IssueRequest{Credentials: listCredentials(hubs), Lifetime: lifetime})
		if err != nil {
			return err
		}
		gatewayPaths := map[string]string{}
		for name, content := range gatewayConfigs {
			gatewayPaths[name] = filepath.Join(fleet.path, name, gatewayConfigFile)
			if err := cmp.Or(os.MkdirAll(filepath.Dir(gatewayPaths[name]), 0o700), os.WriteFile(gatewayPaths[name], content, 0o600)); err != nil {
				return err
			}
		}
		if err := fleet.writeNodes(hubs, issued); err != nil {
			return err
		}
		return g.printResult(command, map[string]any{"gateway_config_files": gatewayPaths}, func(output io.Writer) {
			fmt.Fprintf(output, "Wrote %d hub directories in %s.\n1. Start those hubs, and wait with `coppice shard list --wait` on one of them.\n"+
				"2. On one former hub at a time, replace %s with the %s of its directory, and restart it.\n"+
				"3. The new hubs answer 503 until they hold the documents of both former hubs.\n", len(hubs), fleet.path, nodeConfigFile, gatewayConfigFile)
		})
	}
	command.Flags().StringArrayVar(&hubAddresses, "hub", nil, "`REGION=HOST:PORT` of a new hub; the first hub's region is also that of the first present hub")
	command.Flags().IntVar(&shardCount, "shards", 0, "number of shards, which is permanent")
	_ = command.MarkFlagRequired("hub")
	_ = command.MarkFlagRequired("shards")
	return addClientFlags(command)
}

// findLastHubNumber returns the greatest N of the servers called hub-N, or 0.
func (f *fleetDirectory) findLastHubNumber() (lastNumber int) {
	for _, server := range f.Servers {
		if suffix, hasPrefix := strings.CutPrefix(server.Name, "hub-"); hasPrefix {
			number, _ := strconv.Atoi(suffix) // 0 for any other suffix
			lastNumber = max(lastNumber, number)
		}
	}
	return lastNumber
}

// removeRevokedHubs changes the manifest in memory. It clears RevokedNames, which no command updates in a sharded fleet.
func (f *fleetDirectory) removeRevokedHubs(credentials []auth.CredentialInfo) {
	f.markRevokedServers(credentials)
	f.Servers = slices.DeleteFunc(f.Servers, func(server fleetServer) bool { return server.Role == auth.RoleHub && f.isRevoked(server.Name) })
	f.RevokedNames = nil
}

// checkConvertible refuses a running hub that holds what a gateway would not pass to the shards of database.
func (g *globalOptions) checkConvertible(ctx context.Context, database string) error {
	var names []string
	if err := g.callServer(ctx, http.MethodGet, "/_all_dbs", nil, &names); err != nil {
		return err
	}
	if others := slices.DeleteFunc(names, func(name string) bool { return name == database || store.IsSystemDatabase(name) }); len(others) > 0 {
		return newExitError(exitUsage, "the hub has the databases %q besides %q, which would stay on a gateway without a backup; move them to another fleet, or delete them", others, database)
	}
	return nil
}

// planConversion changes the manifest in memory, and returns the configuration of each former hub by its name.
func (f *fleetDirectory) planConversion(shardCount int, hubs []listedNode, directory *pairDirectory) (map[string][]byte, error) {
	formerHubs := f.listHubs()
	if f.ShardCount > 0 {
		return nil, errors.New("the fleet is sharded already")
	} else if len(formerHubs) != 2 || len(f.Databases) != 1 || shardCount < 1 {
		return nil, fmt.Errorf("the fleet has %d hubs and %d databases, and --shards is %d; expected 2 hubs, 1 database and at least 1 shard", len(formerHubs), len(f.Databases), shardCount)
	}
	regions := []string{hubs[0].Region, ""}
	for _, hub := range hubs {
		if hub.Region != regions[0] {
			regions[1] = hub.Region
		}
	}
	for index, hub := range formerHubs {
		server := f.findServer(hub.Name)
		server.Role, server.placement = auth.RoleDepot, placement{Region: regions[index], GatewayPair: firstGatewayPair, IsGateway: true}
		formerHubs[index] = *server
	}
	f.ShardCount, f.formerHubs = shardCount, formerHubs
	if err := cmp.Or(f.addNodes(hubs), f.checkShardMap(), directory.addPair(firstGatewayPair, formerHubs, nil)); err != nil {
		return nil, err
	}
	configs := map[string][]byte{}
	for _, hub := range formerHubs {
		gateway := listedNode{Credential: auth.Credential{Name: hub.Name, Role: auth.RoleHub}, address: hub.Address, placement: f.findServer(hub.Name).placement}
		content, err := editConfig(filepath.Join(f.path, hub.Name, nodeConfigFile), func(settings *config.Config) { f.applyShardMap(settings, gateway) })
		if errors.Is(err, fs.ErrNotExist) { // The directory has been moved to its machine.
			content, err = toml.Marshal(f.buildConfig(gateway, 0))
		}
		if configs[hub.Name] = content; err != nil {
			return nil, fmt.Errorf("convert the configuration of %s: %w", hub.Name, err)
		}
	}
	return configs, nil
}
