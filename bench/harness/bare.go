package harness

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/portmere/coppice/test/packetnet"
)

// A bare transfer is the least that a catch-up on TCP can do: a new connection, a TLS 1.3 handshake,
// and then an upload and a download at the same time. The upload starts with a bareHeader, and the
// server acknowledges its end with one more byte.
type bareHeader struct{ UploadBytes, DownloadBytes int64 }

const (
	barePort = serverPort + 1
	// The TLS handshake's share of each direction's bytes.
	handshakeUploadBytes, handshakeDownloadBytes = 1600, 2000
)

// ServeBareTransfers answers bare transfers on host until ctx ends.
func ServeBareTransfers(ctx context.Context, host *packetnet.Host, secrets Secrets) error {
	certificate, err := tls.LoadX509KeyPair(secrets.TLS.Certificate, secrets.TLS.Key)
	if err != nil {
		return err
	}
	listener, err := host.Listen(barePort)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS13}
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go serveBareTransfer(tls.Server(connection, config))
		}
	}()
	return nil
}

// serveBareTransfer ignores errors, which the client observes.
func serveBareTransfer(connection net.Conn) {
	defer connection.Close()
	var header bareHeader
	if binary.Read(connection, binary.BigEndian, &header) != nil {
		return
	}
	var download sync.WaitGroup
	download.Go(func() { _ = writeZeros(connection, header.DownloadBytes) })
	_, err := io.CopyN(io.Discard, connection, header.UploadBytes)
	download.Wait()
	if err == nil {
		_ = writeZeros(connection, 1)
	}
}

func writeZeros(writer io.Writer, byteCount int64) (err error) {
	var zeros [16 << 10]byte
	for ; byteCount > 0 && err == nil; byteCount -= int64(len(zeros)) {
		_, err = writer.Write(zeros[:min(byteCount, int64(len(zeros)))])
	}
	return err
}

// BareTransfer describes one transfer.
type BareTransfer struct {
	Host   *packetnet.Host
	Server netip.Addr
	// Model has the class, the scheduled time and the payload bytes of each direction.
	Model CatchUp
}

// ListBareTransfers returns, for each catch-up of the headline classes, a transfer of the same bytes
// at the same time over the same link, with the hub of the tablet's region.
func (d *Deployment) ListBareTransfers(report *Report) (transfers []BareTransfer) {
	for _, catchUp := range report.selectClasses() {
		tablet := d.getNetworkTablet(catchUp.Tablet)
		transfers = append(transfers, BareTransfer{tablet.Host, d.Network.GetHubAddress(d.Fleet.GetCrewHub(tablet.Crew)).Addr(), catchUp})
	}
	return transfers
}

// RunBareTransfers starts each transfer at its scheduled time from now.
func RunBareTransfers(ctx context.Context, transfers []BareTransfer, secrets Secrets, timeout time.Duration) ([]CatchUp, error) {
	config, err := secrets.TLS.LoadClientConfig()
	if err != nil {
		return nil, err
	}
	records, start := make([]CatchUp, len(transfers)), time.Now()
	var running sync.WaitGroup
	for index, transfer := range transfers {
		records[index] = CatchUp{Tablet: transfer.Model.Tablet, Class: transfer.Model.Class, ScheduledSeconds: transfer.Model.ScheduledSeconds}
		running.Go(func() {
			records[index].measureLatency(ctx, start, timeout, func(ctx context.Context, record *CatchUp) error {
				transfer.Host.TakeCounters()
				defer func() { record.Link = transfer.Host.TakeCounters() }()
				return transfer.exchangeBytes(ctx, config.Clone())
			})
		})
	}
	running.Wait()
	return records, nil
}

func (t BareTransfer) exchangeBytes(ctx context.Context, config *tls.Config) error {
	socket, err := t.Host.DialContext(ctx, "tcp", netip.AddrPortFrom(t.Server, barePort).String())
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	config.ServerName, config.ClientSessionCache = t.Server.String(), nil
	connection := tls.Client(socket, config)
	header := bareHeader{
		UploadBytes:   max(0, t.Model.Link.Up.CountPayloadBytes()-handshakeUploadBytes),
		DownloadBytes: max(0, t.Model.Link.Down.CountPayloadBytes()-handshakeDownloadBytes),
	}
	if err := binary.Write(connection, binary.BigEndian, header); err != nil {
		return err
	}
	go func() { _ = writeZeros(connection, header.UploadBytes) }() // a failure also ends the download
	_, err = io.CopyN(io.Discard, connection, header.DownloadBytes+1)
	return err
}
