package node

import (
	"context"
	"time"

	"github.com/portmere/coppice/internal/store"
)

// A stock replicator may never resend an acknowledged write that the server has lost. So a server delays
// that acknowledgement until a connected peer or upstream has the write. See journal/bug-131-rxdb-edit-erased-after-restore.md.

// secondCopyTimeout bounds WaitForSecondCopy, so that a slow or silent server stalls no client.
const secondCopyTimeout = 2 * time.Second

// secondCopyWaits is guarded by link.mutex.
type secondCopyWaits struct {
	// timedOutSequence suspends the waits until a server has acknowledged it.
	timedOutSequence uint64
}

// WaitForSecondCopy returns when a peer or upstream has the present states of the documents ids, with their attachments and pending records.
// It returns at once on a tablet, without a continuous session, and while the servers lag by more than secondCopyTimeout.
func (n *Node) WaitForSecondCopy(ctx context.Context, database *store.Database, ids []string) {
	l := n.getLink(database.Name())
	if n.options.Role == RoleTablet || l == nil || l.database != database || l.isShardLink() {
		return
	}
	states, timeout := database.ListStateSequences(ids), time.After(secondCopyTimeout)
	for progress := l.watchSecondCopy(states); progress != nil; progress = l.watchSecondCopy(states) {
		select {
		case <-progress:
		case <-ctx.Done():
			return
		case <-timeout:
			l.mutex.Lock()
			for _, state := range states {
				l.secondCopy.timedOutSequence = max(l.secondCopy.timedOutSequence, state.Sequence)
			}
			l.mutex.Unlock()
			return
		}
	}
}

// watchSecondCopy returns nil if no wait for states is needed, and otherwise a channel that is closed when that may have changed.
func (l *link) watchSecondCopy(states []store.StateSequence) <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isConnected, acknowledged := false, uint64(0)
	for _, r := range l.listSessionsLocked() {
		if r.isPolled || r.tracker == nil {
			continue
		} else if coversStates(&r.tracker.acknowledged, states) {
			return nil
		}
		isConnected, acknowledged = true, max(acknowledged, r.tracker.acknowledged.Sequence)
	}
	if !isConnected || acknowledged < l.secondCopy.timedOutSequence {
		return nil
	}
	return l.node.replicaChanges.Watch()
}
