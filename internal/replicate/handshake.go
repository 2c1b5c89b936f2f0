package replicate

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// RunClient runs the opening side of a session and closes conn. A one-shot session returns nil
// once both directions are settled, which Result.CaughtUp distinguishes from complete success.
// A continuous session returns only with an error.
func (e *Engine) RunClient(ctx context.Context, conn net.Conn, options ClientOptions) (Result, error) {
	s := e.newClientSession(options)
	if err := s.prepareClient(ctx, ""); err != nil {
		return Result{}, errors.Join(err, conn.Close())
	}
	return s.run(ctx, conn)
}

func (e *Engine) newClientSession(options ClientOptions) *session {
	if options.Linked {
		options.Handle = options.Handle.WithHidden()
	}
	s := newSession(e, options)
	s.isClient, s.clientHello = true, s.local
	s.local.SessionNumber = e.sessionNumber.Add(1)
	if options.StallTimeout > 0 {
		s.connection.readTimeout.Store(int64(options.StallTimeout))
	}
	s.local.Sends, s.local.Receives = options.Push, options.Pull
	s.local.Continuous, s.local.Peer, s.local.HasCaughtUp = options.Continuous, options.Peer, options.HasCaughtUp
	s.local.HasOnDemandNodes = s.local.HasOnDemandNodes || options.OnDemand
	s.local.Subscribed = options.Linked && (options.PullChannels != nil || options.Handle.Database().Subscription() != nil)
	s.local.RequestedChannels = normalizeChannels(options.PullChannels)
	s.local.SentChannels = restrictChannels(normalizeChannels(options.PushChannels), options.Handle.Access())
	s.applyFilterKey()
	return s
}

// RunServer runs the accepting side of a session and closes conn. It returns nil when the
// client ends the session normally.
func (e *Engine) RunServer(ctx context.Context, conn net.Conn, options Options) (Result, error) {
	return waitForEnd(func(onEnd func(Result, error)) { e.StartServer(ctx, conn, options, onEnd) })
}

// StartServer is RunServer without a waiting goroutine. It passes the results to onEnd.
func (e *Engine) StartServer(ctx context.Context, conn net.Conn, options Options, onEnd func(Result, error)) {
	// A promoted standby brings few changes, and a standby sync is routine.
	if !options.IsPromoted {
		e.scanLimiter.recordArrival(time.Now())
	}
	s := newSession(e, ClientOptions{Options: options})
	s.connection.unreadBytes = options.FirstBytes
	s.start(ctx, conn, func(result Result, err error) {
		if s.peer != nil && s.peer.Continuous {
			e.continuousCount.Add(-1)
		}
		onEnd(result, err)
	})
}

func (e *Engine) buildHello(options *Options) *protocol.Hello {
	database, access := options.Handle.Database(), options.Handle.Access()
	hello := &protocol.Hello{Name: options.Name, Role: options.Role, ReplicaID: options.ReplicaID}
	hello.Capabilities = protocol.AllCapabilities &^ e.tuning.DisabledCapabilities
	hello.HasOnDemandNodes = database.HasOnDemandNodes()
	hello.KeepsHistory = options.Role != tabletRole && database.KeepsHistory()
	hello.NeedsWholeIDs = database.NeedsWholeIDs()
	epochs := database.Epochs()
	for _, epoch := range epochs[max(0, len(epochs)-protocol.MaxEpochs):] {
		hello.Epochs = append(hello.Epochs, protocol.Epoch(epoch))
	}
	info := database.Info()
	hello.DocumentCount = info.DocumentCount + info.DeletedCount
	held := options.CompleteChannels
	if held == nil {
		held = database.Subscription()
	}
	if held != nil {
		hello.HeldChannels = restrictChannels(normalizeChannels(held), access)
	}
	return hello
}

// IsSelfSync tells whether a server refused a session because it is the client's own database.
func IsSelfSync(err error) bool {
	reason, isClose := errors.AsType[*peerCloseError](err)
	return isClose && reason.Code == protocol.CloseSelfSync
}

// acceptHello validates the peer's Hello and, on a server, answers it.
func (s *session) acceptHello(ctx context.Context, message protocol.Message, proposal *protocol.Proposal) error {
	peer, ok := message.(*protocol.Hello)
	if !ok || len(peer.Epochs) == 0 || peer.GetCurrentEpochID() == 0 {
		return fmt.Errorf("%w: the first message must be a Hello with an epoch", protocol.ErrMalformed)
	}
	if err := peer.Capabilities.CheckRequired(); err != nil {
		return err
	}
	if peer.GetCurrentEpochID() == s.local.GetCurrentEpochID()^s.filterKey {
		return &RefusalError{Code: protocol.CloseSelfSync, Reason: fmt.Sprintf("database %q cannot sync with itself", s.database.Name())}
	}
	if !s.isClient && !peer.Peer && peer.Capabilities.Has(protocol.CapabilityVersion6) {
		defer s.announceSlowHandshake()()
	}
	if err := s.expandHello(ctx, peer); err != nil {
		return err
	}
	if s.isClient && peer.SendsRequested {
		peer.SentChannels = s.local.RequestedChannels
	}
	peer.RequestedChannels = normalizeChannels(peer.RequestedChannels)
	peer.SentChannels = normalizeChannels(peer.SentChannels)
	peer.HeldChannels = normalizeChannels(peer.HeldChannels)
	// Only a node with full access is treated as a hub.
	peer.Peer = peer.Peer && s.options.Handle.Access().IsFull()
	s.reportIntactHistory(peer)
	if s.options.OnHello != nil {
		if err := s.options.OnHello(peer); err != nil {
			return err
		}
	}
	if s.pullsWithFilter() && s.channelLists == nil {
		if err := tryEnqueue(s.outbox, &s.documentFilter.message); err != nil {
			return err
		}
	}
	if !peer.Capabilities.Has(protocol.CapabilityVersion6) {
		s.options.Handle = s.options.Handle.WithoutRouting()
	}
	s.peer = peer
	if s.isDepotLink() {
		s.engine.hints.recordUpstreamEpochs(s.database, peer)
	}
	s.noteWholeIDs(peer.NeedsWholeIDs)
	s.connection.sendsReasonCodes.Store(s.hasCapability(protocol.CapabilityVersion6))
	if handle := s.options.Handle; !s.isClient && s.sendsPendingRecords() && handle.Access().IsFull() && handle.Access().Tier == store.TierHub && s.database.Subscription() == nil {
		s.options.Handle = handle.WithHidden()
	}
	s.negotiateHeartbeats()
	if !s.isClient {
		if peer.Continuous {
			s.engine.continuousCount.Add(1)
		}
		if err := s.answerHello(ctx, proposal); err != nil {
			return err
		}
	}
	s.updateProgress(func(p *Progress) {
		p.Pull.Settled, p.Push.Settled = !s.local.Receives, !s.local.Sends
		p.isServerPartial = s.isClient && peer.HeldChannels != nil
		if s.isClient && s.local.Receives && (s.options.Linked || s.local.RequestedChannels != nil) {
			p.MissingChannels = FindMissingChannels(s.local.RequestedChannels, peer)
			p.LacksSubscribedChannel = len(p.MissingChannels) > 0 && len(FindMissingChannels(s.database.Subscription(), peer)) > 0
		}
	})
	return nil
}

func (s *session) answerHello(ctx context.Context, proposal *protocol.Proposal) error {
	local, peer := s.local, s.peer
	local.Sends, local.Receives = peer.Receives, peer.Sends
	local.Continuous, local.Peer = peer.Continuous, peer.Peer
	local.SentChannels = restrictChannels(peer.RequestedChannels, s.options.Handle.Access())
	if err := protocol.CheckChannelCount(local.SentChannels); err != nil {
		return &RefusalError{Code: protocol.CloseFailure, Reason: fmt.Sprintf("the credential and its groups grant too many channels: %v", err)}
	}
	if peer.Role == local.Role {
		local.Coverage = s.options.Coverage
	}
	if local.Coverage == nil && s.options.MayLackDocuments {
		local.Coverage = &protocol.Coverage{}
		if peer.Role == tabletRole {
			local.UnrecoveredHashes = s.database.ListUnrecoveredHashes()
			if s.options.MayLackAnyDocument || len(local.UnrecoveredHashes) >= protocol.MaxUnrecoveredHashes {
				local.UnrecoveredHashes = []uint64{store.AnyIDHash}
			}
			if s.options.MayLackAnyDocument || s.database.MayLackDocumentIn(local.SentChannels) {
				local.UnrecoveredHashes = append(local.UnrecoveredHashes, store.ListingsHash)
			}
		}
	}
	var err error
	if local.RolledBack, err = s.detectRollback(); err != nil {
		return err
	}
	local.HasSeenOtherDisk = s.options.HasSeenOtherDisk != nil && s.options.HasSeenOtherDisk()
	local.Hint, s.readerSession = s.translateProposal(proposal), s.newReaderSession(proposal)
	if err := s.adviseManifest(proposal); err != nil {
		return err
	}
	if subscribe := s.acceptProposal(proposal); subscribe != nil && local.Hint == 0 && !local.RequestsManifest {
		local.AcceptsProposal, s.hasHint = true, subscribe.Push.Hint > 0
		if err := s.queueSubscribe(subscribe); err != nil {
			return err
		}
	}
	s.startNotices()
	hello := *local
	// Repeating a long list could use up a short connection.
	s.isResumed = peer.Resumed
	if s.isResumed && len(hello.SentChannels) > 0 && slices.Equal(hello.SentChannels, peer.RequestedChannels) {
		hello.SendsRequested, hello.SentChannels = true, []string{}
	}
	sent := &hello
	if s.isResumed {
		if sent, err = s.abbreviateHello(sent); err != nil {
			return err
		}
	}
	if err := s.connection.writeMessage(sent); err != nil || !sent.HasChannelDigest {
		return err
	}
	return s.serveChannelLists(ctx)
}

// hasCapability tells whether both sides announced capability. The session must be established.
func (s *session) hasCapability(capability protocol.Capabilities) bool {
	return (s.local.Capabilities & s.peer.Capabilities).Has(capability)
}

// normalizeChannels returns a sorted copy without duplicates or the empty name. It keeps nil.
func normalizeChannels(channels []string) []string {
	channels = slices.DeleteFunc(slices.Clone(channels), func(channel string) bool { return channel == "" })
	slices.Sort(channels)
	return slices.Compact(channels)
}

// restrictChannels returns the normalized channels that access may read. A checkpoint is kept
// per returned channel, so a later grant backfills instead of being skipped.
func restrictChannels(channels []string, access store.Access) []string {
	if access.ReadAll {
		return channels
	}
	readable := normalizeChannels(append([]string{}, access.Read...))
	return slices.DeleteFunc(readable, func(channel string) bool { return !includesChannel(channels, channel) })
}

// includesChannel tests a normalized list, in which nil stands for every channel.
func includesChannel(channels []string, channel string) bool {
	_, found := slices.BinarySearch(channels, channel)
	return found || channels == nil
}

// FindMissingChannels returns the requested channels for which the server cannot vouch.
// A request for everything means everything that the credential may read.
func FindMissingChannels(requested []string, server *protocol.Hello) []string {
	if requested == nil {
		requested = server.SentChannels
	}
	if requested == nil && server.HeldChannels != nil {
		return []string{AllChannels}
	}
	var missing []string
	for _, channel := range requested {
		if !includesChannel(server.SentChannels, channel) || !includesChannel(server.HeldChannels, channel) {
			missing = append(missing, channel)
		}
	}
	return missing
}
