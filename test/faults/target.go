// Package faults runs skewed load through the HTTP API of real processes while they fail, and records every
// request and reply for package history to check. RunLocal also injects the faults; against a fleet on
// several machines, cmd/faultcheck runs the same load while the operator injects them.
package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/test/faults/history"
)

const (
	database = "orders"
	// privateChannel is in no device's grant.
	privateChannel = "office"
	crewCount      = 3
)

// NodeNames lists the fleet, hubs first.
var NodeNames = []string{"hub-1", "hub-2", "depot-1", "depot-2", "tablet-1", "tablet-2", "tablet-3", "tablet-4", "tablet-5", "tablet-6"}

// deviceList is the input of `coppice fleet init`; the verbs take the depots' addresses. Tablets 4 to 6 may
// reassign documents, and tablet-6 roams to a depot that does not hold its channel.
const deviceList = `name,role,address,upstream,read,write
depot-1,depot,%s,,depot-1 crew-1 crew-2,*
depot-2,depot,%s,,depot-2 crew-3,*
tablet-1,tablet,,depot-1,crew-1,crew-1 depot-1
tablet-2,tablet,,depot-1,crew-2,crew-2 depot-1
tablet-3,tablet,,depot-2,crew-3,crew-3 depot-2
tablet-4,tablet,,,crew-1,crew-1 crew-2 crew-3 depot-1 depot-2
tablet-5,tablet,,depot-1,crew-2,crew-1 crew-2 crew-3 depot-1 depot-2
tablet-6,tablet,,depot-2 depot-1,crew-3,crew-1 crew-2 crew-3 depot-1 depot-2
stolen,tablet,,,crew-1,crew-1
`

// stolenDevice has a credential, which the load revokes, and no process.
const stolenDevice = "stolen"

// listCrewChannels returns the channels of a document that is assigned to a crew.
func listCrewChannels(crewIndex int) []string {
	return []string{fmt.Sprintf("crew-%d", crewIndex+1), fmt.Sprintf("depot-%d", crewIndex/2+1)}
}

// Target tells the load how to reach a fleet. It holds secrets.
type Target struct {
	AdminPassword string
	CAFile        string
	Nodes         []TargetNode
	Devices       []Device
}

// TargetNode is one process of the fleet.
type TargetNode struct {
	history.Node
	// ProcessName differs from Name on a hub of a sharded fleet, whose region the checker treats as one node.
	ProcessName, Role, URL string
	// CanReassign is set if the node's write grant covers every crew.
	CanReassign bool
}

// Device is a tablet's credential, with which the load also calls servers directly.
type Device struct {
	history.Credential
	Token string
}

// CLI runs `coppice arguments...` with input on its standard input.
type CLI func(input string, arguments ...string) error

// GenerateFleet runs `coppice fleet init directory`, and returns the configuration of each node.
// addresses has the HOST:PORT of each of NodeNames.
func GenerateFleet(runCLI CLI, directory, adminPassword string, addresses []string) (*Target, []config.Config, error) {
	if len(addresses) != len(NodeNames) {
		return nil, nil, fmt.Errorf("got %d addresses, expected one for each of %v", len(addresses), NodeNames)
	}
	plan := fleetPlan{NodeNames, fmt.Sprintf(deviceList, addresses[2], addresses[3]), []string{"--hub", addresses[0], "--hub", addresses[1]}}
	return plan.generateFleet(runCLI, directory, adminPassword, addresses)
}

// A fleetPlan is the input of `coppice fleet init`. nodeNames lists each node after its upstreams.
type fleetPlan struct {
	nodeNames  []string
	deviceList string
	flags      []string
}

func (p fleetPlan) generateFleet(runCLI CLI, directory, adminPassword string, addresses []string) (*Target, []config.Config, error) {
	if err := runCLI(p.deviceList, append([]string{"fleet", "init", directory, "--database", database, "--list", "-"}, p.flags...)...); err != nil {
		return nil, nil, err
	}
	target := &Target{AdminPassword: adminPassword, CAFile: filepath.Join(directory, "ca.pem")}
	channelsByName := map[string][]string{}
	for _, line := range strings.Split(strings.TrimSpace(p.deviceList), "\n") {
		columns := strings.Split(line, ",")
		if channelsByName[columns[0]] = strings.Fields(columns[4]); columns[1] == "tablet" {
			token, err := os.ReadFile(filepath.Join(directory, columns[0], "token"))
			if err != nil {
				return nil, nil, err
			}
			credential := history.Credential{Name: columns[0], Read: strings.Fields(columns[4]), Write: strings.Fields(columns[5])}
			target.Devices = append(target.Devices, Device{credential, strings.TrimSpace(string(token))})
		}
	}
	var configs []config.Config
	for index, name := range p.nodeNames {
		settings, err := LoadConfig(filepath.Join(directory, name, "coppice.toml"))
		if err != nil {
			return nil, nil, err
		}
		link := &settings.Links[0]
		settings.Admin.Password, link.RevsLimit = adminPassword, 2+index%4
		node := TargetNode{Node: history.Node{Name: name, Channels: channelsByName[name]}, ProcessName: name, Role: settings.Role, URL: "https://" + addresses[index], CanReassign: true}
		if node.Role == "tablet" {
			// A tablet has no certificate, so the load reaches it over plain HTTP.
			settings.Listen, settings.TLS.ProxyTerminated = addresses[index], true
			node.URL, node.CanReassign = "http://"+addresses[index], len(target.findDevice(name).Write) > crewCount
		}
		if settings.Shards.Count > 0 {
			describeShardedServer(&node, &settings)
		}
		for _, url := range slices.Concat(link.Upstreams, link.Peers) {
			serverIndex := slices.Index(addresses, strings.TrimPrefix(url, "https://"))
			if strings.HasPrefix(p.nodeNames[serverIndex], "hub") || slices.Contains(target.Nodes[serverIndex].Channels, node.Channels[0]) {
				node.Servers = append(node.Servers, p.nodeNames[serverIndex])
			} else {
				target.Nodes[serverIndex].ForwardsForeignDocuments = true
			}
		}
		target.Nodes, configs = append(target.Nodes, node), append(configs, settings)
	}
	return target, configs, nil
}

func (t *Target) findDevice(name string) Device {
	return t.Devices[slices.IndexFunc(t.Devices, func(device Device) bool { return device.Name == name })]
}

// LoadConfig reads the configuration file at path, and no environment variable.
func LoadConfig(path string) (config.Config, error) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	config.AddFlags(flags)
	if err := flags.Set("config", path); err != nil {
		return config.Config{}, err
	}
	return config.Load(flags, func(string) string { return "" })
}
