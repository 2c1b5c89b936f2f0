package replicate

import (
	"cmp"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/rawconn"
)

// A silenceMonitor tells by when a client's server must have sent its next byte. It mirrors the
// server's heartbeater. A nil monitor records nothing.
type silenceMonitor struct {
	// changed reports that a byte is due earlier, or more urgently, than getSilence has last returned.
	changed chan struct{}
	// heartbeats reports each heartbeat, writes each write, and suspicions each heartbeat of a server that is slow or redirects the client.
	heartbeats, writes, suspicions chan struct{}
	// standbyOffered is closed by the first Heartbeat.OffersStandby.
	standbyOffered chan struct{}

	mutex sync.Mutex
	// The interval is 0 until the server's Hello.
	heartbeatSchedule
	raw *rawconn.Conn
	// waitTime is the start of the upgrade or of the pending read. It is zero while the client is not waiting.
	waitTime time.Time
	// requestTime is the first write since the last read that needs an answer. hasBufferedRequest
	// tells that the next write is such a one.
	requestTime        time.Time
	hasBufferedRequest bool
	isInFrame          bool
	hasPage            bool
	reported           silence
	// responseDelay is the time of the upgrade or, if that carried no Hello, of the first read. Unlike the
	// handshakes, it includes what lies behind a proxy. It and reconnectWindow are 0 until they are known.
	responseDelay, reconnectWindow time.Duration
	// heartbeat is the latest one, and heartbeatTime its arrival.
	heartbeat     protocol.Heartbeat
	heartbeatTime time.Time
}

// silence describes the time since a client last heard its server. Its times omit the network's delay.
type silence struct {
	startTime, dueTime time.Time
	// idleInterval is the heartbeat interval of a session that has caught up, or 0.
	idleInterval time.Duration
	// isRoutine tells that only such a heartbeat is due.
	isRoutine, hasHello bool
	// hasPage tells that the server has begun to send its feed.
	hasPage                        bool
	responseDelay, reconnectWindow time.Duration
	heartbeatTime                  time.Time
	heartbeat                      protocol.Heartbeat
}

func newSilenceMonitor(suspicions chan struct{}) *silenceMonitor {
	return &silenceMonitor{
		changed: make(chan struct{}, 1), heartbeats: make(chan struct{}, 1), writes: make(chan struct{}, 1), suspicions: suspicions,
		standbyOffered: make(chan struct{}), waitTime: time.Now(),
	}
}

func (m *silenceMonitor) getReconnectWindow() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.reconnectWindow
}

func (m *silenceMonitor) update(change func()) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
	if current := m.computeSilence(); current.dueTime.Before(m.reported.dueTime) || m.reported.isRoutine && !current.isRoutine {
		notify.Send(m.changed)
	}
}

func (m *silenceMonitor) getSilence() silence {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reported = m.computeSilence()
	return m.reported
}

func (m *silenceMonitor) computeSilence() silence {
	s := silence{startTime: cmp.Or(m.waitTime, time.Now()), hasHello: m.interval > 0, responseDelay: m.responseDelay, reconnectWindow: m.reconnectWindow}
	s.heartbeatTime, s.heartbeat, s.hasPage = m.heartbeatTime, m.heartbeat, m.hasPage
	if m.raw != nil {
		s.startTime = selectLater(s.startTime, m.raw.GetArrivalTime())
	}
	// Before its Hello, a server answers when its queue allows.
	delay, interval := setUpDelay, setUpDelay
	if m.isServer {
		delay, interval = answerDelay, m.computeInterval()
	}
	s.dueTime = s.startTime.Add(interval)
	if m.interval > shortHeartbeatInterval {
		s.idleInterval = m.interval
		if m.isInFrame {
			s.dueTime = s.startTime.Add(delay)
		} else {
			s.isRoutine = m.requestTime.IsZero()
			if !s.isRoutine {
				s.dueTime = selectLater(s.startTime, m.requestTime).Add(delay)
			}
		}
	}
	return s
}

// expectAnswer precedes the buffering of a frame that the server must answer.
func (m *silenceMonitor) expectAnswer() { m.update(func() { m.hasBufferedRequest = true }) }

func (m *silenceMonitor) recordWrite() {
	m.update(func() {
		notify.Send(m.writes)
		if m.hasBufferedRequest {
			m.requestTime, m.hasBufferedRequest = cmp.Or(m.requestTime, time.Now()), false
		}
	})
}

func (m *silenceMonitor) beginRead() { m.update(func() { m.waitTime = time.Now() }) }

func (m *silenceMonitor) endRead() {
	m.update(func() {
		if m.responseDelay == 0 {
			m.responseDelay = max(1, time.Since(m.waitTime))
		}
		m.waitTime, m.requestTime, m.isInFrame = time.Time{}, time.Time{}, true
	})
}

// recordMessage follows the last byte of a frame.
func (m *silenceMonitor) recordMessage(message protocol.Message) {
	m.update(func() {
		switch message.(type) {
		case *protocol.Segment, *protocol.Changes, *protocol.Offers:
			m.hasPage = true
		}
		heartbeat, isHeartbeat := message.(*protocol.Heartbeat)
		m.recordFrame(isHeartbeat)
		if isHeartbeat {
			m.interval = cmp.Or(decodeInterval(heartbeat), m.interval)
			m.reconnectWindow = time.Duration(min(heartbeat.ReconnectMilliseconds, uint64(maxReconnectWindow.Milliseconds()))) * time.Millisecond
			m.heartbeatTime, m.heartbeat = time.Now(), *heartbeat
			notify.Send(m.heartbeats)
			if heartbeat.IsSlow || heartbeat.HasTimelyPeer {
				notify.Send(m.suspicions)
			}
			if heartbeat.OffersStandby && !notify.IsClosed(m.standbyOffered) {
				close(m.standbyOffered)
			}
		}
		m.isInFrame = false
	})
}
