package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store"
)

const (
	// Tablets are many, so they retry an unreachable server less often.
	maxTabletBackoff = 30 * time.Second
	maxServerBackoff = 4 * time.Second

	restartDelay = 250 * time.Millisecond
)

// link runs the sessions of one database with its configured servers.
type link struct {
	*linkSet
	// shard is the zero value, except on a gateway.
	shard    shard.Shard
	node     *Node
	database *store.Database
	settings Link
	// groups holds the upstreams, if any, as one group, and each peer as a group of its own.
	// That of authDatabase has a group for each upstream.
	groups []*serverGroup

	// syncMutex serializes one-shot syncs.
	syncMutex chan struct{}
	// flushMutex orders the writes of the status. It is a channel because it is held during fsync.
	flushMutex chan struct{}
	startTime  time.Time
	gate       *gate
	// exchanges has an element for each server of authDatabase, by URL.
	exchanges map[string]*statementExchange
	// connections tells runRenewals that a server has answered, and disconnections tells runEditWakeups that a session has failed.
	connections, disconnections chan struct{}
	attachments                 attachmentManager
	// mayBeUnmerged follows stored.Ledger in a shard link. The store calls it under its own locks.
	mayBeUnmerged atomic.Pointer[func(id string) bool]
	// completeDepots maps a server's URL to whether its latest Hello was that of a depot with every channel.
	completeDepots sync.Map
	// serversWithoutDatabase has the URL of each server that has answered 404 while emptyDiskKey was stored.
	serversWithoutDatabase sync.Map

	mutex  sync.Mutex
	stored storedStatus
	dirty  bool
	// replicas is the best that a current session proves. It decides which removals this node confirms.
	replicas   protocol.Replicas
	secondCopy secondCopyWaits
	// settledLedger is the ledger as of the latest settled acknowledgement, which has no transient refusal.
	settledLedger uploads.Ledger
	peerSessions  map[uint64][]*peerSession // by the peer's epoch; several only until all but one have been superseded
}

// serverGroup is a list of interchangeable servers. link.mutex guards the mutable fields.
type serverGroup struct {
	urls   []string
	isPeer bool
	// continuous is set in the copy that a one-shot sync uses beside a continuous session, whose
	// status it must not overwrite.
	continuous *serverGroup
	// wakeups reaches the continuous client. Its channels are nil in the copy.
	wakeups replicate.Wakeups
	// hubRestarts parallels the urls of a depot's upstreams. It wakes runWitnessUploads.
	hubRestarts []chan struct{}

	connected bool
	server    string
	progress  replicate.Progress
	lastError error
	oneShot   oneShotVerdict
	// recorder is that of the latest session, and tracker outlasts it.
	recorder *uploadRecorder
	tracker  replicaTracker
	// interrupt ends the continuous session, which runWithReconnects then restarts.
	interrupt context.CancelCauseFunc
	// epoch is that of server. completeTime is the latest replicate.Progress.GetCompleteTime.
	epoch                    uint64
	completeTime             time.Time
	hasLoggedIncompatibility bool
}

var errLinkChanged = errors.New("the link was changed or removed")

func (l *link) isManual() bool { return l.settings.Manual || l.node.options.ManualOnly }

func (n *Node) getLink(name string) *link {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.links[name]
}

// startLink replaces the database's link. If the store fails, the new link takes its position
// all the same, stopped, and is restarted until the store works: a node must never look as if
// it had no link.
func (n *Node) startLink(database *store.Database, settings Link) error {
	return n.startSuccessorLink(database, settings, nil)
}

// replaceServers is startLink for settings that differ from the running ones only in their servers or channels. A depot keeps
// the clients that the change does not affect. With the same channels, the database keeps serving if it did.
func (n *Node) replaceServers(database *store.Database, settings Link) error {
	previous := n.getLink(settings.Database)
	if previous != nil && (previous.database != database || previous.lifetime.Err() != nil) {
		previous = nil
	}
	return n.startSuccessorLink(database, settings, previous)
}

// startSuccessorLink continues the service of previous, unless that is nil.
func (n *Node) startSuccessorLink(database *store.Database, settings Link, previous *link) error {
	wasServing := previous != nil && previous.gate.getDatabaseVerdict().Reason == "" && slices.Equal(previous.settings.Channels, settings.Channels)
	n.stopLink(settings.Database)
	if err := n.supervisor.BeginTask(); err != nil {
		return err
	}
	set := n.newLinkSet(database, settings)
	n.httpClient.SetAuthority(settings.Database, slices.Concat(set.assigned.listUpstreams(settings.Upstreams), settings.Peers), settings.parseAuthority())
	if previous != nil {
		set.relay = previous.relay
		defer database.AnnounceReplicaLoss()
	}
	first := set.members[0]
	err := first.restoreSubscription()
	for _, l := range set.members {
		if err == nil {
			err = l.loadStatus(database)
		}
	}
	for _, l := range set.members {
		l.gate = l.startGate(wasServing)
	}
	n.mutex.Lock()
	n.links[settings.Database] = first
	n.mutex.Unlock()
	if err != nil {
		set.stop(store.ErrUnavailable)
		for _, l := range set.members {
			for _, group := range l.groups {
				l.recordFailure(group, err)
				l.observeDisconnection(group)
			}
		}
	} else {
		// A hub that connected earlier has acknowledged to another link, and must do so again.
		if previous == nil || n.options.Role == RoleHub {
			n.endIncomingSessions(database)
		}
		first.attachments.start()
		for _, l := range set.members {
			l.startSessions()
		}
	}
	go first.supervise(err != nil)
	return err
}

func (n *Node) newLink(set *linkSet, database *store.Database, settings Link, s shard.Shard) *link {
	l := &link{linkSet: set, shard: s, node: n, database: database, settings: settings, syncMutex: make(chan struct{}, 1), flushMutex: make(chan struct{}, 1), startTime: time.Now()}
	l.connections, l.disconnections, l.peerSessions = make(chan struct{}, 1), make(chan struct{}, 1), map[uint64][]*peerSession{}
	if settings.Database == authDatabase {
		// The first upstream that works may itself be cut off from a revocation that another has.
		for _, upstream := range settings.Upstreams {
			l.groups = append(l.groups, newServerGroup([]string{upstream}, false))
		}
	} else if len(settings.Upstreams) > 0 {
		l.groups = append(l.groups, newServerGroup(settings.Upstreams, false))
		if n.options.Role == RoleDepot {
			for range settings.Upstreams {
				l.groups[0].hubRestarts = append(l.groups[0].hubRestarts, make(chan struct{}, 1))
			}
		}
	}
	for _, peer := range settings.Peers {
		l.groups = append(l.groups, newServerGroup([]string{peer}, true))
	}
	if settings.Database == authDatabase {
		l.exchanges = map[string]*statementExchange{}
		for _, serverURL := range slices.Concat(settings.Upstreams, settings.Peers) {
			l.exchanges[serverURL] = &statementExchange{requests: make(chan struct{}, 1)}
		}
	}
	l.attachments.initialize(l)
	return l
}

func (l *link) startSessions() {
	for _, serverURL := range slices.Sorted(maps.Keys(l.exchanges)) {
		l.sessions.Go(func() { l.runExchanges(serverURL) })
	}
	if !l.isManual() {
		for source, group := range l.groups {
			l.sessions.Go(func() { l.runContinuously(group) })
			l.sessions.Go(func() { l.runPulls(source) })
			for index := range group.hubRestarts {
				l.sessions.Go(func() { l.runWitnessUploads(group, index) })
			}
			if l.node.options.Role == RoleTablet && !group.isPeer {
				l.sessions.Go(func() { l.runEditWakeups(group) })
				l.sessions.Go(func() { l.runUpstreamRecoveryPulls(group) })
			}
		}
		if l.isFirstMember() {
			l.sessions.Go(func() { l.runRenewals(l.connections) })
		}
	}
}

// supervise holds Node.Close until the link's sessions have ended. If the database closes, it
// was either deleted, which ends the link, or reopened after an I/O failure, which restarts it.
func (l *link) supervise(hasFailed bool) {
	defer l.node.supervisor.EndTask()
	select {
	case <-l.lifetime.Done():
	case <-l.database.Closed():
		l.stop(store.ErrUnavailable)
	}
	l.sessions.Wait()
	if !errors.Is(context.Cause(l.lifetime), store.ErrUnavailable) {
		return
	}
	for hasFailed || l.restart() != nil {
		hasFailed = false
		if !notify.Sleep(l.node.supervisor.Lifetime(), restartDelay) {
			return
		}
	}
}

func (l *link) restart() error {
	n, name := l.node, l.settings.Database
	defer n.lockConfiguration()()
	if n.getLink(name) != l {
		return nil
	}
	database, err := n.store.Database(name)
	var stored []byte
	if err == nil {
		stored, err = database.GetMetadata(linkKey)
	}
	isLost := err == nil && stored == nil && name != authDatabase
	if isLost && database.NeedsRecovery() {
		// The settings were in a damaged table.
		err = storeLink(database, l.configured)
	} else if isLost || errors.Is(err, store.ErrDatabaseNotFound) {
		n.forgetLink(l)
		return n.updateAuthLink()
	}
	if err != nil {
		return err
	}
	return n.startLink(database, l.configured)
}

func (n *Node) forgetLink(l *link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.links[l.settings.Database] == l {
		delete(n.links, l.settings.Database)
		n.gates.removeGate(l.gate)
	}
}

// stopLink returns when the link's sessions have ended. The link keeps its position, and with it
// any refusal of clients, until it is replaced or forgotten.
func (n *Node) stopLink(name string) {
	l := n.getLink(name)
	if l == nil {
		return
	}
	l.stop(errLinkChanged)
	l.sessions.Wait()
	for _, member := range l.members {
		member.syncMutex <- struct{}{}
		<-member.syncMutex
		member.flushStatus()
	}
}

// waitForSuccessor returns the link that has replaced the stopped l, or nil if it was removed.
func (l *link) waitForSuccessor(ctx context.Context) *link {
	n := l.node
	select {
	case n.configurationMutex <- struct{}{}:
		defer func() { <-n.configurationMutex }()
	case <-ctx.Done():
		return nil
	}
	if next := n.getLink(l.settings.Database); next != nil && next != l && next.database == l.database {
		return next
	}
	return nil
}

func (n *Node) deleteLink(name string) {
	if l := n.getLink(name); l != nil {
		n.stopLink(name)
		n.forgetLink(l)
		l.database.SetAttachmentSource(nil)
		l.database.SetEvictor(nil)
		// Only the notice of a new session withdraws the refusals that l has relayed.
		n.endIncomingSessions(l.database)
	}
}

func (l *link) runContinuously(group *serverGroup) {
	client := l.newClient(group, true, nil)
	client.Wakeups = group.wakeups
	client.NewStandbyClient = func(index int) *replicate.Client {
		return l.newClient(&serverGroup{urls: group.urls[index : index+1], continuous: group}, false, nil)
	}
	run := func(ctx context.Context) error { return l.runWithReconnects(ctx, client, group) }
	err := l.node.supervisor.RunWheneverOnline(l.lifetime, run, func() { l.recordDisconnection(group) })
	if l.lifetime.Err() == nil {
		l.node.logger.Error("link stopped", "database", l.settings.Database, "error", err)
	}
}

func (l *link) newClient(group *serverGroup, continuous bool, onProgress func(replicate.Progress)) *replicate.Client {
	n := l.node
	var isOvertaken func() bool
	if group.continuous != nil {
		isOvertaken = l.newOvertakingCheck(group.continuous)
	}
	client := n.newClient(l.database, func(server replicate.Server) (replicate.ClientOptions, error) {
		options := l.prepareSession(group, continuous)
		options.IsOvertaken = isOvertaken
		l.recordSession(&options, group, server.Name, onProgress)
		return options, nil
	})
	client.Servers = l.listServers(group.urls)
	client.OnFailure = func(err error) {
		l.recordFailure(group, err)
		client.MaxBackoff = l.selectMaxBackoff(err)
	}
	client.MaxBackoff = l.selectMaxBackoff(nil)
	l.observeSessions(client, group, group.urls)
	return client
}

// newSyncClient returns the client of a one-shot sync. Beside continuous sessions, it lets the gate's pulls end a recovery.
func (l *link) newSyncClient(ctx context.Context, group *serverGroup, onProgress func(replicate.Progress)) *replicate.Client {
	client := l.newClient(group, false, onProgress)
	client.FirstServerIndexes = l.listFirstServers(group, client.Servers)
	if client.CheckRecovery != nil {
		client.CheckRecovery = func() error {
			for changed := l.node.WatchReadiness(); l.gate.verdict.Load().AwaitsOtherUpstreams && ctx.Err() == nil; changed = l.node.WatchReadiness() {
				select {
				case <-changed:
				case <-ctx.Done():
				}
			}
			return l.checkRecovery()
		}
	}
	return client
}

// listFirstServers returns the index of the server with every channel that the continuous session beside group uses, if any.
// Another hub may lack moves that this node has pulled, and would refuse the edits that follow them. A depot forwards
// those edits, and may be much nearer, so the depots that precede that server stay ahead of it.
func (l *link) listFirstServers(group *serverGroup, servers []replicate.Server) (indexes []int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	continuous := group.continuous
	if continuous == nil || !continuous.connected || len(replicate.FindMissingChannels(l.settings.Channels, continuous.recorder.peer)) > 0 {
		return nil
	}
	for index, server := range servers {
		if server.Name == continuous.server {
			return append(indexes, index)
		} else if isDepot, _ := l.completeDepots.Load(group.urls[index]); isDepot == true {
			indexes = append(indexes, index)
		}
	}
	return nil
}

// newOvertakingCheck returns replicate.ClientOptions.IsOvertaken for a one-shot sync that starts now, beside the sessions of continuous.
func (l *link) newOvertakingCheck(continuous *serverGroup) func() bool {
	startSequence, isOvertaken := l.database.AppliedSequence(), false
	return func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		isOvertaken = isOvertaken || continuous.connected && l.database.HasOwnEditAfter(startSequence)
		return isOvertaken
	}
}

func (l *link) listServers(urls []string) (servers []replicate.Server) {
	for _, serverURL := range urls {
		servers = append(servers, replicate.Server{
			Name: remote.RedactURL(serverURL),
			Connect: func(ctx context.Context) (transport.Connection, error) {
				connection, err := l.node.connect(l.bindAuthority(ctx), serverURL, l.getRemoteName(), l.getToken())
				return connection.ObserveUpgrade(func(conn net.Conn, err error) error {
					if err != nil {
						return explainNotFound(err, serverURL)
					}
					return l.followAssignedUpstreams(serverURL, conn)
				}), err
			},
		})
	}
	return servers
}

// bindAuthority returns the context of a connection to a server of l, which must chain to the authority of l.
func (l *link) bindAuthority(ctx context.Context) context.Context {
	return remote.WithOwner(ctx, l.settings.Database)
}

// explainNotFound adds the likely cause to a 404 from a serverURL with a path. Such a URL is
// valid behind a reverse proxy, so it cannot be refused in advance.
func explainNotFound(err error, serverURL string) error {
	if remote.GetStatusCode(err) != http.StatusNotFound {
		return err
	}
	if address, _ := remote.ParseURL(serverURL); address != nil && strings.Trim(address.Path, "/") != "" {
		return fmt.Errorf("%w; the URL has the path %q, but an upstream or peer is a server's URL, without a database name", err, address.Path)
	}
	return err
}

// newClient seeds the jitter with the database's epoch, which comes from the injected randomness.
func (n *Node) newClient(database *store.Database, prepare func(replicate.Server) (replicate.ClientOptions, error)) *replicate.Client {
	return &replicate.Client{
		Engine: n.engine, Prepare: prepare, MaxBackoff: maxServerBackoff,
		Random: rand.New(rand.NewPCG(database.CurrentEpoch().ID, 0)),
	}
}

func (l *link) prepareSession(group *serverGroup, continuous bool) replicate.ClientOptions {
	database, isIntact := l.database, l.isIntactDepot()
	isCompleteHub := l.node.options.Role == RoleHub && l.node.GetVerdict(database.Name()).Coverage == nil
	l.mutex.Lock()
	defer l.mutex.Unlock()
	options := replicate.ClientOptions{
		Options:    l.node.buildSessionOptions(database.WithAccess(store.FullAccess).WithShard(l.shard)),
		Push:       l.settings.Database != authDatabase || l.node.options.Role == RoleHub,
		Pull:       true,
		Continuous: continuous, Linked: true,
		// A one-shot session must not wait for the receive lock that a continuous one holds.
		Peer: group.isPeer && continuous,
		// A revocation that is still in transfer must not count as a later change.
		NeedsLatestChange: func(id string) bool { return l.settings.Database == authDatabase && auth.MayWithdrawAccess(id) },
		SavesPower:        l.node.options.Role == RoleTablet,
		PullChannels:      l.settings.Channels,
		UploadedSequence:  l.stored.UploadedSequence,
	}
	options.ReplicaID, options.HasCaughtUp = l.stored.ReplicaID, isIntact && !l.stored.LastComplete.IsZero() || isCompleteHub
	options.OnDemand, options.AreAttachmentsPaused = l.attachments.isOnDemand() && !group.isPeer, l.node.areAttachmentsPaused.Load
	return options
}

// Sync runs one catch-up of a database with its upstream and each of its peers. It returns nil
// when both directions are durable and nothing is outstanding. onProgress may be nil.
func (n *Node) Sync(ctx context.Context, database string, onProgress func(replicate.Progress)) (replicate.Result, error) {
	if _, err := n.store.Database(database); err != nil {
		return replicate.Result{}, err
	}
	l := n.getLink(database)
	if l == nil {
		return replicate.Result{}, fmt.Errorf("%w: %q", ErrNoLink, database)
	}
	authError := n.syncCredentials(ctx, l)
	for {
		result, err := l.syncMembers(ctx, onProgress)
		if err == nil && authError != nil {
			result.CaughtUp, err = false, authError
		}
		if !errors.Is(err, errLinkChanged) {
			return result, err
		}
		// A discard, or an assignment of upstreams, restarts the link with the same settings.
		next := l.waitForSuccessor(ctx)
		if next == nil || !reflect.DeepEqual(next.configured, l.configured) {
			return result, err
		}
		l = next
	}
}

// syncCredentials precedes a sync of l. A failure is returned only if peers need this hub's credentials;
// elsewhere their link records it.
func (n *Node) syncCredentials(ctx context.Context, l *link) error {
	auth, hasPeers := n.getLink(authDatabase), len(l.settings.Peers) > 0
	if auth == nil || auth == l || !hasPeers && !auth.isManual() {
		return nil
	}
	if _, err := auth.syncOnce(ctx, nil); err != nil && hasPeers && (auth.database.DurableSequence() > 0 || auth.isManual() && auth.database.NeedsRecovery()) {
		return fmt.Errorf("sync credentials and revocations: %w", err)
	}
	return nil
}

// syncOnce succeeds on a manual link only if the database then serves. A recovery that a later peer begins needs another
// delivery of the earlier ones, and no pull of the gate provides that.
func (l *link) syncOnce(ctx context.Context, onProgress func(replicate.Progress)) (result replicate.Result, err error) {
	var results []replicate.Result
	for range 2 {
		roundResult, err := l.syncGroups(ctx, onProgress)
		results = append(results, roundResult)
		if result = replicate.JoinResults(results); err != nil || !l.isManual() || !l.gate.verdict.Load().Documents.AwaitsCatchUp() {
			return result, err
		}
	}
	err = l.checkRecovery()
	result.CaughtUp = result.CaughtUp && err == nil
	return result, err
}

func (l *link) syncGroups(ctx context.Context, onProgress func(replicate.Progress)) (result replicate.Result, err error) {
	ctx, cancel := notify.BindContext(ctx, l.lifetime)
	defer cancel(nil)
	select {
	case l.syncMutex <- struct{}{}:
		defer func() { <-l.syncMutex }()
	case <-ctx.Done():
		return result, context.Cause(ctx)
	}
	err = l.node.supervisor.RunOnline(ctx, func(ctx context.Context) error {
		var failures []error
		var results []replicate.Result
		for _, group := range l.groups {
			if !l.isManual() {
				group = &serverGroup{urls: group.urls, isPeer: group.isPeer, continuous: group}
			}
			groupResult, err := l.newSyncClient(ctx, group, onProgress).RunOnce(ctx)
			results, failures = append(results, groupResult), append(failures, err)
			if l.isManual() {
				if err == nil {
					l.recordSuccess(group, groupResult.Progress)
				}
				l.finishManualSession(ctx, group)
			} else if groupResult.Peer != "" {
				// Before the sync, both sessions would have transferred the same documents.
				notify.Send(group.continuous.wakeups.Checks)
			}
		}
		result = replicate.JoinResults(results)
		return errors.Join(failures...)
	})
	if result.Peer != "" {
		l.renewTokenIfDue(ctx)
	}
	// A relayed refusal makes the sync try the other upstreams, whose failures must not hide it.
	noticeError := l.checkNotices(&result)
	if noticeError != nil {
		l.flushStatus() // After a crash, the status must not call a document uploaded whose refusal the caller has seen.
	}
	if err == nil || result.CaughtUp {
		err = errors.Join(noticeError, err)
	}
	if result.Peer != "" && l.settings.Database != authDatabase {
		err = errors.Join(err, l.attachments.downloadMissing(ctx), l.attachments.copyManualRetentions(ctx))
	}
	result.CaughtUp = result.CaughtUp && err == nil
	return result, err
}
