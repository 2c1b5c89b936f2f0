package rawconn

import (
	"net"

	"golang.org/x/sys/unix"
)

// SelectBBR switches a connected TCP socket to BBR, which does not take random loss for congestion.
// If the kernel lacks or forbids BBR, conn keeps its algorithm. A listener's choice would not do,
// because a route's algorithm overrides it. See journal/transport.md.
func SelectBBR(conn net.Conn) {
	tcpConnection, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return
	}
	if socket, err := tcpConnection.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		})
	}
}
