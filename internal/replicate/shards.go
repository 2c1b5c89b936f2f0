package replicate

import (
	"time"

	"github.com/portmere/coppice/internal/protocol"
)

// A gateway has a session for each shard, and a hub one for each shard and gateway. So a sharded fleet carries the same changes
// in many more pages than two hubs do, and each page has a fixed cost. See journal/shard-cost.md.

// syncsShard is true on both sides of a session between two replicas of a shard, or between a gateway and a replica.
func (s *session) syncsShard() bool { return !s.options.Handle.Shard().IsWhole() }

// isGatewayLink tells that s is a gateway's session with a replica of a shard.
func (s *session) isGatewayLink() bool { return s.syncsShard() && s.local.Role == depotRole }

// servesGatewayStandbySync tells that the client has a continuous session with the shard's other replica, from which it has nearly every state.
func (s *session) servesGatewayStandbySync() bool {
	return s.syncsShard() && s.options.IsPromoted && !s.peer.Continuous
}

// announceBusyGateway precedes each scan. It keeps the hub busy for as long as the gateway is.
func (f *feedScanner) announceBusyGateway() error {
	if !f.isGatewayLink() || time.Since(f.busyTime) < busyWindow/3 || !f.engine.isBusy() {
		return nil
	}
	f.busyTime = time.Now()
	return f.connection.writeMessage(&protocol.Heartbeat{IsBusy: true})
}

// alignScanTime rounds scanTime down to a multiple of busyScanInterval. The delayed scans of all sessions then coincide, and their
// pages share an fsync. Unlike Time.Truncate it keeps the monotonic reading, so a step of the clock lengthens no delay.
func alignScanTime(scanTime time.Time) time.Time {
	return scanTime.Add(-scanTime.Sub(scanTime.Truncate(busyScanInterval)))
}
