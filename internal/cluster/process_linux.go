package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
)

// newProcessAttributes keeps terminal signals from the node, and has the kernel
// kill it with its parent even while it is paused.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// ReserveAddress binds a loopback port without listening. No other reservation then gets the port,
// the node can bind it (both sockets have SO_REUSEADDR), and connections are refused while the node
// is down. The port is below the default ephemeral range, so no client takes the UDP port of that number.
func ReserveAddress() (address string, release func(), err error) {
	const firstPort, firstEphemeralPort, maxAttemptCount = 10000, 32768, 1000
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", nil, err
	}
	release = sync.OnceFunc(func() { _ = syscall.Close(socket) })
	bound := &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}
	for range maxAttemptCount {
		bound.Port = firstPort + rand.IntN(firstEphemeralPort-firstPort)
		if err = syscall.Bind(socket, bound); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	if err == nil { // Set before the bind, the option would let two reservations share a port.
		err = syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	}
	if err != nil {
		release()
		return "", nil, err
	}
	return fmt.Sprintf("127.0.0.1:%d", bound.Port), release, nil
}
