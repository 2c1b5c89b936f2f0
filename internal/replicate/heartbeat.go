package replicate

import (
	"cmp"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/protocol"
)

// IdleHeartbeatInterval is the time between the heartbeats of an idle connection.
const IdleHeartbeatInterval = longHeartbeatInterval

const (
	// A server sends heartbeats at the short interval until the client has caught up and asks for
	// another. Clients use the long one, except for a hub that has caught up with its peer.
	shortHeartbeatInterval  = time.Second
	mediumHeartbeatInterval = 4 * time.Second
	longHeartbeatInterval   = 20 * time.Second

	// peerSilenceTimeout ends the session of such a hub, so that it releases the receive lock to the session in the other direction.
	peerSilenceTimeout = 3 * mediumHeartbeatInterval

	// A server is silent for at most answerDelay while a frame arrives
	// or awaits its answer, however busy it is.
	answerDelay = 500 * time.Millisecond

	// A server asks the clients that lose it to spread over reconnectSpacing for each of its
	// continuous sessions. Another server then receives 1,000 a second.
	reconnectSpacing   = time.Millisecond
	maxReconnectWindow = 20 * time.Second
)

// catchUpHeartbeats replaces a server's short interval. It doubles with each
// consecutive heartbeat, so a session that waits long in a server's queue costs few.
var catchUpHeartbeats = backoff.Backoff{Min: 250 * time.Millisecond, Max: shortHeartbeatInterval}

// heartbeatSchedule is the longest silence of one side. Both sides derive it from the same frames.
type heartbeatSchedule struct {
	interval time.Duration
	// isServer tells that the side is a server, and that the handshake is complete.
	isServer bool
	// runLength is the number of heartbeats since its last other frame.
	runLength int
}

func (s *heartbeatSchedule) computeInterval() time.Duration {
	if s.isServer && s.interval <= shortHeartbeatInterval {
		return catchUpHeartbeats.ComputeDelay(s.runLength)
	}
	return s.interval
}

func (s *heartbeatSchedule) recordFrame(isHeartbeat bool) {
	s.runLength++
	if !isHeartbeat {
		s.runLength = 0
	}
}

// heartbeater writes the heartbeats of one side from a timer, which never waits for the scheduler.
type heartbeater struct {
	mutex sync.Mutex
	heartbeatSchedule
	// timer is nil unless the heartbeater runs. It expires at wakeTime.
	timer    *time.Timer
	wakeTime time.Time
	// callbacks counts the expirations of timer that are pending or running.
	callbacks sync.WaitGroup
	isStopped bool
	// frameTime is the start of the frame that is being read or handled. requestTime is the arrival of
	// the first frame since writeTime that needs an answer. Both are zero if there is none.
	writeTime, frameTime, requestTime time.Time
	// requestedInterval, unless 0, goes into a heartbeat that is due at once.
	requestedInterval time.Duration
	// hasChangedFlags also makes a heartbeat due at once.
	hasChangedFlags bool
	// announcedWindow is the last Heartbeat.ReconnectMilliseconds.
	announcedWindow time.Duration
	// setFlags completes a server's heartbeat. It is nil if the peer takes no flags.
	setFlags func(*protocol.Heartbeat)
}

// update applies change, and advances the timer if that makes a heartbeat due earlier.
func (h *heartbeater) update(change func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	change()
	if due := h.computeDueTime(); h.timer != nil && due.Before(h.wakeTime) {
		h.wakeTime = due
		h.callbacks.Add(1)
		if h.timer.Reset(time.Until(due)) {
			h.callbacks.Done()
		}
	}
}

func (h *heartbeater) computeDueTime() time.Time {
	if h.requestedInterval > 0 || h.hasChangedFlags {
		return h.writeTime
	}
	due := h.writeTime.Add(h.computeInterval())
	for _, startTime := range [...]time.Time{h.frameTime, h.requestTime} {
		if h.isServer && !startTime.IsZero() {
			due = selectEarlier(due, selectLater(startTime, h.writeTime).Add(answerDelay))
		}
	}
	return due
}

func (h *heartbeater) beginWrite() {
	h.update(func() { h.writeTime, h.requestTime = time.Now(), time.Time{} })
}

// endWrite keeps heartbeats from filling a link on which each write blocks for longer than their interval.
func (h *heartbeater) endWrite() { h.update(func() { h.writeTime = time.Now() }) }

// recordMessage precedes the handling of a message that has arrived.
func (h *heartbeater) recordMessage(message protocol.Message) {
	switch message.(type) {
	case *protocol.Acknowledgement, *protocol.Receipt, *protocol.Heartbeat:
	default:
		h.update(func() { h.requestTime = cmp.Or(h.requestTime, time.Now()) })
	}
}

// takeDueHeartbeat returns nil if no heartbeat is due. window is the current reconnect window of a server.
func (h *heartbeater) takeDueHeartbeat(window time.Duration) *protocol.Heartbeat {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isWindowStale := h.isServer && h.interval > shortHeartbeatInterval && window > max(2*h.announcedWindow, minBackoff)
	if h.timer == nil || time.Now().Before(h.computeDueTime()) && !isWindowStale {
		return nil
	}
	heartbeat := &protocol.Heartbeat{IntervalSeconds: uint64(h.requestedInterval / time.Second)}
	if h.setFlags != nil {
		h.setFlags(heartbeat)
	}
	h.requestedInterval, h.hasChangedFlags = 0, false
	if h.isServer && window > minBackoff {
		h.announcedWindow, heartbeat.ReconnectMilliseconds = window, uint64(window.Milliseconds())
	}
	return heartbeat
}

// startHeartbeats sends heartbeats until heartbeater.stop is called or a write fails, which the reader then reports.
func (c *connection) startHeartbeats() {
	h := &c.heartbeater
	h.update(func() {
		if h.isStopped {
			return
		}
		h.writeTime, h.wakeTime = time.Now(), time.Now().Add(longHeartbeatInterval)
		h.callbacks.Add(1)
		h.timer = time.AfterFunc(longHeartbeatInterval, c.sendDueHeartbeat)
	})
}

func (c *connection) sendDueHeartbeat() {
	h := &c.heartbeater
	defer h.callbacks.Done()
	window := min(time.Duration(c.engine.continuousCount.Load())*reconnectSpacing, maxReconnectWindow)
	if heartbeat := h.takeDueHeartbeat(window); heartbeat == nil || c.writeAndFlush(heartbeat) == nil {
		// No heartbeat is due later than this, so update sets the timer.
		h.update(func() { h.wakeTime = time.Now().Add(2 * longHeartbeatInterval) })
	}
}

// stop may be called repeatedly. A callback may still be writing until the connection is closed.
func (h *heartbeater) stop() {
	h.update(func() {
		if h.timer != nil && h.timer.Stop() {
			h.callbacks.Done()
		}
		h.timer, h.isStopped = nil, true
	})
}

// negotiateHeartbeats follows the peer's Hello.
func (s *session) negotiateHeartbeats() {
	if h := &s.connection.heartbeater; !s.isClient {
		h.update(func() {
			h.heartbeatSchedule = heartbeatSchedule{interval: shortHeartbeatInterval, isServer: true}
			if s.takesHeartbeatFlags() {
				h.setFlags = s.setHeartbeatFlags
			}
		})
	} else if m := s.connection.monitor; m != nil {
		m.update(func() { m.heartbeatSchedule = heartbeatSchedule{interval: shortHeartbeatInterval, isServer: true} })
	}
}

// handleHeartbeat handles a client's request for an interval, the server's confirmation, and a gateway's IsBusy.
func (s *session) handleHeartbeat(m *protocol.Heartbeat) {
	if m.IsBusy && s.syncsShard() && s.peer.Role == depotRole {
		s.engine.scanLimiter.recordBusyGateway(time.Now())
	}
	if m.IntervalSeconds == 0 {
		return
	}
	interval := decodeInterval(m)
	if h := &s.connection.heartbeater; s.isClient {
		s.connection.readTimeout.Store(int64(max(interval*5/2, s.options.StallTimeout)))
		if s.local.Peer {
			h.update(func() { h.interval = mediumHeartbeatInterval })
		}
	} else {
		h.update(func() { h.interval, h.requestedInterval = interval, interval })
		if s.peer.Peer && s.hasCapability(protocol.CapabilityVersion6) {
			s.connection.readTimeout.Store(int64(peerSilenceTimeout))
		}
	}
}

func decodeInterval(m *protocol.Heartbeat) time.Duration {
	return time.Duration(min(m.IntervalSeconds, uint64(longHeartbeatInterval/time.Second))) * time.Second
}

func selectEarlier(first, second time.Time) time.Time {
	if second.Before(first) {
		return second
	}
	return first
}

func selectLater(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}
