//go:build !linux

package rawconn

import "net"

// LimitUnsentBytes does nothing, because only Linux is known to need it.
func LimitUnsentBytes(net.Conn) {}
