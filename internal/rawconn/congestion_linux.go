package rawconn

import (
	"net"

	"golang.org/x/sys/unix"
)

// SelectBBR switches a connected TCP socket to BBR, which does not take random loss for congestion.
// If the kernel lacks or forbids BBR, conn keeps its algorithm. A listener's choice would not do,
// because a route's algorithm overrides it. See journal/transport.md.
func SelectBBR(conn net.Conn) {
	controlSocket(conn, func(descriptor int) {
		_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
}
