package harness

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"github.com/portmere/coppice/internal/certificate"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/test/packetnet"
	"github.com/portmere/coppice/test/workload"
)

const adminUser = "admin"

// Secrets are the TLS files and the administrator's password that all nodes of a benchmark share.
type Secrets struct {
	TLS      config.TLS
	Password string
}

// CreateSecrets writes a new authority, a certificate for loopback and hosts, and a password into directory.
func CreateSecrets(directory string, hosts []string) error {
	authority, err := certificate.NewAuthority("Coppice benchmark")
	if err != nil {
		return err
	}
	// Package cluster reaches a node at its listening address, which for a hub may be 0.0.0.0.
	pair, err := authority.Issue(append([]string{"127.0.0.1", "0.0.0.0"}, hosts...))
	if err != nil {
		return err
	}
	errs := []error{os.MkdirAll(directory, 0o700)}
	for name, content := range map[string][]byte{
		"ca.pem": authority.CertificatePEM, "server.pem": pair.CertificatePEM, "server.key": pair.KeyPEM, "admin-password": []byte(rand.Text()),
	} {
		errs = append(errs, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	return errors.Join(errs...)
}

// LoadSecrets reads what CreateSecrets wrote.
func LoadSecrets(directory string) (Secrets, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return Secrets{}, err
	}
	password, err := os.ReadFile(filepath.Join(directory, "admin-password"))
	return Secrets{Password: string(password), TLS: config.TLS{
		CAFile: filepath.Join(directory, "ca.pem"), Certificate: filepath.Join(directory, "server.pem"), Key: filepath.Join(directory, "server.key"),
	}}, err
}

// Process locates a running Coppice node.
type Process struct {
	URL string `json:"url"`
	// ProcessID is zero for a node on another machine.
	ProcessID int `json:"pid,omitzero"`
	// Token is a tablet's device credential.
	Token string          `json:"token,omitempty"`
	Host  *packetnet.Host `json:"-"`
	// Groups has the group in which a gateway of an ExternalFleet expects its devices.
	Groups []string `json:"-"`
}

// Manifest lists the processes that one machine runs or uses.
type Manifest struct {
	Crews   []int           `json:"crews"`
	Hubs    []Process       `json:"hubs"`
	Depots  map[int]Process `json:"depots"`
	Tablets map[int]Process `json:"tablets"`
	// ShardHubs is nil unless Hubs are gateways.
	ShardHubs []Process `json:"shard_hubs,omitzero"`
	// Network is nil if the nodes use the machine's own network.
	Network *Network `json:"-"`
}

// Connect returns the Deployment of the manifest's processes. It opens no connection.
func (m Manifest) Connect(fleet workload.Fleet, secrets Secrets) (*Deployment, error) {
	tlsConfig, err := secrets.TLS.LoadClientConfig()
	connect := func(name string, process Process) *Node {
		options := client.Options{URL: process.URL, User: adminUser, Password: secrets.Password, TLS: tlsConfig}
		if m.Network != nil {
			options.DialContext = cmp.Or(process.Host, m.Network.controlHost).DialContext
		}
		nodeClient, clientErr := client.New(options)
		err = errors.Join(err, clientErr)
		return &Node{Client: nodeClient, Name: name, ProcessID: process.ProcessID, Host: process.Host}
	}
	deployment := &Deployment{Fleet: fleet, Crews: m.Crews, Depots: map[int]*Node{}, Tablets: map[int]Tablet{}, Network: m.Network}
	for index, process := range m.Hubs {
		name := FormatHubName(index)
		if m.ShardHubs != nil {
			name = FormatGatewayName(index)
		}
		deployment.Hubs = append(deployment.Hubs, connect(name, process))
	}
	for index, process := range m.ShardHubs {
		deployment.ShardHubs = append(deployment.ShardHubs, connect(FormatHubName(index), process))
	}
	for index, process := range m.Depots {
		deployment.Depots[index] = connect(workload.FormatDepotChannel(index), process)
	}
	for index, process := range m.Tablets {
		deployment.Tablets[index] = &CoppiceTablet{Node: connect(FormatTabletName(index), process), Crew: index / workload.TabletsPerCrew, Token: process.Token}
	}
	return deployment, err
}

// FormatHubName returns the node name of a hub.
func FormatHubName(index int) string { return fmt.Sprintf("hub-%d", index) }

// FormatGatewayName returns the node name of a gateway.
func FormatGatewayName(index int) string { return fmt.Sprintf("gateway-%d", index) }

// ConfigureHub makes hub number index of hubs a TLS server that has all the others as peers.
func ConfigureHub(node *cluster.Node, index int, hubs []Process, secrets Secrets) error {
	link := config.Link{Database: DatabaseName, RevsLimit: workload.RevsLimit}
	for _, peer := range slices.Delete(slices.Clone(hubs), index, index+1) {
		peerURL, err := url.Parse(peer.URL)
		if err != nil {
			return err
		}
		peerURL.User = url.UserPassword(adminUser, secrets.Password)
		link.Peers = append(link.Peers, peerURL.String())
	}
	node.Config.TLS, node.Config.Links = secrets.TLS, []config.Link{link}
	return nil
}

// StartSites issues credentials for the depots and tablets of m.Crews, starts them as processes of
// nodes, and adds them to m. m.Hubs must be running.
func (m *Manifest) StartSites(ctx context.Context, nodes *cluster.Cluster, fleet workload.Fleet, secrets Secrets) error {
	deployment, err := m.Connect(fleet, secrets)
	if err != nil {
		return err
	}
	depots, tablets := map[int]*cluster.Node{}, map[int]*cluster.Node{}
	var credentials []Credential
	for _, crew := range m.Crews {
		depot := fleet.GetDepot(crew)
		crewChannel, depotChannel := workload.FormatCrewChannel(crew), workload.FormatDepotChannel(depot)
		if fleet.DepotCount > 0 {
			if depots[depot] == nil {
				if depots[depot], err = addDepot(nodes, depotChannel, deployment.listUpstreams(crew, false), secrets); err != nil {
					return err
				}
			}
			link := &depots[depot].Config.Links[0]
			link.Channels = append(link.Channels, crewChannel)
		}
		for _, tablet := range deployment.ListTablets(crew) {
			name := FormatTabletName(tablet.Index)
			if tablets[tablet.Index], err = addTablet(nodes, name, secrets); err != nil {
				return err
			}
			credential := NewCredential(name, "tablet", []string{crewChannel}, []string{crewChannel, depotChannel})
			credential.Groups = m.Hubs[fleet.GetCrewHub(crew)].Groups
			credentials = append(credentials, credential)
		}
	}
	for _, depot := range depots {
		credentials = append(credentials, NewCredential(depot.Name, "depot", depot.Config.Links[0].Channels, []string{"*"}))
	}
	issuer := deployment.Hubs[fleet.GetCrewHub(m.Crews[0])]
	if m.ShardHubs != nil {
		issuer = deployment.ShardHubs[0]
	}
	tokens, err := IssueTokens(ctx, issuer, credentials)
	if err != nil {
		return err
	}
	for _, depot := range depots {
		depot.Config.Links[0].Token = tokens[depot.Name]
	}
	hosts, err := m.Network.addSiteHosts(depots, tablets)
	if err != nil {
		return err
	}
	if err := nodes.Start(ctx); err != nil {
		return err
	}
	m.Depots, m.Tablets = map[int]Process{}, map[int]Process{}
	for index, depot := range depots {
		m.Depots[index] = Process{URL: depot.URL(), ProcessID: depot.PID(), Host: hosts[depot]}
	}
	for index, tablet := range tablets {
		m.Tablets[index] = Process{URL: tablet.URL(), ProcessID: tablet.PID(), Token: tokens[tablet.Name], Host: hosts[tablet]}
	}
	return nil
}

func addDepot(nodes *cluster.Cluster, channel string, hubs []*Node, secrets Secrets) (*cluster.Node, error) {
	node, err := nodes.AddNode(channel, "depot")
	if err != nil {
		return nil, err
	}
	link := config.Link{Database: DatabaseName, RevsLimit: workload.RevsLimit, Channels: []string{channel}}
	for _, hub := range hubs {
		link.Upstreams = append(link.Upstreams, hub.URL())
	}
	node.Config.TLS, node.Config.Links = secrets.TLS, []config.Link{link}
	return node, nil
}

func addTablet(nodes *cluster.Cluster, name string, secrets Secrets) (*cluster.Node, error) {
	node, err := nodes.AddNode(name, "tablet")
	if err != nil {
		return nil, err
	}
	node.Config.TLS.CAFile = secrets.TLS.CAFile
	node.Config.Links = []config.Link{{Database: DatabaseName, RevsLimit: workload.RevsLimit}}
	return node, nil
}

// Credential is an element of the body of POST /_credentials.
type Credential struct {
	Name   string                         `json:"name"`
	Role   string                         `json:"role"`
	Grants map[string]map[string][]string `json:"grants"`
	Groups []string                       `json:"groups,omitempty"`
}

// NewCredential returns a credential with grants in DatabaseName.
func NewCredential(name, role string, read, write []string) Credential {
	return Credential{Name: name, Role: role, Grants: map[string]map[string][]string{DatabaseName: {"read": read, "write": write}}}
}

// IssueTokens returns the token of each of credentials, by name.
func IssueTokens(ctx context.Context, hub *Node, credentials []Credential) (map[string]string, error) {
	var response struct {
		Credentials []struct {
			Name  string `json:"name"`
			Token string `json:"token"`
		} `json:"credentials"`
	}
	err := hub.Call(ctx, http.MethodPost, "/_credentials", map[string]any{"credentials": credentials, "replace": true}, &response)
	tokens := map[string]string{}
	for _, issued := range response.Credentials {
		tokens[issued.Name] = issued.Token
	}
	return tokens, err
}
