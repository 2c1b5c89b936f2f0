package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/node/devices"
	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
)

// maxCredentialSessions bounds the memory that one restricted credential can hold in a database.
const maxCredentialSessions = 32

var errSuperseded = errors.New("the same link opened a newer session")

// incomingKey identifies the link of a client. A link has one session of each kind at a time,
// so a newer one proves that the older one is abandoned.
type incomingKey struct {
	database   *store.Database
	principal  string
	epoch      uint64
	continuous bool
	peer       bool
}

// incomingSession connects the callbacks of one accepted session to the node.
type incomingSession struct {
	node        *Node
	handle      *store.Handle
	link        *link // nil if the database has none
	cancel      context.CancelCauseFunc
	startTime   time.Time
	peerVersion string
	// announcesOnDemand tells that this node's Hello has HasOnDemandNodes.
	announcesOnDemand bool
	// announcesHistory is at most as recent as KeepsHistory of that Hello.
	announcesHistory bool
	// isFromPeer is set by handleHello for another hub, whose session belongs to this node's link.
	isFromPeer atomic.Bool
	// hasReachedFeedEnd tells that the client has once acknowledged the whole feed.
	hasReachedFeedEnd atomic.Bool

	// The remaining fields are set by handleHello.
	key                   incomingKey
	peer                  *protocol.Hello
	peerName              string
	device                *devices.Session
	observed, hasUploaded bool
	settledChangeCount    int64
	traffic               sessionTraffic
	// reverse is set if the client is a peer hub, and notices if it accepts them. Both need link.
	reverse *peerSession
	notices *noticeClient
	witness *witnessSession
}

// ServeSync runs the accepting side of a session and closes conn. Cancelling ctx ends it.
func (n *Node) ServeSync(ctx context.Context, conn net.Conn, handle *store.Handle) error {
	ended := make(chan error, 1)
	n.StartSync(ctx, conn, handle, func(err error) { ended <- err })
	return <-ended
}

// StartSync is ServeSync without a waiting goroutine. It calls onEnd once, with the result.
func (n *Node) StartSync(ctx context.Context, conn net.Conn, handle *store.Handle, onEnd func(error)) {
	if err := n.supervisor.BeginTask(); err != nil {
		onEnd(errors.Join(err, conn.Close()))
		return
	}
	ctx, cancel := notify.BindContext(ctx, n.supervisor.Lifetime())
	end := func(err error) {
		defer n.supervisor.EndTask()
		cancel(nil)
		onEnd(err)
	}
	go func() {
		standby := replicate.StandbyOptions{Handle: handle, CheckAvailable: func() error { return n.checkStandby(handle.Database().Name()) }}
		if firstBytes, err := n.engine.AwaitSession(ctx, conn, standby); err == nil {
			n.startSession(ctx, cancel, conn, firstBytes, handle, end)
		} else if errors.Is(err, io.EOF) {
			end(nil)
		} else {
			end(err)
		}
	}()
}

func (n *Node) startSession(ctx context.Context, cancel context.CancelCauseFunc, conn net.Conn, firstBytes []byte, handle *store.Handle, onEnd func(error)) {
	name := handle.Database().Name()
	s := &incomingSession{node: n, handle: handle, cancel: cancel, startTime: time.Now(), peerVersion: transport.GetPeerVersion(conn)}
	s.announcesOnDemand = handle.Database().HasOnDemandNodes()
	n.mutex.Lock()
	s.announcesHistory = handle.Database().KeepsHistory()
	// Both happen under one lock, so that a replacement of s.link ends the session.
	s.link, n.sessions[s] = n.links[name], struct{}{}
	n.mutex.Unlock()
	finish := func(err error) {
		s.finish()
		onEnd(err)
	}
	options := n.buildSessionOptions(n.addFormerAccess(handle))
	options.FirstBytes, options.IsPromoted, options.OffersStandby = firstBytes, firstBytes == nil, n.offersStandby(s.link)
	var err error
	if options.CompleteChannels, err = n.getCompleteChannels(ctx, handle.Database()); err != nil {
		finish(errors.Join(err, conn.Close()))
		return
	}
	if handle.Access().ReadAll {
		options.Coverage = (*protocol.Coverage)(n.GetVerdict(name).Coverage)
	}
	unrecoveredSources, _ := handle.Database().UnrecoveredSources()
	options.MayLackAnyDocument = n.GetVerdict(name).Documents == readiness.ServeHeld || n.hasNeverSynced(name)
	options.MayLackDocuments = unrecoveredSources != nil || options.MayLackAnyDocument || n.GetVerdict(name).AwaitsWitness
	options.OnHello, options.OnAcknowledgement, options.OnProgress = s.handleHello, s.handleAcknowledgement, s.handleProgress
	options.OnSubscribe, options.StartNotices, options.OnUnconfirmedRemovals = s.handleSubscribe, s.startNotices, s.handleUnconfirmedRemovals
	options.HasSeenOtherDisk = s.hasSeenOtherDisk
	options.IssueSequenceProof = n.newProofIssuer(handle)
	n.addReplicas(&options)
	options.AreAttachmentsPaused = func() bool { return s.isFromPeer.Load() && n.areAttachmentsPaused.Load() }
	if s.link != nil {
		s.link.mutex.Lock()
		options.ReplicaID = s.link.stored.ReplicaID
		s.link.mutex.Unlock()
	}

	n.counters.activeSessions.Add(1)
	n.engine.StartServer(ctx, conn, options, func(result replicate.Result, err error) {
		n.counters.activeSessions.Add(-1)
		n.counters.addTraffic(&s.traffic, &result.Progress)
		n.counters.addSession(err)
		if replicate.IsIncompatible(err) {
			n.logger.Warn("cannot serve a sync client", "database", name, "credential", handle.Access().Name, "address", conn.RemoteAddr(), "error", err)
		}
		finish(err)
	})
}

func (s *incomingSession) handleHello(peer *protocol.Hello) error {
	n, database, access := s.node, s.handle.Database(), s.handle.Access()
	if peer.ReplicaID != 0 && peer.Role != string(RoleTablet) {
		if err := n.checkServerVersion(database.Name(), peer); err != nil {
			return err
		}
	}
	if refusal := n.findReplicaRefusal(database.Name(), n.gates.getGates()[database.Name()]); refusal != nil {
		return &replicate.RefusalError{Code: protocol.CloseNotReady, Reason: newNotReadyError(database.Name(), refusal).Error()}
	}
	trusted := access.IsFull()
	// Hubs are served during recovery, or two empty ones would wait for each other. One whose
	// credential cannot be judged yet has read access to authDatabase only.
	isHub := peer.Peer || peer.ReplicaID != 0 && peer.Role == string(RoleHub) && (trusted || access.ReadAll && database.Name() == authDatabase)
	isWitness := s.isFromServerLink(peer) && n.GetVerdict(database.Name()).AdmitsWitnesses && n.CheckReady(authDatabase) == nil
	if err := n.CheckReady(database.Name()); err != nil && !isHub && !isWitness {
		return &replicate.RefusalError{Code: protocol.CloseNotReady, Reason: err.Error()}
	}
	// Pushed credentials, like pulled ones, bring a signing key before the revocations of its tokens.
	if s.link != nil && (peer.Peer || trusted && peer.Sends && database.Name() == authDatabase || s.isFromLeavingReplica(peer.Name)) {
		peer.RolledBack = false
		if err := s.link.gate.applyEvent(s.link.collectEvidence(peer)); err != nil {
			return err
		}
	}
	if err := followOnDemandNodes(database, s.link, peer); err != nil {
		return err
	}
	s.peer = peer
	s.isFromPeer.Store(isHub && s.link != nil && len(s.link.settings.Peers) > 0)
	s.key = incomingKey{database, access.Name, peer.GetCurrentEpochID(), peer.Continuous, peer.Peer}
	if err := s.supersedeOlderSession(); err != nil {
		return err
	}
	s.peerName = access.Name
	if trusted {
		s.peerName = peer.Name
	}
	role := peer.Role
	if _, isKnown := profiles[Role(role)]; !isKnown {
		role = ""
	}
	s.device = n.devices.Connect(database, s.peerName, role, s.peerVersion)
	if authenticator := n.authenticator.Load(); authenticator != nil && s.peerName != access.Name {
		if enrolledAt, _, _ := authenticator.GetEnrollment(access.Name); enrolledAt != 0 {
			s.device.SetCredentialName(access.Name)
		}
	}
	if !trusted && s.device.CountSessions() > maxCredentialSessions {
		return fmt.Errorf("%w: credential %q has more than %d sync sessions", store.ErrLimitExceeded, access.Name, maxCredentialSessions)
	}
	// During a conversion the last hub still calls a gateway its peer. Its acknowledgements prove nothing about a shard.
	if s.link != nil && peer.Peer && !s.link.isShardLink() {
		s.reverse = s.link.addPeerSession(s)
		if !s.reverse.isRetentionAnnounced() {
			return errReconnect
		}
	}
	s.witness = s.startWitnessSession()
	return nil
}

// hasSeenOtherDisk lets a tablet on an empty disk tell whether it is new, or may have uploaded edits to any of its upstreams.
func (s *incomingSession) hasSeenOtherDisk() bool {
	return s.peer.Role == string(RoleTablet) && s.peer.ReplicaID != 0 && s.device.RecordReplicaID(s.peer.ReplicaID) != s.peer.ReplicaID
}

// supersedeOlderSession ends the other session of the same link. If that is the newer one, the
// Hello of s was delayed on a connection that the client has abandoned, and it returns errSuperseded.
func (s *incomingSession) supersedeOlderSession() error {
	if s.peer.ReplicaID == 0 {
		return nil
	}
	n := s.node
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if other := n.incoming[s.key]; other != nil && s.peer.Precedes(other.peer) {
		return errSuperseded
	} else if other != nil {
		other.cancel(errSuperseded)
	}
	n.incoming[s.key] = s
	return nil
}

func (s *incomingSession) startNotices(hello *protocol.Hello, send func(*protocol.Notice) error) {
	if hello.Peer || hello.ReplicaID == 0 {
		return
	}
	client := &noticeClient{access: s.handle.Access(), hello: hello, send: func(notice *protocol.Notice) {
		s.device.RecordNotice(notice)
		if err := send(notice); err != nil {
			s.cancel(err)
		}
	}}
	if s.link == nil {
		client.sendIfChanged(relayedRefusals{})
		return
	}
	s.notices = client
	s.link.relay.addClient(client)
}

func (s *incomingSession) handleUnconfirmedRemovals(ids []string) {
	if s.notices != nil {
		s.link.relay.addRetainedDocuments(s.notices, ids)
	}
}

func (s *incomingSession) handleSubscribe(position uint64) {
	if s.reverse != nil {
		s.reverse.recordSubscribe(position)
	}
}

func (s *incomingSession) handleAcknowledgement(m *protocol.Acknowledgement) {
	if s.reverse != nil {
		s.reverse.recordAcknowledgement(m)
	}
	s.device.RecordAcknowledgement(m.Through)
	if m.Settled || m.FeedComplete && m.DeferredCount == 0 {
		s.hasReachedFeedEnd.Store(true)
	}
	s.witness.recordAcknowledgement()
}

func (s *incomingSession) handleProgress(progress replicate.Progress) {
	settled := progress.Pull.Settled && progress.Push.Settled
	s.node.counters.addTraffic(&s.traffic, &progress)
	if s.reverse != nil {
		s.link.updateProgress(func() { s.reverse.progress = progress })
	} else {
		s.device.RecordProgress(progress)
	}
	s.witness.recordProgress(&progress.Pull)
	s.recordHubUpload(&progress.Pull)
	// A tablet accepts edits of a document until its removal arrives. A depot's download need never settle, and must not prolong its assign grant.
	hasRemovals := progress.Push.Settled || s.handle.Access().Tier == store.TierDepot
	if !s.hasUploaded && progress.Pull.Settled && progress.Pull.DeferredCount == 0 && hasRemovals && s.peer.Sends && s.peer.ReplicaID != 0 {
		s.hasUploaded = true
		s.node.endFormerAccess(s.handle)
	}
	if progress.Pull.Settled && progress.Pull.Changed > s.settledChangeCount {
		s.settledChangeCount = progress.Pull.Changed
		// The client may have corrected a refused document, and a link that is cut off has no event of its own.
		if s.link != nil && s.link.relay.hasRefusals() {
			for _, l := range cmp.Or(s.node.getLink(s.link.settings.Database), s.link).members { // A session outlasts replaceServers.
				l.updateProgress(func() {})
			}
		}
	}
	if settled && !s.observed {
		s.observed = true
		result := replicate.Result{Progress: progress, Peer: s.peerName, Seconds: time.Since(s.startTime).Seconds()}
		s.node.counters.recordCatchUp(result.Duration())
		if observe := s.node.options.ObserveSession; observe != nil {
			observe(result)
		}
	}
}

func (s *incomingSession) finish() {
	s.witness.endUpload(true)
	if s.reverse != nil {
		s.link.removePeerSession(s.reverse)
	}
	if s.notices != nil {
		s.link.relay.removeClient(s.notices)
	}
	if s.device != nil {
		s.device.Disconnect()
	}
	s.node.mutex.Lock()
	defer s.node.mutex.Unlock()
	delete(s.node.sessions, s)
	if s.node.incoming[s.key] == s {
		delete(s.node.incoming, s.key)
	}
}
