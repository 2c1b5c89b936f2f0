package handover

import (
	"bytes"
	"net"
	"sync/atomic"
	"time"
)

// The client's Finished and its request have no later packet to expose their loss, which would cost
// three round trips. So the first datagrams after the server's first one are sent twice.
const (
	duplicatedDatagramCount = 4
	// duplicateDelay lets the originals go first.
	duplicateDelay = 10 * time.Millisecond
)

// clientSocket is a connected UDP socket as a net.PacketConn. Being connected, it reports a closed port.
type clientSocket struct {
	net.Conn
	hasReceived    atomic.Bool
	duplicateCount atomic.Int64
}

func (s *clientSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	count, err := s.Read(buffer)
	s.hasReceived.Store(true)
	return count, s.RemoteAddr(), err
}

func (s *clientSocket) WriteTo(datagram []byte, _ net.Addr) (int, error) {
	if s.hasReceived.Load() && s.duplicateCount.Add(1) <= duplicatedDatagramCount {
		duplicate := bytes.Clone(datagram)
		time.AfterFunc(duplicateDelay, func() { _, _ = s.Write(duplicate) })
	}
	return s.Write(datagram)
}

// SetReadBuffer and SetWriteBuffer keep the system's default, which suffices for one short transfer.
func (*clientSocket) SetReadBuffer(int) error  { return nil }
func (*clientSocket) SetWriteBuffer(int) error { return nil }
