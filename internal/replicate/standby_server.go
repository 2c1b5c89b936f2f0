package replicate

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// A hub knows from its own session whether its peer stores changes in time. While the peer does, a standby
// connection carries only pings. Otherwise the hub alerts the peer's clients whose channels change, so that only
// clients with something to receive wake up and move. See journal/standby-connections.md.

const (
	// A change is the subject of alerts for alertWindow.
	alertWindow = time.Second
	// maxCredentialStandbys bounds the memory that one restricted credential can hold in a database.
	maxCredentialStandbys = 32
)

// alertDelays spaces the alerts to a client that stays where it is, as when only the link between the hubs has failed.
var alertDelays = backoff.Backoff{Min: 250 * time.Millisecond, Max: longHeartbeatInterval}

// StandbyOptions configures the accepting side of a standby connection.
type StandbyOptions struct {
	Handle *store.Handle
	// CheckAvailable precedes each answer. An error ends the connection.
	CheckAvailable func() error
}

// AwaitSession returns when the client of conn starts a session, and serves it as a standby until then.
// The session needs firstBytes in Options.FirstBytes; they are nil after a promotion. After an error, conn is closed.
func (e *Engine) AwaitSession(ctx context.Context, conn net.Conn, options StandbyOptions) (firstBytes []byte, err error) {
	c := newConnection(e, options.Handle.Database().Blobs(), false)
	c.conn = conn
	closeConnection := func() { _ = conn.Close() } // The read reports the end.
	defer context.AfterFunc(ctx, closeConnection)()
	firstBytes = make([]byte, 1)
	if _, err = io.ReadFull(c, firstBytes); err == nil && protocol.StartsStandby(firstBytes[0]) {
		defer options.Handle.Database().AfterClose(closeConnection)()
		c.unreadBytes, firstBytes = firstBytes, nil
		err = (&servedStandby{StandbyOptions: options, connection: c}).serve(ctx)
	}
	if err != nil {
		closeConnection()
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return firstBytes, nil
}

// peerKey names a peer hub of a database.
type peerKey struct {
	database *store.Database
	name     string
}

// credentialKey names a credential in a database.
type credentialKey peerKey

// standbyRegistry holds the standby connections that a node serves, by the peer that has their sessions.
type standbyRegistry struct {
	// mutex also guards the mutable fields of each peerState and servedStandby.
	mutex            sync.Mutex
	peers            map[peerKey]*peerState
	credentialCounts map[credentialKey]int
	// syncTime is the earliest time of the next standby sync.
	syncTime time.Time
}

type peerState struct {
	standbys []*servedStandby
	// timelySessions holds the sessions that send this node's feed to the peer, and whose acknowledgements are not late.
	timelySessions map[*session]struct{}
}

func (p *peerState) isLate() bool { return len(p.timelySessions) == 0 }

// updatePeer applies change, and sends the alerts that it makes due.
func (r *standbyRegistry) updatePeer(key peerKey, change func(*peerState)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	peer := r.peers[key]
	if peer == nil {
		peer = &peerState{timelySessions: make(map[*session]struct{})}
		r.peers[key] = peer
	}
	wasLate := peer.isLate()
	change(peer)
	for index := 0; index < len(peer.standbys) && !wasLate && peer.isLate(); index++ {
		peer.standbys[index].scheduleAlertLocked()
	}
	if len(peer.standbys)+len(peer.timelySessions) == 0 {
		delete(r.peers, key)
	}
}

// watchPeer starts to time the acknowledgements of a peer hub that has subscribed.
func (s *session) watchPeer() {
	registry, key := &s.engine.standbys, peerKey{s.database, s.peer.Name}
	t := &acknowledgementTimer{margin: peerAcknowledgementMargin, maxTimeout: maxPeerAcknowledgementTime}
	t.onTimely = func() { registry.updatePeer(key, func(p *peerState) { p.timelySessions[s] = struct{}{} }) }
	t.onLate = func() { registry.updatePeer(key, func(p *peerState) { delete(p.timelySessions, s) }) }
	t.onTimely()
	s.acknowledgementTimer.Store(t)
}

// stopAcknowledgementTimer follows the last page of the session.
func (s *session) stopAcknowledgementTimer() {
	if t := s.acknowledgementTimer.Load(); t != nil {
		if t.stop(); s.local.Peer {
			t.onLate()
		}
	}
}

// servedStandby is the server's side of a standby connection.
type servedStandby struct {
	StandbyOptions
	connection *connection

	peer *peerState
	// index is that in peer.standbys.
	index                 int
	changeTime, alertTime time.Time
	alertDelay            time.Duration
	// alertTimer is nil unless an alert is scheduled or being written, which alerts counts.
	alertTimer *time.Timer
	alerts     sync.WaitGroup
	isClosed   bool
}

// serve returns nil after a promotion.
func (s *servedStandby) serve(ctx context.Context) error {
	c := s.connection
	c.readTimeout.Store(int64(standbyTimeout))
	m, err := c.readStandbyMessage(ctx, protocol.StandbyOpen, protocol.StandbyPromote)
	if err != nil || m.Kind == protocol.StandbyPromote {
		return err
	}
	unregister, err := s.register(m)
	if err != nil {
		return err
	}
	for err == nil && m.Kind != protocol.StandbyPromote {
		if err = s.sendStatus(protocol.StandbyStatus, m.Kind == protocol.StandbySyncRequest); err == nil {
			m, err = c.readStandbyMessage(ctx, protocol.StandbyPing, protocol.StandbySyncRequest, protocol.StandbyPromote)
		}
	}
	if err != nil {
		_ = c.conn.Close() // This ends the write of an alert.
	}
	unregister()
	if err != nil {
		return err
	}
	return c.writeAndFlush(&protocol.Standby{Kind: protocol.StandbyPromoted})
}

func (s *servedStandby) register(m *protocol.Standby) (unregister func(), err error) {
	registry, database, access := &s.connection.engine.standbys, s.Handle.Database(), s.Handle.Access()
	key, credential := peerKey{database, m.PeerName}, credentialKey{database, access.Name}
	registry.updatePeer(key, func(p *peerState) {
		if !access.IsFull() && registry.credentialCounts[credential] >= maxCredentialStandbys {
			err = fmt.Errorf("%w: credential %q has %d standby connections", store.ErrLimitExceeded, access.Name, maxCredentialStandbys)
			return
		}
		registry.credentialCounts[credential]++
		s.peer, s.index, p.standbys = p, len(p.standbys), append(p.standbys, s)
	})
	if err != nil {
		return nil, err
	}
	stopWatching := database.OnChange(restrictChannels(normalizeChannels(m.Channels), access), func() {
		registry.mutex.Lock()
		defer registry.mutex.Unlock()
		s.changeTime = time.Now()
		s.scheduleAlertLocked()
	})
	return func() {
		stopWatching()
		registry.updatePeer(key, func(p *peerState) {
			if registry.credentialCounts[credential]--; registry.credentialCounts[credential] == 0 {
				delete(registry.credentialCounts, credential)
			}
			last := len(p.standbys) - 1
			p.standbys[s.index], p.standbys[last].index = p.standbys[last], s.index
			p.standbys = slices.Delete(p.standbys, last, last+1)
			if s.isClosed = true; s.alertTimer != nil && s.alertTimer.Stop() {
				s.alerts.Done()
			}
		})
		s.alerts.Wait()
	}, nil
}

func (s *servedStandby) scheduleAlertLocked() {
	if s.isClosed || s.alertTimer != nil || !s.peer.isLate() || time.Since(s.changeTime) > alertWindow {
		return
	}
	if time.Since(s.alertTime) > 2*s.alertDelay+alertWindow {
		s.alertDelay = 0
	}
	s.alerts.Add(1)
	s.alertTimer = time.AfterFunc(time.Until(s.alertTime.Add(s.alertDelay)), s.sendAlert)
}

func (s *servedStandby) sendAlert() {
	defer s.alerts.Done()
	if s.sendStatus(protocol.StandbyAlert, false) != nil {
		_ = s.connection.conn.Close() // The read reports the end.
	}
	mutex := &s.connection.engine.standbys.mutex
	mutex.Lock()
	defer mutex.Unlock()
	s.alertTimer, s.alertTime, s.alertDelay = nil, time.Now(), max(alertDelays.Min, alertDelays.Double(s.alertDelay))
	s.scheduleAlertLocked()
}

func (s *servedStandby) sendStatus(kind protocol.StandbyKind, isSyncRequested bool) error {
	if err := s.CheckAvailable(); err != nil {
		return err
	}
	engine := s.connection.engine
	m := &protocol.Standby{Kind: kind, IsSlow: engine.isSlow(s.Handle.Database())}
	engine.standbys.mutex.Lock()
	m.IsPeerLate = s.peer.isLate()
	m.AllowsSync = isSyncRequested && !m.IsSlow && !m.IsPeerLate && engine.allowStandbySync()
	engine.standbys.mutex.Unlock()
	if kind == protocol.StandbyAlert && !m.IsPeerLate {
		return nil
	}
	return s.connection.writeAndFlush(m)
}

// readStandbyMessage fails unless the next message has one of kinds.
func (c *connection) readStandbyMessage(ctx context.Context, kinds ...protocol.StandbyKind) (result *protocol.Standby, _ error) {
	err := c.readMessage(ctx, func(message protocol.Message, _ bool) error {
		if result, _ = message.(*protocol.Standby); result == nil || !slices.Contains(kinds, result.Kind) {
			return newUnexpectedError(message)
		}
		return nil
	})
	return result, err
}
