//go:build !linux

package cluster

import (
	"net"
	"syscall"
)

func newProcessAttributes() *syscall.SysProcAttr { return nil }

// ReserveAddress returns a loopback port that is free now. Only Linux can hold it for the node.
func ReserveAddress() (address string, release func(), err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", nil, err
	}
	return listener.Addr().String(), func() {}, listener.Close()
}
