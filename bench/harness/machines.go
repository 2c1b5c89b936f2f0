package harness

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/packetnet"
)

const joinTimeout = 2 * time.Minute

// MachineGroup is the machines that run one command together. The first run a hub each, and the others
// share the tablets. They advance in step, by exchanging values through machine 0. A group without
// addresses is one machine that runs everything.
type MachineGroup struct {
	Addresses []string
	Index     int
	// HasExternalServers gives every machine tablets. Machine 0 then drives and measures all servers.
	HasExternalServers bool
	// peers has, on machine 0, every other machine, and on those machine 0.
	peers []machinePeer
}

type machinePeer struct {
	net.Conn
	decoder *json.Decoder
}

// DeclareFlags adds -machines and -machine.
func (g *MachineGroup) DeclareFlags(flags *flag.FlagSet) {
	flags.Func("machines", "comma-separated host:port `addresses` (TCP and UDP) of the machines that run this command together:\n"+
		"one for each hub, then at least one for tablets; machine 0 prints the results", func(list string) error {
		g.Addresses = strings.Split(list, ",")
		return nil
	})
	flags.IntVar(&g.Index, "machine", 0, "`index` of this machine in -machines")
}

func (g *MachineGroup) IsSingle() bool { return len(g.Addresses) == 0 }

func (g *MachineGroup) RunsHub(hub int) bool {
	if g.HasExternalServers {
		hub = 0
	}
	return g.IsSingle() || g.Index == hub
}

func (g *MachineGroup) countHubMachines(hubCount int) int {
	if g.HasExternalServers {
		return 0
	}
	return hubCount
}

// RunsShare reports whether this machine runs the crew or the transfer with the given index.
func (g *MachineGroup) RunsShare(index, hubCount int) bool {
	hubCount = g.countHubMachines(hubCount)
	return g.IsSingle() || g.Index == hubCount+index%(len(g.Addresses)-hubCount)
}

func (g *MachineGroup) GetNetworkOptions(seed uint64) packetnet.Options {
	return packetnet.Options{Machines: g.Addresses, MachineIndex: g.Index, Seed: seed}
}

// Join connects the machines until ctx ends. A machine that leaves makes the others' next exchange fail.
func (g *MachineGroup) Join(ctx context.Context, hubCount int) error {
	if g.IsSingle() {
		return nil
	}
	if hubCount = g.countHubMachines(hubCount); len(g.Addresses) <= hubCount || g.Index < 0 || g.Index >= len(g.Addresses) {
		return fmt.Errorf("-machine is %d of %d machines, expected an index below a count above the hub count, %d", g.Index, len(g.Addresses), hubCount)
	}
	addPeer := func(connection net.Conn, err error) error {
		if err == nil {
			context.AfterFunc(ctx, func() { _ = connection.Close() })
			g.peers = append(g.peers, machinePeer{connection, json.NewDecoder(connection)})
		}
		return err
	}
	joining, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	if g.Index > 0 {
		return cluster.WaitUntil(joining, func() error { return addPeer(new(net.Dialer).DialContext(joining, "tcp4", g.Addresses[0])) })
	}
	address, err := net.ResolveTCPAddr("tcp4", g.Addresses[0])
	if err != nil {
		return err
	}
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(packetnet.ComputeListenAddress(address.AddrPort())))
	if err != nil {
		return err
	}
	context.AfterFunc(joining, func() { _ = listener.Close() })
	for len(g.peers) < len(g.Addresses)-1 {
		if err := addPeer(listener.Accept()); err != nil {
			return fmt.Errorf("%d of %d machines joined within %v: %w", 1+len(g.peers), len(g.Addresses), joinTimeout, err)
		}
	}
	return nil
}

// ExchangeValues returns, once every machine has called it, their values, with that of machine 0 first.
func ExchangeValues[T any](g *MachineGroup, value T) (values []T, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("another machine failed, and has printed why: %w", err)
		}
	}()
	if g.Index > 0 && !g.IsSingle() {
		if err := json.NewEncoder(g.peers[0]).Encode(value); err != nil {
			return nil, err
		}
		err := g.peers[0].decoder.Decode(&values)
		return values, err
	}
	values = append([]T{value}, make([]T, len(g.peers))...)
	for index, peer := range g.peers {
		if err := peer.decoder.Decode(&values[1+index]); err != nil {
			return nil, err
		}
	}
	for _, peer := range g.peers {
		err = errors.Join(err, json.NewEncoder(peer).Encode(values))
	}
	return values, err
}

// WaitForAll returns once every machine has called it.
func (g *MachineGroup) WaitForAll() error {
	_, err := ExchangeValues(g, struct{}{})
	return err
}

// MergeReports returns the sum of every machine's report.
func (g *MachineGroup) MergeReports(report Report) (total Report, err error) {
	reports, err := ExchangeValues(g, report)
	if err != nil {
		return report, err
	}
	for _, report := range reports {
		total.Add(report)
	}
	return total, nil
}

// ShareSecrets creates secrets for hosts, and replaces them with those of machine 0.
func (g *MachineGroup) ShareSecrets(directory string, hosts []string) (Secrets, error) {
	err := CreateSecrets(directory, hosts)
	entries, readErr := os.ReadDir(directory)
	if err := errors.Join(err, readErr); err != nil {
		return Secrets{}, err
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		content, err := os.ReadFile(path)
		if err != nil {
			return Secrets{}, err
		}
		contents, err := ExchangeValues(g, content)
		if err == nil {
			err = os.WriteFile(path, contents[0], 0o600)
		}
		if err != nil {
			return Secrets{}, err
		}
	}
	return LoadSecrets(directory)
}

// Printf prints on machine 0 only.
func (g *MachineGroup) Printf(format string, arguments ...any) {
	if g.Index == 0 {
		fmt.Printf(format, arguments...)
	}
}
