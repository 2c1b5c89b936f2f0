//go:build !linux

package packetnet

import (
	"errors"
	"net"
	"os"
)

func runInNamespace(*os.File, func() error) error { return errors.ErrUnsupported }

func createNamespace() (namespace, device *os.File, err error) {
	return nil, nil, errors.ErrUnsupported
}

func setBufferBytes(*net.UDPConn, int) error { return errors.ErrUnsupported }
