package node

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/portmere/coppice/internal/node/gateway"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// Only a full replica, which is a hub without a subscription, counts as a copy that permits a drop. Any
// other node may drop the document itself, on the strength of a confirmation that counted it.
//
// Replicas belong to the session whose acknowledgement proved them, and end with it: a server that is
// not connected may have been restored or replaced. A manual link keeps those of its latest session while pollReport confirms them.

func isFullReplica(role Role, channels []string) bool { return role == RoleHub && channels == nil }

// A replicaCandidate is a watermark that is valid while the server reports that the hubs hold its storedSequence.
type replicaCandidate struct {
	replicas       protocol.Replicas
	storedSequence uint64
}

// A replicaTracker derives the Replicas of a database from the acknowledgements of the server with epoch.
type replicaTracker struct {
	epoch uint64
	// pending is the oldest candidate that is newer than proven. A busy hub never confirms the newest one.
	proven, pending replicaCandidate
	backups         backupTracker
	// acknowledged is what the server itself holds, as of its latest complete acknowledgement.
	acknowledged protocol.Replicas
	// deferredIDs accumulates the parts of a list that a resumed session gets in ranges, for one Through and DeferredCount.
	deferredIDs                    map[string]bool
	deferredThrough, deferredCount uint64
}

// listDeferred returns the sorted ids of all documents that m has deferred, or false while some are unknown.
func (t *replicaTracker) listDeferred(m *protocol.Acknowledgement) (ids []string, isComplete bool) {
	if t.deferredIDs == nil || !m.Settled || uint64(len(m.Deferred)) >= m.DeferredCount || t.deferredThrough != m.Through || t.deferredCount != m.DeferredCount {
		t.deferredIDs, t.deferredThrough, t.deferredCount = map[string]bool{}, m.Through, m.DeferredCount
	}
	for _, entry := range slices.Concat(m.Deferred, m.DeferredRange) {
		t.deferredIDs[entry.ID] = true
	}
	if uint64(len(t.deferredIDs)) < m.DeferredCount {
		return nil, false
	}
	return slices.Sorted(maps.Keys(t.deferredIDs)), true
}

// advance returns the Replicas that hold as of m, an acknowledgement from peer. They may be lower than
// earlier ones. isLocalFullReplica describes this node.
func (t *replicaTracker) advance(isLocalFullReplica bool, peer *protocol.Hello, m *protocol.Acknowledgement) protocol.Replicas {
	if epoch := peer.GetCurrentEpochID(); t.epoch != epoch {
		*t = replicaTracker{epoch: epoch}
	}
	var report protocol.ReplicaReport
	if m.Report != nil {
		report = *m.Report
	}
	if isFullReplica(Role(peer.Role), peer.HeldChannels) && (isLocalFullReplica || m.Report == nil) {
		report.StoredSequence, report.Replicas.Sequence, report.Replicas.IsSingleCopy = 0, math.MaxUint64, !isLocalFullReplica
	} else if m.Report == nil {
		return protocol.Replicas{}
	}

	isConfirmed := func(c *replicaCandidate) bool { return c.storedSequence <= report.Replicas.Sequence }
	if t.pending.replicas.Sequence > 0 && isConfirmed(&t.pending) {
		t.proven, t.pending = t.pending, replicaCandidate{}
	}
	// Before the end of the feed, a document that has changed again was not offered in any state.
	if deferredIDs, isComplete := t.listDeferred(m); isComplete && (m.FeedComplete || m.Settled) {
		newest := replicaCandidate{protocol.Replicas{Sequence: m.Through, Excluded: deferredIDs}, report.StoredSequence}
		t.acknowledged = newest.replicas.Exclude(report.Replicas.Excluded)
		if report.Replicas.IsSingleCopy && m.Report != nil {
			t.backups.addCandidate(newest)
		}
		if isConfirmed(&newest) {
			t.proven, t.pending = newest, replicaCandidate{}
		} else if t.pending.replicas.Sequence == 0 {
			t.pending = newest
		}
	}
	if !isConfirmed(&t.proven) || t.proven.replicas.Sequence == 0 {
		return protocol.Replicas{}
	}
	replicas := t.proven.replicas.Exclude(report.Replicas.Excluded)
	replicas.IsSingleCopy, replicas.BackupSequence = report.Replicas.IsSingleCopy, t.backups.translate(report.Replicas.BackupSequence, &replicas)
	return replicas
}

// recordReplicas takes an acknowledgement from an upstream or a peer.
func (r *uploadRecorder) recordReplicas(m *protocol.Acknowledgement) {
	l := r.link
	// A one-shot session may end with an exclusion that the continuous one has already seen withdrawn.
	if r.continuous != nil {
		return
	}
	// This precedes the report's BackupSequence, which must complete no confirmation of an earlier epoch.
	if m.Report != nil && !isFullReplica(l.node.options.Role, l.settings.Channels) {
		l.database.SetHubEpochID(l.shard.QualifyName(""), m.Report.HubEpochID)
	}
	l.mutex.Lock()
	m = r.completeDeferredLocked(m)
	previous := r.replicas
	r.replicas = r.tracker.advance(isFullReplica(l.node.options.Role, l.settings.Channels), r.peer, m)
	current, acknowledged := r.replicas, r.tracker.acknowledged
	if current.Sequence >= l.stored.Replicas.Sequence {
		l.stored.Replicas = current
	}
	l.stored.Ledger = l.stored.Ledger.AddReplicas(r.epoch, current)
	l.followReplicasLocked()
	l.mutex.Unlock()
	isHub := isFullReplica(Role(r.peer.Role), r.peer.HeldChannels)
	if err := l.database.EndUnuploadedMarkers(func(id string, sequence uint64) bool {
		return l.shard.Contains(id) && (current.Covers(id, sequence) || isHub && acknowledged.Covers(id, sequence))
	}); err != nil {
		l.node.logger.Warn("cannot store which attachments a hub holds", "database", l.settings.Database, "error", err)
	}
	// Most exclusions are of documents in transfer, whose states no earlier report has covered.
	if slices.ContainsFunc(current.Excluded, func(id string) bool {
		if !previous.Covers(id, 1) {
			return false
		}
		sequence, digest := readStateDigest(l.getUploadHandle(), id)
		return digest != "" && previous.Covers(id, sequence)
	}) {
		l.database.AnnounceReplicaLoss()
	}
}

// completeDeferredLocked returns m with the whole list of deferred documents, if that is known. A server sends a
// long list once, and again in the first settled acknowledgement after each change.
func (r *uploadRecorder) completeDeferredLocked(m *protocol.Acknowledgement) *protocol.Acknowledgement {
	switch {
	case !m.Settled:
	case len(m.Deferred) > protocol.MaxReportedDeferred:
		r.longDeferred = m.Deferred
	case m.DeferredCount > protocol.MaxReportedDeferred && m.DeferredCount == uint64(len(r.longDeferred)):
		completed := *m
		completed.Deferred = r.longDeferred
		return &completed
	}
	return m
}

// listSessionsLocked returns the recorders of the sessions whose Replicas count.
func (l *link) listSessionsLocked() (recorders []*uploadRecorder) {
	for _, group := range l.groups {
		if group.recorder != nil && (group.connected || group.recorder.isPolled) {
			recorders = append(recorders, group.recorder)
		}
	}
	for _, sessions := range l.peerSessions {
		for _, session := range sessions {
			recorders = append(recorders, &session.uploadRecorder)
		}
	}
	return recorders
}

// withdrawReplacedSessionsLocked ends the Replicas of the earlier epochs of peer, whose connections may not have timed out yet.
// A delayed Hello of an epoch that a session's server has succeeded ends nothing: an idle session would not repeat its report.
func (l *link) withdrawReplacedSessionsLocked(peer *protocol.Hello) {
	isPeerEpoch := func(epoch protocol.Epoch) bool { return epoch.ID == peer.GetCurrentEpochID() }
	for _, r := range l.listSessionsLocked() {
		if r.peer.Name == peer.Name && !slices.ContainsFunc(r.peer.Epochs, isPeerEpoch) {
			r.replicas = protocol.Replicas{}
		}
	}
}

// followReplicasLocked must follow each change of a session or of its Replicas. It replaces a session
// whose server has not been told to retain attachments, because that one can never count.
func (l *link) followReplicasLocked() {
	var current protocol.Replicas
	for _, r := range l.listSessionsLocked() {
		if !r.isRetentionAnnounced() {
			if r.interrupt != nil {
				r.interrupt(errReconnect)
			}
			continue
		}
		isBetter := cmp.Or(cmp.Compare(r.replicas.Sequence, current.Sequence), len(current.Excluded)-len(r.replicas.Excluded)) > 0
		if isBetter && l.node.isConfirmingPeer(l.database, r.peer.Name) {
			current = r.replicas
		}
	}
	if l.isShardLink() {
		l.publishState(func(state *gateway.State) { state.Replicas = current }, nil)
	}
	if current.Sequence < l.replicas.Sequence || current.IsSingleCopy && !l.replicas.IsSingleCopy || current.BackupSequence != l.replicas.BackupSequence {
		l.database.AnnounceReplicaLoss()
	}
	l.replicas = current
	l.attachments.followReplicasLocked()
	l.node.replicaChanges.Announce()
}

// getReplicas tells how much of database the hubs hold now.
func (n *Node) getReplicas(database *store.Database) protocol.Replicas {
	replicas := n.readReplicas(database, func(l *link) protocol.Replicas {
		if l.lifetime.Err() != nil {
			return protocol.Replicas{}
		}
		if l.isShardLink() {
			return l.combined.Load().Replicas
		}
		return l.replicas
	})
	if isFullReplica(n.options.Role, database.Subscription()) {
		return replicas.Exclude(database.ListDamagedDocuments(protocol.MaxExclusions))
	}
	if ids := database.ListUnconfirmedForwards(replicas.Covers); len(ids) > 0 {
		return replicas.Exclude(ids)
	}
	return replicas
}

// readReplicas calls read under the mutex of the link of database, if it has one.
func (n *Node) readReplicas(database *store.Database, read func(*link) protocol.Replicas) protocol.Replicas {
	if l := n.getLink(database.Name()); l != nil && l.database == database {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return read(l)
	}
	if n.isSingleHub(database) {
		return protocol.Replicas{Sequence: math.MaxUint64, IsSingleCopy: true, BackupSequence: database.GetBackupSequence()}
	}
	return protocol.Replicas{}
}

// addReplicas lets an incoming session confirm removals, and tell whether the database may lag.
func (n *Node) addReplicas(options *replicate.Options) {
	database := options.Handle.Database()
	options.GetReplicas = func() protocol.Replicas { return n.getReplicas(database) }
	options.IsDisconnected = func() bool {
		l := n.getLink(database.Name())
		return l != nil && l.database == database && !l.isShardLink() && len(l.listConnectedServerURLs()) == 0
	}
}
