package server

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"

	"github.com/portmere/coppice/internal/handover"
)

const noQUICWarning = "cannot serve QUIC; sync uses TCP alone, which is slower on cellular links"

// maxWaitingCountForQUIC is the queue for set-up slots at which a server stops accepting QUIC. A QUIC
// handshake takes no slot, so in a burst its client must wait for one on TCP.
const maxWaitingCountForQUIC = 16

// openQUICEndpoint binds the UDP port with the number and the host of address.
func openQUICEndpoint(address *net.TCPAddr, certificate *tls.Certificate, dataDirectory string) (*handover.Endpoint, error) {
	// The reset key survives a restart, and differs between servers that share a certificate.
	privateKey, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return nil, err
	}
	hostName, _ := os.Hostname()
	resetKey := sha256.Sum256(fmt.Appendf(privateKey, "stateless reset %q %q %q", hostName, address, dataDirectory))
	socket, err := net.ListenUDP("udp", (*net.UDPAddr)(address))
	if err != nil {
		return nil, err
	}
	// quic-go would write an unstructured line to the log; packaging/sysctl.conf raises the limit.
	_ = os.Setenv("QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING", "true")
	return handover.NewEndpoint(socket, resetKey), nil
}

// hasCapacityForQUIC is false near maxConnections, because a client on QUIC briefly has two connections.
func (l *connectionLimits) hasCapacityForQUIC() bool {
	return l.openCount.Load() < l.maxConnections*9/10-1 && l.waitingCount.Load() < maxWaitingCountForQUIC
}
