package node

import (
	"context"
	"maps"
	"slices"

	"github.com/portmere/coppice/internal/node/gateway"
	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// uploadRecorder enters the events of one session with an upstream or peer into the link's ledger.
type uploadRecorder struct {
	link *link
	// peer and epoch are the server's, from recordHello on. Other sessions read them under link.mutex.
	peer  *protocol.Hello
	epoch uint64
	// continuous is set in a one-shot session beside a continuous one.
	continuous *serverGroup
	// announcesOnDemand tells that this node's Hello has HasOnDemandNodes.
	announcesOnDemand bool
	// interrupt ends a continuous session, which is then opened again.
	interrupt context.CancelCauseFunc

	// replicas is what the latest acknowledgement proves. link.mutex guards it and tracker.
	replicas protocol.Replicas
	// isPolled tells that the session has ended, and that pollReport confirms replicas. link.mutex guards it.
	isPolled bool
	// longDeferred is the latest list that exceeded protocol.MaxReportedDeferred.
	longDeferred []protocol.Deferral
	tracker      *replicaTracker
	// acknowledgement is the latest, or nil. link.mutex guards it.
	acknowledgement   *protocol.Acknowledgement
	hasReceivedNotice bool
}

// isDuplicateLocked tells that the continuous session is connected to the same server.
func (r *uploadRecorder) isDuplicateLocked() bool {
	return r.continuous != nil && r.continuous.connected && r.continuous.epoch == r.epoch
}

// update applies change under the link's mutex.
func (r *uploadRecorder) update(change func(*storedStatus)) {
	l := r.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change(&l.stored)
	l.markDirtyLocked()
	l.node.replicaChanges.Announce()
}

// recordHello takes the redacted serverURL, or "" for a session that the peer opened. markConnected
// runs under the same lock, because another session may discard the record of a disconnected server.
func (r *uploadRecorder) recordHello(serverURL string, peer *protocol.Hello, markConnected func()) {
	l := r.link
	l.updateProgress(func() {
		r.peer, r.epoch = peer, peer.GetCurrentEpochID()
		l.stored.Ledger = l.stored.Ledger.AddHello(serverURL, peer.Epochs, l.describeServersLocked()).SetHub(r.epoch, peer.Role == string(RoleHub))
		isForeign, servedChannels := l.describeForeignDepot(peer)
		l.stored.Ledger = l.stored.Ledger.SetForeign(r.epoch, isForeign, servedChannels)
		l.withdrawReplacedSessionsLocked(peer)
		// A delayed Hello of an earlier epoch may have replaced the record, and an idle session repeats no acknowledgement.
		for _, other := range l.peerSessions[r.epoch] {
			if other.acknowledgement != nil && !l.stored.Ledger.Supersedes(r.epoch, other.acknowledgement) {
				l.stored.Ledger = l.stored.Ledger.AddAcknowledgement(r.epoch, other.acknowledgement)
			}
		}
		markConnected()
	})
}

// describeForeignDepot returns the IsForeign and ServedChannels of the uploads.Record of peer.
func (l *link) describeForeignDepot(peer *protocol.Hello) (isForeign bool, servedChannels []string) {
	if l.node.options.Role != RoleTablet || peer.Role != string(RoleDepot) || peer.HeldChannels == nil || len(replicate.FindMissingChannels(l.settings.Channels, peer)) == 0 {
		return false, nil
	}
	return true, slices.DeleteFunc(slices.Clone(peer.HeldChannels), func(channel string) bool {
		return l.settings.Channels != nil && !slices.Contains(l.settings.Channels, channel)
	})
}

func (r *uploadRecorder) recordSubscribe(position uint64) {
	r.update(func(stored *storedStatus) {
		stored.Ledger = stored.Ledger.AddCheckpoint(r.epoch, position, r.link.describeServersLocked())
	})
}

func (l *link) describeServersLocked() uploads.Servers {
	servers := uploads.Servers{ConnectedEpochs: slices.Collect(maps.Keys(l.peerSessions))}
	for _, group := range l.groups {
		for _, serverURL := range group.urls {
			servers.URLs = append(servers.URLs, remote.RedactURL(serverURL))
		}
		if group.connected {
			servers.ConnectedEpochs = append(servers.ConnectedEpochs, group.epoch)
		}
	}
	return servers
}

func (r *uploadRecorder) recordAcknowledgement(m *protocol.Acknowledgement) {
	r.recordReplicas(m)
	defer r.link.followRecordVerdicts(m)
	r.update(func(stored *storedStatus) {
		defer r.raiseUploadedSequence(stored, m.Through) // The ledger must first list what the server has not merged.
		// A one-shot session retries no refusal, so it may report one that the continuous session has resolved.
		if r.isDuplicateLocked() && stored.Ledger.Supersedes(r.epoch, m) {
			return
		}
		stored.Ledger, r.acknowledgement = stored.Ledger.AddAcknowledgement(r.epoch, m), m
		if m.Settled {
			r.link.settledLedger = stored.Ledger
		}
	})
}

func (r *uploadRecorder) recordUploadedSequence(sequence uint64) {
	r.update(func(stored *storedStatus) { r.raiseUploadedSequence(stored, sequence) })
}

func (r *uploadRecorder) raiseUploadedSequence(stored *storedStatus, sequence uint64) {
	stored.UploadedSequence = max(stored.UploadedSequence, sequence)
	r.link.announceUploadedSequence()
}

// announceUploadedSequence lets the store keep what unacknowledged edits replace. Hubs name no conflicts to each other.
func (l *link) announceUploadedSequence() {
	if l.isShardLink() {
		l.mayBeUnmerged.Store(new(l.stored.Ledger.MayBeUnmerged))
		l.publishState(func(state *gateway.State) { state.UploadedSequence = l.stored.UploadedSequence }, func(combined *gateway.State) {
			l.database.SetUnmergedFilter(l.mayBeUnmergedInShard)
			l.database.SetUploadedSequence(combined.UploadedSequence)
		})
	} else if len(l.settings.Upstreams) > 0 {
		l.database.SetUnmergedFilter(l.stored.Ledger.MayBeUnmerged)
		l.database.SetUploadedSequence(l.stored.UploadedSequence)
	}
}

// mayBeUnmergedInShard asks the ledger of the member that uploads id.
func (set *linkSet) mayBeUnmergedInShard(id string) bool {
	mayBeUnmerged := set.findMember(id).mayBeUnmerged.Load()
	return mayBeUnmerged == nil || (*mayBeUnmerged)(id)
}

func (r *uploadRecorder) recordNotice(m *protocol.Notice) {
	r.update(func(stored *storedStatus) {
		var refusals uploads.Refusals
		// RelayPath holds epochs, because a cloned disk shares the ReplicaID of its source.
		if !slices.Contains(m.RelayPath, r.link.database.CurrentEpoch().ID) {
			refusals = uploads.ConvertNotice(m)
		}
		stored.Ledger = stored.Ledger.AddRelayedRefusals(r.epoch, refusals)
		r.link.settledLedger = r.link.settledLedger.AddRelayedRefusals(r.epoch, refusals)
		if r.hasReceivedNotice && r.continuous == nil {
			// A one-shot session with another upstream may have left the newest record, which no notice updates.
			// That session must not replace the record of the continuous one, whose server would never withdraw the refusals.
			stored.Ledger, r.link.settledLedger = stored.Ledger.ReplaceRelayedRefusals(refusals), r.link.settledLedger.ReplaceRelayedRefusals(refusals)
		}
		r.hasReceivedNotice = true
		stored.Unsubscribed.recordNotice(r.link.settings.Channels, m)
	})
}

// getUploadHandle returns a handle that sees every document that the link uploads.
func (l *link) getUploadHandle() *store.Handle {
	return l.database.WithAccess(store.FullAccess).WithHidden().WithShard(l.shard)
}

// relayRefusals tells this node's clients of the refusals in settledLedger.
func (l *link) relayRefusals() {
	l.mutex.Lock()
	ledger := l.settledLedger
	l.mutex.Unlock()
	if err := l.relay.publish(l.getUploadHandle(), l.database.CurrentEpoch().ID, ledger); err != nil {
		l.node.logger.Warn("cannot read the documents that the upstream refused", "database", l.settings.Database, "error", err)
	}
}
