package packetnet

import (
	"errors"
	"net"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// runOnDisposableThread calls function on a thread that runs no other goroutine afterwards.
func runOnDisposableThread(function func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- function()
	}()
	return <-result
}

func runInNamespace(namespace *os.File, function func() error) error {
	return runOnDisposableThread(func() error {
		if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return function()
	})
}

// createNamespace returns a new network namespace and its TUN device. The kernel removes both once
// the files are closed and no process or socket uses the namespace.
func createNamespace() (namespace, device *os.File, err error) {
	err = runOnDisposableThread(func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return err
		}
		// A connection must not start from the round trip that an earlier one measured on another profile.
		if err := os.WriteFile("/proc/sys/net/ipv4/tcp_no_metrics_save", []byte("1"), 0); err != nil {
			return err
		}
		if device, err = openDevice(); err != nil {
			return err
		}
		if namespace, err = os.Open("/proc/thread-self/ns/net"); err != nil {
			return errors.Join(err, device.Close())
		}
		return nil
	})
	return namespace, device, err
}

func openDevice() (*os.File, error) {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	// The descriptor can be polled only after this call, so it is not opened as an os.File.
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), deviceName), nil
}

// setBufferBytes sizes both buffers of a socket, beyond the limits for unprivileged programs.
func setBufferBytes(connection *net.UDPConn, byteCount int) error {
	raw, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		for _, option := range []int{unix.SO_RCVBUFFORCE, unix.SO_SNDBUFFORCE} {
			err = errors.Join(err, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, option, byteCount))
		}
	})
	return errors.Join(controlErr, err)
}
