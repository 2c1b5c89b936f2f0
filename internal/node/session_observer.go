package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// A sessionObserver turns the sessions of one replicate.Client, which run one at a time, into
// events of the link's gate.
type sessionObserver struct {
	link   *link
	source int
	urls   []string
	// isAdditional marks a one-shot client beside the continuous one, which alone reports failures.
	isAdditional bool
	// isPeer tells that the server is another hub, from which nothing is taken once it is revoked.
	isPeer bool
	// partialServers holds the URLs whose latest Hello lacked a channel. lacksOnlyGrants tells that one lacked
	// only channels which the credential may not read.
	partialServers  map[string]bool
	lacksOnlyGrants bool
	// hubEpochID is that of the latest Hello to a depot's authDatabase.
	hubEpochID uint64

	session observedSession
}

type observedSession struct {
	serverURL string
	conn      net.Conn
	hasHello  bool
	// subscriptionVersion is that of the link when the session began.
	subscriptionVersion uint64
	// delivery is reported when the pull first has the changes that preceded the session, and again if its Unapplied changes.
	delivery     readiness.Delivered
	hasDelivered bool
	// hasEndedBackfill is also set after a failure, which the next session retries.
	hasEndedBackfill bool
	// hasUnmergedDocuments tells that requested documents are outstanding.
	hasUnmergedDocuments bool
	// recordedDeferred and wasSettled describe the pull that recordUnrecovered has last stored.
	recordedDeferred                []replicate.Deferral
	hasRecordedDeferred, wasSettled bool
	// unrecoveredHashes and restoreTime are those of the server's Hello.
	unrecoveredHashes []uint64
	restoreTime       uint32
	// checkedAuthSequence is the state of authDatabase in which the server was last found unrevoked.
	checkedAuthSequence uint64
	// stopWatch is the result of watchServer, or nil.
	stopWatch func()
}

// observeSessions extends the callbacks of client, whose servers are urls of group.
func (l *link) observeSessions(client *replicate.Client, group *serverGroup, urls []string) *sessionObserver {
	o := &sessionObserver{
		link: l, source: slices.Index(l.groups, cmp.Or(group.continuous, group)), isAdditional: group.continuous != nil, isPeer: group.isPeer,
		partialServers: make(map[string]bool), urls: urls,
	}
	for index := range client.Servers {
		client.Servers[index].OnUpgrade = func(conn net.Conn, err error) {
			o.session.serverURL, o.session.conn = urls[index], conn
			if remote.GetStatusCode(err) != 0 {
				l.requestExchange(urls[index], false)
				l.recordDatabaseAbsence(urls[index], err)
			}
		}
	}
	prepare, onFailure := client.Prepare, client.OnFailure
	client.Prepare = func(server replicate.Server) (replicate.ClientOptions, error) {
		options, err := prepare(server)
		o.session = observedSession{delivery: readiness.Delivered{Source: o.source, IsContinuous: options.Continuous, IsShared: options.Peer}}
		o.session.subscriptionVersion = l.subscriptionVersion.Load()
		options.OnSequenceProof = l.storeProof
		onHello, onProgress := options.OnHello, options.OnProgress
		options.OnHello = func(peer *protocol.Hello) error {
			if err := o.observeHello(peer); err != nil || onHello == nil {
				return err
			}
			return onHello(peer)
		}
		options.OnEnd = func() {
			if stop := o.session.stopWatch; stop != nil {
				o.session.stopWatch = nil
				stop()
			}
		}
		options.OnProgress = func(progress replicate.Progress) {
			o.observeProgress(progress)
			if onProgress != nil {
				onProgress(progress)
			}
		}
		return options, err
	}
	if l.node.options.Role != RoleHub {
		client.CheckRecovery = l.checkRecovery
	}
	if o.isAdditional {
		return o
	}
	client.OnFailure = func(err error) {
		onFailure(err)
		if index := slices.Index(urls, o.session.serverURL); o.session.delivery.IsHub && index >= 0 && index < len(group.hubRestarts) {
			notify.Send(group.hubRestarts[index])
		}
		l.gate.reportEvent(o.describeFailure(err))
	}
	client.OnRoundEnd = func(isPartial bool) {
		l.gate.reportEvent(readiness.RoundEnded{Source: o.source, IsPartial: isPartial, IsExhausted: o.isExhausted()})
	}
	return o
}

// checkRecovery returns an error while the database awaits a complete server.
func (l *link) checkRecovery() error {
	if verdict := l.gate.verdict.Load(); verdict.Documents != readiness.ServeAll {
		return fmt.Errorf("%w: database %q %s", replicate.ErrIncomplete, l.settings.Database, verdict.Reason)
	}
	return nil
}

func (o *sessionObserver) observeHello(peer *protocol.Hello) error {
	l, delivery := o.link, &o.session.delivery
	if err := l.node.checkServerVersion(l.settings.Database, peer); err != nil {
		return err
	}
	delivery.Server, delivery.Coverage = peer.Name, (*readiness.Coverage)(peer.Coverage)
	o.session.unrecoveredHashes, o.session.restoreTime = peer.UnrecoveredHashes, peer.RestoreTime
	delivery.IsHub, o.session.hasHello = peer.Role == string(RoleHub), true
	if err := o.checkPeerCredential(); err != nil {
		l.requestExchange(o.session.serverURL, false)
		return err
	}
	o.session.stopWatch = o.watchServer()
	if err := o.checkSubscription(peer); err != nil {
		return err
	}
	if peer.RolledBack && l.settings.Database != authDatabase {
		if err := l.node.reportDiskRollback(l.lifetime); err != nil {
			return err
		}
	}
	if peer.Role == string(RoleHub) {
		l.requestExchange(o.session.serverURL, true)
		if epochID := peer.GetCurrentEpochID(); l.settings.Database == authDatabase && l.node.options.Role == RoleDepot && epochID != o.hubEpochID && !o.isAdditional {
			o.hubEpochID = epochID
			l.node.wakeLinksToHub(o.session.serverURL)
		}
	}
	l.node.reportPeer(peer)
	l.node.recordWitness(l.database, peer.Name, peer)
	_ = l.database.NoteContact() // A node on a full disk must sync.
	evidence := l.collectEvidence(peer)
	missingChannels := replicate.FindMissingChannels(l.settings.Channels, peer)
	o.partialServers[o.session.serverURL] = len(missingChannels) > 0
	l.completeDepots.Store(o.session.serverURL, peer.Role == string(RoleDepot) && len(missingChannels) == 0)
	o.lacksOnlyGrants = len(missingChannels) > 0 && (o.lacksOnlyGrants || peer.SentChannels != nil &&
		!slices.ContainsFunc(missingChannels, func(channel string) bool { return slices.Contains(peer.SentChannels, channel) }))
	// A server that lacks a channel cannot tell that this database is complete.
	var event readiness.Event = evidence
	if !o.isAdditional && len(missingChannels) == 0 {
		event = readiness.Answered{Source: o.source, Evidence: evidence}
	}
	if err := l.gate.applyEvent(event); err != nil {
		return err
	}
	return l.reportBeforeUpload(o.session.serverURL, peer)
}

// isExhausted tells that no server can supply the channels that the partial ones lack.
func (o *sessionObserver) isExhausted() bool {
	return o.lacksOnlyGrants || !slices.ContainsFunc(o.urls, func(serverURL string) bool { return !o.partialServers[serverURL] })
}

func (l *link) collectEvidence(peer *protocol.Hello) readiness.Evidence {
	info := l.database.Info()
	return readiness.Evidence{
		IsRolledBack: peer.RolledBack, LacksLinkKey: l.settings.Database == authDatabase && auth.LacksSigningKey(l.database, l.getToken()),
		HasSeenOtherDisk: peer.HasSeenOtherDisk, DocumentCount: peer.DocumentCount, LocalDocumentCount: info.DocumentCount + info.DeletedCount,
	}
}

func (n *Node) reportDiskRollback(ctx context.Context) error {
	select {
	case <-n.linksStarted:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if l := n.getLink(authDatabase); l != nil {
		return l.gate.applyEvent(readiness.DiskRolledBack{})
	}
	return nil
}

func (o *sessionObserver) observeProgress(progress replicate.Progress) {
	l, session, pull := o.link, &o.session, &progress.Pull
	if o.checkPeerCredential() != nil {
		l.requestExchange(session.serverURL, false)
		_ = session.conn.Close() // The next Hello reports the cause.
		return
	}
	session.hasUnmergedDocuments = pull.Done < pull.Total
	if !pull.HasInitialChanges() {
		return
	}
	hasEveryChannel := len(progress.MissingChannels) == 0 || o.isExhausted()
	if err := errors.Join(o.recordUnrecovered(pull, hasEveryChannel), o.recordUpstreamUnrecovered(pull, hasEveryChannel)); err != nil {
		l.node.logger.Warn("cannot store which documents the recovery lacks", "database", l.settings.Database, "error", err)
		return
	}
	if progress.LacksSubscribedChannel {
		return
	}
	unapplied := ""
	failures, failureCount := pull.ListFailures()
	if l.settings.Database == authDatabase {
		unapplied = describeUnappliedRecords(failures, failureCount)
	} else if slices.ContainsFunc(failures, o.lacksSpace) {
		return
	}
	if err := o.endBackfill(failures, failureCount); err != nil {
		l.node.logger.Warn("cannot store the end of the backfill", "database", l.settings.Database, "error", err)
	}
	_ = l.node.advanceRestoreTime(l.database, session.restoreTime) // After a failure, the next progress repeats it.
	if session.hasDelivered && unapplied == session.delivery.Unapplied {
		return
	}
	session.hasDelivered, session.delivery.Unapplied = true, unapplied
	delivery := session.delivery
	// Like a shared delivery, one that precedes the copy ends no recovery, and the gate pulls again.
	delivery.IsShared = delivery.IsShared || delivery.Coverage == nil && l.attachments.awaitsRetentions(o.source)
	l.gate.reportEvent(delivery)
}

// endBackfill follows each progress of a pull that has its initial changes, except for failureCount documents.
func (o *sessionObserver) endBackfill(failures []replicate.Deferral, failureCount int) error {
	if o.session.hasEndedBackfill {
		return nil
	}
	isWaiting, err := o.link.defersRemovedDocument(failures, failureCount)
	if o.session.hasEndedBackfill = !isWaiting; isWaiting || err != nil {
		return err
	}
	return o.link.completeBackfill(o.session.subscriptionVersion)
}

// describeUnappliedRecords returns "" if none of totalCount records, of which listed are some, may withdraw access.
func describeUnappliedRecords(listed []replicate.Deferral, totalCount int) string {
	relevant := slices.DeleteFunc(slices.Clone(listed), func(entry replicate.Deferral) bool { return !auth.MayWithdrawAccess(entry.ID) })
	count := len(relevant) + max(0, totalCount-len(listed))
	if count == 0 {
		return ""
	}
	description := fmt.Sprintf("%d records are set aside", count)
	if examples := slices.Concat(relevant, listed); len(examples) > 0 {
		description += fmt.Sprintf(", such as %q: %s", examples[0].ID, examples[0].Reason)
	}
	return description
}

// describeFailure gives a Reason that any client may see. It names no server, and does not quote an
// unready one, which may be quoting this node.
func (o *sessionObserver) describeFailure(err error) readiness.Failed {
	failure := readiness.Failed{Source: o.source}
	// A proxy's responses have the same status as Coppice's own, but not the body.
	response, isResponse := errors.AsType[*remote.StatusError](err)
	switch {
	case isResponse && o.isPeerMissingKey(response):
		failure.Reason = "a peer lacks the key of this node's credential"
	case isResponse && (response.Kind == "unauthorized" || response.Kind == "forbidden"):
		failure.Cause, failure.Reason = readiness.CauseDenied, fmt.Sprintf("a server rejects this node's credential: %.400s", response.Reason)
		// A hub gets the signed revocation from a peer that rejects it, and then judges its other peers by that.
		if response.Code == remote.CodeRevoked && o.link.settings.Database == authDatabase && !o.isPeer && !o.link.isSourceRevoked(o.source) {
			failure.Cause = readiness.CauseRevoked
		}
	case isResponse && response.Kind == "service_unavailable":
		failure.Cause, failure.Reason = readiness.CauseUnavailable, "a server cannot authenticate this node yet"
		if err := o.link.checkOwnCredential(); err != nil { // The server would reject it, if it could.
			failure.Cause, failure.Reason = readiness.CauseDenied, err.Error()
		}
	case o.isPeer && replicate.IsSelfSync(err):
		failure.Cause = readiness.CauseSelf
	case replicate.IsNotReady(err):
		failure.Cause, failure.Reason = readiness.CauseUnready, "a server is not ready"
	case errors.Is(err, store.ErrDiskFull) && o.session.hasUnmergedDocuments:
		failure.Cause, failure.Reason = readiness.CauseUnapplied, store.ErrDiskFull.Error()
	case o.session.hasHello || errors.Is(err, replicate.ErrStalled) || replicate.IsIncompatible(err):
	case o.session.conn != nil:
		failure.Cause = readiness.CauseInterrupted
	case isConnectionReset(err):
		failure.Cause = readiness.CauseReset
	}
	return failure
}

// checkOwnCredential fails if l is the link of authDatabase, whose records are complete and have revoked the token of l.
func (l *link) checkOwnCredential() error {
	credential, isToken := auth.ParseServerCredential(auth.FormatServerCredential(l.getToken()))
	if !isToken || l.settings.Database != authDatabase || l.gate.verdict.Load().LacksCredentialRecords {
		return nil
	}
	return credential.CheckNotRevoked(l.database)
}

func isConnectionReset(err error) bool {
	operation, isOperation := errors.AsType[*net.OpError](err)
	return isOperation && (operation.Op == "read" || operation.Op == "write") || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// isPeerMissingKey tells that response shows the peer to be behind this hub, as a new or empty hub
// without a link is. That must not make this hub refuse the whole fleet.
func (o *sessionObserver) isPeerMissingKey(response *remote.StatusError) bool {
	l := o.link
	return o.isPeer && l.settings.Database == authDatabase && response.Code == remote.CodeKeyUnknown && auth.HasValidSigningKey(l.database, l.getToken())
}

// lacksSpace tells whether entry was deferred because the disk is full. A tablet does not wait for
// an attachment that may never fit.
func (o *sessionObserver) lacksSpace(entry replicate.Deferral) bool {
	return entry.Code == protocol.ReasonDiskFull || entry.Code == protocol.ReasonAttachmentSpace && o.link.node.options.Role != RoleTablet
}

func (l *link) observeDisconnection(group *serverGroup) {
	l.gate.reportEvent(readiness.Disconnected{Source: slices.Index(l.groups, group)})
}

// runPulls performs the readiness.Pull actions of one source.
func (l *link) runPulls(source int) {
	for {
		select {
		case <-l.lifetime.Done():
			return
		case <-l.scheduleUnrecoveredPull(source):
			l.pullOnce(l.groups[source], l.groups[source].urls[0])
			continue
		case delay := <-l.gate.pullDelays[source]:
			if !notify.Sleep(l.lifetime, delay) {
				return
			}
		}
		ended := readiness.PullEnded{Source: source}
		for _, serverURL := range l.groups[source].urls {
			if verdict := l.gate.verdict.Load(); verdict.Reason != "" || verdict.Coverage != nil || verdict.AwaitsFirstSync {
				ended.IsInterrupted = l.pullOnce(l.groups[source], serverURL) || ended.IsInterrupted
			}
		}
		l.gate.reportEvent(ended)
	}
}

// pullOnce leaves the link's status alone. The gate repeats it after a failure.
func (l *link) pullOnce(continuous *serverGroup, serverURL string) (isInterrupted bool) {
	group := &serverGroup{urls: []string{serverURL}, isPeer: continuous.isPeer, continuous: continuous}
	client := l.node.newClient(l.database, func(replicate.Server) (replicate.ClientOptions, error) {
		options := l.prepareSession(group, false)
		options.Push = false
		return options, nil
	})
	client.Servers = l.listServers(group.urls)
	o := l.observeSessions(client, group, group.urls)
	ctx, cancel := context.WithCancel(l.lifetime)
	defer cancel()
	client.OnFailure = func(err error) {
		if isInterrupted = isInterrupted || o.session.conn != nil; !isInterrupted && errors.Is(err, replicate.ErrStalled) {
			cancel() // Clients wait for this pull, so a silent server gets one timeout.
		}
	}
	_ = l.node.supervisor.RunOnline(ctx, func(ctx context.Context) error {
		_, err := client.RunOnce(ctx)
		return err
	})
	return isInterrupted && !o.session.hasDelivered
}
