package node

import (
	"math"
	"slices"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// Only a full replica, which is a hub without a subscription, counts as a copy that permits a drop. Any
// other node may drop the document itself, on the strength of a confirmation that counted it.

func isFullReplica(role Role, channels []string) bool { return role == RoleHub && channels == nil }

// A replicaCandidate is a watermark that is valid once the upstream with epoch reports that the
// hubs hold its storedSequence.
type replicaCandidate struct {
	replicas              protocol.Replicas
	epoch, storedSequence uint64
}

// A replicaTracker derives the Replicas of a database from the acknowledgements of other nodes.
type replicaTracker struct {
	// pending is the oldest unconfirmed candidate. A busy hub never confirms the newest one.
	pending replicaCandidate
}

// advance returns the Replicas that m, an acknowledgement from peer, proves. isLocalFullReplica describes this node.
func (t *replicaTracker) advance(isLocalFullReplica bool, peer *protocol.Hello, m *protocol.Acknowledgement) (_ protocol.Replicas, isProven bool) {
	// Before the end of the feed, a document that has changed again was not offered in any state.
	if !m.FeedComplete && !m.Settled || m.DeferredCount > uint64(len(m.Deferred)) {
		return protocol.Replicas{}, false
	}
	replicas := protocol.Replicas{Sequence: m.Through}
	for _, entry := range m.Deferred {
		replicas.Excluded = append(replicas.Excluded, entry.ID)
	}
	if isPeerFullReplica := isFullReplica(Role(peer.Role), peer.HeldChannels); isLocalFullReplica && isPeerFullReplica || m.Report == nil {
		replicas.IsSingleCopy = !isLocalFullReplica
		return replicas, isPeerFullReplica
	}

	upstream := &m.Report.Replicas
	newest := replicaCandidate{replicas, peer.GetCurrentEpochID(), m.Report.StoredSequence}
	switch {
	case newest.storedSequence <= upstream.Sequence:
		t.pending = replicaCandidate{}
	case t.pending.epoch != newest.epoch:
		t.pending = newest
		return protocol.Replicas{}, false
	case t.pending.storedSequence <= upstream.Sequence:
		replicas, t.pending = t.pending.replicas, newest
	default:
		return protocol.Replicas{}, false
	}
	// Sorting keeps the list from growing on its way around a cycle of depots.
	replicas.Excluded = slices.Compact(slices.Sorted(slices.Values(slices.Concat(replicas.Excluded, upstream.Excluded))))
	replicas.IsSingleCopy = upstream.IsSingleCopy
	return replicas, len(replicas.Excluded) <= protocol.MaxReportedDeferred
}

// recordReplicas takes an acknowledgement from an upstream or a peer.
func (r *uploadRecorder) recordReplicas(m *protocol.Acknowledgement) {
	l := r.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	replicas, isProven := l.replicaTracker.advance(isFullReplica(l.node.options.Role, l.settings.Channels), r.peer, m)
	// A one-shot session may end with an exclusion that the continuous one has already seen withdrawn.
	isOvertaken := replicas.Sequence == l.stored.Replicas.Sequence && r.isDuplicateLocked()
	// So may a session between hubs that another has replaced. A hub has no relayed refusals, so its exclusions only shrink.
	if stored := &l.stored.Replicas; replicas.Sequence == stored.Sequence && isFullReplica(l.node.options.Role, l.settings.Channels) {
		isExcluded := make(map[string]bool, len(stored.Excluded))
		for _, id := range stored.Excluded {
			isExcluded[id] = true
		}
		replicas.Excluded = slices.DeleteFunc(slices.Clone(replicas.Excluded), func(id string) bool { return !isExcluded[id] })
	}
	if isProven && replicas.Sequence >= l.stored.Replicas.Sequence && !isOvertaken {
		l.stored.Replicas = replicas
		l.markDirtyLocked()
		notify.Send(l.attachments.wake)
	}
}

// getReplicas tells how much of database the hubs hold.
func (n *Node) getReplicas(database *store.Database) protocol.Replicas {
	if l := n.getLink(database.Name()); l != nil && l.database == database {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.stored.Replicas
	}
	if n.isSingleHub(database) {
		return protocol.Replicas{Sequence: math.MaxUint64, IsSingleCopy: true}
	}
	return protocol.Replicas{}
}

// addReplicas lets an incoming session confirm removals.
func (n *Node) addReplicas(options *replicate.Options) {
	database := options.Handle.Database()
	options.GetReplicas = func() protocol.Replicas { return n.getReplicas(database) }
}
