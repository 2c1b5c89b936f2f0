package node_test

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// mutedConn discards what is written while isMuted is set.
type mutedConn struct {
	net.Conn
	isMuted *atomic.Bool
}

func (c mutedConn) Write(data []byte) (int, error) {
	if c.isMuted.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// Bug 1690. The continuous session displaces the depot's creation into a record, after the sync has scanned the feed and before the hub has its photo.
func TestSyncUploadsACreationThatIsDisplacedMeanwhile(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		const readDelay = 100 * time.Millisecond
		f, isMuted := newFleet(t), new(atomic.Bool)
		f.wrapConnection = func(conn net.Conn) net.Conn { return mutedConn{conn, isMuted} }
		hub := f.add("hub", node.RoleHub, node.Link{})
		depot := f.addSubscriber("depot", node.RoleDepot, "hub", crewChannels, crewChannels)
		waitUntilQuiescent()
		f.mutex.Lock()
		f.wrapConnection = nil
		f.mutex.Unlock()
		isMuted.Store(true)
		f.readDelay.Store(int64(readDelay))
		depot.attachPhoto("report")

		createOnHub := func() {
			channels := []string{"archive", "crew"}
			creator := hub.getDatabase().WithAccess(store.Access{Name: "creator", Read: channels, Write: channels})
			results, err := creator.Write([]store.Edit{{ID: "report", Channels: channels, Body: []byte(`{"channels":["archive","crew"]}`)}})
			require.NoError(t, err)
			require.NoError(t, results[0].Err)
		}
		// The pull settles with the read that starts the scan, and the hub's request for the photo takes another read.
		scheduleCreation := sync.OnceFunc(func() { time.AfterFunc(readDelay/2, createOnHub) })
		_, err := depot.Sync(t.Context(), databaseName, func(progress replicate.Progress) {
			if progress.Pull.Settled {
				scheduleCreation()
			}
		})
		if records := hub.getDatabase().ListPendingRecords(); len(records) == 0 || err == nil {
			t.Errorf("the sync returned %v while the hub has the records %v, expected the refusal of the depot's creation", err, records)
		}
	})
}
