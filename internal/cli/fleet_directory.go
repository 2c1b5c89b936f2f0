package cli

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/certificate"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/privatefile"
)

// The files of a fleet directory and of each node's subdirectory.
const (
	fleetManifestFile        = "fleet.json"
	authorityCertificateFile = "ca.pem"
	authorityKeyFile         = "ca-key.pem"
	nodeConfigFile           = "coppice.toml"
	nodeCertificateFile      = "certificate.pem"
	nodeKeyFile              = "key.pem"
	nodeTokenFile            = "token"
	nodeDataDirectory        = "data"
)

// fleetDirectory holds a fleet's certificate authority, its manifest (the exported fields) and a subdirectory per node.
type fleetDirectory struct {
	Databases  []string      `json:"databases"`
	Servers    []fleetServer `json:"servers"`
	ShardCount int           `json:"shard_count,omitzero"`
	// RevokedNames lists the servers that a hub has last called revoked.
	RevokedNames []string `json:"revoked,omitempty"`

	path      string
	authority *certificate.Authority
	// formerHubs is set while a fleet is converted. The new hubs copy the credentials from those.
	formerHubs []fleetServer
	// formerRevsLimit is that of the hub which converts the fleet, or 0. The new hubs need it before they merge its documents.
	formerRevsLimit int
	// hubDatabases, unless nil, extends Databases by those that only the running hubs name.
	hubDatabases []string
}

type fleetServer struct {
	Name    string    `json:"name"`
	Role    auth.Role `json:"role"`
	Address string    `json:"address"`
	placement
	// CertificatePEM keeps the public key for renewals after the server's directory has been moved.
	CertificatePEM string `json:"certificate,omitzero"`
}

func (s fleetServer) getURL() *url.URL { return &url.URL{Scheme: "https", Host: s.Address} }

func (n listedNode) describeServer() fleetServer {
	return fleetServer{Name: n.Name, Role: n.Role, Address: n.address, placement: n.placement}
}

func loadFleetDirectory(path string) (*fleetDirectory, error) {
	fleet := &fleetDirectory{path: path}
	contents := map[string][]byte{}
	var err error
	for _, name := range []string{fleetManifestFile, authorityCertificateFile, authorityKeyFile} {
		if contents[name], err = os.ReadFile(filepath.Join(path, name)); err != nil {
			return nil, newExitError(exitUsage, "%s was not made by `coppice fleet init`: %w", path, err)
		}
	}
	if json.Unmarshal(contents[fleetManifestFile], fleet) != nil || len(fleet.Databases) == 0 {
		return nil, newExitError(exitUsage, "%s is damaged", filepath.Join(path, fleetManifestFile))
	}
	fleet.authority, err = certificate.LoadAuthority(certificate.Pair{CertificatePEM: contents[authorityCertificateFile], KeyPEM: contents[authorityKeyFile]})
	return fleet, err
}

func (f *fleetDirectory) createAuthority() (err error) {
	if f.authority, err = certificate.NewAuthority("Coppice fleet CA"); err != nil {
		return err
	}
	return errors.Join(
		privatefile.Write(filepath.Join(f.path, authorityCertificateFile), f.authority.CertificatePEM),
		privatefile.Write(filepath.Join(f.path, authorityKeyFile), f.authority.KeyPEM))
}

// addNodes validates new nodes and adds their servers and databases to the manifest, in memory.
func (f *fleetDirectory) addNodes(nodes []listedNode) error {
	// Names are compared without case, as some file systems do.
	usedNames := map[string]bool{fleetManifestFile: true, authorityCertificateFile: true, authorityKeyFile: true}
	for _, node := range nodes {
		_, err := os.Lstat(filepath.Join(f.path, node.Name))
		if err == nil || usedNames[strings.ToLower(node.Name)] || f.findServer(node.Name) != nil {
			return fmt.Errorf("the name %q is already in use in %s; to replace that node, revoke its credential and remove its directory", node.Name, f.path)
		}
		usedNames[strings.ToLower(node.Name)] = true
		for database, grant := range node.Grants {
			if len(grant.Read) == 0 && !node.IsGateway {
				return fmt.Errorf("%s %q reads no channel of %q, so it has no subscription", node.Role, node.Name, database)
			}
			if !slices.Contains(f.Databases, database) {
				f.Databases = append(f.Databases, database)
			}
		}
		if node.Role == auth.RoleTablet {
			if node.address != "" {
				return fmt.Errorf("tablet %q has the address %q, but only a node with the role hub or depot has one", node.Name, node.address)
			}
			continue
		}
		host, port, err := net.SplitHostPort(node.address)
		if portNumber, _ := strconv.ParseUint(port, 10, 32); err != nil || host == "" || portNumber < 1 || portNumber > 65535 {
			return fmt.Errorf("%s %q has the address %q, expected HOST:PORT", node.Role, node.Name, node.address)
		}
		if slices.ContainsFunc(f.Servers, func(server fleetServer) bool { return server.Address == node.address }) {
			return fmt.Errorf("%s %q has the address %q of another server; to replace that server, revoke its credential", node.Role, node.Name, node.address)
		}
		f.Servers = append(f.Servers, node.describeServer())
	}
	for _, node := range nodes {
		for _, name := range node.upstreams {
			if name == node.Name || node.Role == auth.RoleHub || f.findServer(name) == nil {
				return fmt.Errorf("%s %q cannot have the upstream %q: a depot or a tablet names another hub or depot", node.Role, node.Name, name)
			} else if f.isRevoked(name) {
				return fmt.Errorf("%s %q cannot have the upstream %q, whose credential was revoked", node.Role, node.Name, name)
			}
		}
	}
	return nil
}

func (f *fleetDirectory) findServer(name string) *fleetServer {
	if index := slices.IndexFunc(f.Servers, func(server fleetServer) bool { return server.Name == name }); index >= 0 {
		return &f.Servers[index]
	}
	return nil
}

// writeNodes writes the directory of each node, whose token is at the same index of issued, and the manifest.
func (f *fleetDirectory) writeNodes(nodes []listedNode, issued []auth.IssuedCredential) error {
	for index, node := range nodes {
		directory := filepath.Join(f.path, node.Name)
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
		settings := f.buildConfig(node, index)
		err := errors.Join(
			settings.WriteFile(filepath.Join(directory, nodeConfigFile)),
			os.WriteFile(filepath.Join(directory, authorityCertificateFile), f.authority.CertificatePEM, 0o600),
			os.WriteFile(filepath.Join(directory, nodeTokenFile), []byte(issued[index].Token+"\n"), 0o600))
		if err == nil && node.Role != auth.RoleTablet {
			err = f.issueCertificate(f.findServer(node.Name))
		}
		if err != nil {
			return err
		}
	}
	return f.writeManifest()
}

func (f *fleetDirectory) writeManifest() error {
	manifest, err := json.Marshal(f, jsontext.Multiline(true))
	if err != nil {
		return err
	}
	return privatefile.Write(filepath.Join(f.path, fleetManifestFile), append(manifest, '\n'))
}

func (f *fleetDirectory) buildConfig(node listedNode, index int) config.Config {
	settings := config.Default()
	settings.Name, settings.Role, settings.Data = node.Name, string(node.Role), nodeDataDirectory
	settings.TLS.CAFile = authorityCertificateFile
	settings.Listen = "127.0.0.1:0" // A tablet publishes its port in its data directory.
	if node.Role != auth.RoleTablet {
		settings.TLS.Certificate, settings.TLS.Key = nodeCertificateFile, nodeKeyFile
		settings.Listen = node.address
		if host, port, _ := net.SplitHostPort(node.address); host != "localhost" && !net.ParseIP(host).IsLoopback() {
			settings.Listen = ":" + port
		}
	}
	serverURLs := f.listServerURLs(node, index)
	if node.Role == auth.RoleHub {
		settings.Links = f.buildHubLinks(serverURLs)
	}
	databases := slices.Sorted(maps.Keys(node.Grants))
	if len(databases) == 0 && len(node.Groups) > 0 {
		// A depot is not ready while a database refuses its credential. Groups without any grant do not tell the database yet.
		if databases = node.groupDatabases; len(databases) == 0 {
			databases = f.Databases
		}
	}
	// A link that names no channels follows the grants, so a hub can move the node without an edit of this file.
	for _, database := range databases {
		settings.Links = append(settings.Links, config.Link{Database: database, Upstreams: serverURLs, FollowGroups: true, TokenFile: nodeTokenFile})
	}
	f.applyShardMap(&settings, node)
	return settings
}

func (f *fleetDirectory) getHubDatabases() []string {
	if f.hubDatabases != nil {
		return f.hubDatabases
	}
	return f.Databases
}

func (f *fleetDirectory) buildHubLinks(peerURLs []string) (links []config.Link) {
	for _, database := range f.getHubDatabases() {
		links = append(links, config.Link{Database: database, Peers: slices.Clone(peerURLs), TokenFile: nodeTokenFile})
	}
	return links
}

// listServerURLs returns the node's own upstreams, then the other hubs, rotated by index to spread first choices.
// In a sharded fleet, the upstreams of its group replace the hubs.
func (f *fleetDirectory) listServerURLs(node listedNode, index int) []string {
	var urls, hubURLs []string
	for _, name := range node.upstreams {
		urls = append(urls, f.findServer(name).getURL().String())
	}
	for _, serverURL := range node.assignedURLs {
		if !slices.Contains(urls, serverURL) {
			urls = append(urls, serverURL)
		}
	}
	for _, server := range f.Servers {
		if f.ShardCount == 0 && server.Role == auth.RoleHub && !f.isRevoked(server.Name) && server.Name != node.Name && !slices.Contains(node.upstreams, server.Name) {
			hubURLs = append(hubURLs, server.getURL().String())
		}
	}
	offset := index % max(1, len(hubURLs))
	return slices.Concat(urls, hubURLs[offset:], hubURLs[:offset])
}
