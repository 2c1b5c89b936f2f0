package packetnet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
)

const deviceName = "link0"

// Host is a network namespace with one address and one link. Its methods are safe for concurrent use.
type Host struct {
	Address netip.Addr

	congestionControl string
	namespace, device *os.File
	link              *link
}

// AddHost creates the host with the address ComputeAddress(MachineIndex, hostIndex) and an unshaped
// link. Each of its TCP connections starts with congestionControl, such as "cubic" or "bbr".
//
// The algorithm is an attribute of the host's route, because a namespace's own default is limited to
// the machine's net.ipv4.tcp_allowed_congestion_control. So a program can select another one on a
// connected socket, but not on a listener or before it connects.
func (n *Network) AddHost(hostIndex int, congestionControl string) (*Host, error) {
	h := &Host{Address: ComputeAddress(n.options.MachineIndex, hostIndex), congestionControl: congestionControl}
	var err error
	if h.namespace, h.device, err = createNamespace(); err != nil {
		return nil, fmt.Errorf("create a network namespace with a TUN device, which needs root: %w", err)
	}
	random := rand.New(rand.NewPCG(n.options.Seed, uint64(n.options.MachineIndex)<<32|uint64(hostIndex)))
	h.link = newLink(random, n.routePacket, func(p packet) { _, _ = h.device.Write(p) }) // fails while the host is detached
	if err := h.Attach(); err != nil {
		return nil, errors.Join(err, h.close())
	}
	n.hosts.Store(h.Address, h)
	go readPackets(h.device, func(p packet) { h.link.sendPacket(upstream, p) })
	return h, nil
}

func (h *Host) close() error {
	h.link.close()
	return errors.Join(h.device.Close(), h.namespace.Close())
}

// Attach gives a detached host its address and its default route.
func (h *Host) Attach() error {
	return h.runIPCommands("link set lo up", fmt.Sprintf("link set %s up mtu %d txqueuelen 10000", deviceName, mtu),
		fmt.Sprintf("address add %s/32 dev %s", h.Address, deviceName),
		fmt.Sprintf("route add default dev %s congctl %s", deviceName, h.congestionControl))
}

// Detach removes the host's address and route, so that dialling fails locally.
func (h *Host) Detach() error {
	return h.runIPCommands("address flush dev "+deviceName, "link set "+deviceName+" down")
}

func (h *Host) runIPCommands(lines ...string) error {
	return h.Run(func() error {
		command := exec.Command("ip", "-batch", "-")
		command.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("run ip commands %q: %w: %s", lines, err, output)
		}
		return nil
	})
}

// Run calls function on a thread in the host's namespace. Sockets that it creates stay there.
func (h *Host) Run(function func() error) error { return runInNamespace(h.namespace, function) }

// BuildCommandPrefix returns the command that starts a program on the host.
func (h *Host) BuildCommandPrefix() []string {
	return []string{"nsenter", fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), h.namespace.Fd())}
}

// DialContext connects from the host. The address must be numeric.
func (h *Host) DialContext(ctx context.Context, network, address string) (connection net.Conn, err error) {
	err = h.Run(func() error { connection, err = new(net.Dialer).DialContext(ctx, network, address); return err })
	return connection, err
}

// Listen accepts TCP connections to a port of the host's address.
func (h *Host) Listen(port uint16) (listener net.Listener, err error) {
	err = h.Run(func() error {
		listener, err = net.Listen("tcp", netip.AddrPortFrom(h.Address, port).String())
		return err
	})
	return listener, err
}

// SetProfile shapes the packets that enter the host's link from now on.
func (h *Host) SetProfile(profile Profile) { h.link.setProfile(profile) }

// SetSilent makes the link drop every packet, or stop doing so. Neither end is notified.
func (h *Host) SetSilent(isSilent bool) {
	h.link.mutex.Lock()
	defer h.link.mutex.Unlock()
	h.link.isSilent = isSilent
}

// TakeCounters returns the link's counters and resets them.
func (h *Host) TakeCounters() Counters {
	h.link.mutex.Lock()
	defer h.link.mutex.Unlock()
	counters := h.link.counters
	h.link.counters = Counters{}
	return counters
}
