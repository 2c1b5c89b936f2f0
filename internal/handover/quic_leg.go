package handover

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/portmere/coppice/internal/notify"
)

// protocolID names the protocol in ALPN on QUIC, and in the Upgrade header of a join.
const protocolID = "coppice-handover"

const (
	// The queue of chunks keeps the link busy while TCP is in slow start.
	chunkBytes       = 8 << 10
	queuedChunkCount = 4
	// packetBytes fits an MTU of 1400, which is common on cellular networks. A smaller one leaves TCP.
	packetBytes = 1350
	// The server's receive window bounds what an unauthenticated peer can make it buffer.
	serverWindowBytes, clientWindowBytes = 128 << 10, 512 << 10
	// lingerTimeout bounds the life of a QUIC connection after Conn.Close.
	lingerTimeout = 15 * time.Second
	// serverCloseTimeout is how long a client whose stream is confirmed waits for the server to close.
	serverCloseTimeout = 3 * time.Second

	// Empty datagrams follow the end of the stream, so that their acknowledgements expose a lost
	// tail after one round trip. The probe timeout takes three or more.
	tailProbeInterval = 200 * time.Millisecond
	maxTailProbeCount = 10

	// A server waits for a joined client's next packet for uplinkTimeout and uplinkRoundTrips, in steps of uplinkCheckInterval.
	uplinkTimeout, uplinkRoundTrips, uplinkCheckInterval = 3 * time.Second, 4, 250 * time.Millisecond
	// codeUplinkLost closes a connection after that time.
	codeUplinkLost quic.ApplicationErrorCode = 1
)

func newQUICConfig(isClient bool) *quic.Config {
	// Only a client opens a stream.
	windowBytes, maxStreamCount := uint64(serverWindowBytes), int64(1)
	if isClient {
		windowBytes, maxStreamCount = clientWindowBytes, -1
	}
	return &quic.Config{
		Versions: []quic.Version{quic.Version1}, EnableDatagrams: true, InitialPacketSize: packetBytes, DisablePathMTUDiscovery: true,
		MaxIncomingStreams: maxStreamCount, MaxIncomingUniStreams: 1,
		InitialStreamReceiveWindow: windowBytes, MaxStreamReceiveWindow: windowBytes,
		InitialConnectionReceiveWindow: windowBytes, MaxConnectionReceiveWindow: windowBytes,
		// Only a connection that TCP cannot join lives this long. A NAT may drop a UDP mapping after 30 s.
		KeepAlivePeriod: 25 * time.Second, MaxIdleTimeout: time.Minute,
	}
}

// adaptTLSConfig returns a copy of config for QUIC, without resumption and therefore without 0-RTT.
func adaptTLSConfig(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos, config.SessionTicketsDisabled = []string{protocolID}, true
	return config
}

// quicLeg is the QUIC part of a Conn: one connection with one bidirectional stream.
type quicLeg struct {
	session *quic.Conn
	stream  *quic.Stream
	// chunks is sent in order, and closing it ends the stream.
	chunks       chan []byte
	writeFailure *notify.Latch
	// readEnded is closed by the reader of stream at its end.
	readEnded chan struct{}
	isReading atomic.Bool
}

func newQUICLeg(session *quic.Conn, stream *quic.Stream) *quicLeg {
	return &quicLeg{
		session: session, stream: stream,
		chunks: make(chan []byte, queuedChunkCount), writeFailure: notify.NewLatch(), readEnded: make(chan struct{}),
	}
}

// exportJoinKey returns a secret that only the two ends of the connection know.
func (l *quicLeg) exportJoinKey() (string, error) {
	state := l.session.ConnectionState().TLS
	key, err := state.ExportKeyingMaterial("EXPERIMENTAL "+protocolID, nil, 24)
	return base64.StdEncoding.EncodeToString(key), err
}

// run sends the chunks, and returns when the connection has ended. Closing discards what is in flight,
// so each side confirms the other's stream with an empty unidirectional one. The server closes first,
// so that one lost packet does not make it keep the connection.
// After closed, run discards the peer's stream under readMutex. It tells whether that stream arrived whole,
// and the server did not give up on the other.
func (l *quicLeg) run(isClient bool, closed <-chan struct{}, readMutex sync.Locker) (isComplete bool) {
	defer l.session.CloseWithError(0, "") //nolint:errcheck // It always returns nil.
	ctx, confirmed := l.session.Context(), make(chan struct{})
	go func() {
		defer close(confirmed)
		_, _ = l.session.AcceptUniStream(ctx) // An error is the end of the connection.
	}()
	go l.sendChunks(confirmed)
	go l.limitLinger(closed)
	select {
	case <-l.readEnded:
	case <-closed:
		if err := l.discardStream(readMutex); err != nil {
			return false
		}
	case <-ctx.Done():
		return false
	}
	if confirmation, err := l.session.OpenUniStream(); err == nil {
		_ = confirmation.Close()
	}
	<-confirmed
	if isClient {
		select {
		case <-ctx.Done():
		case <-time.After(serverCloseTimeout):
		}
	}
	closure, isClosed := errors.AsType[*quic.ApplicationError](context.Cause(ctx))
	return !isClosed || closure.ErrorCode != codeUplinkLost
}

// watchUplink closes the connection if the rest of the client's stream does not arrive after joined. The server's
// direction has left QUIC by then, so its heartbeats would hide the loss from the client.
func (l *quicLeg) watchUplink(joined <-chan struct{}) {
	ended := l.session.Context().Done()
	select {
	case <-joined:
	case <-ended:
	}
	var previousCount uint64
	for silence := time.Duration(0); ; silence += uplinkCheckInterval {
		select {
		case <-time.After(uplinkCheckInterval):
		case <-l.readEnded:
			return
		case <-ended:
			return
		}
		// Without a reader, flow control may be what stops the client.
		statistics := l.session.ConnectionStats()
		if statistics.PacketsReceived != previousCount || !l.isReading.Load() {
			previousCount, silence = statistics.PacketsReceived, 0
		} else if silence >= uplinkTimeout+uplinkRoundTrips*statistics.SmoothedRTT {
			_ = l.session.CloseWithError(codeUplinkLost, "no packet has arrived since the join")
			return
		}
	}
}

func (l *quicLeg) limitLinger(closed <-chan struct{}) {
	ended := l.session.Context().Done()
	select {
	case <-closed:
	case <-ended:
	}
	select {
	case <-time.After(lingerTimeout):
		_ = l.session.CloseWithError(0, "")
	case <-ended:
	}
}

func (l *quicLeg) discardStream(readMutex sync.Locker) error {
	readMutex.Lock() // A read that Close has interrupted returns first, and later ones do not reach the stream.
	_ = l.stream.SetReadDeadline(time.Time{})
	readMutex.Unlock()
	_, err := io.Copy(io.Discard, l.stream)
	return err
}

func (l *quicLeg) sendChunks(confirmed <-chan struct{}) {
	for chunk := range l.chunks {
		if _, err := l.stream.Write(chunk); err != nil {
			// The stream has a gap, so neither it nor TCP may continue.
			l.writeFailure.Set(err)
			_ = l.session.CloseWithError(0, "")
			return
		}
	}
	_ = l.stream.Close() // The reader reports a failed connection.
	for range maxTailProbeCount {
		select {
		case <-time.After(tailProbeInterval):
			_ = l.session.SendDatagram(nil)
		case <-confirmed:
			return
		}
	}
}
