package replicate

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestTailProbesFollowOnlyATransferOfACatchUp(t *testing.T) {
	for name, test := range map[string]struct {
		byteCount, expectedCount int
		writeDelay, catchUpTime  time.Duration
	}{
		"transfer":      {minProbedBytes, maxTailProbeCount, 0, time.Hour},
		"small message": {100, 0, 0, time.Hour},
		"caught up":     {minProbedBytes, 2, 0, tailProbeInterval * 5 / 2},
		"late transfer": {minProbedBytes, 0, tailProbePeriod + time.Second, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				engine, startTime := NewEngine(Tuning{}), time.Now()
				writer, reader := newConnection(engine, nil, false), newConnection(engine, nil, false)
				writer.conn, reader.conn = net.Pipe()
				defer writer.conn.Close()
				var heartbeatCount atomic.Int64
				countHeartbeat := func(message protocol.Message, _ bool) error {
					if _, isHeartbeat := message.(*protocol.Heartbeat); isHeartbeat {
						heartbeatCount.Add(1)
					}
					return nil
				}
				go func() {
					for err := error(nil); err == nil; {
						err = reader.readMessage(t.Context(), countHeartbeat)
					}
				}()
				go writer.sendTailProbes(t.Context(), func() bool { return time.Since(startTime) > test.catchUpTime })
				time.Sleep(test.writeDelay)
				require.NoError(t, writer.writeAndFlush(&protocol.Chunk{Data: make([]byte, test.byteCount)}))
				time.Sleep(2 * tailProbePeriod)
				if heartbeatCount.Load() != int64(test.expectedCount) {
					t.Errorf("%d probes, expected %d", heartbeatCount.Load(), test.expectedCount)
				}
			})
		})
	}
}
