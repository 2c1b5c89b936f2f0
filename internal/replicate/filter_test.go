package replicate

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// writeLimitedConn closes once remainingBytes are written.
type writeLimitedConn struct {
	net.Conn
	remainingBytes int
}

func (c *writeLimitedConn) Write(data []byte) (int, error) {
	if c.remainingBytes -= len(data); c.remainingBytes < 0 {
		_ = c.Close()
	}
	return c.Conn.Write(data)
}

// replicateIDs runs an ad hoc sync of ids over connections that break after the client has sent 42,000 bytes.
func (h *testHub) replicateIDs(t *testing.T, handle *store.Handle, isPush bool, ids ...string) {
	t.Helper()
	filter, err := NewDocumentFilter(ids, nil)
	require.NoError(t, err)
	connect := func(context.Context) (transport.Connection, error) {
		client, server := net.Pipe()
		go func() { _, _ = h.engine.RunServer(h.lifetime, server, Options{Handle: h.handle}) }()
		return transport.WrapStream(&writeLimitedConn{client, 42_000}), nil
	}
	client := &Client{
		Engine: NewEngine(Tuning{}), Servers: []Server{{Name: "hub", Connect: connect}}, Random: rand.New(rand.NewPCG(1, 1)), MaxBackoff: time.Second,
		Prepare: func(Server) (ClientOptions, error) {
			return ClientOptions{Options: Options{Handle: handle}, Push: isPush, Pull: !isPush, Filter: filter}, nil
		},
	}
	_, err = client.RunOnce(t.Context())
	require.NoError(t, err)
}

func TestLongFilterArrivesOnShortConnections(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		hub, target := newTestHub(t), openTestHandle(t)
		ids := make([]string, 6000)
		for index := range ids {
			ids[index] = fmt.Sprint("order-", index)
		}
		_, err := hub.handle.Write([]store.Edit{{ID: ids[7], Body: []byte("{}")}, {ID: "unlisted", Body: []byte("{}")}})
		require.NoError(t, err)
		hub.replicateIDs(t, target, false, ids...)
		if count := target.Database().Info().DocumentCount; count != 1 {
			t.Errorf("the target holds %d documents, expected 1", count)
		}
	})
}

func TestCheckpointsOfUnusedFiltersExpire(t *testing.T) {
	for _, isPush := range []bool{false, true} {
		bubbletest.Run(t, func(t *testing.T) {
			hub, local := newTestHub(t), openTestHandle(t)
			source, target := hub.handle, local.Database()
			if isPush {
				source, target = local, hub.handle.Database()
			}
			_, err := source.Write([]store.Edit{{ID: "order", Body: []byte("{}")}})
			require.NoError(t, err)
			// ageCheckpoints has the effect of dayCount days, which would take long to simulate.
			ageCheckpoints := func(dayCount uint64) (checkpointCount int) {
				time.Sleep(time.Minute)
				entries := []store.MetadataEntry{{Key: expiryScanKey}}
				require.NoError(t, target.ScanMetadata(checkpointPrefix+getNamespace(store.FullAccess), func(key string, value []byte) error {
					stored, err := protocol.DecodeCheckpoint(value)
					require.NoError(t, err)
					stored.ExpiryDay -= dayCount
					entries = append(entries, store.MetadataEntry{Key: key, Value: stored.Encode()})
					return nil
				}))
				require.NoError(t, target.PutMetadata(entries...))
				return len(entries) - 1
			}
			for index, expectedCount := range []int{1, 2, 2, 2} {
				hub.replicateIDs(t, local, isPush, "order", fmt.Sprint("order-", index))
				if count := ageCheckpoints(checkpointLifetimeDays / 2); count != expectedCount {
					t.Fatalf("isPush=%t: %d checkpoints after filter %d, expected %d", isPush, count, index, expectedCount)
				}
			}
		})
	}
}
