// Package packetnet emulates an IPv4 network for unmodified programs. Each host is a network
// namespace whose only route is a TUN device with an MTU of 1500, so the kernel's own TCP and any
// protocol on UDP see delay, loss and a bottleneck. A network may span machines, which exchange its
// packets in UDP datagrams. It needs Linux, iproute2 and root, and changes nothing outside its namespaces.
package packetnet

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
)

const (
	mtu                 = 1500
	maximumMachineCount = 255
	tunnelBufferBytes   = 32 << 20
)

// Options say which machines share a network. The zero value is a network on one machine.
type Options struct {
	// Machines has the host:port address of each machine's tunnel, in the same order everywhere.
	Machines     []string
	MachineIndex int
	// Seed determines which packets each link loses, and when it breaks.
	Seed uint64
}

// Network routes packets between hosts, and drops those for any other address.
type Network struct {
	options  Options
	tunnel   *net.UDPConn
	machines []netip.AddrPort
	// hosts maps a netip.Addr to the *Host on this machine.
	hosts sync.Map
}

// New returns a network without hosts.
func New(options Options) (*Network, error) {
	n := &Network{options: options}
	if len(options.Machines) == 0 {
		return n, nil
	}
	if options.MachineIndex < 0 || options.MachineIndex >= len(options.Machines) || len(options.Machines) > maximumMachineCount {
		return nil, fmt.Errorf("machine index is %d of %d machines, expected an index below a count of at most %d",
			options.MachineIndex, len(options.Machines), maximumMachineCount)
	}
	for _, machine := range options.Machines {
		address, err := net.ResolveUDPAddr("udp4", machine)
		if err != nil {
			return nil, err
		}
		n.machines = append(n.machines, netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port()))
	}
	var err error
	if n.tunnel, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(ComputeListenAddress(n.machines[options.MachineIndex]))); err != nil {
		return nil, err
	}
	if err := setBufferBytes(n.tunnel, tunnelBufferBytes); err != nil {
		return nil, errors.Join(err, n.tunnel.Close())
	}
	go readPackets(n.tunnel, n.deliverLocally)
	return n, nil
}

// ComputeListenAddress returns address if it is on loopback, and otherwise its port on every interface.
func ComputeListenAddress(address netip.AddrPort) netip.AddrPort {
	if address.Addr().IsLoopback() {
		return address
	}
	return netip.AddrPortFrom(netip.IPv4Unspecified(), address.Port())
}

// ComputeAddress returns the address of a machine's host. It has a meaning only inside the network.
func ComputeAddress(machineIndex, hostIndex int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(machineIndex), byte((hostIndex + 1) >> 8), byte(hostIndex + 1)})
}

// Close removes the hosts of this machine.
func (n *Network) Close() (err error) {
	for _, host := range n.hosts.Range {
		err = errors.Join(err, host.(*Host).close())
	}
	if n.tunnel != nil {
		err = errors.Join(err, n.tunnel.Close())
	}
	return err
}

// routePacket forwards a packet that has left its sender's link.
func (n *Network) routePacket(p packet) {
	machineIndex := int(p.getDestination().Addr().As4()[1])
	if machineIndex == n.options.MachineIndex {
		n.deliverLocally(p)
	} else if machineIndex < len(n.machines) {
		_, _ = n.tunnel.WriteToUDPAddrPort(p, n.machines[machineIndex]) // a failure is packet loss
	}
}

func (n *Network) deliverLocally(p packet) {
	if host, ok := n.hosts.Load(p.getDestination().Addr()); ok {
		host.(*Host).link.sendPacket(downstream, p)
	}
}

// readPackets calls handle with each TCP or UDP packet, which is valid during the call, until source is closed.
func readPackets(source interface{ Read([]byte) (int, error) }, handle func(packet)) {
	buffer := make([]byte, mtu)
	for {
		length, err := source.Read(buffer)
		if err != nil {
			return
		}
		if p := packet(buffer[:length]); p.isValid() {
			handle(p)
		}
	}
}
