package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node/gateway"
	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store"
)

// emptyKey is stored from the first start of an empty database's link until its first catch-up.
// Local writes, such as a hub's signing keys, then cannot make it look complete after a restart.
const emptyKey = "link/empty"

// emptyDiskKey accompanies emptyKey if the credentials were empty too, so that the database may be older than the disk.
// It is also deleted once every server of the link has answered that it lacks the database.
const emptyDiskKey = "link/empty-disk"

var (
	errCredentialsStale   = errors.New("the server cannot tell whether the credential was revoked")
	errCredentialsCurrent = errors.New("the server has caught up; reconnect for full access")
)

// A gate runs the readiness.Machine of one database: it performs its actions and publishes its verdicts.
type gate struct {
	node     *Node
	database *store.Database
	// link is nil on a single hub.
	link     *link
	lifetime context.Context
	// pullDelays holds the requested readiness.Pull of each source.
	pullDelays []chan time.Duration

	// mutex guards machine. It is a channel because it is held during fsync.
	mutex   chan struct{}
	machine *readiness.Machine

	verdict atomic.Pointer[readiness.Verdict]
	// followedUntil is when the verdict last had IsFollowing.
	followedUntil atomic.Pointer[time.Time]
	// uploadedHubs has the name of each hub that has uploaded everything while the database was incomplete.
	uploadedHubs sync.Map
}

// startGate completes config from the disk, and replaces the gate of database.
func (n *Node) startGate(lifetime context.Context, database *store.Database, l *link, config readiness.Config) *gate {
	// A marker that cannot be read counts as set, which lasts until the next catch-up.
	emptyMarker, emptyError := database.GetMetadata(emptyKey)
	config.Name, config.Role, config.HoldsCredentials = n.options.Name, n.options.Role, database.Name() == authDatabase
	config.IsNew, config.IsEmpty, config.IsRecovering = isNewDatabase(database), emptyMarker != nil || emptyError != nil, database.NeedsRecovery()
	if config.HoldsCredentials && l != nil {
		config.BlockReason = n.loadBlockReason(database)
	}
	if config.IsEmpty && l != nil && len(l.settings.Peers) > 0 {
		config.HasEmptyDisk, config.IsEstablished = n.lacksCredentials(), !config.HoldsCredentials && n.hasCaughtUpOnCredentials()
	}
	if config.IsEmpty && l != nil && n.isDiskRestored && n.mayBeNewerThanDisk(database) {
		config.HasEmptyDisk = true
	}
	// Unlike a new depot, a new gateway has no use without its upstreams, and would deny the documents of an unreachable shard.
	// So would a new replica of a shard.
	if _, config.IsShardReplica = n.findOwnShard(database.Name()); config.IsEmpty && l != nil && (l.isShardLink() || config.IsShardReplica) {
		config.HasEmptyDisk = true
	}
	// Without a source, nothing could ever confirm a copy.
	if l != nil {
		var err error
		if config.IsCopy, err = n.detectCopy(database); err != nil {
			n.logger.Warn("cannot record whether the data directory is a copy", "error", err)
		}
	}
	n.addWitnesses(database, &config)
	g := &gate{node: n, database: database, link: l, lifetime: lifetime, mutex: make(chan struct{}, 1), machine: readiness.New(config)}
	if l != nil {
		g.mutex = l.gateMutex
	}
	for range config.ServerCounts {
		g.pullDelays = append(g.pullDelays, make(chan time.Duration, 1))
	}
	g.verdict.Store(new(g.machine.Verdict()))
	if l == nil || l.isFirstMember() {
		n.gates.putGate(g)
	}
	g.reportEvent(readiness.Started{})
	return g
}

// isNewDatabase excludes the restored backup of an empty database, which may have stored documents afterwards.
func isNewDatabase(database *store.Database) bool {
	return database.DurableSequence() == 0 && !database.NeedsRecovery()
}

// inspectDisk precedes the first link. It finds whether any database shows that the whole disk is old.
func (n *Node) inspectDisk() {
	for _, name := range n.store.DatabaseNames() {
		// Nothing ends the recovery of a tablet's authDatabase.
		if database, err := n.store.Database(name); err == nil && (name != authDatabase || n.options.Role != RoleTablet) {
			n.isDiskRestored = n.isDiskRestored || database.MayLackAnyDocument()
			n.isDiskCopied = n.isDiskCopied || !n.directory.copyTime.IsZero() && n.isFromOtherDirectory(database)
		}
	}
}

// mayBeNewerThanDisk tells whether the node starts without database, which an old disk may have preceded.
func (n *Node) mayBeNewerThanDisk(database *store.Database) bool {
	return isNewDatabase(database) && database.Name() != authDatabase && !notify.IsClosed(n.linksStarted)
}

// lacksCredentials tells whether authDatabase is absent or counts as empty. That of a hub that
// fleet init prepared, or that ran before it had a link, does not.
func (n *Node) lacksCredentials() bool {
	database, err := n.store.Database(authDatabase)
	if err != nil {
		return true
	}
	emptyMarker, err := database.GetMetadata(emptyKey)
	return err != nil || emptyMarker != nil || database.DurableSequence() == 0
}

// hasCaughtUpOnCredentials reads the disk, because the link of authDatabase starts last. An error counts as true.
func (n *Node) hasCaughtUpOnCredentials() bool {
	database, err := n.store.Database(authDatabase)
	if err != nil {
		return !errors.Is(err, store.ErrDatabaseNotFound)
	}
	var stored storedStatus
	_, err = database.DecodeMetadata(statusKey, &stored)
	return err != nil || !stored.LastComplete.IsZero()
}

func (l *link) startGate(wasServing bool) *gate {
	config := readiness.Config{IsManual: l.isManual(), WasServing: wasServing, HasCaughtUp: !l.stored.LastComplete.IsZero()}
	config.HasDepotToken = l.node.options.Role == RoleDepot && auth.GetRole(l.settings.Token) == auth.RoleDepot
	for _, group := range l.groups {
		config.ServerCounts = append(config.ServerCounts, len(group.urls))
	}
	return l.node.startGate(l.lifetime, l.database, l, config)
}

// applyEvent publishes the next verdict even if an action fails, as on a full disk. A database
// that cannot store its completion catches up again after the next start.
func (g *gate) applyEvent(event readiness.Event) error {
	g.mutex <- struct{}{}
	actions := g.machine.Step(event)
	var err error
	for _, action := range actions {
		err = errors.Join(err, g.storeAction(event, action))
	}
	if previous := g.verdict.Load(); previous.IsFollowing {
		g.followedUntil.Store(new(time.Now()))
	}
	g.verdict.Store(new(g.machine.Verdict()))
	if g.isShardGate() {
		g.link.publishState(func(state *gateway.State) { state.Verdict = *g.verdict.Load() }, nil)
	}
	<-g.mutex
	g.node.gates.announceChange()
	for _, action := range actions {
		g.startAction(action)
	}
	return err
}

func (g *gate) isShardGate() bool { return g.link != nil && g.link.isShardLink() }

// getDatabaseVerdict covers every shard of a gateway.
func (g *gate) getDatabaseVerdict() *readiness.Verdict {
	if g.isShardGate() {
		return &g.link.combined.Load().Verdict
	}
	return g.verdict.Load()
}

// applyDatabaseEvent is applyEvent for every shard of a gateway.
func (g *gate) applyDatabaseEvent(event readiness.Event) (err error) {
	if !g.isShardGate() {
		return g.applyEvent(event)
	}
	for _, l := range g.link.members {
		err = errors.Join(err, l.gate.applyEvent(event))
	}
	return err
}

// reportEvent is applyEvent for a caller that cannot act on an error.
func (g *gate) reportEvent(event readiness.Event) {
	if err := g.applyEvent(event); err != nil {
		g.node.logger.Error("cannot store whether the database has caught up", "database", g.database.Name(), "error", err)
	}
}

// storeAction performs the actions that precede the publication of a verdict.
func (g *gate) storeAction(event readiness.Event, action readiness.Action) error {
	switch action := action.(type) {
	case readiness.StoreRecovery:
		if _, isRollback := event.(readiness.DiskRolledBack); isRollback {
			return g.database.MarkRolledBack(getEpochStart(g.database))
		}
		return g.database.MarkIncomplete()
	case readiness.RecordRollback:
		return g.recordRollback()
	case readiness.StoreCompletion:
		if g.isShardGate() && g.link.awaitsCompletion() {
			return nil
		}
		if err := g.recordRestoreOfAllHubs(event); err != nil {
			return err
		}
		if err := g.database.PutMetadata(store.MetadataEntry{Key: emptyKey}, store.MetadataEntry{Key: emptyDiskKey}, store.MetadataEntry{Key: copiedKey}); err != nil {
			return err
		}
		// A hub of a new fleet catches up on an empty database, and has lost nothing. Nor has the target of a move.
		if info := g.database.Info(); !g.database.HasLostData() && g.node.isReceivingHandover(g.database) {
			if err := g.database.PutMetadata(store.EncodeMetadata(joinTimeKey, time.Now().UnixMilli())); err != nil {
				return err
			}
		} else if g.database.HasLostData() || g.database.NeedsRecovery() && info.DocumentCount+info.DeletedCount > 0 {
			if err := g.node.startAssignGrants(g.database); err != nil {
				return err
			}
		}
		return g.database.MarkRecovered()
	case readiness.StoreOldDisk:
		return storeOldDisk(g.database, action.IsOld)
	case readiness.StoreBlock:
		if action.Reason != "" {
			g.node.logger.Error("refusing credentials, because revocations cannot be received", "reason", action.Reason)
		}
		return g.node.storeBlockReason(g.database, action.Reason)
	}
	return nil
}

func (g *gate) recordRollback() error {
	// The disk was replaced when it was found copied, or else before this process started.
	sequence := getEpochStart(g.database)
	if _, err := g.database.DecodeMetadata(copiedKey, &sequence); err != nil {
		return err
	}
	if err := g.database.MarkRolledBack(sequence); err != nil {
		return err
	}
	g.node.logger.Warn("database is older than a peer has seen it; catching up before serving", "database", g.database.Name())
	g.node.handleRollback()
	g.link.mutex.Lock()
	defer g.link.mutex.Unlock()
	// The id must differ between copies of one disk, and from the present one, which may be the epoch's and shared with a clone.
	g.link.stored.ReplicaID += g.database.CurrentEpoch().ID
	g.link.markDirtyLocked()
	return nil
}

// startAction performs the actions that follow the publication of a verdict.
func (g *gate) startAction(action readiness.Action) {
	authenticator := g.node.authenticator.Load()
	switch action := action.(type) {
	case readiness.StartTimer:
		if g.node.supervisor.BeginTask() == nil {
			go g.runTimer(action)
		}
	case readiness.Pull:
		g.pullDelays[action.Source] <- action.Delay // The machine requests one at a time.
	case readiness.AwaitOtherReplicas:
		g.node.supervisor.Go(g.awaitOtherReplicas)
	case readiness.AwaitDepots:
		g.node.CheckDepotReports()
	case readiness.EndClientSessions:
		if authenticator != nil {
			authenticator.EndBindings(errCredentialsStale, func(p *auth.Principal) bool { return !p.IsReadOnly && !authenticator.IsNodeAdmin(p) })
		}
	case readiness.EndReaderSessions:
		if authenticator != nil {
			authenticator.EndBindings(errCredentialsCurrent, func(p *auth.Principal) bool { return p.IsReadOnly })
		}
	}
}

func (g *gate) runTimer(timer readiness.StartTimer) {
	defer g.node.supervisor.EndTask()
	if notify.Sleep(g.lifetime, timer.Duration) {
		g.reportEvent(readiness.TimerExpired{Timer: timer.Timer})
	}
}
