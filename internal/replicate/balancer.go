package replicate

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// A hub that is slow or has a backlog polls the load of its peers, and redirects catch-ups to them. A redirect
// is advice: the client keeps its session until another server has connected. See journal/load-balancing.md.

const (
	loadPollInterval = 100 * time.Millisecond
	// A peer's report is valid for loadReportLifetime.
	loadReportLifetime = time.Second
	// A hub has a backlog once a catch-up has waited backlogDelay for its first slot.
	backlogDelay = 100 * time.Millisecond
	// It keeps a queue of up to imbalanceFactor times its peer's, plus imbalanceMargin sessions.
	imbalanceFactor, imbalanceMargin = 2, 2
	// A redirected session counts toward the peer's queue for redirectTimeout. After that its client is assumed to stay.
	redirectTimeout = 2 * time.Second
	// overdueWait exceeds the time that a move costs on a slow link, including the work that is repeated.
	overdueWait = 5 * time.Second
)

// sessionLoad is the part of a session that the balancer reads.
type sessionLoad struct {
	// waiterCount counts the units that wait for a slot. isAdmitted tells that a unit has had one.
	waiterCount atomic.Int32
	isAdmitted  atomic.Bool
	// waitStartTime is when waiterCount last left 0.
	waitStartTime atomic.Pointer[time.Time]
	// redirectTime is nil until the client is redirected.
	redirectTime atomic.Pointer[time.Time]
	// isSendingPing and isSendingReport each limit a session between hubs to one blocked write.
	isSendingPing, isSendingReport atomic.Bool
}

// balancer tracks the catch-ups that a hub serves, and the load of its peers.
type balancer struct {
	mutex  sync.Mutex
	groups map[*store.Database]*sessionGroup
}

// sessionGroup holds the sessions of one database.
type sessionGroup struct {
	// catchUps holds the served sessions until they have caught up. It includes those that await their Hello.
	catchUps map[*session]struct{}
	// reports has the latest report of each session with a peer, or the zero value.
	reports   map[*session]loadReport
	isPolling bool
}

type loadReport struct {
	arrivalTime time.Time
	isSlow      bool
	queueLength int
}

// updateGroup applies change, and polls for as long as the group has both catch-ups and peers.
func (e *Engine) updateGroup(database *store.Database, change func(*sessionGroup)) {
	b := &e.balancer
	b.mutex.Lock()
	defer b.mutex.Unlock()
	group := b.groups[database]
	if group == nil {
		group = &sessionGroup{catchUps: make(map[*session]struct{}), reports: make(map[*session]loadReport)}
		b.groups[database] = group
	}
	change(group)
	switch {
	case group.isPolling:
	case len(group.catchUps) > 0 && len(group.reports) > 0:
		group.isPolling = true
		time.AfterFunc(loadPollInterval, func() { e.pollPeers(database) })
	case len(group.catchUps)+len(group.reports) == 0:
		delete(b.groups, database)
	}
}

// registerCatchUp precedes the handshake of a session.
func (s *session) registerCatchUp() {
	if !s.isClient && s.options.OffersStandby {
		s.engine.updateGroup(s.database, func(g *sessionGroup) { g.catchUps[s] = struct{}{} })
	}
}

// registerPeer follows the handshake of a session.
func (s *session) registerPeer() {
	if !s.local.Peer {
		return
	}
	s.engine.updateGroup(s.database, func(g *sessionGroup) {
		delete(g.catchUps, s)
		if s.local.Continuous && s.hasCapability(protocol.CapabilityVersion6) {
			g.reports[s] = loadReport{}
		}
	})
}

// unregisterFromBalancer follows the last task of a session.
func (s *session) unregisterFromBalancer() {
	s.engine.updateGroup(s.database, func(g *sessionGroup) {
		delete(g.catchUps, s)
		delete(g.reports, s)
	})
}

// pollPeers pings the peers of database if this hub is slow or has a backlog.
func (e *Engine) pollPeers(database *store.Database) {
	isSlow := e.isSlow(database)
	e.updateGroup(database, func(g *sessionGroup) {
		g.isPolling = false
		for s := range g.catchUps {
			if notify.IsClosed(s.caughtUp) {
				delete(g.catchUps, s)
			}
		}
		if len(g.catchUps) == 0 || !isSlow && !g.hasBacklog() {
			return
		}
		for peer := range g.reports {
			if notify.IsClosed(peer.senderStart) {
				peer.sendInBackground(&peer.load.isSendingPing, &protocol.Standby{Kind: protocol.StandbyPing})
			}
		}
	})
}

func (g *sessionGroup) hasBacklog() bool {
	for s := range g.catchUps {
		if s.awaitsFirstSlot() && time.Since(s.startTime) >= backlogDelay || s.isOverdue() {
			return true
		}
	}
	return false
}

func (s *session) awaitsFirstSlot() bool {
	return s.load.waiterCount.Load() > 0 && !s.load.isAdmitted.Load()
}

// isOverdue tells that a catch-up has spent most of its time, and at least overdueWait, waiting for slots.
// A move then costs less than the queue, whatever progress the session has made.
func (s *session) isOverdue() bool {
	waitDuration := time.Duration(s.slotWaitNanoseconds.Load())
	if startTime := s.load.waitStartTime.Load(); startTime != nil && s.load.waiterCount.Load() > 0 {
		waitDuration += time.Since(*startTime)
	}
	return waitDuration >= max(overdueWait, time.Since(s.startTime)/2) && !notify.IsClosed(s.caughtUp)
}

// wasRedirectedWithin tells whether the latest redirect is younger than duration.
func (s *session) wasRedirectedWithin(duration time.Duration) bool {
	redirectTime := s.load.redirectTime.Load()
	return redirectTime != nil && time.Since(*redirectTime) < duration
}

// sendInBackground bypasses the sender, which may wait for the disk. It drops message while isSending is set.
func (s *session) sendInBackground(isSending *atomic.Bool, message protocol.Message) {
	if isSending.CompareAndSwap(false, true) {
		go func() {
			defer isSending.Store(false)
			_ = s.connection.writeAndFlush(message) // The reader reports a failure.
		}()
	}
}

// handleLoadMessage answers the ping of a peer hub, or applies its report.
func (s *session) handleLoadMessage(m *protocol.Standby) error {
	switch {
	case s.local.Peer && m.Kind == protocol.StandbyPing:
		isUnavailable := s.options.CheckReady != nil && s.options.CheckReady() != nil
		s.sendInBackground(&s.load.isSendingReport, &protocol.Standby{
			Kind: protocol.StandbyLoad, IsSlow: isUnavailable || s.engine.isSlow(s.database), QueueLength: s.engine.balancer.countWaitingCatchUps(),
		})
	case s.local.Peer && m.Kind == protocol.StandbyLoad:
		s.applyLoadReport(loadReport{arrivalTime: time.Now(), isSlow: m.IsSlow, queueLength: int(min(m.QueueLength, maxReportedQueueLength))})
	default:
		return newUnexpectedError(m)
	}
	return nil
}

// maxReportedQueueLength keeps the arithmetic of selectExcess within 32 bits.
const maxReportedQueueLength = 1 << 24

// countWaitingCatchUps covers all databases, because they share the scheduler.
func (b *balancer) countWaitingCatchUps() (count uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, group := range b.groups {
		for s := range group.catchUps {
			if s.load.waiterCount.Load() > 0 && !notify.IsClosed(s.caughtUp) {
				count++
			}
		}
	}
	return count
}

func (s *session) applyLoadReport(report loadReport) {
	isSlow := s.engine.isSlow(s.database)
	var redirected []*session
	s.engine.updateGroup(s.database, func(g *sessionGroup) {
		if _, isRegistered := g.reports[s]; !isRegistered {
			return
		}
		g.reports[s] = report
		switch peerLoad, _ := g.combineReports(); {
		case peerLoad.isSlow:
		case isSlow:
			redirected = g.listRedirectable()
		case g.hasBacklog():
			redirected = g.selectExcess(peerLoad.queueLength)
		}
		for _, catchUp := range redirected {
			catchUp.load.redirectTime.Store(&report.arrivalTime)
		}
	})
	for _, catchUp := range redirected {
		h := &catchUp.connection.heartbeater
		h.update(func() { h.hasChangedFlags = true })
	}
}

// combineReports returns the longest queue of the peers that are not slow, since the client chooses among them.
// The result is slow if there is no such peer. isKnown tells that a report is valid.
func (g *sessionGroup) combineReports() (combined loadReport, isKnown bool) {
	combined.isSlow = true
	for _, report := range g.reports {
		if time.Since(report.arrivalTime) > loadReportLifetime {
			continue
		}
		if isKnown = true; !report.isSlow {
			combined.isSlow, combined.queueLength = false, max(combined.queueLength, report.queueLength)
		}
	}
	return combined, isKnown
}

// listRedirectable returns the catch-ups whose clients take the flags of a heartbeat. Until they are overdue it omits
// those that have been redirected, and resumed ones, whose progress is a checkpoint with this hub.
func (g *sessionGroup) listRedirectable() (sessions []*session) {
	for s := range g.catchUps {
		if !notify.IsClosed(s.established) || notify.IsClosed(s.caughtUp) || !s.takesHeartbeatFlags() {
			continue
		}
		if s.load.redirectTime.Load() == nil && !s.isResumed || s.isOverdue() && !s.wasRedirectedWithin(overdueWait) {
			sessions = append(sessions, s)
		}
	}
	return sessions
}

// selectExcess returns the tablets whose move brings the queue within its bound. They are the newest, which would
// wait longest, of those that are overdue or for which no work has been done.
func (g *sessionGroup) selectExcess(peerQueueLength int) []*session {
	queueLength := 0
	for s := range g.catchUps {
		switch {
		case s.load.waiterCount.Load() == 0:
		case s.wasRedirectedWithin(redirectTimeout):
			peerQueueLength++
		default:
			queueLength++
		}
	}
	excessCount := (queueLength - imbalanceFactor*peerQueueLength - imbalanceMargin + imbalanceFactor) / (imbalanceFactor + 1)
	if excessCount <= 0 {
		return nil
	}
	sessions := slices.DeleteFunc(g.listRedirectable(), func(s *session) bool {
		return s.peer.Role != tabletRole || s.load.waiterCount.Load() == 0 || !s.awaitsFirstSlot() && !s.isOverdue()
	})
	slices.SortFunc(sessions, func(a, b *session) int { return b.startTime.Compare(a.startTime) })
	return sessions[:min(excessCount, len(sessions))]
}

// hasAvailablePeer tells whether a peer would serve the clients of this hub while it is slow. A slow hub also sees
// acknowledgements late, so those decide only until a peer has reported.
func (e *Engine) hasAvailablePeer(database *store.Database) bool {
	var peerLoad loadReport
	var isKnown bool
	e.updateGroup(database, func(g *sessionGroup) { peerLoad, isKnown = g.combineReports() })
	if isKnown {
		return !peerLoad.isSlow
	}
	return e.standbys.hasTimelyPeer(database)
}
