package node_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/test/require"
)

func TestLateAcknowledgementOfOneShotSyncRestoresNoRefusal(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		connections := make(chan net.Conn, 100)
		f.wrapConnection = func(conn net.Conn) net.Conn {
			connections <- conn
			return conn
		}
		f.setGrant("token", crewChannels, []string{})
		f.connectTablet()
		defer f.tablet.stop()
		f.tablet.edit("report", "crew")
		time.Sleep(time.Second)
		f.tablet.requireBacklog(1, 1)

		// The hub refuses the one-shot session after 3 s, and that acknowledgement arrives after 4 s.
		f.link.Store(&unreliableLink{bytesPerSecond: 1_000_000, roundTrip: 2 * time.Second})
		time.AfterFunc(3100*time.Millisecond, func() {
			f.link.Store(nil)
			f.setGrant("token", crewChannels, nil)
			_ = (<-connections).Close() // The next continuous session has the grant.
		})
		_, err := f.syncFor(time.Minute, nil)
		require.ErrorIs(f.t, err, node.ErrIncomplete)
		waitUntilQuiescent()
		f.tablet.requireBacklog(0, 0)
	})
}

func TestLateHelloOfARestartedPeerKeepsItsAcknowledgement(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		second := f.add("second", node.RoleHub, node.Link{})
		f.link.Store(&unreliableLink{bytesPerSecond: 1_000_000, roundTrip: 2 * time.Second})
		require.NoError(f.t, f.hub.SetLink(node.Link{Database: databaseName, Peers: buildURLs("second")}))
		time.Sleep(1100 * time.Millisecond) // The Hello and the Subscribe of second are in flight.
		f.link.Store(nil)
		second.restartFrom(second.copyDisk(), node.Link{Database: databaseName, Peers: buildURLs("hub")})
		time.Sleep(100 * time.Millisecond)
		f.hub.sync() // The record of the new epoch gets the URL.
		waitUntilQuiescent()
		second.requireDocumentCount(1)
		f.hub.requireBacklog(0, 0)
	})
}

// silencedConn discards what arrives after silenceTime.
type silencedConn struct {
	net.Conn
	silenceTime time.Time
}

func (c silencedConn) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || time.Now().Before(c.silenceTime) {
			return count, err
		}
	}
}

// A broken standby session takes over the feed when the other session breaks, so it must not outlive its connection.
func TestSilentBreaksOfAStandbySessionAreNoticedPromptly(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		second := f.add("second", node.RoleHub, node.Link{})
		f.writeDocument(f.hub, "video", 100, 2_000_000)
		f.writeDocument(second, "other-video", 100, 2_000_000)
		var standbyCount atomic.Int64
		startTime := time.Now()
		f.replacedConnect = func(ctx context.Context, serverURL, database, token string) (transport.Connection, error) {
			isStandby := serverURL == "https://hub" && database == databaseName
			if isStandby {
				time.Sleep(time.Until(startTime.Add(2 * time.Second))) // The other session starts first.
			}
			conn, err := f.dial(ctx, serverURL, database, token)
			if err != nil {
				return transport.Connection{}, err
			}
			if isStandby {
				standbyCount.Add(1)
				conn = silencedConn{conn, time.Now().Add(2 * time.Second)}
			}
			return transport.WrapStream(conn), nil
		}
		f.useSlowLink(0)
		require.NoError(f.t, second.SetLink(node.Link{Database: databaseName, Peers: buildURLs("hub")}))
		require.NoError(f.t, f.hub.SetLink(node.Link{Database: databaseName, Peers: buildURLs("second")}))
		defer f.hub.stop()
		defer second.stop()
		time.Sleep(2 * time.Minute)
		if count := standbyCount.Load(); count < 12 {
			f.t.Errorf("%d standby connections in 2 minutes, expected at least 12", count)
		}
	})
}

func TestRecoveryEndsOnConnectionsShorterThanAChangingAttachment(t *testing.T) {
	for role, link := range map[node.Role]node.Link{
		node.RoleDepot: {Database: databaseName, Upstreams: buildURLs("hub")},
		node.RoleHub:   {Database: databaseName, Peers: buildURLs("hub")},
	} {
		t.Run(string(role), func(t *testing.T) {
			runResumeTest(t, func(f *resumeFixture) {
				second := f.add("second", role, link)
				if role == node.RoleHub {
					require.NoError(f.t, f.hub.SetLink(node.Link{Database: databaseName, Peers: buildURLs("second")}))
				}
				waitUntilQuiescent()
				second.stop()
				f.writeDocument(f.hub, "hot", 100, 3*connectionBudgetBytes)
				defer startWriting(3*time.Second, func() { f.writeDocument(f.hub, "hot", 100, 3*connectionBudgetBytes) })()
				f.useSlowLink(connectionBudgetBytes)
				second.restartFrom(vfs.NewCrashableMem(), link)
				defer f.link.Store(nil)
				defer second.stop()
				ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Minute)
				defer cancel()
				require.NoError(f.t, second.WaitUntilReady(ctx, databaseName))
				second.requireDocumentCount(2)
			})
		})
	}
}
