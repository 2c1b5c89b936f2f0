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
	// empty tells that the database held nothing when the link started, and has not caught up since.
	empty     bool
	startTime time.Time
}

// A server can miss a rollback, for example if the lost writes went to another upstream. So a
// database that is not known to be old still gets this long to catch up before it serves.
const startupCatchUpTimeout = 10 * time.Second

// An empty database waits this long for a server that is reachable but not ready itself. The
// limit ends the wait of empty nodes that are each other's upstreams.
const unreadyServerTimeout = time.Minute

func (l *link) awaitsUnreadyServer() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.recovery.empty && l.recovery.checking && time.Since(l.recovery.startTime) < unreadyServerTimeout
}

type contactState int

const (
	contactUnknown contactState = iota
	contactUnreachable
	contactEstablished
	contactCaughtUp
)

func (l *link) beginRecoveryCheck(database *store.Database) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	empty := database.DurableSequence() == 0
	l.recovery = recoveryState{
		checking:   !l.isManual() && (empty || l.node.options.Role != RoleTablet),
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
	l.recovery.checking = l.recovery.checking && (l.hasContactLocked(contactUnknown) ||
		l.hasContactLocked(contactEstablished) && time.Since(l.recovery.startTime) < startupCatchUpTimeout)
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
	defer l.lockRecovery()()
	l.mutex.Lock()
	found := peer.RolledBack || l.recovery.empty && peer.DocumentCount > 0
	l.mutex.Unlock()
	if !found {
		return nil
	}
	if !database.NeedsRecovery() {
		if err := database.SetNeedsRecovery(true); err != nil {
			return err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if peer.RolledBack {
		l.node.logger.Warn("database is older than a peer has seen it; catching up before serving", "database", database.Name(), "peer", peer.Name)
		l.node.counters.rollbacks.Add(1)
		// A copy of the disk may be running too. With distinct IDs, neither looks old again.
		l.stored.ReplicaID = getCurrentEpoch(database)
		l.markDirtyLocked()
	}
	l.recovery.recovering = true
	l.publishReadinessLocked()
	return nil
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
	var err error
	if l.database.NeedsRecovery() {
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
