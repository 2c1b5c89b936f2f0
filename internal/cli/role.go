package cli

import (
	"cmp"
	"fmt"

	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
)

// loadServeConfig is loadConfig with the stored role of the data directory as the default role.
func (g *globalOptions) loadServeConfig() (config.Config, error) {
	settings, err := g.loadConfigWithoutDefaultRole()
	if err != nil || settings.Role != "" {
		return settings, err
	}
	directory, _ := store.DescribeDirectory(store.Options{Directory: settings.Data}) // Opening it reports or repairs any problem.
	settings.Role = cmp.Or(string(node.GetStoredRole(directory)), config.Default().Role)
	return settings, nil
}

// loadSyncConfig returns valid settings with the role of the data directory, and its stored profile, which may be nil.
func (g *globalOptions) loadSyncConfig() (config.Config, *store.StoredProfile, error) {
	settings, err := g.loadConfigWithoutDefaultRole()
	if err != nil {
		return settings, nil, err
	}
	directory, err := store.DescribeDirectory(store.Options{Directory: settings.Data})
	settings.Role = cmp.Or(settings.Role, string(node.GetStoredRole(directory)))
	switch {
	case settings.Role != "":
	case g.hasConfigFile():
		settings.Role = config.Default().Role
	case err != nil:
		return settings, nil, fmt.Errorf("read the role of data directory %s: %w", settings.Data, err)
	case node.WasServer(directory):
		return settings, nil, newExitError(exitUsage, "data directory %s belongs to a hub or depot, and an earlier version has not stored which; pass --config or --role", settings.Data)
	default:
		settings.Role = string(node.RoleTablet)
	}
	if err := settings.Validate(); err != nil {
		return settings, nil, err
	}
	if err := node.CheckRole(directory, node.Role(settings.GetNodeRole())); err != nil {
		return settings, nil, newExitError(exitUsage, "%s: %w", settings.Data, err)
	}
	return settings, directory.Profile, nil
}
