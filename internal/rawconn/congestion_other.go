//go:build !linux

package rawconn

import "net"

// SelectBBR does nothing, because only Linux offers BBR for each socket.
func SelectBBR(net.Conn) {}
