package node_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/test/bubbletest"
)

// A droppingConn discards the bytes of both directions, and withholds its Close, once isDropping is set.
type droppingConn struct {
	net.Conn
	isDropping *atomic.Bool
}

func (c droppingConn) Read(b []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(b); err != nil || !c.isDropping.Load() {
			return count, err
		}
	}
}

func (c droppingConn) Write(b []byte) (int, error) {
	if c.isDropping.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func (c droppingConn) Close() error {
	if c.isDropping.Load() {
		time.AfterFunc(2*time.Minute, func() { _ = c.Conn.Close() })
		return c.SetDeadline(time.Now())
	}
	return c.Conn.Close()
}

func TestHubBehindASilentPeerSessionClaimsNoLaterCompletion(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		var isDropping atomic.Bool
		f.replacedConnect = func(ctx context.Context, serverURL, database, token string) (transport.Connection, error) {
			conn, err := f.dial(ctx, serverURL, database, token)
			if err != nil {
				return transport.Connection{}, err
			} else if serverURL == "https://first" {
				conn = droppingConn{conn, &isDropping}
			}
			return transport.WrapStream(conn), nil
		}
		// The session that second opens gets the receive locks.
		f.setUnreachable("second")
		first, second := f.add("first", node.RoleHub, node.Link{Peers: buildURLs("second")}), f.add("second", node.RoleHub, node.Link{Peers: buildURLs("first")})
		waitUntilQuiescent()
		f.setUnreachable("")
		waitUntilQuiescent()
		if age := time.Since(first.getStatus().LastComplete); age > 5*time.Second {
			t.Fatalf("last_complete of the idle link is %v old, expected at most 5s", age)
		}

		isDropping.Store(true)
		writeTime := time.Now()
		second.edit("order", "crew")
		for ; first.listLeaves("order") == nil; time.Sleep(100 * time.Millisecond) {
			if excess := first.getStatus().LastComplete.Sub(writeTime); excess > time.Second && first.listLeaves("order") == nil {
				t.Errorf("last_complete is %v after a write that the hub lacks", excess)
				break
			}
		}
		if delay := time.Since(writeTime); delay < time.Second || delay > 15*time.Second {
			t.Errorf("the other session delivered the write after %v, expected 1s to 15s", delay)
		}
		first.stop()
		second.stop()
		waitUntilQuiescent()
	})
}

func TestStatusFollowsASyncThatPrecedesTheContinuousSession(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		// Only the sync's own connection is fast.
		var isSlow atomic.Bool
		isSlow.Store(true)
		f.wrapConnection = func(conn net.Conn) net.Conn {
			if isSlow.Load() {
				return (&unreliableLink{bytesPerSecond: 8000, roundTrip: time.Second}).relayConnection(conn)
			}
			return conn
		}
		f.tablet.restartFrom(f.tablet.copyDisk(), node.Link{Database: databaseName, Upstreams: buildURLs("hub"), Channels: crewChannels, Token: "token"})
		defer f.tablet.stop()
		f.tablet.edit("pushed", "crew")
		time.Sleep(time.Millisecond)
		isSlow.Store(false)
		f.tablet.sync()
		isSlow.Store(true)
		for startTime := time.Now(); time.Since(startTime) < 10*time.Second; time.Sleep(50 * time.Millisecond) {
			if status := f.tablet.getStatus(); !status.CaughtUp || status.Percent != 100 {
				f.t.Fatalf("%v after the sync, the status is %+v, expected caught_up and 100 percent", time.Since(startTime), status)
			}
		}
		f.writeDocument(f.hub, "photo", 10, 160_000)
		time.Sleep(5 * time.Second)
		if f.tablet.getStatus().CaughtUp {
			f.t.Error("the tablet is caught up while it downloads a later photo")
		}
	})
}

func TestSyncCountsTheDocumentsOfEveryPeer(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		addHub := func(name string, peers ...string) *member {
			return f.add(name, node.RoleHub, node.Link{Peers: buildURLs(peers...), Manual: true})
		}
		first, second, third := addHub("first", "second", "third"), addHub("second", "first"), addHub("third", "first")
		for _, hub := range []*member{first, second, third} {
			_, _ = hub.Sync(t.Context(), databaseName, nil) // A new hub serves once it has reached a peer.
		}
		second.editMany("crew", 5)
		third.edit("other", "crew")
		result := first.sync()
		if result.Pull.Changed != 6 || result.Push.Changed != 5 || !result.CaughtUp {
			t.Errorf("the result is %+v, expected 6 pulled and 5 pushed documents", result)
		}
	})
}

func TestRepeatedRemovalIsNoPendingEditOfTheDepot(t *testing.T) {
	runWithTwoHubs(t, func(t *testing.T, f *fleet, hub, peer *member) {
		depot := f.addSubscriber("depot", node.RoleDepot, "hub-1", crewChannels, nil)
		hub.edit("order", "crew")
		waitUntilQuiescent()
		// Without the peer, the removal stays unconfirmed.
		peer.stop()
		hub.edit("order", "other")
		waitUntilQuiescent()
		hub.stop()
		for range 2 {
			// A session does this for a tablet that offers the hidden state.
			if repeated, err := depot.getHandle().RepeatRemovals([]string{"order"}, nil); len(repeated) != 1 || err != nil {
				t.Fatalf("RepeatRemovals returned %q and %v, expected the order", repeated, err)
			}
			depot.restartFrom(depot.disk)
			depot.requireHidden("order", true)
			if count := depot.getStatus().PendingEdits; count != 0 {
				t.Errorf("the depot has %d pending edits, expected 0", count)
			}
			depot.requireUploadState("order", uploads.StateUploaded)
		}
	})
}
