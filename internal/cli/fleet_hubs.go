package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/privatefile"
	"github.com/portmere/coppice/internal/remote"
)

func (f *fleetDirectory) listHubs() []fleetServer {
	return slices.DeleteFunc(slices.Clone(f.Servers), func(server fleetServer) bool { return server.Role != auth.RoleHub || f.isRevoked(server.Name) })
}

func (f *fleetDirectory) isRevoked(name string) bool { return slices.Contains(f.RevokedNames, name) }

func (g *globalOptions) fetchCredentials(ctx context.Context) ([]auth.CredentialInfo, error) {
	var listing struct {
		Credentials []auth.CredentialInfo `json:"credentials"`
	}
	err := g.callServer(ctx, http.MethodGet, "/_credentials", nil, &listing)
	return listing.Credentials, err
}

// markRevokedServers sets RevokedNames. It spares the hubs if all are revoked, as the only hub serves without a token.
func (f *fleetDirectory) markRevokedServers(credentials []auth.CredentialInfo) {
	isRevoked := map[string]bool{}
	for _, info := range credentials {
		isRevoked[info.Name] = info.Revoked
	}
	hasValidHub := slices.ContainsFunc(f.Servers, func(server fleetServer) bool { return server.Role == auth.RoleHub && !isRevoked[server.Name] })
	f.RevokedNames = nil
	for _, server := range f.Servers {
		if isRevoked[server.Name] && (hasValidHub || server.Role != auth.RoleHub) {
			f.RevokedNames = append(f.RevokedNames, server.Name)
		}
	}
}

// checkNewDatabase refuses a database that the running hubs do not yet serve and exchange.
func (g *globalOptions) checkNewDatabase(ctx context.Context, database string, hubCount int) error {
	path := client.JoinPath(database)
	if hubCount > 1 {
		path = client.JoinPath(database, "_link")
	}
	err := g.callServer(ctx, http.MethodGet, path, nil, nil)
	if remote.GetStatusCode(err) == http.StatusNotFound {
		return newExitError(exitUsage, "the hubs do not serve the database %q yet: copy a [[link]] section for it in the %s of every hub, and restart each", database, nodeConfigFile)
	}
	return err
}

// listHubDatabases returns the databases that an added hub must hold: those of the manifest, and those that the running hubs
// exchange. On the only hub, that is every database without an upstream.
func (g *globalOptions) listHubDatabases(ctx context.Context, manifestDatabases []string, hubCount int) ([]string, error) {
	var served []string
	if err := g.callServer(ctx, http.MethodGet, "/_all_dbs", nil, &served); err != nil {
		return nil, err
	}
	databases := slices.Clone(manifestDatabases)
	for _, database := range served {
		var link node.Link
		if err := g.callServer(ctx, http.MethodGet, client.JoinPath(database, "_link"), nil, &link); err != nil && remote.GetStatusCode(err) != http.StatusNotFound {
			return nil, err
		}
		if !slices.Contains(databases, database) && len(link.Upstreams) == 0 && (hubCount == 1 || len(link.Peers) > 0) {
			databases = append(databases, database)
		}
	}
	return databases, nil
}

// checkOnlyHubCredential refuses a first peer for a hub whose token that peer would reject.
func (g *globalOptions) checkOnlyHubCredential(ctx context.Context, name string) error {
	credentials, err := g.fetchCredentials(ctx)
	if slices.ContainsFunc(credentials, func(info auth.CredentialInfo) bool { return info.Name == name && (info.Revoked || info.IsKeyRevoked) }) {
		return newExitError(exitUsage, "the token of %[1]s or its signing key was revoked, so a peer would reject that hub: "+
			"first write the output of `coppice credential issue %[1]s --replace` to its token file", name)
	}
	return err
}

// A hubUpdate is what an existing hub needs in order to exchange documents with the added ones.
type hubUpdate struct {
	Name string `json:"name"`
	// ConfigFile is the rewritten file. It is empty if the hub's directory has been moved to its machine.
	ConfigFile string   `json:"config_file,omitzero"`
	AddedPeers []string `json:"added_peers"`
	// Databases need a link with those peers.
	Databases []string `json:"databases"`
	content   []byte
}

// planHubUpdates changes no file. earlierHubs is a prefix of listHubs.
func (f *fleetDirectory) planHubUpdates(earlierHubs []fleetServer) (updates []hubUpdate, err error) {
	var addedPeers []string
	for _, hub := range f.listHubs()[len(earlierHubs):] {
		addedPeers = append(addedPeers, hub.getURL().String())
	}
	for index := 0; index < len(earlierHubs) && addedPeers != nil; index++ {
		update, path := hubUpdate{Name: earlierHubs[index].Name, AddedPeers: addedPeers, Databases: f.getHubDatabases()}, filepath.Join(f.path, earlierHubs[index].Name, nodeConfigFile)
		if update.content, err = addPeers(path, addedPeers, f.buildHubLinks(f.listServerURLs(listedNode{Credential: auth.Credential{Name: update.Name}}, 0))); err == nil {
			update.ConfigFile = path
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, newExitError(exitUsage, "add peers to %s: %w", path, err)
		}
		updates = append(updates, update)
	}
	return updates, nil
}

// addPeers returns the configuration at path, with peers added to each link that has no upstream. It also adds each
// of requiredLinks whose database has no link.
func addPeers(path string, peers []string, requiredLinks []config.Link) ([]byte, error) {
	return editConfig(path, func(settings *config.Config) {
		for _, required := range requiredLinks {
			if !slices.ContainsFunc(settings.Links, func(link config.Link) bool { return link.Database == required.Database }) {
				if len(settings.Links) > 0 {
					required.TokenFile = cmp.Or(settings.Links[0].TokenFile, required.TokenFile)
				}
				settings.Links = append(settings.Links, required)
			}
		}
		for index := range settings.Links {
			for _, peer := range peers {
				if link := &settings.Links[index]; len(link.Upstreams) == 0 && !slices.Contains(link.Peers, peer) {
					link.Peers = append(link.Peers, peer)
				}
			}
		}
	})
}

// editConfig returns the configuration at path as edit has changed it.
func editConfig(path string, edit func(*config.Config)) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	settings := config.Default()
	if err := toml.NewDecoder(config.NewTextReader(file)).DisallowUnknownFields().Decode(&settings); err != nil {
		return nil, err
	}
	edit(&settings)
	return toml.Marshal(settings)
}

// apply keeps the previous file, whose comments the new one lacks.
func (u *hubUpdate) apply() error {
	if u.ConfigFile == "" {
		return nil
	}
	previous, err := os.ReadFile(u.ConfigFile)
	if err == nil {
		err = privatefile.Write(u.ConfigFile+".previous", previous)
	}
	if err != nil {
		return err
	}
	return os.WriteFile(u.ConfigFile, u.content, 0o600) // It keeps its owner.
}

func (u *hubUpdate) describe() string {
	step := fmt.Sprintf("add %q to the peers of each link in its configuration, which needs one for each of %q", u.AddedPeers, u.Databases)
	if u.ConfigFile != "" {
		step = fmt.Sprintf("use the rewritten %s, or %s", u.ConfigFile, step)
	}
	return fmt.Sprintf("%s must learn of the new hubs, or it cannot recover from them: %s. Then restart it.", u.Name, step)
}
