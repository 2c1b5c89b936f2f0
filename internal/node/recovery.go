package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// A linked database refuses clients in two states. While it is checking, it waits until each server
// group has failed, or has answered and had a short time to deliver. While it is recovering, it knows that its disk is old
// or empty, a fact that is stored, and waits until it has caught up. Only configured servers and
// other hubs can cause either state.
type recoveryState struct {
	checking, recovering bool
	// empty tells that the database held nothing when its link first started, and has not caught up since.
	empty     bool
	startTime time.Time
}

// emptyKey is stored from the first start of an empty database's link until its first catch-up.
// Local writes, such as a hub's signing keys, then cannot make it look complete after a restart.
const emptyKey = "link/empty"

// A server can miss a rollback, for example if the lost writes went to another upstream. So a
// database that is not known to be old still gets this long to catch up before it serves.
// authDatabase has no such limit, because the missing record may be a revocation.
const startupCatchUpTimeout = 10 * time.Second

// An empty database, and authDatabase, retry for this long a server that answers but does not
// deliver. The limit ends the wait of empty nodes that are each other's upstreams.
const startupRetryTimeout = time.Minute

// roundOutcome describes one pass over the servers of a group, in which none was complete.
type roundOutcome struct {
	sawHello, sawUnreadyServer bool
	// isPartial tells that a server delivered those of the channels that it holds.
	isPartial bool
}

// recordRound ends the wait for group, unless the start-up check must try it again.
func (l *link) recordRound(group *serverGroup, outcome roundOutcome) {
	l.mutex.Lock()
	group.hasUnreadyServer = outcome.sawUnreadyServer
	wasInterrupted, timeout := outcome.sawHello && !outcome.isPartial, startupCatchUpTimeout
	if l.recovery.empty || l.settings.Database == authDatabase && wasInterrupted {
		timeout = startupRetryTimeout
	}
	retries := (wasInterrupted || outcome.sawUnreadyServer) && l.recovery.checking && time.Since(l.recovery.startTime) < timeout
	l.mutex.Unlock()
	switch {
	case retries:
	case outcome.isPartial:
		l.recordContact(group, contactCaughtUp)
	default:
		l.recordContact(group, contactUnreachable)
	}
}

// AwaitsUnreadyHub reports whether this node is a hub whose source of credentials is not ready
// itself. The two may be waiting for each other.
func (n *Node) AwaitsUnreadyHub() bool {
	l := n.getLink(authDatabase)
	if l == nil || n.options.Role != RoleHub {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.groups, func(group *serverGroup) bool { return group.hasUnreadyServer })
}

type contactState int

const (
	contactUnknown contactState = iota
	contactUnreachable
	contactEstablished
	contactCaughtUp
)

func (l *link) beginRecoveryCheck(database *store.Database) {
	marker, _ := database.GetMetadata(emptyKey) // A failure of the store restarts the link.
	empty := marker != nil || database.DurableSequence() == 0
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recovery = recoveryState{
		checking:   !l.isManual() && (database.DurableSequence() == 0 || l.node.options.Role != RoleTablet),
		recovering: database.NeedsRecovery(),
		empty:      empty,
		startTime:  time.Now(),
	}
	if l.publishReadinessLocked(); l.recovery.checking {
		timer := time.AfterFunc(startupCatchUpTimeout, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.publishReadinessLocked()
		})
		context.AfterFunc(l.lifetime, func() { timer.Stop() })
	}
}

func (l *link) hasContactLocked(state contactState) bool {
	return slices.ContainsFunc(l.groups, func(group *serverGroup) bool { return group.contact == state })
}

func (l *link) publishReadinessLocked() {
	awaitsDelivery := l.settings.Database == authDatabase || time.Since(l.recovery.startTime) < startupCatchUpTimeout
	l.recovery.checking = l.recovery.checking && (l.hasContactLocked(contactUnknown) || l.hasContactLocked(contactEstablished) && awaitsDelivery)
	reason := ""
	if l.recovery.recovering {
		reason = "is old or empty, and is catching up from its upstream or peers"
	} else if l.recovery.checking {
		reason = "is asking its upstream or peers whether it is old or empty"
	}
	n := l.node
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.links[l.settings.Database] == l {
		n.setNotReadyLocked(l.settings.Database, reason)
	}
	if n.links[authDatabase] == l {
		n.awaitsFirstCredentials.Store(l.stored.LastComplete.IsZero())
	}
}

// AwaitsFirstCredentials reports whether the system database has a link that has never caught up.
func (n *Node) AwaitsFirstCredentials() bool { return n.awaitsFirstCredentials.Load() }

func (n *Node) setNotReadyLocked(database, reason string) {
	if n.notReady[database] == reason {
		return
	}
	if n.notReady[database] = reason; reason == "" {
		delete(n.notReady, database)
	}
	n.notReadyCount.Store(int32(len(n.notReady)))
	close(n.readinessChanged)
	n.readinessChanged = make(chan struct{})
}

func (l *link) lockRecovery() (unlock func()) {
	l.recoveryMutex <- struct{}{}
	return func() { <-l.recoveryMutex }
}

// checkForRollback stores the recovery marker before anything from peer is merged, so that a
// restart in mid-recovery does not mistake a partial database for a complete one.
func (l *link) checkForRollback(database *store.Database, peer *protocol.Hello) error {
	if peer.RolledBack && database.Name() != authDatabase {
		if err := l.node.beginCredentialRecovery(l.lifetime); err != nil {
			return err
		}
	}
	defer l.lockRecovery()()
	if !peer.RolledBack && !l.needsFirstCatchUp(peer) {
		return nil
	}
	if err := l.beginRecovery(database); err != nil || !peer.RolledBack {
		return err
	}
	l.node.logger.Warn("database is older than a peer has seen it; catching up before serving", "database", database.Name(), "peer", peer.Name)
	l.node.counters.rollbacks.Add(1)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A copy of the disk may be running too. With distinct IDs, neither looks old again.
	l.stored.ReplicaID = getCurrentEpoch(database)
	l.markDirtyLocked()
	return nil
}

func (l *link) needsFirstCatchUp(peer *protocol.Hello) bool {
	info := l.database.Info()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.recovery.empty {
		return peer.DocumentCount > 0
	}
	// A hub that ran before it had a link holds credentials of its own. A session that has
	// pulled everything does not report that again, so it could not end a recovery.
	hasPulled := !l.stored.LastComplete.IsZero() || l.hasContactLocked(contactCaughtUp)
	return l.settings.Database == authDatabase && !hasPulled && peer.DocumentCount > info.DocumentCount+info.DeletedCount
}

// beginRecovery requires recoveryMutex. Clients are refused even if the marker cannot be stored.
func (l *link) beginRecovery(database *store.Database) error {
	l.mutex.Lock()
	l.recovery.recovering = true
	l.publishReadinessLocked()
	l.mutex.Unlock()
	if database.NeedsRecovery() {
		return nil
	}
	return database.SetNeedsRecovery(true)
}

// beginCredentialRecovery follows the rollback of another database on the same disk. No server
// detects that of a depot's authDatabase, which is never pushed.
func (n *Node) beginCredentialRecovery(ctx context.Context) error {
	select {
	case <-n.linksStarted:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	l := n.getLink(authDatabase)
	if l == nil {
		return nil
	}
	defer l.lockRecovery()()
	l.mutex.Lock()
	// A link that has never caught up may lack the grant to do so; needsFirstCatchUp covers it.
	isStale := !l.stored.LastComplete.IsZero() && !l.hasContactLocked(contactCaughtUp)
	l.mutex.Unlock()
	if !isStale {
		return nil
	}
	return l.beginRecovery(l.database)
}

func getCurrentEpoch(database *store.Database) uint64 {
	epochs := database.Epochs()
	return epochs[len(epochs)-1].ID
}

// recordContact ends recovery once some group has caught up and every other one has either
// caught up or failed.
func (l *link) recordContact(group *serverGroup, state contactState) {
	defer l.lockRecovery()()
	l.mutex.Lock()
	if state == contactCaughtUp && group.continuous != nil {
		group.continuous.contact = state
	}
	if state != contactUnreachable || group.contact != contactCaughtUp {
		group.contact = state
	}
	complete := l.hasContactLocked(contactCaughtUp) && !l.hasContactLocked(contactUnknown) && !l.hasContactLocked(contactEstablished)
	l.publishReadinessLocked()
	l.mutex.Unlock()
	if complete {
		if err := l.endRecovery(); err != nil {
			l.node.logger.Error("cannot store the end of recovery", "database", l.settings.Database, "error", err)
		}
	}
}

// endRecovery requires recoveryMutex. The database serves even if the marker cannot be removed,
// as on a full disk; it then catches up again after the next start.
func (l *link) endRecovery() error {
	l.mutex.Lock()
	wasEmpty := l.recovery.empty
	l.mutex.Unlock()
	var err error
	if wasEmpty {
		err = l.database.PutMetadata(store.MetadataEntry{Key: emptyKey})
	}
	if err == nil && l.database.NeedsRecovery() {
		err = l.database.SetNeedsRecovery(false)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recovery = recoveryState{}
	l.publishReadinessLocked()
	return err
}

// OverrideRecovery makes a database serve although it may be old or empty.
func (n *Node) OverrideRecovery(name string) error {
	database, err := n.store.Database(name)
	if err != nil {
		return err
	}
	if database.NeedsRecovery() {
		n.logger.Warn("serving a database that may be old or empty", "database", name)
	}
	for _, l := range []*link{n.getLink(name), n.getLink(authDatabase)} {
		if l != nil && n.getLink(name) != nil {
			unlock := l.lockRecovery()
			err = l.endRecovery()
			unlock()
		}
		if err != nil {
			return err
		}
	}
	if database.NeedsRecovery() {
		return database.SetNeedsRecovery(false)
	}
	return nil
}

// CheckReady returns an error that wraps ErrNotReady and gives the reason, if clients of the
// database must be refused. The empty name stands for any database. Every database waits for
// the revocations in authDatabase.
func (n *Node) CheckReady(database string) error {
	if n.notReadyCount.Load() == 0 {
		return nil
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(n.notReady)) {
		if database == "" || name == database || name == authDatabase {
			return fmt.Errorf("%w: database %q %s", ErrNotReady, name, n.notReady[name])
		}
	}
	return nil
}

// WaitUntilReady blocks until CheckReady returns nil.
func (n *Node) WaitUntilReady(ctx context.Context, database string) error {
	for {
		n.mutex.Lock()
		changed := n.readinessChanged
		n.mutex.Unlock()
		err := n.CheckReady(database)
		if err == nil {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", err, context.Cause(ctx))
		case <-n.lifetime.Done():
			return store.ErrClosed
		}
	}
}
