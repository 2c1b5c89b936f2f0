package replicate

import (
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

func (s *session) setHeartbeatFlags(m *protocol.Heartbeat) {
	m.IsSlow, m.OffersStandby = s.engine.isSlow(s.database), s.options.OffersStandby && m.IntervalSeconds > 0
	m.HasTimelyPeer = s.load.redirectTime.Load() != nil && !s.load.isAdmitted.Load() || m.IsSlow && s.engine.hasAvailablePeer(s.database)
	if s.wasRedirectedWithin(redirectTimeout) && s.isOverdue() {
		m.IsSlow, m.HasTimelyPeer = true, true // The client leaves even if its first page has arrived.
	}
}

// takesHeartbeatFlags tells whether the client of the session reads the flags of a heartbeat. It needs the client's Hello.
func (s *session) takesHeartbeatFlags() bool {
	return s.hasCapability(protocol.CapabilityVersion6) && !s.peer.Peer
}

// announceSlowHandshake sends one heartbeat ahead of the Hello, which waits for the disk, as soon as
// it would have HasTimelyPeer. stop follows the Hello.
func (s *session) announceSlowHandshake() (stop func()) {
	const checkInterval = 50 * time.Millisecond
	var isStopped atomic.Bool
	var checkHealth func()
	checkHealth = func() {
		if isStopped.Load() {
			return
		}
		if s.engine.isSlow(s.database) && s.engine.hasAvailablePeer(s.database) {
			_ = s.connection.writeAndFlush(&protocol.Heartbeat{IsSlow: true, HasTimelyPeer: true}) // The reader reports a failure.
		} else {
			time.AfterFunc(checkInterval, checkHealth)
		}
	}
	checkHealth()
	return func() { isStopped.Store(true) }
}

func (r *standbyRegistry) hasTimelyPeer(database *store.Database) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key, peer := range r.peers {
		if key.database == database && !peer.isLate() {
			return true
		}
	}
	return false
}

// isSlow tells that clients of database are better served elsewhere.
func (e *Engine) isSlow(database *store.Database) bool {
	return database.MeasureSlowDisk() > 0 || e.MeasureStarvation() > 0
}

// MeasureStarvation is Tuning.MeasureStarvation.
func (e *Engine) MeasureStarvation() time.Duration {
	if e.tuning.MeasureStarvation == nil {
		return 0
	}
	return e.tuning.MeasureStarvation()
}
