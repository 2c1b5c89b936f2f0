package packetnet

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/require"
)

// startHosts returns a client and a server that are on two machines of one network.
func startHosts(t *testing.T) (client, server *Host) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	var machines []string
	for range 2 {
		address, release, err := cluster.ReserveAddress()
		require.NoError(t, err)
		t.Cleanup(release)
		machines = append(machines, address)
	}
	var hosts [2]*Host
	for index := range hosts {
		network, err := New(Options{Machines: machines, MachineIndex: index})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, network.Close()) })
		hosts[index], err = network.AddHost(0, "cubic")
		require.NoError(t, err)
	}
	return hosts[0], hosts[1]
}

func connectHosts(t *testing.T, client, server *Host) (dialled, accepted net.Conn) {
	t.Helper()
	listener, err := server.Listen(0)
	require.NoError(t, err)
	defer listener.Close()
	dialled, err = client.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialled.Close(), accepted.Close() })
	return dialled, accepted
}

func TestTCPBytesExcludeRetransmissions(t *testing.T) {
	client, server := startHosts(t)
	client.SetProfile(Profile{RoundTrip: 10 * time.Millisecond, MegabitsPerSecond: 50, LossFraction: 0.05})
	dialled, accepted := connectHosts(t, client, server)
	content := bytes.Repeat([]byte("0123456789"), 30_000)
	go func() { _, _ = accepted.Write(content); _ = accepted.Close() }()
	received, err := io.ReadAll(dialled)
	require.NoError(t, err)
	counters := client.TakeCounters()
	// A full segment has 1,448 bytes of payload.
	if minimumPacketCount := int64(len(content))/1448 + 5; !bytes.Equal(received, content) || counters.Down.TCPBytes != int64(len(content)) ||
		counters.Up.TCPBytes != 0 || counters.Down.PacketCount < minimumPacketCount || counters.FlowCount != 1 {
		t.Errorf("received %d bytes with counters %+v, expected %d bytes in at least %d packets of one flow", len(received), counters, len(content), minimumPacketCount)
	}
}

func TestConnectionsStartWithTheHostsCongestionControl(t *testing.T) {
	client, server := startHosts(t)
	dialled, accepted := connectHosts(t, client, server)
	for _, connection := range []net.Conn{dialled, accepted} {
		raw, err := connection.(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		require.NoError(t, raw.Control(func(descriptor uintptr) {
			if name, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name != "cubic" {
				t.Errorf("congestion control = %q with error %v, expected cubic", name, err)
			}
		}))
	}
}

func TestUDPIsDeliveredAndCounted(t *testing.T) {
	client, server := startHosts(t)
	address := netip.AddrPortFrom(server.Address, 7)
	var socket *net.UDPConn
	require.NoError(t, server.Run(func() (err error) { socket, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address)); return err }))
	defer socket.Close()
	connection, err := client.DialContext(t.Context(), "udp", address.String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Write(make([]byte, 1472))
	require.NoError(t, err)
	length, err := socket.Read(make([]byte, mtu))
	require.NoError(t, err)
	if volume := client.TakeCounters().Up; length != 1472 || volume != (Volume{PacketCount: 1, IPBytes: mtu, UDPBytes: 1472}) {
		t.Errorf("received %d bytes with volume %+v, expected 1472 in one full packet", length, volume)
	}
}

func TestBreakEndsCurrentFlowsOnly(t *testing.T) {
	for isSilent, expectedErr := range map[bool]error{false: syscall.ECONNRESET, true: os.ErrDeadlineExceeded} {
		client, server := startHosts(t)
		dialled, accepted := connectHosts(t, client, server)
		client.SetProfile(Profile{HasSilentBreaks: isSilent})
		client.link.breakFlows()
		for _, connection := range []net.Conn{dialled, accepted} {
			if isSilent {
				_, err := connection.Write([]byte("x"))
				require.NoError(t, errors.Join(err, dialled.SetReadDeadline(time.Now().Add(300*time.Millisecond)), accepted.SetReadDeadline(time.Now().Add(300*time.Millisecond))))
			}
			if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, expectedErr) {
				t.Errorf("Read after a break with HasSilentBreaks=%t returned %v, expected %v", isSilent, err, expectedErr)
			}
		}
		connectHosts(t, client, server)
	}
}

func TestDetachedHostHasNoRoute(t *testing.T) {
	client, server := startHosts(t)
	require.NoError(t, client.Detach())
	if _, err := client.DialContext(t.Context(), "tcp", netip.AddrPortFrom(server.Address, 7).String()); !errors.Is(err, syscall.ENETUNREACH) {
		t.Errorf("DialContext returned %v, expected %v", err, syscall.ENETUNREACH)
	}
	require.NoError(t, client.Attach())
	connectHosts(t, client, server)
}
