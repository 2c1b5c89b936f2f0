package rawconn

import (
	"net"

	"golang.org/x/sys/unix"
)

const maxUnsentBytes = 32 << 10

// LimitUnsentBytes makes a Write on a TCP socket return as the peer reads. Linux otherwise wakes a writer only
// when a third of a buffer of megabytes is free, so that a slow reader looks stalled.
func LimitUnsentBytes(conn net.Conn) {
	controlSocket(conn, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
}

// controlSocket does nothing unless conn is an open TCP socket.
func controlSocket(conn net.Conn, control func(descriptor int)) {
	if tcpConnection, isTCP := conn.(*net.TCPConn); isTCP {
		if socket, err := tcpConnection.SyscallConn(); err == nil {
			_ = socket.Control(func(descriptor uintptr) { control(int(descriptor)) })
		}
	}
}
