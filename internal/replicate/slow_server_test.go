package replicate

import (
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestSlowServerSaysSoAheadOfItsHello(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		s, err := store.Open(store.Options{Directory: "data", FS: vfs.NewMem()})
		require.NoError(t, err)
		defer func() { require.NoError(t, s.Close()) }()
		var handles [2]*store.Handle
		for index, name := range []string{"server", "client"} {
			database, err := s.CreateDatabase(name)
			require.NoError(t, err)
			handles[index] = database.WithAccess(store.FullAccess)
		}
		engine := NewEngine(Tuning{MeasureStarvation: func() time.Duration { return time.Second }})
		engine.standbys.updatePeer(peerKey{handles[0].Database(), "peer"}, func(p *peerState) { p.timelySessions[nil] = struct{}{} })
		client, suspicions := engine.newClientSession(ClientOptions{Options: Options{Handle: handles[1]}, Push: true}), make(chan struct{}, 1)
		client.connection.monitor = newSilenceMonitor(suspicions)
		clientConn, serverConn := net.Pipe()
		ended := make(chan error, 1)
		// The Hello waits until the client has the heartbeat.
		awaitSuspicion := func(*protocol.Hello) error {
			<-suspicions
			return nil
		}
		engine.StartServer(t.Context(), serverConn, Options{Handle: handles[0], OnHello: awaitSuspicion}, func(_ Result, err error) { ended <- err })
		_, err = client.run(t.Context(), clientConn)
		require.NoError(t, err)
		require.NoError(t, <-ended)
		if heartbeat := client.connection.monitor.getSilence().heartbeat; !heartbeat.HasTimelyPeer {
			t.Errorf("the client received %+v, expected HasTimelyPeer", heartbeat)
		}
	})
}
